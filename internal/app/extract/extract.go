// Package extract turns a file into what a source sends of it: the visible text of a document, a
// spreadsheet as CSV, or a picture that is encoded again from its pixels. Nothing else of the file
// is copied, not even its name. The same file and options always give the same bytes.
//
// The readers fail closed. Text that may be hidden, and content that is not understood, are replaced
// by the fixed marks of marks.go.
//
// It cannot remove what identifies a copy by its visible content, such as a changed word, a
// watermark in the pixels, or the noise pattern of a camera's sensor.
//
// The formats are parsed in a child process with limits on memory and time; see child.go.
package extract

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"regexp"
	"strings"
	"time"

	"github.com/harborline/deaddrop/internal/protocol/plaintext"
)

// MaxInput is the size limit of a file that is converted, in bytes.
const MaxInput = 50 << 20

// docs/known-issues.md states these limits.
const (
	maxText     = 2 << 20   // bytes of text that come out
	maxExpanded = 32 << 20  // bytes of XML in an office file
	maxArchive  = 256 << 20 // bytes of all its parts
	maxPixels   = 60_000_000
	maxPages    = 500
	maxMemory   = 1536 << 20
	maxTime     = time.Minute
)

// The media types of what is sent.
const (
	Text     = "text/plain"
	CSV      = "text/csv"
	JPEG     = "image/jpeg"
	PNG      = "image/png"
	Original = "application/octet-stream"
)

// Options are the source's choices.
type Options struct {
	// Original sends the bytes unchanged, with all their metadata.
	Original bool `json:"original,omitempty"`

	// The rest are for pictures. Boxes refer to the whole upright picture.
	Grey     bool  `json:"grey,omitempty"`
	Crop     *Box  `json:"crop,omitempty"`
	BlackOut []Box `json:"blackOut,omitempty"`
}

func (o Options) editsPicture() bool { return o.Grey || o.Crop != nil || len(o.BlackOut) > 0 }

// A File is what would be sent.
type File struct {
	Name string `json:"name"` // the same for every file of its type
	Type string `json:"type"`
	Data []byte `json:"data"`

	// These are set for a picture. Scale is the name of one of the Scales, or PageScale.
	Scale  string `json:"scale,omitempty"`
	Width  int    `json:"width,omitempty"`
	Height int    `json:"height,omitempty"`
}

// A Result has one file, or one for each of the Scales if it is a picture. A page of text may have one more.
type Result struct {
	Files []File
	Scale string   // of the file that suits a picture best, which is sent unless the source chooses another
	Notes []string // sentences for the source about what was left out or changed

	// Refusal is set if a picture's print is legible in none of the files, or if it has faint writing that may or may
	// not be meant to be read. Then a file is sent only if the source chooses it.
	Refusal string
}

var (
	errEmpty       = errors.New("the file is empty")
	errTooLarge    = fmt.Errorf("the file is larger than %d MiB, which is the limit", MaxInput>>20)
	errTooMuchText = fmt.Errorf("the file has more than %d MiB of text, which is far more than can be sent; copy the part that matters into a new file", maxText>>20)
	errNoText      = errors.New("the file has no visible text; if it holds a scan or a photograph, save that as JPEG or PNG and send it as a picture")
	errAllHidden   = errors.New("all of the file's text may be hidden, for example under a shape or a picture; if it can be read, save the file as PDF and send that")
	errEncrypted   = errors.New("the file is encrypted; open it with its password, and save a copy without one")
	errNoPicture   = errors.New("only a picture that is encoded again can be cropped, blacked out or made grey")
)

// damaged leaves out the library's own error, which may quote the file.
func damaged(format string) error {
	return fmt.Errorf("the %s file is damaged or incomplete; open it in the program that made it, and save it again", format)
}

// Convert returns what would be sent of a file. Of its name, only the extension is used.
func Convert(ctx context.Context, name string, data []byte, o Options) (Result, error) {
	extension := strings.ToLower(filepath.Ext(name))
	switch {
	case len(data) == 0:
		return Result{}, errEmpty
	case len(data) > MaxInput:
		return Result{}, errTooLarge
	case o.Original && o.editsPicture():
		return Result{}, errNoPicture
	case o.Original:
		return original(extension, data), nil
	}
	return inChild(ctx, job{Extension: extension, Data: data, Options: o, Memory: maxMemory, Time: maxTime})
}

