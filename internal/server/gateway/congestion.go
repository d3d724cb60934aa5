package gateway

import (
	"github.com/harborline/deaddrop/internal/protocol/ticket"
	"github.com/harborline/deaddrop/internal/protocol/wire"
	"github.com/harborline/deaddrop/internal/server/gateway/relay"
)

// A gateway can have processor time to spare while its position's links or disks are full. Unless the queue is on its own
// machine (link.go), it sees only that the intake logs fall behind. It cannot tell how many clients would fit, so in both cases
// it reports api.Congested. That share leaves nobody out, but clients repeat less. If rounds are late all the same, the
// replicas lower it (replica/throttle.go).

const (
	// congestingUploads is the fewest uploads in a round that can be why the logs are late.
	congestingUploads = 1000
	// The logs are congested if more than one in lateOneIn of the onions that they confirmed was late, and as many
	// are unconfirmed at the deadline. A slow disk that keeps up must not make the next abort shed clients.
	lateOneIn = 8
)

// congestion is the number of rounds for which a gateway still reports it. It outlasts its
// signs, because those end as soon as clients repeat less.
type congestion int

// update takes a round's intake. A gateway that has fallen short may itself be why the confirmations were late.
func (c *congestion) update(m measurement, confirmed relay.Confirmations) {
	late := confirmed.Late*lateOneIn > confirmed.Late+confirmed.InTime
	missed := m.unconfirmed*lateOneIn > m.taken
	if late && missed && m.strain != fellShort && (m.taken >= congestingUploads || m.share < wire.Everybody) {
		*c = ticket.BlockRounds
	} else {
		*c = max(*c-1, 0)
	}
}
