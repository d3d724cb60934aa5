package privacy

import (
	"fmt"
	"math"
	"strconv"
	"sync"
	"time"

	"github.com/harborline/deaddrop/internal/protocol/noise"
)

// The ε and δ that a Level is stated at.
const (
	UsualEpsilon = math.Ln2
	UsualDelta   = 1e-4
)

// A Level is what a network's noise gives one line, for showing to its user.
type Level struct {
	Rounds int64 `json:"rounds"` // of talk, for a line that never knocks
	Knocks int64 `json:"knocks"` // for a line that never talks
	// Weak is set if that is under 30 days of talk or under 3 knocks.
	Weak bool `json:"weak"`

	// Headline is a few words, and the others are whole sentences.
	Headline string `json:"headline"`
	Talking  string `json:"talking"`
	Knocking string `json:"knocking"`
	Meaning  string `json:"meaning"`
}

// These cache the number of rounds, and of knocks, that each distribution covers.
var roundBudgets, knockBudgets sync.Map

func cached(budgets *sync.Map, dist any, solve func() int64) int64 {
	once, _ := budgets.LoadOrStore(dist, sync.OnceValue(solve))
	return once.(func() int64)()
}

// KnockBudget is Describe's Knocks, without the time that the rounds take to compute.
func KnockBudget(mean int) (int64, error) {
	dist, err := noise.ForMean(mean)
	if err != nil {
		return 0, err
	}
	return cached(&knockBudgets, dist, func() int64 { return NewKnocks(dist, 1).Rounds(UsualEpsilon, UsualDelta) }), nil
}

// Describe puts both budgets into plain words, rounding pessimistically. The first
// call for a mean takes about half a second, and later ones no time. It is safe
// for concurrent use.
func Describe(mean int, period time.Duration) (Level, error) {
	dist, err := noise.ForMean(mean)
	if err != nil {
		return Level{}, err
	}
	l := Level{
		Headline: "Too little cover to rely on",
		Talking:  "This network makes too little cover traffic to hide whom you talk to.",
		Knocking: "This network makes too little cover traffic to hide that you knocked on a desk.",
		Meaning: "Hidden means that someone who watches the whole network, and runs two of its three organisations, " +
			"is at most about twice as likely to pick you out as if you had done nothing. " +
			"Reaching both limits makes that nearly three times, and past them the protection fades slowly. " +
			"That you use this service is not hidden, and the person you talk to could find you with the network's help.",
	}
	var solving sync.WaitGroup
	solving.Go(func() { l.Knocks, _ = KnockBudget(mean) }) // the mean is valid
	l.Rounds = cached(&roundBudgets, dist, func() int64 { return New(dist, 1).Rounds(UsualEpsilon, UsualDelta) })
	solving.Wait()

	seconds := float64(l.Rounds) * period.Seconds()
	if l.Rounds > 0 {
		l.Talking = fmt.Sprintf("Whom you talk to stays hidden through %s of being online.", lasting(seconds))
	}
	if l.Knocks > 0 {
		l.Knocking = fmt.Sprintf("That you knocked on a desk stays hidden for %s.", counted(float64(l.Knocks), "knock"))
	}
	l.Weak = seconds < 30*day || l.Knocks < 3
	if !l.Weak {
		l.Headline = "Hidden for " + lasting(seconds)
	}
	return l, nil
}

const day = 24 * 60 * 60 // seconds

// lasting names a time in the largest unit that it holds twice.
func lasting(seconds float64) string {
	for _, unit := range []struct {
		name    string
		seconds float64
	}{{"year", 365.25 * day}, {"day", day}, {"hour", 60 * 60}, {"minute", 60}} {
		if seconds >= 2*unit.seconds {
			return counted(seconds/unit.seconds, unit.name)
		}
	}
	return counted(seconds, "second")
}

// counted keeps three digits of n, rounding down.
func counted(n float64, unit string) string {
	kept := int64(n)
	scale := int64(1)
	for kept >= 1000 {
		kept /= 10
		scale *= 10
	}
	if kept != 1 {
		unit += "s"
	}
	return Commas(kept*scale) + " " + unit
}

// Commas writes a number that is not negative with thousands separators.
func Commas(n int64) string {
	s := strconv.FormatInt(n, 10)
	for i := len(s) - 3; i > 0; i -= 3 {
		s = s[:i] + "," + s[i:]
	}
	return s
}
