package web

import (
	"net/http/httptest"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/harborline/deaddrop/internal/lab/effort"
)

// A state must hold no message that its contact's entry does not know of. The page would take such a
// message for one that has been read, and show it to an empty room even if it disappears.
func TestAStateHoldsNoMessageThatIsNewerThanItsContact(t *testing.T) {
	effort.SkipUnlessFull(t)
	_, network := newNetwork(t, "")
	m := serve(t, Config{Network: network, Passphrase: []byte(passphrase)}).open.Load().m
	id, err := m.Invite("Maya")
	must(t, err)

	var done atomic.Bool
	var readers sync.WaitGroup
	defer readers.Wait()
	defer done.Store(true)
	readers.Go(func() {
		a := &api{m: m}
		r := httptest.NewRequest("GET", "/api/state?open="+string(id), nil)
		for !done.Load() {
			s := a.state(r)
			if n := len(s.Messages); n > 0 && (s.Contacts[0].Last == nil || s.Messages[n-1].Number > s.Contacts[0].Last.Number) {
				t.Errorf("the state has message %d, and its contact's last is %+v", s.Messages[n-1].Number, s.Contacts[0].Last)
				return
			}
		}
	})

	for range 100 {
		number, err := m.Send(id, "Hello")
		must(t, err)
		must(t, m.Cancel(id, number))
		must(t, m.DeleteMessage(id, number))
	}
}
