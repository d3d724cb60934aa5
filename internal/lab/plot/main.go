// Plot draws a CSV file as lines or bars, in SVG:
//
//	go run ./internal/lab/plot docs/data/full-size.csv > journal/plots/version-5.svg
//
// The first column is x. Each other is named "panel: series", and those of one
// panel share its axes, which start at zero. An empty cell is skipped. Where x
// goes back, as for another run, new lines begin. A row that starts with # is a comment.
//
// Under the header "title,from,to" each row is a bar instead, as in a timeline.
// Bars labelled "group: name" share their group's colour.
package main

import (
	"encoding/csv"
	"errors"
	"fmt"
	"html"
	"io"
	"log"
	"math"
	"os"
	"slices"
	"strconv"
	"strings"
)

const (
	width, height            = 720, 210 // of a panel
	left, right, top, bottom = 60, 590, 34, 172
	fewPoints                = 20 // a line of no more has them marked
)

var colours = []string{"#0b5cad", "#b85400", "#1b7a3d", "#8a2f8f", "#555", "#b01030"}

type point struct{ x, y float64 }

type series struct {
	name  string
	lines [][]point
}

func (s *series) add(p point) {
	if n := len(s.lines); n == 0 || p.x <= s.lines[n-1][len(s.lines[n-1])-1].x {
		s.lines = append(s.lines, nil)
	}
	s.lines[len(s.lines)-1] = append(s.lines[len(s.lines)-1], p)
}

type panel struct {
	title, across string
	series        []*series
	most          point
}

func readPanels(rows [][]string) (panels []*panel, err error) {
	for column := 1; column < len(rows[0]); column++ {
		title, name, _ := strings.Cut(rows[0][column], ": ")
		i := slices.IndexFunc(panels, func(p *panel) bool { return p.title == title })
		if i < 0 {
			i, panels = len(panels), append(panels, &panel{title: title, across: rows[0][0]})
		}
		p, s := panels[i], &series{name: name}
		p.series = append(p.series, s)
		for _, row := range rows[1:] {
			if row[column] == "" {
				continue
			}
			x, badX := strconv.ParseFloat(row[0], 64)
			y, badY := strconv.ParseFloat(row[column], 64)
			if err := errors.Join(badX, badY); err != nil {
				return nil, err
			}
			s.add(point{x, y})
			p.most = point{max(p.most.x, x), max(p.most.y, y)}
		}
	}
	return panels, nil
}

// ticks are round numbers from zero up to the first that is at least most.
func ticks(most float64) []float64 {
	if most <= 0 {
		most = 1
	}
	step := math.Pow(10, math.Floor(math.Log10(most/5)))
	for _, factor := range []float64{2, 2.5, 2} {
		if most > 5*step {
			step *= factor
		}
	}
	all := []float64{0}
	for all[len(all)-1] < most {
		all = append(all, float64(len(all))*step)
	}
	return all
}

func text(out io.Writer, x, y float64, anchor, colour, text string) {
	fmt.Fprintf(out, `<text x="%.0f" y="%.0f" text-anchor="%s" fill="%s">%s</text>`+"\n", x, y, anchor, colour, html.EscapeString(text))
}

func number(v float64) string { return strconv.FormatFloat(v, 'f', -1, 32) }

func begin(out io.Writer, height int) {
	fmt.Fprintf(out, `<svg xmlns="http://www.w3.org/2000/svg" viewBox="0 0 %d %d" font-family="sans-serif" font-size="13">`+"\n", width, height)
	fmt.Fprintln(out, `<rect width="100%" height="100%" fill="#fff"/>`)
}

func (p *panel) draw(out io.Writer) {
	xs, ys := ticks(p.most.x), ticks(p.most.y)
	x := func(v float64) float64 { return left + (right-left)*v/slices.Max(xs) }
	y := func(v float64) float64 { return bottom - (bottom-top)*v/slices.Max(ys) }
	text(out, left, top-12, "start", "#333", p.title)
	text(out, right+45, bottom+18, "start", "#333", p.across)
	for _, v := range xs {
		fmt.Fprintf(out, `<path d="M%.1f %dV%d" stroke="#ddd"/>`+"\n", x(v), top, bottom)
		text(out, x(v), bottom+18, "middle", "#333", number(v))
	}
	for _, v := range ys {
		fmt.Fprintf(out, `<path d="M%d %.1fH%d" stroke="#ddd"/>`+"\n", left, y(v), right)
		text(out, left-8, y(v)+4, "end", "#333", number(v))
	}
	for i, s := range p.series {
		colour := colours[i%len(colours)]
		text(out, right+12, float64(top+12+18*i), "start", colour, s.name)
		for _, line := range s.lines {
			var points, marks strings.Builder
			for _, at := range line {
				fmt.Fprintf(&points, "%.1f,%.1f ", x(at.x), y(at.y))
				if len(line) <= fewPoints {
					fmt.Fprintf(&marks, `<circle cx="%.1f" cy="%.1f" r="3" fill="%s"/>`, x(at.x), y(at.y), colour)
				}
			}
			fmt.Fprintf(out, `<polyline fill="none" stroke="%s" stroke-width="1.3" points="%s"/>%s`+"\n", colour, &points, &marks)
		}
	}
}

func main() {
	if len(os.Args) != 2 {
		log.Fatal("usage: plot FILE.csv > FILE.svg")
	}
	in, err := os.Open(os.Args[1])
	if err != nil {
		log.Fatal(err)
	}
	if err := plot(os.Stdout, in); err != nil {
		log.Fatal(err)
	}
	fmt.Println("</svg>")
}

func plot(out io.Writer, in io.Reader) error {
	table := csv.NewReader(in)
	table.Comment = '#'
	rows, err := table.ReadAll()
	if err != nil || len(rows) < 2 {
		return errors.Join(err, errors.New("give a header and at least one row, all of one length"))
	}
	if slices.Equal(rows[0][1:], []string{"from", "to"}) {
		bars, err := readBars(rows[1:])
		if err == nil {
			drawBars(out, rows[0][0], bars)
		}
		return err
	}
	panels, err := readPanels(rows)
	begin(out, height*len(panels))
	for i, p := range panels {
		fmt.Fprintf(out, `<g transform="translate(0 %d)">`+"\n", i*height)
		p.draw(out)
		fmt.Fprintln(out, "</g>")
	}
	return err
}
