package messenger

import (
	"testing"

	"github.com/harborline/deaddrop/internal/device/desk"
	"github.com/harborline/deaddrop/internal/protocol/convo"
)

func TestSourcesWithDifferentIDsHaveDifferentNames(t *testing.T) {
	withFixtureOver(t, false, func(b fixture) {
		const zero = "000000000000"
		u := b.create(Options{Desk: "Desk"})
		names := map[string]bool{}
		for digit := range zero {
			id := zero[:digit] + "1" + zero[digit+1:]
			inbox{u.Messenger}.AddRequest(desk.Knock{ID: id, Note: convo.Note{byte(digit)}})
			name := u.sees(ID(id)).Name
			if names[name] {
				b.Errorf("the source %s is not the first that is called %q", id, name)
			}
			names[name] = true
		}
	})
}
