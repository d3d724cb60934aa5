package appcmd

// Sending and saving files.

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"time"

	"github.com/harborline/deaddrop/internal/app/extract"
	"github.com/harborline/deaddrop/internal/app/web"
	"github.com/harborline/deaddrop/internal/host/cli"
	"github.com/harborline/deaddrop/internal/host/durable"
	"github.com/harborline/deaddrop/internal/protocol/plaintext"
	"github.com/harborline/deaddrop/messenger"
)

// fileFlags are the flags of send that concern a file.
type fileFlags struct {
	File    string `group:"Files" nonempty:"" placeholder:"PATH" help:"Send a file: the text of TXT, RTF, DOCX, ODT or PDF; XLSX or ODS as CSV; JPEG, PNG or WebP as a new picture."`
	Preview string `group:"Files" nonempty:"" placeholder:"OUT" help:"Write exactly what would be sent to OUT, print its size and time, and send nothing."`
	// Original lets a newsroom check that a document is genuine. It is off by default, because the metadata can
	// identify the source. Turn it on only once the newsroom has asked. See journal/files-as-text-and-pixels.md.
	Original bool   `group:"Files" help:"Send the file's bytes unchanged, up to 256 KiB, with everything hidden in them."`
	Name     string `group:"Files" help:"The name that the other person sees. The default, such as document.txt, says nothing."`

	Size     string        `group:"Files" enum:",small,medium,large,page" default:"" help:"A picture's longer side: small (320 pixels), medium (640), large (1280), or page (as its print needs, mostly in black and white). The default is medium, unless the picture shows text."`
	Grey     bool          `group:"Files" help:"Send a picture without colour, which is faster."`
	Crop     *extract.Box  `group:"Files" placeholder:"L,T,R,B" help:"Keep only this box of a picture: its left, top, right and bottom edges, in per cent of the upright picture."`
	BlackOut []extract.Box `group:"Files" placeholder:"L,T,R,B" sep:"none" help:"Black out this box, in per cent of the picture before cropping. Repeat it for several."`
}

func (f *fileFlags) givenWithoutFile() bool {
	return f.File == "" && (f.Preview != "" || f.Original || f.Name != "" || f.Size != "" || f.Grey || f.Crop != nil || len(f.BlackOut) > 0)
}

// convert returns the request that sends the file, and tells the user what was left out of it.
func (f *fileFlags) convert(ctx context.Context) (web.Request, error) {
	data, err := f.read(ctx)
	if err != nil {
		return web.Request{}, fmt.Errorf("read the file: %w", err)
	}
	result, err := extract.Convert(ctx, f.File, data, extract.Options{Original: f.Original, Grey: f.Grey, Crop: f.Crop, BlackOut: f.BlackOut})
	if err != nil {
		return web.Request{}, err
	}

	if result.Refusal != "" && f.Size == "" {
		return web.Request{}, errors.New(result.Refusal)
	}

	file := result.Files[0]
	if i := slices.IndexFunc(result.Files, func(one extract.File) bool { return one.Scale == cmp.Or(f.Size, result.Scale) }); i >= 0 {
		file = result.Files[i]
	} else if result.Scale != "" {
		return web.Request{}, errors.New("only a scan of dark text without photographs can be sent as a page; crop the picture to its text, or use --size large")
	} else if f.Size != "" {
		return web.Request{}, errors.New("--size is only for a picture that is encoded again")
	}
	if len(file.Data) > messenger.MaxFile {
		return web.Request{}, fmt.Errorf("%w (this would be %d KiB)", messenger.ErrFileTooLarge, (len(file.Data)+1023)>>10)
	}
	for _, note := range result.Notes {
		cli.Notice("%s", note)
	}
	if largest := result.Files[len(result.Files)-1]; f.Size == "" && file.Width < largest.Width {
		cli.Notice("The picture is reduced to %d by %d pixels. If it has small print, check it with --preview, or add --size large.", file.Width, file.Height)
	}
	return web.Request{Name: cmp.Or(f.Name, file.Name), Type: file.Type, Data: file.Data}, nil
}

