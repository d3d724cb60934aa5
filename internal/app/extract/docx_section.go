package extract

import (
	"cmp"
	"math"
	"strings"
)

func docxForm(section *node) pageForm {
	size := section.child("pgSz")
	side := func(name string) float64 { return math.Abs(twips(section.child("pgMar").attr(name))) }
	return pageForm{twips(size.attr("w")), twips(size.attr("h")), side("left"), side("top"), side("right"), side("bottom")}
}

// nextSection surveys a section's headers and footers. It inherits those that it does not give.
func (w *docx) nextSection() {
	section := nth(w.sections, w.sectionsBegun)
	w.sectionsBegun++
	if w.sectionsBegun > 1 && section.child("type").attr("val") != "continuous" {
		w.turn()
	}
	w.beginSection(docxForm(section))
	if w.survey != nil || w.isMargin {
		return
	}

	for n := range section.all("*") {
		if side, found := strings.CutSuffix(n.name, "Reference"); found {
			name := w.linked[n.attr("id")]
			root := w.archive.xml(name)
			w.headers[side+n.attr("type")] = docxHeader{cmp.Or(root.child("hdr"), root.child("ftr")), w.archive.targets(name)}
		}
	}
	for _, side := range []string{"header", "footer"} {
		for kind, used := range map[string]bool{"default": true, "first": section.child("titlePg").isSet(), "even": w.settings.child("evenAndOddHeaders").isSet()} {
			if header, given := w.headers[side+kind]; given && used {
				parts := *w.docxParts
				parts.linked = header.linked
				m := margin{isFooter: side == "footer", once: kind == "first", edge: twips(section.child("pgMar").attr(side))}
				w.readMargin(m, func(d *document) { newDOCX(d, &parts, w.paper).walk(header.root, w.paper) })
			}
		}
	}
}

// A docxHeader is a header or a footer, with the names of the parts that it links to.
type docxHeader struct {
	root   *node
	linked map[string]string
}
