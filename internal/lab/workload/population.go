package workload

import (
	"math"
	"math/rand/v2"
	"slices"
)

// A Population tracks every client's conversations from round to round.
type Population struct {
	random *rand.Rand
	// order lists the clients at random, so that no role follows from a client's
	// gateway. The hostile are at its start, and the desks' lines at its end.
	order  []uint32
	parts  []Part // in their conversations
	last   []Part // as played in the last round
	until  []int  // the first round after each client's conversation
	round  int
	talked uint64 // conversations so far
}

// NewPopulation starts with nobody talking.
func NewPopulation(seed uint64, clients int) *Population {
	t := &Population{random: rand.New(rand.NewPCG(seed, 0)), parts: make([]Part, clients), until: make([]int, clients)}
	for i := range clients {
		t.order = append(t.order, uint32(i))
	}
	t.shuffle(t.order)
	return t
}

func (t *Population) shuffle(s []uint32) {
	t.random.Shuffle(len(s), func(i, j int) { s[i], s[j] = s[j], s[i] })
}

// Next returns each client's part in the next round.
func (t *Population) Next(traffic Traffic) []Part {
	t.round++
	parts := make([]Part, len(t.order))
	talkers := t.order[t.assignRoles(traffic, parts):]
	people := talkers[:max(0, len(talkers)-t.count(traffic.Talk.DeskLines))]
	t.startConversations(traffic.Talk, people, talkers[len(people):])

	for _, c := range talkers {
		p := &parts[c]
		if p.Act = Idle; t.until[c] > t.round && t.random.Float64() >= traffic.Talk.NoShow {
			p.Act, p.Number, p.Quote = t.parts[c].Act, t.parts[c].Number, t.parts[c].Quote
		}
	}
	for c := range parts {
		t.schedule(traffic, c, &parts[c])
	}
	t.knock(traffic.Knock.Share, parts)
	t.chooseVictims(parts)
	t.last = parts
	return parts
}

func (t *Population) count(share float64) int { return int(math.Round(share * float64(len(t.order)))) }

// startConversations starts conversations until talk.Share of the clients are in one.
func (t *Population) startConversations(talk Talk, people, lines []uint32) {
	want := t.count(talk.Share)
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
	popularity, total := make([]float64, len(desks)), 0.0
	for k := range popularity {
		total += math.Pow(float64(k+1), -talk.Zipf)
		popularity[k] = total
	}

	call := func(until int, callee *[]uint32) (joined int) {
		t.talked++
		part := Part{Act: Call, Number: t.talked, Quote: t.random.Float64() < talk.Quote}
		for _, from := range []*[]uint32{&free, callee} {
			if len(*from) > 0 {
				c := (*from)[0]
				*from, t.parts[c], t.until[c] = (*from)[1:], part, until
				joined++
			}
			part.Act = Answer
		}
		return joined
	}
	for range min(t.count(talk.Surge), len(free)) {
		call(t.round+1, &desks[talk.SurgeDesk-1])
	}
	for want > 0 && len(free) > 0 {
		callee := &free
		if t.random.Float64() < talk.ToDesks {
			k, _ := slices.BinarySearch(popularity, t.random.Float64()*total)
			callee = &desks[k]
		}
		want -= call(t.round+1+int(t.random.ExpFloat64()/-math.Log(1-1/talk.Length)), callee) // geometric
	}
}
