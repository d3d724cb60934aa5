package extract

// The shapes and colours that DOCX and XLSX share: DrawingML (ECMA-376, part 1, chapter 20), and the older VML.

import (
	"cmp"
	"slices"
	"strconv"
	"strings"
)

const emusInPoint = 12700

// emus reads a length of DrawingML in points.
func emus(text string) float64 { return decimal(text, 0) / emusInPoint }

// A theme has the colours that a file refers to by name.
type theme struct{ scheme *node }

func themeOf(part *node) theme { return theme{part.find("clrScheme")} }

var themeAliases = strings.NewReplacer("tx", "dk", "text", "dk", "dark", "dk", "bg", "lt", "background", "lt", "light", "lt", "followedHyperlink", "folHlink", "hyperlink", "hlink")

func (t theme) named(name string) colour {
	name = themeAliases.Replace(name)
	usual := map[string]colour{"": automatic, "dk1": black, "lt1": white}
	if entry := t.scheme.child(name); name != "" && entry != nil {
		return theme{}.colourIn(entry)
	} else if c, ok := usual[name]; ok {
		return c
	}
	return unresolved
}

// colourIn reads the colour that an element holds. One that is mostly transparent counts as none.
func (t theme) colourIn(parent *node) colour {
	for n := range parent.all("*") {
		c := unresolved
		switch n.name {
		case "":
			continue
		case "srgbClr", "prstClr", "sysClr":
			c = parseColour(cmp.Or(n.attr("lastClr"), n.attr("val")))
		case "schemeClr":
			c = t.named(n.attr("val"))
		}
		for change := range n.all("*") {
			switch share := decimal(change.attr("val"), 0) / 100_000; change.name {
			case "lumMod":
				c = c.relit(share, 0)
			case "lumOff":
				c = c.relit(1, share)
			case "shade":
				c = black.mixed(c, share)
			case "tint":
				c = white.mixed(c, share)
			case "alpha":
				if share <= seeThrough {
					return automatic
				}
			case "", "satMod":
			default:
				c = unresolved
			}
		}
		return c
	}
	return automatic
}

// seeThrough is the highest opacity of a fill through which text can surely be read.
const seeThrough = 0.6

// fillIn reads the fill among some properties, and reports whether they give one.
func (t theme) fillIn(properties *node) (colour, bool) {
	for n := range properties.all("*") {
		switch n.name {
		case "noFill":
			return automatic, true
		case "solidFill":
			return t.colourIn(n), true
		case "gradFill":
			var stops []colour
			for stop := range n.child("gsLst").all("gs") {
				stops = append(stops, t.colourIn(stop))
			}
			return average(stops), true
		case "blipFill", "pattFill", "grpFill":
			return unresolved, true
		}
	}
	return automatic, false
}

// paint gives a float the fill, the outline and the rotation of a shape, a picture or a group.
func (t theme) paint(f *float, shape *node) {
	properties := cmp.Or(shape.child("spPr"), shape.child("grpSpPr"))
	f.fill = unresolved
	switch shape.name {
	case "wsp", "sp", "cxnSp":
		var given bool
		if f.fill, given = t.fillIn(properties); !given && shape.child("style", "fillRef").number("idx", 0) > 0 {
			f.fill = t.colourIn(shape.child("style", "fillRef"))
		}
		if form := strings.ToLower(properties.child("prstGeom").attr("prst")); form == "line" || (strings.Contains(form, "connector") && !strings.HasPrefix(form, "flow")) {
			f.fill = automatic
		}
	case "wgp", "grpSp", "wpc":
		f.fill = automatic
		for _, n := range shape.children {
			if isShape(n) {
				var member float
				t.paint(&member, n)
				f.fill = f.fill.darker(member.fill)
			}
		}
	}
	if properties.child("ln", "noFill") == nil {
		f.stroked(emus(properties.child("ln").attr("w")))
	} else {
		f.stroked(0)
	}
	if decimal(properties.child("xfrm").attr("rot"), 0) != 0 {
		f.turned()
	}
}

func isShape(n *node) bool {
	return slices.Contains([]string{"wsp", "sp", "cxnSp", "pic", "wgp", "grpSp", "wpc", "graphicFrame", "contentPart"}, n.name)
}

// oldShape reads a shape of VML, which is white unless it says otherwise.
func oldShape(n *node, p *page) (f *float, hidden bool) {
	style := map[string]string{}
	for entry := range strings.SplitSeq(n.attr("style"), ";") {
		name, value, _ := strings.Cut(entry, ":")
		style[strings.TrimSpace(name)] = strings.TrimSpace(value)
	}
	f = &float{width: length(style["width"], 0), height: length(style["height"], 0)}
	f.z, _ = strconv.Atoi(style["z-index"])
	f.clips = !strings.Contains(n.child("textbox").attr("style"), "mso-fit-shape-to-text:t")
	switch wrap := n.child("wrap").attr("type"); {
	case style["position"] != "absolute":
	case wrap != "" && wrap != "none":
		f.layer = beside
	case f.z < 0:
		f.layer = behind
	default:
		f.layer = inFront
	}

	positionOf := func(side, axis string) position {
		return position{
			cmp.Or(style["mso-position-"+axis+"-relative"], "text"), strings.TrimPrefix(style["mso-position-"+axis], "absolute"),
			length(cmp.Or(style["margin-"+side], style[side], "0"), unknown),
		}
	}
	p.place(f, positionOf("left", "horizontal"), positionOf("top", "vertical"))
	if f.height == 0 { // such as a line, which gives its ends
		f.y = span{-longestPage, longestPage}
	}

	name, _, _ := strings.Cut(cmp.Or(n.attr("fillcolor"), n.child("fill").attr("color"), "white"), " ")
	switch kind := n.child("fill").attr("type"); {
	case n.child("imagedata") != nil || n.name == "image" || n.name == "group":
		f.fill = unresolved
	case !isOn(n.attr("filled"), true) || !isOn(n.child("fill").attr("on"), true) || n.name == "line" || n.attr("connectortype") != "":
	case n.child("textpath") != nil && p.isMargin: // a watermark fills only its letters
	case kind != "" && kind != "solid":
		f.fill = unresolved
	default:
		f.fill = parseColour(name)
	}
	f.stroked(length(n.attr("strokeweight"), 0))
	if style["rotation"] != "" {
		f.turned()
	}
	return f, style["visibility"] == "hidden"
}
