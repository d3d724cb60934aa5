package privacy

import "math"

// Laplace is Vuvuzela's noise, for comparison: Laplace(Mean, Scale) singles and,
// independently, Laplace(Mean/2, Scale/2) pairs. Its bounds are theorems 1 and 2
// of van den Hooff, Lazar, Zaharia and Zeldovich (SOSP 2015), with the
// sensitivity multiplied by the size of the group.
type Laplace struct {
	Mean, Scale float64
	Group       int
}

// Vuvuzela spends a mean total of noise onions with the paper's ratio of scale to
// mean, which is 7,300 to 150,000.
func Vuvuzela(noise, group int) Laplace {
	mean := float64(noise) / 2
	return Laplace{mean, mean * 7300 / 150_000, group}
}

// Epsilon is the ε after some rounds, or +Inf once the chance of too little noise
// has used up δ.
func (l Laplace) Epsilon(rounds int64, delta float64) float64 {
	k, g := float64(rounds), float64(l.Group)
	each := 4 * g / l.Scale
	spare := delta - k*math.Exp((2*g-l.Mean)/l.Scale)
	if spare <= 0 {
		return math.Inf(1)
	}
	return math.Sqrt(-2*k*math.Log(spare))*each + k*each*math.Expm1(each)
}

// Rounds is the most rounds that are covered.
func (l Laplace) Rounds(epsilon, delta float64) (covered int64) {
	for step := int64(MaxRounds / 2); step > 0; step /= 2 {
		if l.Epsilon(covered+step, delta) <= epsilon {
			covered += step
		}
	}
	return covered
}

// Tuned has the scale that gives the least ε for these rounds. The paper's scale
// suits only about 70,000 rounds at δ = 10⁻⁴, so this is the fair one elsewhere.
func (l Laplace) Tuned(rounds int64, delta float64) Laplace {
	best := l
	for try := range l.scales {
		if try.Epsilon(rounds, delta) < best.Epsilon(rounds, delta) {
			best = try
		}
	}
	return best
}

// TunedRounds is the most rounds that any scale covers.
func (l Laplace) TunedRounds(epsilon, delta float64) (most int64) {
	for try := range l.scales {
		most = max(most, try.Rounds(epsilon, delta))
	}
	return most
}

func (l Laplace) scales(yield func(Laplace) bool) {
	for l.Scale = l.Mean; l.Scale > l.Mean/100 && yield(l); {
		l.Scale *= 0.999
	}
}
