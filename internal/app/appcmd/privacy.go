package appcmd

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math"
	"os"
	"text/tabwriter"
	"time"

	"github.com/harborline/deaddrop/internal/host/cli"
	"github.com/harborline/deaddrop/internal/protocol/convo"
	"github.com/harborline/deaddrop/internal/protocol/noise"
	"github.com/harborline/deaddrop/internal/protocol/privacy"
)

type privacyCommand struct {
	Noise   *int          `placeholder:"M" help:"Mean noise onions a position (300000)."`
	Epsilon *float64      `placeholder:"E" help:"Talking makes anything that an observer sees at most e^E times as likely (ln 2: twice)."`
	Rounds  *int64        `placeholder:"K" help:"Rounds to cover, aborted ones included."`
	Knocks  *int64        `placeholder:"J" help:"Knocks to work out an ε for (as many as the same ε covers)."`
	Delta   float64       `placeholder:"D" default:"1e-4" help:"A chance allowed on top of that (1e-4)."`
	Group   int           `placeholder:"G" default:"1" help:"Lines whose conversations are hidden together (1)."`
	Period  time.Duration `placeholder:"P" default:"30s" help:"Time between rounds (30s)."`
	JSON    bool          `help:"Print one JSON object in place of the table."`
}

func (*privacyCommand) Help() string {
	return `Give two of --noise, --epsilon and --rounds, and it works out the third. With fewer, it uses the defaults. Knocks have their own, much smaller budget, which it adds. The figures hold while one position is honest; docs/privacy.md says what they leave out.

Example:

  deaddrop privacy --noise 300000 --epsilon 0.693147 --delta 1e-4
  deaddrop privacy --epsilon 0.5 --rounds 1051920 --group 10
  deaddrop privacy --rounds 1051920 --knocks 3`
}

const (
	day  = 24 * 60 * 60 // in seconds
	year = 365.25 * day
)

// privacyAnswer is the result of the privacy command. For comparison it includes the rounds
// that Vuvuzela's noise would allow, with its paper's scale and with the best scale.
type privacyAnswer struct {
	privacy.Budget
	Period        float64 `json:"period_s"`
	Days          float64 `json:"days"`
	Years         float64 `json:"years"`
	Vuvuzela      int64   `json:"vuvuzela_rounds"`
	VuvuzelaTuned int64   `json:"vuvuzela_tuned_rounds"`

	Knocks       int64 `json:"knocks"`
	KnockEpsilon bound `json:"knock_epsilon"`
	BothEpsilon  bound `json:"both_epsilon"` // of the rounds and the knocks together

	TipKnocks         int64 `json:"tip_knocks"` // of a tip of 1,000 characters
	TipEpsilon        bound `json:"tip_epsilon"`
	LongestTipKnocks  int64 `json:"longest_tip_knocks"` // with every retry
	LongestTipEpsilon bound `json:"longest_tip_epsilon"`

	PostKnocks     int64 `json:"post_knocks"` // of a post of 1,000 characters
	PostEpsilon    bound `json:"post_epsilon"`
	RenewalKnocks  int64 `json:"renewal_knocks"` // added to a post once a week
	RenewalEpsilon bound `json:"renewal_epsilon"`
}

// typicalTip is the most knocks that 1,000 characters of English take, if every round commits.
const typicalTip = 40

// typicalPost is the usual number of knocks for as long a post. A renewal of the keys takes at most renewalPost.
const (
	typicalPost = 11
	renewalPost = 26
)

// A bound is an ε. JSON has no infinity, so where none was found it is null.
type bound float64

func (b bound) MarshalJSON() ([]byte, error) {
	if b > privacy.MaxEpsilon {
		return []byte("null"), nil
	}
	return json.Marshal(float64(b))
}

// addKnocks works out the second budget, for a given number of knocks or for the most.
func (a *privacyAnswer) addKnocks(talk *privacy.Accountant, knocks *int64) error {
	law, err := noise.ForMean(a.Noise)
	if err != nil {
		return err
	}
	board := privacy.NewKnocks(law, a.Group)
	if knocks == nil {
		knocks = new(board.Rounds(a.Epsilon, a.Delta))
	}
	if a.Knocks = *knocks; a.Knocks < 0 || a.Knocks > privacy.MaxRounds {
		return fmt.Errorf("knocks %d is not between 0 and %d", a.Knocks, int64(privacy.MaxRounds))
	}
	a.KnockEpsilon = bound(privacy.Together(talk, 0, board, a.Knocks, a.Delta))
	a.BothEpsilon = bound(privacy.Together(talk, a.Rounds, board, a.Knocks, a.Delta))

	a.TipKnocks = typicalTip
	a.TipEpsilon = bound(board.Epsilon(a.TipKnocks, a.Delta))
	a.LongestTipKnocks = convo.MostTipKnocks
	a.LongestTipEpsilon = bound(board.Epsilon(a.LongestTipKnocks, a.Delta))
	a.PostKnocks = typicalPost
	a.PostEpsilon = bound(board.Epsilon(a.PostKnocks, a.Delta))
	a.RenewalKnocks = renewalPost
	a.RenewalEpsilon = bound(board.Epsilon(a.RenewalKnocks, a.Delta))
	return nil
}

