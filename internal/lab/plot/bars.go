package main

import (
	"errors"
	"fmt"
	"io"
	"slices"
	"strconv"
	"strings"
)

const barPitch, barLeft, barRight = 20, 250, 660

type bar struct {
	group, label string
	from, to     float64
}

func readBars(rows [][]string) (bars []bar, err error) {
	for _, row := range rows {
		group, _, _ := strings.Cut(row[0], ": ")
		from, badFrom := strconv.ParseFloat(row[1], 64)
		to, badTo := strconv.ParseFloat(row[2], 64)
		bars, err = append(bars, bar{group, row[0], from, to}), errors.Join(err, badFrom, badTo)
	}
	return bars, err
}

func drawBars(out io.Writer, title string, bars []bar) {
	most, end := 0.0, top+barPitch*len(bars)
	for _, b := range bars {
		most = max(most, b.to)
	}
	xs := ticks(most)
	x := func(v float64) float64 { return barLeft + (barRight-barLeft)*v/slices.Max(xs) }
	begin(out, end+30)
	text(out, barLeft, top-12, "start", "#333", title)
	for _, v := range xs {
		fmt.Fprintf(out, `<path d="M%.1f %dV%d" stroke="#ddd"/>`+"\n", x(v), top, end)
		text(out, x(v), float64(end+18), "middle", "#333", number(v))
	}
	var groups []string
	for i, b := range bars {
		if !slices.Contains(groups, b.group) {
			groups = append(groups, b.group)
		}
		colour, y := colours[slices.Index(groups, b.group)%len(colours)], float64(top+barPitch*i)
		fmt.Fprintf(out, `<rect x="%.1f" y="%.0f" width="%.1f" height="14" fill="%s"/>`+"\n", x(b.from), y+3, x(b.to)-x(b.from), colour)
		text(out, barLeft-8, y+15, "end", colour, b.label)
		text(out, x(b.to)+5, y+15, "start", "#333", fmt.Sprintf("%.2f", b.to-b.from))
	}
}
