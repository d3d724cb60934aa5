package messenger

import (
	"testing"
	"time"

	"github.com/harborline/deaddrop/internal/device/contact"
	"github.com/harborline/deaddrop/internal/protocol/convo"
)

func TestSourcesWithDifferentIDsHaveDifferentNames(t *testing.T) {
	const zero = "000000000000"
	names := map[string]bool{}
	for digit := range zero {
		id := ID(zero[:digit] + "1" + zero[digit+1:])
		name := contact.NewRequest(new(contact.Env), id, convo.Note{}, time.Time{}, true, contact.Tip{}, contact.TipContent{}).Now().Name
		if names[name] {
			t.Errorf("the source %s is not the first that is called %q", id, name)
		}
		names[name] = true
	}
}
