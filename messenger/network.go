package messenger

import (
	"cmp"
	"fmt"
	"time"

	"github.com/harborline/deaddrop/client"
	"github.com/harborline/deaddrop/internal/device/records"
)

// The lowest noise that a store has sent under is recorded nowhere else, so it is stored
// twice.
var networkRecords = [2]string{"followed", "followed again"}

// unreachableAfter is how many periods may pass without an answer from any gateway before the
// user is told that the network's configuration may be out of date.
const unreachableAfter = 20

// networkState is what the store has learnt about the network since it was created.
type networkState struct {
	Edition int
	Text    []byte `json:",omitzero"`
	Noise   int    // the lowest noise that it has been online under, or zero
}

// loadNetwork returns the newest configuration that a store's records hold.
func loadNetwork(first origin, set records.Set) (n *client.Network, state networkState, err error) {
	if n, err = client.ParseNetwork(first.Network); err != nil {
		return nil, state, err
	}
	state.Edition = n.Edition()
	if !set.Decode(networkRecords[0], &state) {
		set.Decode(networkRecords[1], &state)
	}
	if state.Text != nil {
		err = n.Adopt(state.Text)
	}
	return n, state, err
}

// Adopt switches to the given configuration of the store's network, if it is newer. The messenger
// fetches new editions from the gateways, so it is needed only when every gateway that the store knows has
// gone, or withholds them.
func (m *Messenger) Adopt(configuration []byte) error {
	return m.do(func() error { return cmp.Or(m.net.Adopt(configuration), m.keepNetwork()) })
}

// noise returns the noise that the privacy level is computed from. More noise later does not
// undo what earlier rounds revealed, so it never rises once the store has been online.
func (m *Messenger) noise() int {
	now := m.net.Noise()
	return min(now, cmp.Or(int(m.leastNoise.Load()), now))
}

// keepNetwork saves a new edition or a lower noise. When it writes depends only on the
// network.
func (m *Messenger) keepNetwork() error {
	m.networkMu.Lock()
	defer m.networkMu.Unlock()
	f := networkState{m.net.Edition(), m.networkState.Text, int(m.leastNoise.Load())}
	if f.Edition != m.networkState.Edition {
		f.Text = m.net.Text()
	} else if f.Noise == m.networkState.Noise {
		return nil
	}
	for _, name := range networkRecords {
		if err := m.writer.Put(name, records.Encode(f)); err != nil {
			return err
		}
	}
	m.networkState = f
	return nil
}

// trackNoise updates the lowest noise, once any line has had a round's keys and so may have sent. It goes by
// those keys, because a new store may take part in some rounds before it has fetched their edition.
func (m *Messenger) trackNoise() { m.noteNoise(int64(m.net.AnnouncedNoise())) }

func (m *Messenger) noteNoise(announced int64) {
	if announced > 0 {
		m.leastNoise.Store(min(announced, cmp.Or(m.leastNoise.Load(), announced)))
	}
}

// A Crowd is the latest client.Crowd that a store has been told, and the hour of that.
type Crowd struct {
	client.Crowd
	At time.Time `json:"at"`
}

func (m *Messenger) noteCrowd(told client.Crowd) {
	if told != (client.Crowd{}) {
		m.crowd.Store(&Crowd{told, m.clock.Now().UTC().Truncate(time.Hour)})
	}
}

// trackNetwork updates the warning about unreachable gateways. It returns when a gateway was last reached.
func (m *Messenger) trackNetwork(s Status, reached time.Time) time.Time {
	if s.State != client.Offline && s.State != client.Connecting {
		reached = time.Now()
	}
	if time.Since(reached) < unreachableAfter*m.net.Period() {
		m.warn("unreachable", "")
	} else {
		m.warn("unreachable", fmt.Sprintf("No gateway has answered for some time. If your connection works, they may all have moved: "+
			"get the network's newest file from its operators, and start deaddrop chat with --network and that file. "+
			"Only a file of this network, %s, will be taken.", s.Network))
	}
	return reached
}

// describeExpiry warns of a configuration that has expired, or soon will.
func (m *Messenger) describeExpiry(s *Status) {
	s.Expires = m.net.Expires()
	date := s.Expires.UTC().Format(time.DateOnly)
	switch err, resumes := m.net.CheckExpiry(m.clock.Now()), m.net.Resumes(); {
	case err == nil:
		return
	case err == client.ErrKeyUnconfirmed:
		s.ExpiryWarning = "An operator's recent confirmation of its signing key has not arrived, so no message is sent or received. " +
			"Messages wait, and leave by themselves once it arrives. If this warning stays, check this machine's clock and that it can make TCP connections. " +
			"Then ask the operators: one may have withdrawn a stolen key, or not have upgraded yet."
	case !resumes.IsZero():
		s.ExpiryWarning = fmt.Sprintf("No message is sent or received between %s, when the network's configuration expires, and %s, when the next one begins.",
			date, resumes.UTC().Format("2006-01-02 15:04 UTC"))
	case err == client.ErrConfigurationExpiring:
		s.ExpiryWarning = fmt.Sprintf("The network's configuration expires on %s, and no message will be sent after that. "+
			"A newer one arrives by itself while you are online. If this warning stays, "+
			"get the network's newest file from its operators, and start deaddrop chat with --network and that file.", date)
	default:
		s.ExpiryWarning = fmt.Sprintf("The network's configuration expired on %s, so no message is sent or received. "+
			"A newer one arrives by itself while you are online. If this warning stays for more than a few minutes, check this machine's clock. Then "+
			"get the network's newest file from its operators, and start deaddrop chat with --network and that file.", date)
	}
	s.Warnings = append(s.Warnings, s.ExpiryWarning)
}
