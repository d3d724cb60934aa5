package extract

// The frames and shapes of OpenDocument, in a text or on a sheet.

import (
	"cmp"
	"math"
	"regexp"
	"slices"
	"strings"
)

func isODFShape(n *node) bool {
	return slices.Contains([]string{
		"frame", "custom-shape", "rect", "ellipse", "circle", "g", "line", "polyline", "polygon", "regular-polygon", "path", "connector", "caption", "control", "scene",
	}, n.name) || (n.name == "measure" && n.attr("x1") != "")
}

// odfFill reads the fill among some properties. It returns the usual one if they give none.
func odfFill(property func(string) string, properties *node, usual colour) colour {
	opacity := min(length(property("opacity"), 100), 100-length(property("background-transparency"), 0))
	picture := properties.child("background-image")
	switch fill := property("fill"); {
	case picture.attr("href") != "" || picture.child("binary-data") != nil:
		return unresolved
	case opacity <= 100*seeThrough && (properties == nil || properties.name != "text-properties"):
		return automatic
	case fill == "solid":
		return cmp.Or(parseColour(cmp.Or(property("fill-color"), property("background-color"))), usual, unresolved)
	case fill == "none" || fill == "":
		if fill == "" && property("background-color") == "" {
			return usual
		}
		return parseColour(property("background-color"))
	}
	return unresolved
}

var translation = regexp.MustCompile(`translate ?\((\S+) (\S+)\)\s*$`)

// floatOf returns a shape's fill, and where it lies from its anchor's corner.
func (o *odf) floatOf(n *node) *float {
	style := o.property("graphic", n.attr("style-name"), "graphic-properties")
	size := func(name string) float64 { return length(n.attr(name), 0) }
	f := &float{z: n.number("z-index", 0), width: size("width"), height: size("height")}
	box := n.child("text-box")
	f.clips = box != nil && f.height > 0 && box.attr("min-height") == "" && style("auto-grow-height") != "true" && style("min-height") == ""
	f.width = cmp.Or(f.width, length(box.attr("min-width"), 0))
	f.height = cmp.Or(f.height, length(box.attr("min-height"), 0))
	f.x, f.y = spanAt(size("x"), f.width), spanAt(size("y"), f.height)

	switch {
	case n.name == "g":
		f.x, f.y = span{math.Inf(1), math.Inf(-1)}, span{math.Inf(1), math.Inf(-1)}
		for _, member := range odfShapesIn(n) {
			m := o.floatOf(member)
			f.x = span{min(f.x.from, m.x.from), max(f.x.to, m.x.to)}
			f.y = span{min(f.y.from, m.y.from), max(f.y.to, m.y.to)}
			f.fill = f.fill.darker(m.fill)
		}
		return f
	case n.name == "line" || n.name == "connector" || n.name == "measure":
		f.x = span{min(size("x1"), size("x2")), max(size("x1"), size("x2"))}
		f.y = span{min(size("y1"), size("y2")), max(size("y1"), size("y2"))}
	case n.name == "frame" && box != nil:
		f.fill = odfFill(style, nil, automatic)
	case n.name == "frame" || n.name == "control" || n.name == "scene":
		f.fill = unresolved
	case n.name != "polyline":
		f.fill = odfFill(style, nil, cmp.Or(parseColour(style("fill-color")), rgb(0x729fcf))) // LibreOffice's default
	}

	if transform := n.attr("transform"); transform != "" { // it turns about its corner
		f.x, f.y = anywhere, anywhere
		if to := translation.FindStringSubmatch(transform); to != nil && !strings.Contains(transform, "scale") {
			f.x = spanAt(length(to[1], 0), 0).grown(math.Hypot(f.width, f.height))
			f.y = spanAt(length(to[2], 0), 0).grown(math.Hypot(f.width, f.height))
		}
	}
	if style("stroke") == "none" {
		f.stroked(0)
	} else {
		f.stroked(length(style("stroke-width"), 0))
	}
	return f
}

// odfShapesIn returns the shapes that are an element's children, or are in links that are.
func odfShapesIn(parent *node) (shapes []*node) {
	for n := range parent.all("*") {
		if isODFShape(n) {
			shapes = append(shapes, n)
		} else if n.name == "a" {
			shapes = append(shapes, odfShapesIn(n)...)
		}
	}
	return shapes
}

func (o *odf) shape(n *node, at place) {
	f := o.floatOf(n)
	style := o.property("graphic", n.attr("style-name"), "graphic-properties")
	anchor := cmp.Or(n.attr("anchor-type"), style("anchor-type"))
	switch wrap := style("wrap"); {
	case at.inGroup:
		f.layer = beside
		f.onPage = true
		f.z = len(o.floats)
	case anchor == "as-char":
	case wrap != "run-through" && (wrap != "" || n.name == "frame"):
		f.layer = beside
	case style("run-through") == "background":
		f.layer = behind
	default:
		f.layer = inFront
	}
	if picture := n.child("image"); picture != nil && (f.layer == behind || o.isMargin) {
		f.depict(o.archive.backdrop(picture.attr("href")))
	}
	if !at.inGroup {
		o.placeShape(n, f, style, anchor)
	}
	if at.hidden {
		f.fill = automatic
	}

	inside := place{look: o.styled(o.paper, "graphic", n.attr("style-name")), inGroup: n.name == "g"}
	inside.hidden = at.hidden
	inside.unsure = at.unsure || (anchor == "char" && o.afterHidden)
	inside.paper = at.paper
	if n.name != "g" {
		inside.paper = cmp.Or(f.fill, at.paper)
	}
	o.within(f, func() {
		switch object := cmp.Or(n.child("object"), n.child("object-ole"), n.child("plugin"), n.child("floating-frame")); {
		case n.name == "control":
			o.unread(at.look, formMark)
		case object != nil:
			o.unread(at.look, objectMark)
		case n.child("image") != nil:
			o.picture(at.look, f)
			if image := n.child("image"); strings.TrimSpace(image.child("p").content()) != "" {
				o.walk(image, inside)
			}
		default:
			if n.find("p").content() != "" {
				o.endLine()
			}
			o.walk(n, inside)
		}
	})
}

func (o *odf) placeShape(n *node, f *float, style func(string) string, anchor string) {
	x, y := f.x.from, f.y.from
	f.width, f.height = f.x.to-x, f.y.to-y
	across, down := cmp.Or(style("horizontal-rel"), "paragraph"), cmp.Or(style("vertical-rel"), "paragraph")
	if anchor == "page" {
		across, down = cmp.Or(style("horizontal-rel"), "page"), cmp.Or(style("vertical-rel"), "page")
	}
	if math.IsInf(f.height, 0) || math.IsNaN(f.height) {
		f.width, f.height = 0, 0
		down = ""
	}
	o.page.place(f, position{across, strings.TrimPrefix(style("horizontal-pos"), "from-left"), x}, position{down, strings.TrimPrefix(style("vertical-pos"), "from-top"), y})
	if anchor == "page" && (n.number("anchor-page-number", 1) > 1 || len(o.blocks) > 0) { // nothing says which text is on that page
		f.y = anywhere
	}
}
