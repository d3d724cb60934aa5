package operator

import (
	"cmp"
	"crypto/sha256"
	"fmt"
	"math"
	"strings"
	"time"

	"github.com/harborline/deaddrop/internal/protocol/netconf"
)

// A Review is all that a configuration says, as plain ASCII.
type Review struct {
	Fingerprint string    `json:"fingerprint"` // of the network; it never changes
	Draft       string    `json:"draft"`       // a fingerprint of this draft, to compare by telephone
	Edition     int       `json:"edition"`
	From        uint64    `json:"from"`
	Begins      time.Time `json:"begins"`
	PublishBy   time.Time `json:"publish_by"`
	Unsigned    []int     `json:"unsigned"` // positions
	Terms       []Fact    `json:"terms"`
	Parts       []Fact    `json:"parts"`
	Changes     []string  `json:"changes"`            // from the edition before
	Abandons    []int     `json:"abandons,omitempty"` // editions signed here and never accepted
}

// A Fact is one line of a review.
type Fact struct {
	Name  string `json:"name"`
	Value string `json:"value"`
}

func fact(name string, value any) Fact { return Fact{name, sanitize(fmt.Sprint(value))} }

func formatTime(t time.Time) string { return t.UTC().Format(time.RFC3339Nano) }

// begins returns when the edition's first round opens. A time that would overflow is capped, centuries ahead.
func begins(d netconf.Configuration) time.Time {
	return d.Genesis.Add(time.Duration(min(max(d.From, 1)-1, uint64(math.MaxInt64/d.Period))) * d.Period)
}

// Describe lays out a configuration that has passed its Check.
func Describe(d netconf.Configuration) *Review {
	r := &Review{
		Fingerprint: netconf.Fingerprint(d.ID()), Draft: netconf.Fingerprint(d.Hash()), Edition: d.Edition, From: d.From,
		Begins: begins(d), PublishBy: begins(d), Unsigned: []int{}, Changes: []string{},
	}
	var history []string
	for _, e := range d.Earlier {
		history = append(history, fmt.Sprintf("%d from round %d", e.Edition, e.From))
	}
	r.Terms = []Fact{
		fact("network", d.Name), fact("fingerprint", r.Fingerprint), fact("genesis", formatTime(d.Genesis)), fact("period", d.Period),
		fact("edition", d.Edition), fact("first round", fmt.Sprintf("%d, which opens at %s", d.From, formatTime(r.Begins))),
	}
	r.Terms = append(r.Terms, settingFacts(d)...)
	r.Parts = positionFacts(d)
	if len(d.Earlier) > 0 {
		r.PublishBy = r.Begins.Add(-(netconf.Notice - 1) * d.Period)
		r.Terms = append(r.Terms, Fact{"earlier editions", strings.Join(history, ", ")}, fact("publish before", formatTime(r.PublishBy)))
		r.Changes = append(r.Changes, differences(editionFacts(d.Earlier[len(d.Earlier)-1]), editionFacts(d))...)
	}
	r.Terms = append(r.Terms, fact("draft", r.Draft))
	for p := range d.Positions {
		if !d.SignedBy(p + 1) {
			r.Unsigned = append(r.Unsigned, p+1)
		}
	}
	return r
}

func editionFacts(d netconf.Configuration) []Fact {
	return append(settingFacts(d), positionFacts(d)...)
}

func settingFacts(d netconf.Configuration) []Fact {
	return []Fact{
		fact("noise", d.Noise), fact("capacity", d.Capacity),
		fact("retention", cmp.Or(d.Retention, netconf.DefaultRetention)), fact("expires", formatTime(d.Expires)),
	}
}

func positionFacts(d netconf.Configuration) (facts []Fact) {
	for i, p := range d.Positions {
		facts = append(facts, partFacts(i+1, p)...)
	}
	return append(facts, tableFacts(d)...)
}

func keyFingerprint(key []byte) string { return netconf.Fingerprint(sha256.Sum256(key)) }

// partFacts differ for any two parts that differ.
func partFacts(position int, p netconf.Position) []Fact {
	of := fmt.Sprint(".p", position)
	facts := []Fact{fact("root"+of, keyFingerprint(p.CA)), fact("signing key"+of, keyFingerprint(p.SigningKey)), fact("shards"+of, p.Shards)}
	if p.IssuersFrom != 0 {
		facts = append(facts, fact("issuers from"+of, fmt.Sprint("generation ", p.IssuersFrom)))
	}
	for _, role := range roles {
		for i, n := range *(&Part{Position: p}).list(role) {
			value := sanitize(n.Address)
			if n.Address == "" {
				value = "vacant"
			}
			if n.Ledger != "" {
				value += ", ledger " + sanitize(n.Ledger)
			}
			if n.WebSocket != "" {
				value += ", websocket " + sanitize(n.WebSocket)
			}
			if n.Zone != "" {
				value += ", zone " + sanitize(n.Zone)
			}
			if n.Drained {
				value += ", drained"
			}
			facts = append(facts, Fact{fmt.Sprint(role, i, of), value})
		}
	}
	return append(facts, zoneFacts(position, p)...)
}

func differences(before, after []Fact) (lines []string) {
	old := map[string]string{}
	for _, f := range before {
		old[f.Name] = f.Value
	}
	for _, f := range after {
		if was, ok := old[f.Name]; !ok {
			lines = append(lines, fmt.Sprintf("%s: added, %s", f.Name, f.Value))
		} else if was != f.Value {
			lines = append(lines, fmt.Sprintf("%s: %s -> %s", f.Name, was, f.Value))
		}
		delete(old, f.Name)
	}
	for _, f := range before {
		if _, gone := old[f.Name]; gone {
			lines = append(lines, fmt.Sprintf("%s: %s -> not listed", f.Name, f.Value))
		}
	}
	return lines
}

// String puts the terms last, so that no list of machines can push them off the screen.
func (r *Review) String() string {
	var b strings.Builder
	table := func(facts []Fact) {
		for _, f := range facts {
			fmt.Fprintf(&b, "  %-17s %s\n", f.Name, f.Value)
		}
	}
	table(r.Parts)
	if len(r.Changes) > 0 {
		fmt.Fprintf(&b, "\nChanges from the edition before:\n  %s\n", strings.Join(r.Changes, "\n  "))
	}
	b.WriteString("\n")
	table(r.Terms)
	table([]Fact{fact("changes", len(r.Changes)), fact("yet to sign", r.Unsigned)})
	for _, edition := range r.Abandons {
		fmt.Fprintf(&b, "\nIt leaves out edition %d, which you signed.\n", edition)
	}
	return strings.TrimSuffix(b.String(), "\n")
}
