package convo

// Each message is compressed alone, with Brotli (RFC 7932), whose built-in dictionary covers
// several languages. No state is shared between messages, so the length of one says nothing
// about the words of another.

import (
	"bytes"
	"errors"
	"io"
	"strings"
	"unicode/utf8"

	"github.com/andybalholm/brotli"

	"github.com/harborline/deaddrop/internal/protocol/plaintext"
)

const (
	// tagCompressed begins a compressed text. UTF-8 never uses this byte.
	tagCompressed = 0xfe
	// windowBits gives a window of 64 KiB, which holds the longest text. It is the only size that
	// Brotli encodes as a single zero bit.
	windowBits = 16
)

// ErrUnreadable is the error of Unpack.
var ErrUnreadable = errors.New("the message is damaged, or expands to more than a message may hold")

// Pack returns a text in UTF-8 or compressed, whichever is shorter. The text should come from
// CheckText. It can take tens of milliseconds, so keep it away from anything that is timed.
func Pack(text string) []byte {
	packed := bytes.NewBuffer([]byte{tagCompressed})
	w := brotli.NewWriterOptions(packed, brotli.WriterOptions{Quality: brotli.BestCompression, LGWin: windowBits})
	must(io.WriteString(w, text))
	must(0, w.Close())

	if packed.Len() >= len(text) {
		return []byte(text)
	}
	return packed.Bytes()
}

// Unpack reverses Pack, for bytes from anybody. The text is cleaned, and has at most MaxText
// characters. The work and the memory are bounded, whatever the bytes claim.
func Unpack(packed []byte) (string, error) {
	raw := packed
	if len(packed) > 0 && packed[0] == tagCompressed {
		stream := packed[1:]
		if len(stream) == 0 || stream[0]&1 != 0 { // another window could make the decoder take 16 MiB
			return "", ErrUnreadable
		}

		var err error
		raw, err = io.ReadAll(io.LimitReader(brotli.NewReader(bytes.NewReader(stream)), maxTextBytes+1))
		if err != nil || len(raw) > maxTextBytes || utf8.RuneCount(raw) > MaxText {
			return "", ErrUnreadable
		}
	}

	text := []rune(Clean(string(raw)))
	return string(text[:min(len(text), MaxText)]), nil
}

// CheckText returns a text as it will be sent, without the invisible characters that could be a
// watermark, or else the reason why it cannot be a message.
func CheckText(text string) (string, error) {
	if err := plaintext.Check(text); err != nil {
		return "", err
	}

	text, _ = plaintext.Strip(text)
	if err := plaintext.CheckNotDocument(text); err != nil {
		return "", err
	}
	switch {
	case utf8.RuneCountInString(text) > MaxText:
		return "", ErrTooLong
	case strings.TrimSpace(text) == "":
		return "", ErrEmpty
	}
	return text, nil
}
