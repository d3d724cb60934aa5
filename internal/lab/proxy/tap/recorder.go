package tap

import (
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"hash"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"sync"

	"github.com/harborline/deaddrop/internal/protocol/netconf"
)

// The kinds of piece that leave a position, named as in their paths.
const (
	Offer     = "offer"
	Signature = "signature"
	Output    = "output"
	Reply     = "reply"
	Board     = "board"
)

// A Piece identifies data of which a position may only ever send one version.
type Piece struct {
	Round    uint64
	Position int
	Kind     string
	Index    int // of the shard
}

// PieceOf identifies the Piece in a server's response, if it contains one.
func PieceOf(server netconf.ID, resp *http.Response) (p Piece, ok bool) {
	parts := append(strings.Split(resp.Request.URL.Path, "/"), "0", "0", "0")
	round, err := strconv.ParseUint(parts[2], 10, 64)
	index, _ := strconv.Atoi(parts[3])
	kind := parts[1]
	return Piece{round, server.Position, kind, index}, err == nil && (kind == Offer || kind == Signature || kind == Output || kind == Reply || kind == Board)
}

// headSize is enough to tell two shuffles apart, when a transfer is cut short.
const headSize = 64

// A Transfer is one complete or partial transfer of a piece.
type Transfer struct {
	Piece
	Server netconf.ID
	Len    int64  // as announced
	Head   string `json:",omitempty"` // digest of the first headSize bytes, if they were transferred
	Digest string `json:",omitempty"` // digest of the whole piece, if it was transferred
}

// A Recorder writes one line of JSON for each Transfer to its own file, without
// buffering. To merge the records of many hosts, copy them into one folder.
type Recorder struct {
	// Progress, if set, is called with the fraction of a piece that has been read, just
	// before those bytes are forwarded.
	Progress func(p Piece, share float64)

	mu   sync.Mutex
	file *os.File
	err  error
}

const filePrefix = "between."

// NewRecorder appends to the record in dir, which may also contain the clients'
// records.
func NewRecorder(dir, name string) (*Recorder, error) {
	f, err := os.OpenFile(filepath.Join(dir, filePrefix+name), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err == nil {
		_, err = f.WriteString("\n") // after a line that a crash cut short
	}
	return &Recorder{file: f}, err
}

// Modify is meant for Tap.Modify. It neither changes nor delays the response.
func (w *Recorder) Modify(caller, server netconf.ID, resp *http.Response) error {
	if p, ok := PieceOf(server, resp); ok && caller.Position != server.Position {
		resp.Body = &recordedBody{ReadCloser: resp.Body, w: w, Transfer: Transfer{Piece: p, Server: server, Len: resp.ContentLength}, hash: sha256.New()}
	}
	return nil
}

// Close returns nil only if every transfer so far reached the file.
func (w *Recorder) Close() error {
	w.mu.Lock()
	defer w.mu.Unlock()
	if err := errors.Join(w.err, w.file.Close()); err != nil {
		return fmt.Errorf("write the recorder's record: %w", err)
	}
	return nil
}

type recordedBody struct {
	io.ReadCloser
	Transfer
	w       *Recorder
	hash    hash.Hash
	passed  int64
	written bool
}

func (b *recordedBody) sum() string { return hex.EncodeToString(b.hash.Sum(nil)[:16]) }

func (b *recordedBody) Read(p []byte) (int, error) {
	n, err := b.ReadCloser.Read(p)
	head := int(min(max(headSize-b.passed, 0), int64(n)))
	b.hash.Write(p[:head])
	if head > 0 && b.passed+int64(head) == headSize {
		b.Head = b.sum()
	}
	b.hash.Write(p[head:n])

	b.passed += int64(n)
	if b.passed == b.Len {
		b.Digest = b.sum()
		b.write()
	}
	if b.w.Progress != nil && n > 0 {
		b.w.Progress(b.Piece, float64(b.passed)/float64(b.Len))
	}
	return n, err
}

func (b *recordedBody) Close() error {
	b.write()
	return b.ReadCloser.Close()
}

func (b *recordedBody) write() {
	b.w.mu.Lock()
	defer b.w.mu.Unlock()
	if !b.written && b.w.err == nil {
		b.written = true
		b.w.err = json.NewEncoder(b.w.file).Encode(b.Transfer)
	}
}
