package workload

// A large run's clients are divided into districts of consecutive numbers, and a client talks or attacks
// only within its own. So a generator plans only the districts that overlap its clients. The districts
// depend on nothing but the number of clients, so the plan is the same however the load is divided.
//
// The servers cannot see districts. Mailboxes are random, and a client's gateway, address and time of
// upload do not follow its district. Each desk has lines in every district.

// districtSize is about how many clients a district has. A small run is one district.
const districtSize = 10_000

// A Planner plans the rounds of a range of clients.
type Planner struct {
	districts []*Population
	// first is the run's first district, which has the victim of bad.copies_of_one. It is nil if that
	// is among the districts, or is not needed.
	first *Population
}

// NewPlanner plans at least the clients from one number up to another, which is excluded.
func NewPlanner(w Workload, from, to int) *Planner {
	n := 1
	if w.IsLarge() {
		n = w.Clients / districtSize
	}
	copiesOfOne := w.Most(func(t Traffic) float64 { return t.Bad.CopiesOfOne }) > 0

	p := new(Planner)
	for k := range n {
		start, end := k*w.Clients/n, (k+1)*w.Clients/n
		switch {
		case start < to && from < end:
			p.districts = append(p.districts, newDistrict(w.Seed, start, end))
		case k == 0 && copiesOfOne:
			p.first = newDistrict(w.Seed, start, end)
		}
	}
	return p
}

// A Plan is what a planner's clients, and their victims, do in one round.
type Plan struct {
	from   int
	parts  []Part
	victim *commonVictim
}

// A commonVictim is the client whose onion all those with the act CopyOne send.
type commonVictim struct {
	client uint32
	part   Part
}

// Next plans the next round.
func (p *Planner) Next(traffic Traffic) Plan {
	last := p.districts[len(p.districts)-1]
	plan := Plan{from: p.districts[0].from}
	plan.parts = make([]Part, last.to()-plan.from)

	if p.first != nil {
		plan.victim = p.first.plan(traffic, make([]Part, p.first.to()), nil)
	}
	for _, d := range p.districts {
		plan.victim = d.plan(traffic, plan.Range(d.from, d.to()), plan.victim)
	}
	return plan
}

// Range returns the parts of some of the planner's clients.
func (p Plan) Range(from, to int) []Part { return p.parts[from-p.from : to-p.from : to-p.from] }

// Of returns the part of one of the planner's clients, or of the victim of one.
func (p Plan) Of(client int) Part {
	if p.victim != nil && client == int(p.victim.client) {
		return p.victim.part
	}
	return p.parts[client-p.from]
}
