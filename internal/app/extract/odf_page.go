package extract

// Each page style of an OpenDocument text can have its own colour, header and footer.

import (
	"cmp"
	"strings"
)

type odfPages struct {
	masters map[string]masterPage // by name
	common  *node                 // the part that has them
	plain   bool                  // they all have one colour
	begun   bool
}

type masterPage struct {
	fill            colour
	next            string
	content, layout *node
}

func odfForm(layout *node) pageForm {
	properties := layout.child("page-layout-properties")
	side := func(name string) float64 {
		return length(cmp.Or(properties.attr("margin-"+name), properties.attr("margin")), 0)
	}
	return pageForm{length(properties.attr("page-width"), 0), length(properties.attr("page-height"), 0), side("left"), side("top"), side("right"), side("bottom")}
}

func (o *odf) readPages(styles *node) {
	layouts := map[string]*node{}
	for _, layout := range styles.descendants("page-layout") {
		layouts[layout.attr("name")] = layout
		o.unbounded = o.unbounded || cmp.Or(layout.child("page-layout-properties").attr("layout-grid-mode"), "none") != "none"
		if form := odfForm(layout); form.width > 0 {
			o.margins(form)
		}
	}
	o.common = styles
	o.masters = map[string]masterPage{}
	for _, master := range styles.descendants("master-page") {
		layout := layouts[master.attr("page-layout-name")]
		properties := layout.child("page-layout-properties")
		fill := cmp.Or(odfFill(properties.attr, properties, automatic), white)
		o.masters[master.attr("name")] = masterPage{fill, master.attr("next-style-name"), master, layout}
		o.papers.add(fill, false)
	}
	if all := o.papers.under; len(all) == 1 && all[0].known {
		o.paper.paper = all[0]
		o.papers = shelter{}
		o.plain = true
	}
}

// turnPage follows a paragraph or a table that chooses a page style. Later text is on that, or on one that follows it.
func (o *odf) turnPage(family, style string) {
	if o.inside != nil || o.aside > 0 {
		return
	}
	name := ""
	for _, ancestor := range o.ancestry(family, style) {
		name = cmp.Or(name, ancestor.attr("master-page-name"))
	}
	if !o.begun {
		name = cmp.Or(name, "Standard")
	}
	o.begun = true
	if _, known := o.masters[name]; !known {
		return
	}

	o.papers = shelter{}
	o.beginSection(odfForm(o.masters[name].layout))
	first := o.form
	for done := map[string]bool{}; !done[name]; name = cmp.Or(o.masters[name].next, name) {
		master := o.masters[name]
		if master.fill != white && !o.plain {
			o.papers.add(master.fill, false)
		}
		o.readMargins(master, len(done) == 0 && cmp.Or(master.next, name) != name && o.masters[master.next].next != name)
		done[name] = true
	}
	o.form = first
}

func (o *odf) readMargins(master masterPage, once bool) {
	o.form = odfForm(master.layout)
	for n := range master.content.all("*") {
		side, kind, _ := strings.Cut(n.name, "-")
		if (side != "header" && side != "footer") || n.attr("display") == "false" {
			continue
		}
		size := func(name string) float64 {
			return length(master.layout.child(side+"-style", "header-footer-properties").attr(name), 0)
		}
		m := margin{once: once || kind == "first", edge: o.form.marginTop, least: max(size("height"), size("min-height")), gap: size("margin-bottom") + size("margin-top")}
		if side == "footer" {
			m.isFooter = true
			m.edge = o.form.marginBottom
		}
		o.readMargin(m, func(d *document) {
			inner := newODF(d, o.common, o.common)
			inner.archive = o.archive
			inner.paper = o.paper
			inner.walk(n, place{look: o.paper})
		})
	}
}