func (a privacyAnswer) knocking() string {
	if a.Knocks == 0 {
		return "No knocks are covered by that: they have their own, much smaller budget."
	}
	return fmt.Sprintf(`Knocks have their own, much smaller budget. At the same δ, ε is %s for %s of them alone,
and %s for those and all that talk together. A tip of 1,000 characters takes up to %d knocks,
and costs ε = %s. The longest tip, with every retry, takes %d and costs ε = %s.

Reading a desk's waiting answers costs nothing. Writing back without a line is a post: 1,000
characters take about %d knocks, and cost ε = %s. Once a week a post also renews the keys,
which takes %d more and costs ε = %s.`,
		showEpsilon(float64(a.KnockEpsilon)), privacy.Commas(a.Knocks), showEpsilon(float64(a.BothEpsilon)),
		a.TipKnocks, showEpsilon(float64(a.TipEpsilon)), a.LongestTipKnocks, showEpsilon(float64(a.LongestTipEpsilon)),
		a.PostKnocks, showEpsilon(float64(a.PostEpsilon)), a.RenewalKnocks, showEpsilon(float64(a.RenewalEpsilon)))
}

func (c *privacyCommand) Run() error {
	if c.Period < time.Second || c.Period > time.Hour {
		return fmt.Errorf("period %v is not between 1s and 1h", c.Period)
	}
	b := privacy.Budget{Noise: 300_000, Epsilon: privacy.UsualEpsilon, Delta: c.Delta, Group: c.Group}
	cli.Override(&b.Noise, c.Noise)
	cli.Override(&b.Epsilon, c.Epsilon)
	cli.Override(&b.Rounds, c.Rounds)
	var solve func() (*privacy.Accountant, error)
	switch {
	case c.Rounds == nil:
		solve = b.SolveRounds
	case c.Epsilon == nil:
		solve = b.SolveEpsilon
	case c.Noise == nil:
		solve = b.SolveNoise
	default:
		return errors.New("nothing is left to work out; leave out one of --noise, --epsilon and --rounds")
	}
	accountant, err := solve()
	if err != nil {
		return err
	}
	laplace, seconds := privacy.Vuvuzela(b.Noise, b.Group), float64(b.Rounds)*c.Period.Seconds()
	answer := privacyAnswer{
		Budget: b, Period: c.Period.Seconds(), Days: seconds / day, Years: seconds / year,
		Vuvuzela: laplace.Rounds(b.Epsilon, b.Delta), VuvuzelaTuned: laplace.TunedRounds(b.Epsilon, b.Delta),
	}
	if err := answer.addKnocks(accountant, c.Knocks); err != nil {
		return err
	}
	if c.JSON {
		return json.NewEncoder(os.Stdout).Encode(answer)
	}
	return answer.print(os.Stdout, accountant)
}

func (a privacyAnswer) print(w io.Writer, accountant *privacy.Accountant) error {
	who := "one line"
	if a.Group > 1 {
		who = fmt.Sprintf("a group of %d lines", a.Group)
	}
	fmt.Fprintf(w, `With %s noise onions a position and a round every %g s, %s can talk for

    %s at ε = %.6g, δ = %g.

That means: if a way of spying wrongly accuses a share p of those who did not talk, it catches
at most %.4g × p + %g of those who did. The last column is for p = 1%%.

`, privacy.Commas(int64(a.Noise)), a.Period, who, a.span(a.Rounds), a.Epsilon, a.Delta, roundUp(math.Exp(a.Epsilon), 4), a.Delta)

	table := tabwriter.NewWriter(w, 0, 0, 3, ' ', tabwriter.AlignRight)
	fmt.Fprintln(table, "talking for\trounds\tVuvuzela's best ε\tour ε\tcaught, at most\t")
	names := []string{"a day", "a week", "30 days", "a year", "10 years", "50 years"}
	for i, seconds := range []float64{day, 7 * day, 30 * day, year, 10 * year, 50 * year} {
		rounds := int64(math.Ceil(seconds / a.Period))
		epsilon := accountant.Epsilon(rounds, a.Delta)
		caught := roundUp(min(100, math.Exp(epsilon)+100*a.Delta), 3)
		theirs := privacy.Vuvuzela(a.Noise, a.Group).Tuned(rounds, a.Delta).Epsilon(rounds, a.Delta)
		fmt.Fprintf(table, "%s\t%s\t%s\t%s\t%.3g%%\t\n", names[i], privacy.Commas(rounds), showEpsilon(theirs), showEpsilon(epsilon), caught)
	}
	if err := table.Flush(); err != nil {
		return err
	}
	_, err := fmt.Fprintf(w, `
With as much noise, Vuvuzela's Laplace bound covers %s,
or %s with its scale tuned.

%s

This holds while one of the three positions is honest. It does not hide that you use the service,
or when, and hides nothing from your partner. The noise law has had no outside review.
`, a.span(a.Vuvuzela), a.span(a.VuvuzelaTuned), a.knocking())
	return err
}

// span gives rounds with their length in time, rounded down.
func (a privacyAnswer) span(rounds int64) string {
	length, unit := float64(rounds)*a.Period, ""
	switch {
	case rounds == 0:
		return "no rounds at all"
	case rounds == 1:
		return "one round"
	case length >= 2*year:
		length, unit = length/year, "years"
	case length >= 2*day:
		length, unit = length/day, "days"
	case length >= 2*60*60:
		length, unit = length/60/60, "hours"
	default:
		length, unit = length/60, "minutes"
	}
	return fmt.Sprintf("%s rounds (%.1f %s)", privacy.Commas(rounds), math.Floor(10*length)/10, unit)
}

func showEpsilon(epsilon float64) string {
	if epsilon > privacy.MaxEpsilon {
		return fmt.Sprintf("over %d", privacy.MaxEpsilon)
	}
	return fmt.Sprintf("%.3g", roundUp(epsilon, 3))
}

// roundUp rounds up to some significant digits, so that a printed bound is never better than the true one.
func roundUp(v float64, digits int) float64 {
	if v < 1e-100 {
		return v
	}
	scale := math.Pow10(digits - 1 - int(math.Floor(math.Log10(v))))
	return math.Ceil(v*scale*(1-1e-12)) / scale // e^(ln 2) is 2, whatever its last bit
}
