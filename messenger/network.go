package messenger

import (
	"cmp"
	"fmt"
	"time"

	"github.com/harborline/deaddrop/client"
)

// Nothing else says how little noise a store has sent under, so that is kept twice.
var followedRecords = [2]string{"followed", "followed again"}

// strandedAfter is for how many periods no gateway may answer before the user is
// told that the description may be out of date.
const strandedAfter = 20

// followed is what the store has learnt of the network since its origin.
type followed struct {
	Edition int
	Text    []byte `json:",omitzero"`
	Noise   int    // the least that it has been online under, or zero
}

func (m *Messenger) loadFollowed(has func(string, any) bool) error {
	m.followed.Edition = m.net.Edition()
	if !has(followedRecords[0], &m.followed) {
		has(followedRecords[1], &m.followed)
	}
	if m.leastNoise.Store(int64(m.followed.Noise)); m.followed.Text == nil {
		return nil
	}
	return m.net.Adopt(m.followed.Text)
}

// Adopt takes up a description of the store's network, if it is newer. Gateways
// send those by themselves, so it is needed only when none that the store knows is left.
func (m *Messenger) Adopt(description []byte) error {
	return m.do(func() error { return cmp.Or(m.net.Adopt(description), m.keepNetwork()) })
}

// noise is what the privacy level rests on. More noise later does not take back
// what earlier rounds gave away, so it never rises once the store has been online.
func (m *Messenger) noise() int {
	now := m.net.Noise()
	return min(now, cmp.Or(int(m.leastNoise.Load()), now))
}

// keepNetwork saves what has changed. When it does depends on the network alone.
func (m *Messenger) keepNetwork() error {
	m.following.Lock()
	defer m.following.Unlock()
	f := followed{m.net.Edition(), m.followed.Text, int(m.leastNoise.Load())}
	if f.Edition != m.followed.Edition {
		f.Text = m.net.Text()
	} else if f.Noise == m.followed.Noise {
		return nil
	}
	for _, name := range followedRecords {
		if err := m.put(name, encode(f)); err != nil {
			return err
		}
	}
	m.followed = f
	return nil
}

// follow is upkeep's part. It returns when a gateway was last reached.
func (m *Messenger) follow(s Status, reached time.Time) time.Time {
	if s.State != client.Offline && s.State != client.Connecting {
		reached = time.Now()
		m.leastNoise.Store(int64(m.noise()))
	}
	if time.Since(reached) < strandedAfter*m.net.Period() {
		m.warn("stranded", "")
	} else {
		m.warn("stranded", fmt.Sprintf("No gateway has answered for some time. If your connection works, they may all have moved: "+
			"get the network's newest file from its operators, and start deaddrop chat with --network and that file. "+
			"Only a file of this network, %s, will be taken.", s.Network))
	}
	return reached
}
