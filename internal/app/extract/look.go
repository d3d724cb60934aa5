package extract

// The rule for what a reader of a file sees, which all the office formats share.

import (
	"cmp"
	"math"
	"strconv"
	"strings"
)

// A look is the formatting that decides whether a text can be seen, and what it means.
type look struct {
	hidden bool
	unsure bool    // something that is not evaluated may hide it
	points float64 // zero if the size is not known
	ink    colour  // if it is automatic, the program picks one that can be read
	paper  colour  // the uppermost of the fills
	fills  [markerFill + 1]colour
	format string // the number format that a condition may give to a cell

	asianPoints, complexPoints float64 // the sizes of East Asian letters, and of scripts such as Arabic
	squeezed                   bool    // its letters are narrower than leastPercent of their usual width
	stretched                  bool    // its letters may be wider or further apart than usual
	transparent                bool    // it is less opaque than leastPercent

	effect
	font fontKind
}

// unreadablePoints is the largest size of text that passes for a speck or a line.
const unreadablePoints = 2

const leastPercent = 10

func onWhite() look { return look{paper: white} }

func isTiny(points float64) bool { return points > 0 && points <= unreadablePoints }

// A sight is what a reader makes of a text.
type sight int

const (
	seen     sight = iota
	unseen         // nothing shows that it is there. A mark in its place could identify the copy
	obscured       // it may be hidden, or it shows as a bar. A mark takes its place
)

func (l look) sight() sight {
	switch {
	case l.hidden || isTiny(l.points) || l.squeezed || l.transparent:
		return unseen
	case l.unsure || l.ink.unresolved || l.paper.unresolved:
		return obscured
	case l.paper == white && l.ink.resembles(white):
		return unseen
	case l.ink.fadesInto(l.paper):
		return obscured
	}
	return seen
}

// A fillLevel is what a fill belongs to. Each lies on those before it, which show again if it is set to none.
type fillLevel int

const (
	groundFill fillLevel = iota
	cellFill
	paragraphFill
	runFill
	markerFill
)

// fill replaces the fill at one level. Text with no colour of its own stays black under a highlighter,
// whereas on dark shading it turns white.
func (l *look) fill(level fillLevel, c colour) {
	if cmp.Or(l.fills[cellFill:]...) == automatic {
		l.fills[groundFill] = l.paper
	}
	l.fills[level] = c
	for _, fill := range l.fills {
		l.paper = cmp.Or(fill, l.paper)
	}
	if level == markerFill && c != automatic {
		l.ink = cmp.Or(l.ink, black)
	}
}

// on returns the look on a new ground, such as a box or an outer table.
func (l look) on(ground colour) look {
	l.paper = ground
	clear(l.fills[:])
	return l
}

// drawnInk resolves an automatic colour.
func (l look) drawnInk() colour {
	if l.paper.within(4*leastContrast, black) {
		return cmp.Or(l.ink, white)
	}
	return cmp.Or(l.ink, black)
}

// A colour is known, unresolved or automatic.
type colour struct {
	known      bool
	unresolved bool // the file gives one that is not understood, or a picture
	r, g, b    int
}

var (
	automatic  = colour{} // as a fill, it is none
	unresolved = colour{unresolved: true}
	white      = rgb(0xffffff)
	black      = rgb(0)
)

func rgb(n int) colour { return colour{known: true, r: n >> 16 & 255, g: n >> 8 & 255, b: n & 255} }

// namedColours are those of Word's highlighters, and most of those in shapes and number formats.
var namedColours = map[string]int{
	"black": 0, "white": 0xffffff, "red": 0xff0000, "green": 0x00ff00, "blue": 0x0000ff, "cyan": 0x00ffff, "magenta": 0xff00ff, "yellow": 0xffff00,
	"darkred": 0x800000, "darkgreen": 0x008000, "darkblue": 0x000080, "darkcyan": 0x008080, "darkmagenta": 0x800080, "darkyellow": 0x808000,
	"darkgray": 0x808080, "lightgray": 0xc0c0c0, "gray": 0x808080, "silver": 0xc0c0c0, "navy": 0x000080, "window": 0xffffff, "windowtext": 0,
}

// parseColour reads a name, #RGB, or RRGGBB with or without # or an alpha value before it.
func parseColour(text string) colour {
	text = strings.ToLower(text)
	if text == "" || text == "auto" || text == "none" || text == "transparent" {
		return automatic
	}
	if n, ok := namedColours[text]; ok {
		return rgb(n)
	}
	if len(text) == 4 && text[0] == '#' {
		text = string([]byte{text[1], text[1], text[2], text[2], text[3], text[3]})
	}
	text = strings.TrimPrefix(text, "#")
	n, err := strconv.ParseUint(text, 16, 32)
	if err != nil || (len(text) != 6 && len(text) != 8) {
		return unresolved
	}
	return rgb(int(n & 0xffffff))
}

// leastContrast is the smallest difference that a reader notices, out of 255.
const leastContrast = 16

func (c colour) within(distance int, other colour) bool {
	return c.known && other.known && max(c.r-other.r, other.r-c.r, c.g-other.g, other.g-c.g, c.b-other.b, other.b-c.b) < distance
}

func (c colour) resembles(other colour) bool { return c.within(leastContrast, other) }

// fadesInto reports whether some screens would show no difference.
func (c colour) fadesInto(other colour) bool { return c.within(2*leastContrast, other) }

// mixed returns a colour with a share of another in it, as a fine pattern of the two appears.
func (c colour) mixed(other colour, share float64) colour {
	if !c.known || !other.known {
		return unresolved
	}
	mix := func(a, b int) int { return a + int(math.Round(float64(b-a)*min(max(share, 0), 1))) }
	return colour{known: true, r: mix(c.r, other.r), g: mix(c.g, other.g), b: mix(c.b, other.b)}
}

// darker returns the fill that stands for two shapes of a group.
func (c colour) darker(other colour) colour {
	if other.known && (!c.known || other.r+other.g+other.b < c.r+c.g+c.b) {
		return other
	}
	return cmp.Or(c, other)
}

// average stands for the colours of a gradient.
func average(colours []colour) colour {
	mean := unresolved
	for i, c := range colours {
		if i == 0 {
			mean = c
		}
		mean = mean.mixed(c, 1/float64(i+1))
	}
	return mean
}

// relit multiplies a colour's lightness, in the HSL model, and then adds to it.
func (c colour) relit(times, plus float64) colour {
	if !c.known {
		return c
	}
	before := float64(max(c.r, c.g, c.b)+min(c.r, c.g, c.b)) / 510
	after := min(max(before*times+plus, 0), 1)
	chroma := min(after, 1-after) / max(min(before, 1-before), 1e-9)
	channel := func(n int) int { return int(math.Round(after*255 + (float64(n)-before*255)*chroma)) }
	return colour{known: true, r: channel(c.r), g: channel(c.g), b: channel(c.b)}
}
