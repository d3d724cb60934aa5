package record

import (
	"slices"
	"testing"

	"github.com/harborline/deaddrop/internal/protocol/ticket"
)

func TestTicketKeysSurviveEncoding(t *testing.T) {
	keys := []TicketKey{
		{ID: ticket.KeyID{1, 2, 3, 4}, Secret: [32]byte{0: 5, 31: 6}, Round: 1 << 40, Revoked: -7},
		{ID: ticket.KeyID{8}, Secret: [32]byte{9}, Round: 10, Revoked: 11},
	}
	encoded := EncodeTicketKeys(keys)
	if decoded, err := DecodeTicketKeys(encoded); err != nil || !slices.Equal(decoded, keys) {
		t.Errorf("got %v, %v; want %v", decoded, err, keys)
	}
	if _, err := DecodeTicketKeys(make([]byte, (MaxTicketKeys+1)*TicketKeySize)); err == nil {
		t.Error("too many keys were decoded")
	}
	if _, err := DecodeTicketKeys(encoded[1:]); err == nil {
		t.Error("a truncated list was accepted")
	}
}
