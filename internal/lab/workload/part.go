package workload

import (
	"math"

	"github.com/harborline/deaddrop/internal/protocol/onion"
)

// An Act is what a client sends in one round.
type Act uint8

// The acts. Those from Crowd on are hostile, and those from Near on have a victim.
const (
	Silent Act = iota // sends nothing
	Idle              // sends to a mailbox of its own
	Call              // sends to its conversation's mailbox, as the first partner
	Answer            // the same, as the second

	Crowd      // sends to the one crowded mailbox
	SmallCrowd // sends to the mailbox of crowd Number
	SharedBits // in pairs, to mailboxes that start or end alike
	Special    // in pairs, to mailboxes of nearly all zeros or ones
	Grind      // tries until its layer's digest starts with zeros
	SameKey    // uses the same ephemeral keys as all its kind
	Many       // follows its onion with others
	Lone       // found no victim, and idles
	Flood      // is a newcomer beyond the workload's clients, and idles

	Near        // sends to a mailbox one bit from its victim's
	WrongLength // these four would spoil the victim's mailbox, if they got there
	WrongRound
	Corrupt
	Degenerate
	CopyBefore
	CopyAfter
	CopyOne // all have one victim
	CopyOld // the victim's onion of the round before
	Reencode
	Rewrap
)

// A Reader is how a client takes what its gateway sends.
type Reader uint8

// The readers.
const (
	Prompt Reader = iota
	Slowly
	Never
)

// A Change is what happens to a client's connection in a round.
type Change uint8

// The changes.
const (
	Stay      Change = iota
	Reconnect        // it remembers its receipts and keys
	Replace          // a new client takes over, with nothing but the onion
)

// A CloseMode is how a connection ends.
type CloseMode uint8

// The close modes, in the order of closeModes.
const (
	Clean CloseMode = iota
	Reset
	Vanish
	mixed
)

var closeModes = []string{"clean", "reset", "silent", "mixed"}

// A Part is what one client does in one round.
type Part struct {
	Number       uint64  // of its conversation or crowd, or its place among those with its act
	Due, ChurnAt float64 // in periods from the deadline
	Victim       uint32

	Act       Act
	Layer     uint8 // that it grinds or spoils, from 1
	Group     uint8 // from 1; 0 for none
	Reader    Reader
	Churn     Change
	CloseMode CloseMode

	TLS    bool // it uses TLS in this round, and not datagrams
	Away   bool // it has no connection
	Pinned bool // to one gateway
	Quote  bool // its payload quotes its last reply
	Knock  bool // it would idle, and knocks
	Copied bool // it is the victim of a copy
}

// Hostile reports whether the client is counted apart from the honest.
func (p Part) Hostile() bool { return p.Act >= Crowd || p.Reader != Prompt || p.Pinned }

// BadRequest reports whether the client sends its onion in a request that no gateway may take.
func (p Part) BadRequest() bool { return p.Act == WrongLength || p.Act == WrongRound }

// assignRoles assigns the roles, and returns how many clients hold no conversations.
func (t *Population) assignRoles(traffic Traffic, parts []Part) (mute int) {
	for _, c := range t.order[:t.count(traffic.Hostile.OneGateway)] {
		parts[c].Pinned = true
	}
	next := 0
	for _, r := range traffic.roles() {
		n := min(t.count(r.share), len(t.order)-next)
		earlier := shareOf(t.from, r.share) // in other districts
		crowds, room := earlier, 0
		for k, c := range t.order[next : next+n] {
			k += earlier
			p := &parts[c]
			p.Act, p.Reader, p.Number = r.Act, r.Reader, uint64(k)
			switch sizes := traffic.Hostile.CrowdSizes; r.Act {
			case SmallCrowd:
				if room == 0 {
					room, crowds = sizes[crowds%len(sizes)], crowds+1
				}
				p.Number, room = uint64(crowds), room-1
			case Grind:
				p.Layer = layer(traffic.Hostile.GrindLayer, k, onion.Positions+1)
			default:
				p.Layer = layer(traffic.Bad.Layer, k, onion.Positions)
			}
		}
		if next += n; r.Act != Silent {
			mute = next
		}
	}
	return mute
}

func layer(chosen, k, layers int) uint8 {
	if chosen == 0 {
		chosen = 1 + k%layers
	}
	return uint8(chosen)
}

