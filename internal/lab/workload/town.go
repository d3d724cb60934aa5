package workload

import (
	"math"
	"math/rand/v2"
	"slices"
)

// An Act is what a client does in one round.
type Act uint8

// The acts.
const (
	Silent Act = iota // sends nothing
	Idle              // sends to a mailbox of its own
	Call              // sends to its conversation's mailbox, as the first partner
	Answer            // the same, as the second
	Crowd             // sends to the one crowded mailbox
)

// A Part is one client's share of a round.
type Part struct {
	Act          Act
	Conversation uint64 // Call and Answer only
}

// A Town is every client's conversations, moving on a round at a time.
type Town struct {
	random *rand.Rand
	// order lists the clients at random, so that no role follows from a client's
	// gateway. The crowd is at its start, and the desks' lines at its end.
	order  []uint32
	parts  []Part
	until  []int // the first round after each client's conversation
	round  int
	talked uint64 // conversations so far
}

// NewTown starts with nobody talking.
func NewTown(seed uint64, clients int) *Town {
	t := &Town{random: rand.New(rand.NewPCG(seed, 0)), parts: make([]Part, clients), until: make([]int, clients)}
	for i := range clients {
		t.order = append(t.order, uint32(i))
	}
	t.shuffle(t.order)
	return t
}

func (t *Town) shuffle(s []uint32) {
	t.random.Shuffle(len(s), func(i, j int) { s[i], s[j] = s[j], s[i] })
}

// Next returns each client's part in the next round.
func (t *Town) Next(traffic Traffic) []Part {
	t.round++
	count := func(share float64) int { return int(math.Round(share * float64(len(t.order)))) }
	crowd := count(traffic.Hostile.OneMailbox)
	honest := t.order[crowd:]
	people := honest[:max(0, len(honest)-count(traffic.Talk.DeskLines))]
	t.converse(traffic.Talk, people, honest[len(people):], count(traffic.Talk.Share))

	parts := slices.Clone(t.parts)
	for i, c := range t.order {
		switch {
		case t.random.Float64() >= traffic.Sending:
			parts[c] = Part{Act: Silent}
		case i < crowd:
			parts[c] = Part{Act: Crowd}
		case t.until[c] <= t.round || t.random.Float64() < traffic.Talk.NoShow:
			parts[c] = Part{Act: Idle}
		}
	}
	return parts
}

// converse starts conversations until that many clients are in one.
func (t *Town) converse(talk Talk, people, lines []uint32, want int) {
	busy := func(c uint32) bool { return t.until[c] > t.round }
	free := slices.DeleteFunc(slices.Clone(people), busy)
	t.shuffle(free)
	want -= len(people) - len(free)

	desks := make([][]uint32, talk.Desks) // each one's free lines
	for i, c := range lines {
		if busy(c) {
			want--
		} else {
			desks[i%len(desks)] = append(desks[i%len(desks)], c)
		}
	}
	fame, total := make([]float64, len(desks)), 0.0
	for k := range fame {
		total += math.Pow(float64(k+1), -talk.Zipf)
		fame[k] = total
	}

	for want > 0 && len(free) > 0 {
		t.talked++
		until := t.round + 1 + int(t.random.ExpFloat64()/-math.Log(1-1/talk.Length)) // geometric
		join := func(from *[]uint32, act Act) {
			if len(*from) > 0 {
				c := (*from)[0]
				*from, t.parts[c], t.until[c] = (*from)[1:], Part{act, t.talked}, until
				want--
			}
		}
		join(&free, Call)
		if t.random.Float64() < talk.ToDesks {
			k, _ := slices.BinarySearch(fame, t.random.Float64()*total)
			join(&desks[k], Answer)
		} else {
			join(&free, Answer)
		}
	}
}