func (f *fileFlags) read(ctx context.Context) ([]byte, error) {
	return cli.Interruptible(ctx, func() ([]byte, error) {
		file, err := os.Open(f.File)
		if err != nil {
			return nil, err
		}
		defer file.Close()

		in, _ := file.Stat()
		if out, err := os.Stat(f.Preview); err == nil && os.SameFile(in, out) {
			return nil, errors.New("the preview would replace it; give --preview another name")
		}
		return io.ReadAll(io.LimitReader(file, extract.MaxInput+1))
	})
}

func (f *fileFlags) preview(s *store, to messenger.Contact, r web.Request) (cli.Answer, error) {
	var cost web.FileCost
	if err := s.post("contacts/"+string(to.ID)+"/filecost", r, &cost); err != nil {
		return cli.Answer{}, err
	}
	if err := os.WriteFile(f.Preview, r.Data, 0o600); err != nil {
		return cli.Answer{}, fmt.Errorf("write the preview: %w", err)
	}
	return cli.Answer{
		Value: struct {
			Preview string `json:"preview"`
			web.FileCost
		}{f.Preview, cost},
		Text: fmt.Sprintf("Wrote %s, and sent nothing. It has %d bytes, would be called %s, and would take about %v while you are both online.",
			f.Preview, cost.Size, cost.Name, cost.Time.Round(time.Second)),
	}, nil
}

// describeFile quotes the name, which is the sender's choice.
func describeFile(f messenger.File) string {
	return fmt.Sprintf("file %s (%s, %d bytes)", plaintext.Isolate(fmt.Sprintf("%q", f.Name)), f.Type, f.Size)
}

type saveCommand struct {
	messageArgs
	Out string `arg:"" help:"The file to write. One that has other content is never replaced."`
}

func (*saveCommand) Help() string {
	return `Treat a received file as hostile: its name, its type and its content are all the sender's choice. Open anything but plain text only on a computer with no network. The copy is not encrypted, and deaddrop cannot erase it later.

Example:

  deaddrop save "Port source" 4 memo.txt`
}

func (c *saveCommand) Run(ctx context.Context) error {
	return c.on(ctx, func(s *store, from messenger.Contact) (cli.Answer, error) {
		file, err := s.file(from, c.Number)
		if err == nil {
			err = writeSaved(c.Out, file)
		}
		s.marks = append(s.marks, mark{from, "saved", c.Number})
		value := map[string]any{"contact": from.ID, "number": c.Number, "saved": c.Out, "size": len(file.Data)}
		return cli.Answer{Value: value, Text: fmt.Sprintf("Wrote %s, of %d bytes.", c.Out, len(file.Data))}, err
	})
}

func (s *store) file(c messenger.Contact, number uint64) (file web.SavedFile, err error) {
	err = s.post("contacts/"+string(c.ID)+"/peek", web.Request{Number: number}, &file)
	return file, err
}

// writeSaved accepts an empty file, as mktemp makes, or the result of an earlier run.
func writeSaved(path string, file web.SavedFile) error {
	var err error
	if info, missing := os.Stat(path); missing != nil {
		err = writeNew(path, file.Data)
	} else if info.Size() == 0 && info.Mode().IsRegular() {
		err = durable.WriteAt(path, 0, 0, file.Data)
	} else if info.Size() == 0 { // a pipe or a terminal, which cannot be synced
		err = os.WriteFile(path, file.Data, 0o600)
	} else if old, _ := os.ReadFile(path); !bytes.Equal(old, file.Data) {
		err = fmt.Errorf("%s exists already; choose another name", path)
	}
	if err != nil {
		return fmt.Errorf("save the file: %w", err)
	}
	if file.Warning != "" {
		cli.Notice("%s: %s", path, file.Warning)
	}
	return nil
}

type refuseCommand struct{ contactArgs }

func (*refuseCommand) Help() string {
	return "The part that has come is discarded, and the sender is told that it was not delivered. To stop a file of your own, use cancel.\n\nExample:\n\n  deaddrop refuse Bob"
}

func (c *refuseCommand) Run(ctx context.Context) error { return c.do(ctx, "refuse", web.Request{}) }
