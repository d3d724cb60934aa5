package talk

import (
	"encoding/json"
	"slices"
	"strings"
	"testing"
	"unicode"
	"unicode/utf8"

	"github.com/harborline/deaddrop/client"
)

func FuzzInvitation(f *testing.F) {
	f.Add(" " + new(Conversation).Invitation([32]byte{1}) + "\n")
	f.Fuzz(func(t *testing.T, text string) {
		if c, err := Join(text, [32]byte{1}); err == nil && (c.First || c.Invitation([32]byte{1}) != strings.ToLower(strings.TrimSpace(text))) {
			t.Fatalf("%q came back as %q", text, c.Invitation([32]byte{1}))
		}
	})
}

// From any stored conversation, any payloads give only lines that are safe to print.
func FuzzPayloads(f *testing.F) {
	partner := new(Conversation)
	partner.Say(strings.Repeat("h\x1b[2J\u202eé\n", 15))
	f.Add([]byte(`{"Outbox":"aGkKdGhlcmUK"}`), partner.Compose(1).Payload[:])
	f.Add([]byte(`{"Outbox":"aGkKdGhlcmUK","Acked":4294967290,"Heard":4294967290}`), []byte("\xff\xff\xff\xfa\xff\xff\xff\xfd\x09overflow\n"))
	f.Fuzz(func(t *testing.T, stored, payloads []byte) {
		c := new(Conversation)
		if json.Unmarshal(stored, c) != nil {
			c = new(Conversation)
		}
		most, r := max(MaxLine, len(c.Partial)), client.Result{Outcome: client.Delivered}
		for payload := range slices.Chunk(payloads, client.PayloadSize) {
			r.Round++
			c.Compose(r.Round)
			copy(r.Payload[:], payload)
			lines, _ := c.Hear(r)
			if all := strings.Join(lines, ""); !utf8.ValidString(all) || strings.ContainsFunc(all, unicode.IsControl) || len(c.Partial) > most {
				t.Fatalf("%q, with %d bytes kept", lines, len(c.Partial))
			}
		}
		c.Compose(r.Round + 1)
	})
}
