package convo

import (
	"bytes"
	"crypto/sha256"
	"encoding/base32"
	"errors"
	"fmt"
	"slices"
	"strings"
)

// Errors for a pasted invitation or card. They are wrapped in an error that says which it was.
var (
	ErrMistyped = errors.New("it is mistyped or cut short; copy all of it again")
	ErrForeign  = errors.New("it is for another network")
	ErrVersion  = errors.New("it was made by a version of deaddrop that cannot talk to this one; both of you need the newest")
	ErrKind     = errors.New("an invitation is for joining a person, and a card for knocking at a desk; this is the other kind")
)

// A textKind is a kind of text that people pass around.
type textKind struct{ name, prefix string }

var (
	invitationText = textKind{"invitation", "DEADDROP-INVITE:"}
	cardText       = textKind{"card", "DEADDROP-CARD:"}

	letters = base32.StdEncoding.WithPadding(base32.NoPadding)
)

const (
	textVersion = 3
	tagSize     = 4 // the length of the network ID's prefix, and of the checksum
	maxPasted   = 128 << 10
)

func (k textKind) fail(err error) error { return fmt.Errorf("this %s cannot be used: %w", k.name, err) }

func (k textKind) seal(raw []byte) string {
	sum := sha256.Sum256(slices.Concat([]byte(k.prefix), raw))
	return k.prefix + letters.EncodeToString(slices.Concat(raw, sum[:tagSize]))
}

func (k textKind) encode(n Network, body []byte) string {
	id := n.ID()
	return k.seal(slices.Concat([]byte{textVersion}, id[:tagSize], body))
}

// open decodes a text and checks its checksum. It ignores case and white space, which mail and
// paper may change.
func (k textKind) open(text string) (network, body []byte, err error) {
	if len(text) > maxPasted {
		return nil, nil, k.fail(ErrMistyped)
	}
	text = strings.ToUpper(strings.Join(strings.Fields(text), ""))
	rest, ok := strings.CutPrefix(text, k.prefix)
	if !ok && (strings.HasPrefix(text, invitationText.prefix) || strings.HasPrefix(text, cardText.prefix)) {
		return nil, nil, k.fail(ErrKind)
	}
	raw, _ := letters.DecodeString(rest) // an error makes the comparison below fail
	if len(raw) < 1+2*tagSize || k.seal(raw[:len(raw)-tagSize]) != text {
		return nil, nil, k.fail(ErrMistyped)
	}
	if raw[0] != textVersion {
		return nil, nil, k.fail(ErrVersion)
	}
	return raw[1 : 1+tagSize], raw[1+tagSize : len(raw)-tagSize], nil
}

func (k textKind) decode(n Network, text string) ([]byte, error) {
	network, body, err := k.open(text)
	if id := n.ID(); err == nil && !bytes.Equal(network, id[:tagSize]) {
		return nil, k.fail(ErrForeign)
	}
	return body, err
}
