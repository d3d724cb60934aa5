package messenger

import (
	"github.com/harborline/deaddrop/internal/protocol/convo"
	"github.com/harborline/deaddrop/internal/protocol/plaintext"
)

// ErrNotText is wrapped in the error for a message or a tip that is not UTF-8, has control characters,
// or is the source of a document that may have hidden fields.
var ErrNotText = plaintext.ErrNotText

// Stripped is how many invisible characters would be removed from a text before it is sent, because they
// could be a watermark. Those that its script or its emoji need are kept.
func Stripped(text string) int {
	_, count := plaintext.Strip(text)
	return count
}

// prepare checks, cleans and compresses a text. Compression takes up to tens of milliseconds, so
// it starts only while no line is sending.
func (m *Messenger) prepare(text string) (clean string, packed []byte, err error) {
	clean, err = convo.CheckText(text)
	if err != nil {
		return "", nil, err
	}

	m.awaitQuiet()
	return clean, m.pack(clean), nil
}