// spread maps each client to a fixed point in [0, 1), evenly within any range of clients (a Weyl
// sequence). Different values of square give independent points.
func spread(client int, square float64) float64 {
	_, place := math.Modf(float64(client+1) * math.Sqrt(square))
	return place
}

// schedule decides when a client sends, and what happens to its connection.
func (t *Population) schedule(traffic Traffic, c int, p *Part) {
	p.TLS = usesTLS(c, traffic.TLSShare) || usesWebSocket(c, traffic.WebSocketShare)
	p.Away = !isConnected(c, traffic.Connected)
	if p.Away || t.random.Float64() >= traffic.Sending {
		p.Act = Silent
	}
	from, to, place := traffic.Timing.From, traffic.Timing.To, spread(c, 3)
	for i, g := range traffic.Timing.Groups {
		if place -= g.Share; place < 0 {
			from, to, p.Group = g.From, g.To, uint8(i+1)
			break
		}
	}
	p.Due = from + (to-from)*spread(c, 5)

	churn := traffic.Churn
	if p.Away || churn.Storm+churn.Reconnect+churn.Replace == 0 {
		return
	}
	p.ChurnAt = churn.From + (churn.To-churn.From)*t.random.Float64()
	switch chance := t.random.Float64(); {
	case t.random.Float64() < churn.Storm:
		p.Churn, p.ChurnAt = Reconnect, churn.StormAt
	case chance < churn.Reconnect:
		p.Churn = Reconnect
	case chance < churn.Reconnect+churn.Replace:
		p.Churn = Replace
	}
	for closeModes[p.CloseMode] != churn.How {
		p.CloseMode++
	}
	if p.CloseMode == mixed {
		p.CloseMode = CloseMode(t.random.IntN(int(mixed)))
	}
}

// knock chooses the idle clients that knock. With a share of zero it draws no random numbers, and so
// changes nothing else that the seed decides.
func (t *Population) knock(share float64, parts []Part) {
	want := t.count(share)
	if want == 0 {
		return
	}
	var idle []uint32
	for c := range parts {
		if parts[c].Act == Idle {
			idle = append(idle, uint32(c))
		}
	}
	for k := range min(want, len(idle)) {
		pick := k + t.random.IntN(len(idle)-k)
		parts[idle[pick]].Knock, idle[pick] = true, idle[k]
	}
}

// copyGap is how long before or after its victim a copy is due.
const copyGap = 0.02

// chooseVictims gives each attacker a victim. Any generator must be able to rebuild a victim's onion,
// so a victim does not quote its last reply.
func (t *Population) chooseVictims(parts []Part, copiesOfOne bool, common *commonVictim) *commonVictim {
	var now, old []uint32
	for c, p := range parts {
		if p.Act == Call || p.Act == Answer || p.Knock {
			now = append(now, uint32(t.from+c))
		}
	}
	for c := 0; len(now) == 0 && c < len(parts); c++ {
		if parts[c].Act == Idle {
			now = append(now, uint32(t.from+c))
		}
	}
	for c, p := range t.last {
		if p.Act >= Idle && p.Act <= Answer && !p.Quote {
			old = append(old, uint32(t.from+c))
		}
	}
	var one []uint32
	if t.from == 0 && copiesOfOne && len(now) > 0 {
		v := &parts[now[0]]
		v.Quote = false
		v.Copied = true
		common = &commonVictim{client: now[0], part: *v}
	}
	if common != nil {
		one = []uint32{common.client}
	}

	for c := range parts {
		p, victims := &parts[c], now
		switch p.Act {
		case CopyOld:
			victims = old
		case CopyOne:
			victims = one
		}
		if p.Act < Near {
			continue
		} else if len(victims) == 0 {
			p.Act = Lone
			continue
		}
		p.Victim = victims[t.random.IntN(len(victims))]
		if p.Act == CopyOld || p.Act == CopyOne {
			continue
		}
		v := &parts[int(p.Victim)-t.from]
		v.Quote = false
		v.Copied = v.Copied || p.Act == CopyBefore || p.Act == CopyAfter
		switch {
		case p.Act == CopyBefore:
			p.Due, p.Group = max(-1, v.Due-copyGap), 0
		case p.Act == CopyAfter && v.Due < 0:
			p.Due, p.Group = min(v.Due+copyGap, v.Due/2), 0
		case p.Act == CopyAfter:
			p.Due, p.Group = v.Due+copyGap, 0
		}
	}
	return common
}
