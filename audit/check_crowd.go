package main

// This file has the rules about arrivals, the size of the crowd, shedding, and browsers.

import (
	"fmt"
	"maps"
	"slices"
)

// others is the most onions that the real programs can add to a round.
func (p *Plan) others() int {
	if p.hasVisits() {
		return p.Library + sources + readers + 1 // and the desk
	}
	return p.Library
}

// browserBoxes is the most boxes that the sources in browsers can have put on a round's board.
func (c *checker) browserBoxes() int {
	if c.hasVisits() {
		return sources
	}
	return 0
}

// crowdRounds is how many rounds back "a recent round" may be.
const crowdRounds = 12

// crowdSize checks that a figure is the number of uploads in a recent round, rounded down by at most an eighth.
func (c *checker) crowdSize(e Event) {
	c.tally["sizes of the crowd that clients were told"]++
	now := int(c.time(e) + c.skew())
	for r := now; r >= now-crowdRounds; r-- {
		least, most := 0, c.others()
		for _, o := range c.round(r).onions {
			if o.accepted || o.outcome.Status == replied {
				least++
			}
			// A repeat can be in a second log, and counts again.
			if o.outcome.Status != notIncluded {
				most += min(o.uploads, gateways)
			}
		}
		if e.N-1 <= most && e.N+e.N/8 > least {
			return
		}
	}
	c.violation("wrong crowd", "gateway %d said %d at %.2f", e.Gateway, e.N-1, c.time(e))
}

// shedding checks that a lowered share follows a fault of position 1 itself.
func (c *checker) shedding(e Event) {
	const recovery = 12 // periods
	c.tally["lowered shares that clients were told"]++
	for _, f := range c.Faults {
		start := c.Steps[f.Start]
		inFirst := slices.ContainsFunc(c.Nodes, func(n Node) bool { return n.Position == 1 && slices.Contains(start.Nodes, n.Name) })
		if inFirst && start.At < c.time(e) && c.time(e) < max(c.Steps[f.End].At, c.steps[f.End])+recovery {
			return
		}
	}
	c.violation("shed without overload", "gateway %d announced a share of %d at %.2f", e.Gateway, e.N, c.time(e))
}

// visits checks the events of plan crowd. The other rules judge a newcomer as they do any line.
func (c *checker) visits(events []Event) {
	firstRounds := map[int]int{}
	for _, e := range events {
		switch e.Kind {
		case "arrived":
			c.tally["arrivals"]++
			firstRounds[e.N] = e.Round
		case "built":
			if firstRounds[e.N] == e.Round && c.onions[e.Onion].outcome.Status == replied {
				c.tally["arrivals that got into their first round"]++
			}
		case "crowd":
			c.crowdSize(e)
		case "share":
			c.shedding(e)
		}
	}
	c.browserOnions(events)
	c.conversations(events)
	c.storage(events)
}

// browserOnions checks what passed between the browsers and the gateways. A browser that is killed claims nothing, so an outcome may be missing.
func (c *checker) browserOnions(events []Event) {
	taken, outcomes := map[string]bool{}, map[string]int{}
	for _, e := range events {
		if e.Kind == "browser upload" {
			c.tally["browsers: uploads"]++
			if first := c.first(fmt.Sprint("onion of ", e.Who, " in ", e.Round), e); first.Onion != e.Onion {
				c.violation("browser: two onions", "round %d: %s sent %s and %s", e.Round, e.Who, first.Onion, e.Onion)
			}
		}
		if e.Kind != "browser answer" {
			continue
		}
		if e.Status == accepted {
			taken[e.Onion] = true
		}
		if e.Status > expired {
			continue
		}

		c.tally[fmt.Sprint("browsers: outcomes, status ", e.Status)]++
		what := fmt.Sprintf("round %d: %s was told status %d at %.2f", e.Round, e.Who, e.Status, c.time(e))
		switch {
		case e.Status == expired:
			c.violation("browser: expired early", "%s", what)
		case e.Status == notIncluded && taken[e.Onion]:
			c.violation("browser: lost", "%s", what)
		case outcomes[e.Onion] != 0 && outcomes[e.Onion] != e.Status:
			c.violation("browser: two answers", "%s", what)
		case e.Status == aborted && c.committed(e.Round), e.Status != aborted && c.round(e.Round).status == aborted:
			c.violation("browser: split outcome", "%s", what)
		}
		outcomes[e.Onion] = e.Status
	}
}

// A direction is the texts from one user to another.
type direction struct{ from, to string }

// conversations checks what the pages and the desk showed.
func (c *checker) conversations(events []Event) {
	written, saved, got := map[direction][]string{}, map[direction][]string{}, map[direction][]string{}
	delivered := map[direction]map[string]int64{}
	for _, e := range events {
		out, back := direction{e.Who, e.Path}, direction{e.Path, e.Who}
		if e.Kind == "wrote" {
			written[out] = append(written[out], e.Body)
		}
		if e.Kind != "view" {
			continue
		}

		c.tally["browsers: views of a conversation"]++
		where := fmt.Sprintf("%s's view of %s at %.2f", e.Who, e.Path, c.time(e))
		if text, found := missing(e.Theirs, written[back]); found {
			c.violation("browser: right person", "%s has %q", where, text)
		}
		if len(slices.Compact(slices.Sorted(slices.Values(e.Theirs)))) != len(e.Theirs) {
			c.violation("browser: once", "%s has %q", where, e.Theirs)
		}
		if text, found := missing(saved[out], e.Mine); found {
			c.violation("browser: saved survives", "%s lacks %q", where, text)
		}
		// A page may show an answer before it has stored it, and must then get it again by the end.
		if text, found := missing(got[back], e.Theirs); found && e.Who == "desk" {
			c.violation("browser: saved survives", "%s lacks %q", where, text)
		}
		for text, since := range delivered[back] {
			if since < e.Asked && !slices.Contains(e.Theirs, text) {
				c.violation("browser: delivered means stored", "%s lacks %q", where, text)
			}
		}

		// Just after it is unlocked, a page may call a stored text "not saved yet" again.
		saved[out] = slices.Compact(slices.Sorted(slices.Values(slices.Concat(saved[out], e.Saved))))
		got[back] = e.Theirs
		if delivered[out] == nil {
			delivered[out] = map[string]int64{}
		}
		for _, text := range e.Delivered {
			if delivered[out][text] == 0 {
				c.tally["browsers: texts that were called delivered"]++
				delivered[out][text] = e.Time
			}
		}
	}

	for d, texts := range saved {
		if text, found := missing(texts, got[d]); found {
			c.violation("browser: all arrives", "%s never got %q", d.to, text)
		}
		if n := len(got[d]); d.from == "desk" && n > 0 {
			c.tally["browsers: answers that were read"] += n
		} else if n > 1 {
			c.tally["browsers: replies that reached the desk"] += n - 1
		}
	}
}

// missing returns the first of some texts that a list lacks.
func missing(texts, list []string) (text string, found bool) {
	i := slices.IndexFunc(texts, func(text string) bool { return !slices.Contains(list, text) })
	if i < 0 {
		return "", false
	}
	return texts[i], true
}

// storage checks that in the end, readers and sources have files of the same names and sizes.
func (c *checker) storage(events []Event) {
	files := map[string]string{}
	for _, e := range events {
		if e.Kind == "page" {
			files[e.Who] = e.Body
		}
	}
	if len(files) == sources+readers {
		c.tally["browsers: profiles whose files were compared"] = len(files)
	}
	if len(slices.Compact(slices.Sorted(maps.Values(files)))) > 1 {
		c.violation("browser: equal storage", "%v", files)
	}
}
