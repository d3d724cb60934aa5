package web

// A file is sent in two steps. The first converts it and answers with the result, which the page shows.
// The second takes those very bytes back. So the server keeps nothing in between, and what is sent is
// what was shown.
//
// No address serves a received file. Its bytes reach the page inside JSON, and leave it only as a download.

import (
	"bytes"
	"encoding/base64"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"strings"
	"time"

	"github.com/harborline/deaddrop/internal/app/extract"
	"github.com/harborline/deaddrop/messenger"
)

const maxConvertBody = extract.MaxInput + maxBody

// A FileCost says how long a file takes to send if both sides stay online.
type FileCost struct {
	messenger.File
	Time time.Duration `json:"time"`
}

// A SavedFile is a message's file, with a name that its sender did not choose.
type SavedFile struct {
	Name    string `json:"name"`
	Warning string `json:"warning,omitempty"`
	Data    []byte `json:"data"`
	Padding string `json:"padding,omitempty"`
}

type convertedFile struct {
	extract.File
	Time    time.Duration `json:"time"`
	Refusal string        `json:"refusal,omitempty"`
}

// convert runs one conversion at a time, since each may take all of its limit on memory.
func (a *api) convert(w http.ResponseWriter, r *http.Request) {
	var in struct {
		Name string `json:"name"`
		extract.Options
	}
	body := http.MaxBytesReader(w, r.Body, maxConvertBody)
	head := json.NewDecoder(body)
	head.DisallowUnknownFields() // a misspelt option must not pass for a box that was blacked out
	if err := head.Decode(&in); err != nil {
		fail(w, http.StatusBadRequest, errBadBody)
		return
	}
	data, err := io.ReadAll(io.MultiReader(head.Buffered(), body))
	if err != nil {
		fail(w, http.StatusBadRequest, errBadBody)
		return
	}

	select {
	case a.converting <- struct{}{}:
		defer func() { <-a.converting }()
	case <-r.Context().Done():
	}
	result, err := extract.Convert(r.Context(), in.Name, data, in.Options)
	if r.Context().Err() != nil {
		fail(w, http.StatusLocked, ErrPageLocked)
		return
	} else if err != nil {
		fail(w, http.StatusBadRequest, err)
		return
	}

	m := a.m.As(userOf(r).journalist)
	var files []convertedFile
	for _, f := range result.Files {
		c := convertedFile{File: f}
		if c.Time, err = m.FileTime(messenger.ID(r.PathValue("id")), messenger.Attachment{Name: f.Name, Type: f.Type, Data: f.Data}); err != nil {
			c.Refusal = err.Error()
			c.Data = nil
		}
		files = append(files, c)
	}
	reply(w, http.StatusOK, map[string]any{"files": files, "scale": result.Scale, "notes": result.Notes, "refusal": result.Refusal})
}

func (r Request) attachment() messenger.Attachment {
	return messenger.CleanFile(messenger.Attachment{Name: r.Name, Type: r.Type, Data: r.Data})
}

func (a *api) fileCost(r Request) (any, error) {
	f := r.attachment()
	took, err := a.as(r).FileTime(r.id, f)
	return FileCost{messenger.File{Name: f.Name, Type: f.Type, Size: len(f.Data)}, took}, err
}

func (a *api) sendFile(r Request) (any, error) {
	m := a.as(r)
	if r.Once {
		a.once.Lock()
		defer a.once.Unlock()
		same := func(sent messenger.Message) bool {
			if sent.File == nil || sent.File.Size != len(r.Data) {
				return false
			}
			f, _ := m.PeekFile(r.id, sent.Number)
			return bytes.Equal(f.Data, r.Data)
		}
		if number := repeated(m.Messages(r.id), same, time.Now()); number > 0 {
			return nil, fmt.Errorf("you have already sent this file, as message %d; to send it a second time, add --again", number)
		}
	}

	number, err := m.SendFile(r.id, r.attachment())
	return map[string]uint64{"number": number}, err
}

func (a *api) saveFile(r Request) (any, error) {
	saved, err := a.peekFile(r)
	if err != nil {
		return nil, err
	}
	if err := a.as(r).MarkShown(r.id, r.Number); err != nil { // first, because if that fails, nobody gets the file
		return nil, err
	}
	return saved, a.as(r).MarkSaved(r.id, r.Number)
}

// peekFile gives a journalist every file at one size. Whoever watches their tunnel could otherwise
// work out for how long its source was online.
func (a *api) peekFile(r Request) (any, error) {
	f, err := a.as(r).PeekFile(r.id, r.Number)
	if err != nil {
		return nil, err
	}
	saved := SavedFile{Data: f.Data, Padding: " "}
	saved.Name, saved.Warning = extract.SafeName(r.Number, f.Type, f.Data)
	if r.journalist != "" {
		encoded, _ := json.Marshal(saved)
		saved.Padding += strings.Repeat(" ", base64.StdEncoding.EncodedLen(messenger.MaxFile)+1024-len(encoded))
	}
	return saved, nil
}
