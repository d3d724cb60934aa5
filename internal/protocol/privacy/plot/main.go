// Plot draws ε over time for docs/privacy.md, into the SVG file that it is given.
package main

import (
	"bytes"
	"fmt"
	"log"
	"math"
	"os"

	"github.com/harborline/deaddrop/internal/protocol/noise"
	"github.com/harborline/deaddrop/internal/protocol/privacy"
)

const (
	mean, delta = 300_000, 1e-4
	day, year   = 2880, 2880 * 365.25 // in rounds of 30 s

	// Both axes are logarithmic.
	first, last              = 1 << 10, 1 << 27
	least, most              = 0.001, 10
	left, right, top, bottom = 60, 690, 50, 380
)

func x(rounds float64) float64 {
	return left + (right-left)*math.Log(rounds/first)/math.Log(last/first)
}

func y(epsilon float64) float64 {
	return bottom - (bottom-top)*math.Log(epsilon/least)/math.Log(most/least)
}

type svg struct{ bytes.Buffer }

func (s *svg) text(x, y float64, anchor, colour, text string) {
	fmt.Fprintf(s, `<text x="%.0f" y="%.0f" text-anchor="%s" fill="%s">%s</text>`+"\n", x, y, anchor, colour, text)
}

func (s *svg) rule(x1, y1, x2, y2 float64, colour string) {
	fmt.Fprintf(s, `<path d="M%.1f %.1fL%.1f %.1f" stroke="%s"/>`+"\n", x1, y1, x2, y2, colour)
}

// curve has four points to each doubling, and ends where it leaves the frame.
func (s *svg) curve(style string, epsilon func(rounds int64) float64) {
	fmt.Fprintf(s, `<polyline fill="none" stroke-width="2" %s points="`, style)
	for power := int64(first); power < last; power *= 2 {
		for rounds := power; rounds < 2*power; rounds += power / 4 {
			if e := epsilon(rounds); e <= most {
				fmt.Fprintf(s, "%.1f,%.1f ", x(float64(rounds)), y(e))
			}
		}
	}
	s.WriteString("\"/>\n")
}

func (s *svg) axes() {
	for e := least; e < 2*most; e *= 10 {
		s.rule(left, y(e), right, y(e), "#ddd")
		s.text(left-8, y(e)+4, "end", "#333", fmt.Sprint(float32(e)))
	}
	names := []string{"a day", "a week", "30 days", "a year", "10 years", "100 years"}
	for i, rounds := range []float64{day, 7 * day, 30 * day, year, 10 * year, 100 * year} {
		s.rule(x(rounds), top, x(rounds), bottom, "#ddd")
		s.text(x(rounds), bottom+20, "middle", "#333", names[i])
	}
	s.rule(left, y(math.Ln2), right, y(math.Ln2), "#333")
	s.text(left-8, y(math.Ln2)+6, "end", "#333", "ln 2")
}

func main() {
	if len(os.Args) != 2 {
		log.Fatal("usage: plot FILE.svg")
	}
	dist, err := noise.ForMean(mean)
	if err != nil {
		log.Fatal(err)
	}
	ours, theirs := privacy.New(dist, 1), privacy.Vuvuzela(mean, 1)
	const blue, orange = "#0b5cad", "#b85400"

	s := new(svg)
	s.WriteString(`<svg xmlns="http://www.w3.org/2000/svg" viewBox="0 0 720 415" font-family="sans-serif" font-size="13">` + "\n")
	s.WriteString(`<rect width="720" height="415" fill="#fff"/>` + "\n")
	s.text(left, 28, "start", "#333", "ε after talking in every 30 s round (300,000 noise onions, δ = 10⁻⁴). Lower is better.")
	s.axes()
	s.curve(`stroke="`+blue+`"`, func(k int64) float64 { return ours.Epsilon(k, delta) })
	s.curve(`stroke="`+orange+`"`, func(k int64) float64 { return theirs.Epsilon(k, delta) })
	s.curve(`stroke="`+orange+`" stroke-dasharray="5 4"`, func(k int64) float64 { return theirs.Tuned(k, delta).Epsilon(k, delta) })

	k, v := float64(ours.Rounds(math.Ln2, delta)), float64(theirs.Rounds(math.Ln2, delta))
	s.text(x(k)-10, y(math.Ln2)-6, "end", blue, fmt.Sprintf("deaddrop: %.0f years", k/year))
	s.text(x(v)-10, y(math.Ln2)-16, "end", orange, fmt.Sprintf("Vuvuzela: %.0f days", v/day))
	s.text(x(year)-10, y(5), "end", orange, "its scale tuned for each span")
	s.WriteString("</svg>\n")
	if err := os.WriteFile(os.Args[1], s.Bytes(), 0o644); err != nil {
		log.Fatal(err)
	}
}
