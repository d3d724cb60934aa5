package workload

import (
	"math"
	"math/rand/v2"
	"slices"
)

// A Population tracks the conversations of one district from round to round. It numbers the
// district's clients from 0, except in the parts that it returns.
type Population struct {
	from   int // its first client's number in the run
	random *rand.Rand
	// order lists the clients at random, so that no role follows from a client's
	// gateway. The hostile are at its start, and the desks' lines at its end.
	order  []uint32
	talks  []conversation // by client
	last   []Part         // as played in the last round
	round  int
	talked uint64 // the number of the latest conversation
}

// A conversation is one client's side of its latest.
type conversation struct {
	number uint64
	until  int // the first round after it
	act    Act
	quote  bool
}

// NewPopulation returns a run's only district. It starts with nobody talking.
func NewPopulation(seed uint64, clients int) *Population { return newDistrict(seed, 0, clients) }

func newDistrict(seed uint64, from, to int) *Population {
	t := &Population{
		from:   from,
		random: rand.New(rand.NewPCG(seed, uint64(from))),
		order:  make([]uint32, to-from),
		talks:  make([]conversation, to-from),
		talked: uint64(from) << 32, // so that no two districts use the same number
	}
	for i := range t.order {
		t.order[i] = uint32(i)
	}
	t.shuffle(t.order)
	return t
}

func (t *Population) to() int { return t.from + len(t.order) }

func (t *Population) shuffle(s []uint32) {
	t.random.Shuffle(len(s), func(i, j int) { s[i], s[j] = s[j], s[i] })
}

// Next returns each client's part in the next round.
func (t *Population) Next(traffic Traffic) []Part {
	parts := make([]Part, len(t.order))
	t.plan(traffic, parts, nil)
	return parts
}

// plan fills in the next round's parts. The first district chooses the common victim, and the others pass it on.
func (t *Population) plan(traffic Traffic, parts []Part, common *commonVictim) *commonVictim {
	t.round++
	talkers := t.order[t.assignRoles(traffic, parts):]
	people := talkers[:max(0, len(talkers)-t.count(traffic.Talk.DeskLines))]
	t.startConversations(traffic.Talk, people, talkers[len(people):])

	for _, c := range talkers {
		p := &parts[c]
		p.Act = Idle
		if talk := t.talks[c]; talk.until > t.round && t.random.Float64() >= traffic.Talk.NoShow {
			p.Act, p.Number, p.Quote = talk.act, talk.number, talk.quote
		}
	}
	for c := range parts {
		t.schedule(traffic, t.from+c, &parts[c])
	}
	t.knock(traffic.Knock.Share, parts)
	common = t.chooseVictims(parts, traffic.Bad.CopiesOfOne > 0, common)
	t.last = parts
	return common
}

// count returns the district's part of a share of the run's clients. The parts add up exactly.
func (t *Population) count(share float64) int { return shareOf(t.to(), share) - shareOf(t.from, share) }

func shareOf(clients int, share float64) int { return int(math.Round(share * float64(clients))) }

// startConversations starts conversations until talk.Share of the clients are in one.
func (t *Population) startConversations(talk Talk, people, lines []uint32) {
	want := t.count(talk.Share)
	busy := func(c uint32) bool { return t.talks[c].until > t.round }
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
		side := conversation{number: t.talked, until: until, act: Call, quote: t.random.Float64() < talk.Quote}
		for _, from := range []*[]uint32{&free, callee} {
			if len(*from) > 0 {
				c := (*from)[0]
				*from = (*from)[1:]
				t.talks[c] = side
				joined++
			}
			side.act = Answer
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