var plainExtension = regexp.MustCompile(`^\.[a-z0-9]{1,5}$`)

func original(extension string, data []byte) Result {
	if !plainExtension.MatchString(extension) {
		extension = ""
	}
	return Result{
		Files: []File{{Name: "original" + extension, Type: Original, Data: data}},
		Notes: []string{"The original is sent with everything in it, which may name you, your location, your computer or your camera."},
	}
}

// convert tells the format from the content, because a name may be wrong.
func convert(extension string, data []byte, o Options) (Result, error) {
	if format, ok := pictureFormatOf(data); ok {
		return convertPicture(format, data, o)
	}
	if err := checkSupported(data); err != nil {
		return Result{}, err
	}
	if o.editsPicture() {
		return Result{}, errNoPicture
	}

	d := &document{mediaType: Text}
	var err error
	switch {
	case bytes.HasPrefix(data, []byte("PK\x03\x04")):
		err = readOffice(d, data)
	case bytes.HasPrefix(data, []byte(`{\rtf`)):
		err = readRTF(d, data)
	case isPDF(data):
		err = readPDF(d, data)
	default:
		err = readPlain(d, extension, data)
	}
	if err != nil {
		return Result{}, err
	}
	return d.result()
}

var (
	pdfHeader = regexp.MustCompile(`^\x{feff}?\s*%PDF-\d\.\d`)
	pdfObject = regexp.MustCompile(`(?s)%PDF-\d\.\d.*\d\s+obj\b.*\bendobj\b`)
)

// isPDF allows anything before the header, or a PDF that is all ASCII would be sent as text, with its properties.
func isPDF(data []byte) bool {
	return pdfHeader.Match(data[:min(len(data), 1024)]) || pdfObject.Match(data)
}

// unsupported lists formats that sources are likely to have, by how they begin in Latin-1.
var unsupported = []struct {
	name, saveAs string
	start        *regexp.Regexp
}{
	{"DOC, XLS, PPT, MSG", "DOCX, XLSX, PDF", regexp.MustCompile(`^\xd0\xcf\x11\xe0`)},
	{"HEIC", "JPEG, PNG", regexp.MustCompile(`^\x00\x00..ftyp(hei[cxms]|hev[cx]|m[is]f1)`)},
	{"AVIF", "JPEG, PNG", regexp.MustCompile(`^\x00\x00..ftypavi[fs]`)},
	{"GIF", "JPEG, PNG", regexp.MustCompile(`^GIF8[79]a`)},
	{"TIFF, RAW", "JPEG, PNG", regexp.MustCompile(`^(II\*\x00|MM\x00\*)`)},
	{"BMP", "JPEG, PNG", regexp.MustCompile(`(?s)^BM....\x00\x00\x00\x00`)},
}

var recording = regexp.MustCompile(`(?s)^(\x00\x00..ftyp|RIFF....(WAVE|AVI )|OggS\x00|ID3[\x02-\x04]|\x1a\x45\xdf\xa3)`)

func checkSupported(data []byte) error {
	var start []rune
	for _, b := range data[:min(len(data), 16)] {
		start = append(start, rune(b))
	}

	for i, format := range unsupported {
		if !format.start.MatchString(string(start)) {
			continue
		}
		// Office keeps an encrypted DOCX or XLSX in the container of its older formats.
		if i == 0 && bytes.Contains(data, []byte("E\x00n\x00c\x00r\x00y\x00p\x00t\x00e\x00d\x00P\x00a\x00c\x00k")) {
			return errEncrypted
		}
		return fmt.Errorf("this format cannot be read (%s); save the file in another (%s) and send that", format.name, format.saveAs)
	}
	if recording.MatchString(string(start)) {
		return errors.New("the file is sound or video, which is too large to send; write down what is said, or send one frame as a picture")
	}
	return nil
}

func readPlain(d *document, extension string, data []byte) error {
	text, err := plaintext.Decode(data)
	if err != nil {
		return err
	}
	if err := plaintext.CheckNotDocument(text); err != nil {
		return err
	}
	if extension == ".csv" {
		d.mediaType = CSV
	}
	d.write(text)
	return nil
}
