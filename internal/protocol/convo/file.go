package convo

// A file's body describes it, and then holds it:
//
//	lifetime in seconds (4) ‖ size (4) ‖ compressed (1) ‖ type (1) ‖ the name's length (1) ‖ name ‖ content

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"io"
	"path"
	"regexp"
	"slices"
	"strings"
	"time"
	"unicode"
	"unicode/utf8"

	"github.com/andybalholm/brotli"
	"golang.org/x/crypto/cryptobyte"
)

// Limits, in bytes.
const (
	MaxFile     = 256 << 10
	MaxFileName = 100

	fileFields  = 4 + 4 + 1 + 1 + 1
	maxFileHead = fileFields + MaxFileName
	maxFileBody = maxFileHead + MaxFile

	fileWindowBits = 18       // which holds the largest file
	compressStep   = 32 << 10 // takes about as long as the longest text
)

// Errors of PackFile and OpenFile.
var (
	ErrFileTooLarge = errors.New("the file is larger than 256 KiB; send a part of it, or a smaller version")
	ErrEmptyFile    = errors.New("the file is empty")
	ErrFileDamaged  = errors.New("this file is damaged, or is not what it claims to be; ask for it again")
)

// fileTypes are the only types that a file can claim, by their number on the wire. A browser runs none of them.
var fileTypes = []string{"application/octet-stream", "text/plain", "text/csv", "image/jpeg", "image/png", "image/webp", "application/pdf"}

// A FileInfo is what a file's sender says about it.
type FileInfo struct {
	Name string
	Type string
	Size int
}

func typeNumber(mediaType string) int {
	bare, _, _ := strings.Cut(strings.ToLower(mediaType), ";")
	return max(slices.Index(fileTypes, strings.TrimSpace(bare)), 0)
}

// CleanFileType returns a media type as it is sent and shown.
func CleanFileType(mediaType string) string { return fileTypes[typeNumber(mediaType)] }

var windowsDevice = regexp.MustCompile(`(?i)^(con|prn|aux|nul|conin\$|conout\$|(com|lpt)[0-9¹²³]) *(\.|$)`)

// CleanFileName returns a name as it is sent and shown. On any system that is one element of a path, and
// is not hidden, an option or a device. It has no character that cannot be seen.
func CleanFileName(name string) string {
	name = name[strings.LastIndexAny(name, `/\`)+1:]
	name = strings.Map(func(r rune) rune {
		switch {
		case unicode.IsSpace(r):
			return ' '
		case unicode.In(r, unicode.Cf, unicode.Other_Default_Ignorable_Code_Point, unicode.Variation_Selector):
			return -1
		case !unicode.IsPrint(r) || r == utf8.RuneError || strings.ContainsRune("<>:\"|?*$`", r):
			return '_'
		}
		return r
	}, name)
	name = strings.TrimRight(strings.TrimLeft(strings.Join(strings.Fields(name), " "), ".-~ "), ". ")

	if len(name) > MaxFileName {
		extension := path.Ext(name)
		if len(extension) > 10 {
			extension = ""
		}
		name = strings.TrimRight(strings.ToValidUTF8(name[:MaxFileName-len(extension)], ""), ". ") + extension
	}
	if windowsDevice.MatchString(name) {
		return CleanFileName("_" + name)
	}
	return cmp.Or(name, "file")
}

// A PackedFile is a file that is ready for SendFile.
type PackedFile struct {
	FileInfo
	compressed bool
	content    []byte
}

// PackFile cleans a file's name and type, and compresses it if that helps. It calls pace before each step of
// that, which can take tens of milliseconds.
func PackFile(name, mediaType string, data []byte, pace func()) (PackedFile, error) {
	switch {
	case len(data) == 0:
		return PackedFile{}, ErrEmptyFile
	case len(data) > MaxFile:
		return PackedFile{}, ErrFileTooLarge
	}
	f := PackedFile{FileInfo: FileInfo{CleanFileName(name), CleanFileType(mediaType), len(data)}, content: data}
	if strings.HasPrefix(f.Type, "image/") { // these formats are compressed already
		return f, nil
	}

	var packed bytes.Buffer
	w := brotli.NewWriterOptions(&packed, brotli.WriterOptions{Quality: brotli.BestCompression, LGWin: fileWindowBits})
	for step := range slices.Chunk(data, compressStep) {
		pace()
		must(w.Write(step))
		must(0, w.Flush())
	}
	must(0, w.Close())
	if packed.Len() < len(data) {
		f.compressed = true
		f.content = packed.Bytes()
	}
	return f, nil
}

// Rounds is how many rounds the file takes to arrive, if nothing is ahead of it or lost.
func (f PackedFile) Rounds() int { return filePieces(fileFields + len(f.Name) + len(f.content)) }

// FileRounds is Rounds for a file with a name of the usual length, whose bytes do not compress.
func FileRounds(size int) int { return filePieces(fileFields + len("document.pdf") + size) }

func (f PackedFile) body(lifetime time.Duration) []byte {
	body := binary.BigEndian.AppendUint32(nil, uint32(lifetime/time.Second))
	body = binary.BigEndian.AppendUint32(body, uint32(f.Size))
	body = must(binary.Append(body, binary.BigEndian, f.compressed))
	body = append(body, byte(typeNumber(f.Type)), byte(len(f.Name)))
	return slices.Concat(body, []byte(f.Name), f.content)
}

// decodeFile takes a body from anybody, or its beginning.
func decodeFile(body []byte) (f PackedFile, lifetime time.Duration, ok bool) {
	var seconds, size uint32
	var compressed, kind uint8
	var name cryptobyte.String
	s := cryptobyte.String(body)
	ok = s.ReadUint32(&seconds) && s.ReadUint32(&size) && s.ReadUint8(&compressed) && s.ReadUint8(&kind) && s.ReadUint8LengthPrefixed(&name)
	if !ok || size == 0 || size > MaxFile || compressed > 1 || len(name) > MaxFileName {
		return f, 0, false
	}

	if int(kind) >= len(fileTypes) {
		kind = 0
	}
	return PackedFile{FileInfo{CleanFileName(string(name)), fileTypes[kind], int(size)}, compressed == 1, s}, lifetimeOf(seconds), true
}

// OpenFile returns the content of a file's body, from anybody. The work and the memory are bounded, whatever
// the bytes claim.
func OpenFile(body []byte) ([]byte, error) {
	f, _, ok := decodeFile(body)
	data := f.content
	if ok && f.compressed {
		const window = (fileWindowBits-17)<<1 | 1 // another could make the decoder take 16 MiB
		if len(data) == 0 || data[0]&0xf != window {
			return nil, ErrFileDamaged
		}
		var err error
		data, err = io.ReadAll(io.LimitReader(brotli.NewReader(bytes.NewReader(data)), int64(f.Size)+1))
		ok = err == nil
	}
	if !ok || len(data) != f.Size {
		return nil, ErrFileDamaged
	}
	return data, nil
}
