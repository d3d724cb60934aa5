package extract

import (
	"cmp"
	"slices"
	"strconv"
)

// maxSpan limits the empty cells that one cell of a table can stand for.
const maxSpan = 64

// members returns a table's rows or a row's cells, also from inside content controls.
func members(parent *node, name string) (found []*node) {
	for n := range parent.all("*") {
		if n.name == name {
			found = append(found, n)
		} else if n.name != "del" && n.name != "moveFrom" {
			found = append(found, members(n, name)...)
		}
	}
	return found
}

func (w *docx) table(table *node, l look) {
	rows := members(table, "tr")
	for y, row := range rows {
		properties := row.child("trPr")
		if properties.child("del") != nil || w.full() {
			continue
		}
		texts := make([]string, min(properties.child("gridBefore").number("val", 0), maxSpan))
		cells := members(row, "tc")
		for x, cell := range cells {
			inside := w.tableStyled(l.on(l.paper), table.child("tblPr"), x, len(cells), y, len(rows))
			for _, shading := range []*node{table.child("tblPr", "shd"), row.child("tblPrEx", "shd"), cell.child("tcPr", "shd")} {
				inside = w.shaded(inside, cellFill, shading)
			}
			inside.hidden = inside.hidden || properties.child("hidden").isSet()
			inside.unsure = inside.unsure || continuesMerge(cell.child("tcPr", "vMerge")) || continuesMerge(cell.child("tcPr", "hMerge"))

			box := &float{cell: true}
			if height := properties.child("trHeight"); height.attr("hRule") == "exact" && cell.child("tcPr", "vMerge") == nil {
				box.clips = true
				box.height = twips(height.attr("val"))
				if width := cell.child("tcPr", "tcW"); width.attr("type") == "dxa" {
					box.width = twips(width.attr("w"))
				}
			}
			texts = append(texts, w.capture(func() { w.within(box, func() { w.walk(cell, inside) }) }))
			texts = append(texts, make([]string, min(max(cell.child("tcPr", "gridSpan").number("val", 1), 1), maxSpan)-1)...)
		}
		w.row(texts)
	}
}

func continuesMerge(merge *node) bool { return merge != nil && merge.attr("val") != "restart" }

// tableStyled applies the parts of a table's style that are for one cell, in the order of ECMA-376, 17.7.6.
func (w *docx) tableStyled(l look, table *node, x, width, y, height int) look {
	styles := w.ancestry(w.styles[table.child("tblStyle").attr("val")])
	if len(styles) == 0 {
		return l
	}
	options := table.child("tblLook")
	bits, _ := strconv.ParseUint(cmp.Or(options.attr("val"), "04A0"), 16, 16)
	has := func(name string, bit uint64) bool { return isOn(options.attr(name), bits&bit != 0) }
	firstRow, lastRow := has("firstRow", 0x20), has("lastRow", 0x40) && y == height-1
	firstColumn, lastColumn := has("firstColumn", 0x80), has("lastColumn", 0x100) && x == width-1
	band := func(i int, afterHeading bool, size string) string {
		if afterHeading {
			i--
		}
		if i < 0 {
			return ""
		}
		return "band" + strconv.Itoa(1+i/max(cmp.Or(table.child(size), styles[0].child("tblPr", size)).number("val", 1), 1)%2)
	}
	parts := []struct {
		name    string
		applies bool
	}{
		{"wholeTable", true},
		{band(x, firstColumn, "tblStyleColBandSize") + "Vert", !has("noVBand", 0x400)},
		{band(y, firstRow, "tblStyleRowBandSize") + "Horz", !has("noHBand", 0x200)},
		{"firstCol", firstColumn && x == 0}, {"lastCol", lastColumn}, {"firstRow", firstRow && y == 0}, {"lastRow", lastRow},
		{"nwCell", firstRow && firstColumn && x+y == 0}, {"neCell", firstRow && lastColumn && y == 0},
		{"swCell", lastRow && firstColumn && x == 0}, {"seCell", lastRow && lastColumn},
	}

	apply := func(format *node) {
		l = w.shaded(l, cellFill, cmp.Or(format.child("tcPr", "shd"), format.child("tblPr", "shd")))
		l = w.shaded(l, paragraphFill, format.child("pPr", "shd"))
		l = w.withRunProperties(l, format.child("rPr"))
	}
	slices.Reverse(styles)
	for _, style := range styles {
		apply(style)
	}
	for _, part := range parts {
		for _, style := range styles {
			for format := range style.all("tblStylePr") {
				if part.applies && format.attr("type") == part.name {
					apply(format)
				}
			}
		}
	}
	return l
}
