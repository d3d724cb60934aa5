package extract

// Each page style of an OpenDocument text can have its own colour.

import "cmp"

type odfPages struct {
	masters map[string]masterPage // by name, if their colours differ
	begun   bool
}

type masterPage struct {
	fill colour
	next string
}

func (o *odf) readPages(styles *node) {
	fills := map[string]colour{}
	for _, layout := range styles.descendants("page-layout") {
		properties := layout.child("page-layout-properties")
		fills[layout.attr("name")] = odfFill(properties.attr, properties, automatic)
	}
	o.masters = map[string]masterPage{}
	for _, master := range styles.descendants("master-page") {
		fill := cmp.Or(fills[master.attr("page-layout-name")], white)
		o.masters[master.attr("name")] = masterPage{fill, master.attr("next-style-name")}
		o.papers.add(fill, false)
	}
	if all := o.papers.under; len(all) == 1 && all[0].known {
		o.paper.paper = all[0]
		o.papers = shelter{}
		o.masters = nil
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
	for range o.masters {
		if fill := o.masters[name].fill; fill != white {
			o.papers.add(fill, false)
		}
		name = cmp.Or(o.masters[name].next, name)
	}
}
