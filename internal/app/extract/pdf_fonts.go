package extract

// PDFium has only Latin fonts of its own. Other letters are not drawn if the file does not embed their
// font, so their ink cannot show whether they are hidden. A Latin letter stands in for each. It is put
// into the same object, and so has the same colour, clipping, layer and place in the order of painting.

import (
	"math"
	"unicode"

	"github.com/klippa-app/go-pdfium/enums"
	"github.com/klippa-app/go-pdfium/references"
	"github.com/klippa-app/go-pdfium/requests"
	"github.com/klippa-app/go-pdfium/structs"
)

func (p *pdfPage) hasEmbeddedFont(object references.FPDF_PAGEOBJECT) bool {
	font := must(p.FPDFTextObj_GetFont(&requests.FPDFTextObj_GetFont{PageObject: object})).Font
	return must(p.FPDFFont_GetIsEmbedded(&requests.FPDFFont_GetIsEmbedded{Font: font})).IsEmbedded
}

// isWhite explains why a stand-in has no ink. Otherwise it may only have failed to draw.
func (p *pdfPage) isWhite(object references.FPDF_PAGEOBJECT) bool {
	fill, err := p.FPDFPageObj_GetFillColor(&requests.FPDFPageObj_GetFillColor{PageObject: object})
	return err == nil && min(fill.FillColor.R, fill.FillColor.G, fill.FillColor.B) > 255-leastContrast
}

// widen keeps PDFium from skipping an object that has no width, as a space or an undrawn letter. The bounds
// of stroked text include the stroke, and a transformation measures them again.
func (p *pdfPage) widen(object references.FPDF_PAGEOBJECT) {
	if bounds := p.bounds(object); bounds.right-bounds.left > 0.01 {
		return
	}
	mode := must(p.FPDFTextObj_GetTextRenderMode(&requests.FPDFTextObj_GetTextRenderMode{PageObject: object})).TextRenderMode
	p.setMode(object, enums.FPDF_TEXTRENDERMODE_STROKE)
	must(p.FPDFPageObj_SetStrokeWidth(&requests.FPDFPageObj_SetStrokeWidth{PageObject: object, StrokeWidth: 0.5}))
	must(p.FPDFPageObj_Transform(&requests.FPDFPageObj_Transform{PageObject: object, Transform: structs.FPDF_FS_MATRIX{A: 1, D: 1}}))
	p.setMode(object, mode)
}

// along returns a point on the page that is some ems from a glyph's origin, along and above its baseline.
func (g pdfGlyph) along(forward, up float64) area {
	m := g.matrix
	x := g.start + g.size*(forward*float64(m.A)+up*float64(m.C))
	y := g.baseline + g.size*(forward*float64(m.B)+up*float64(m.D))
	return area{x, y, x, y}
}

func (p *pdfPage) canDraw(g pdfGlyph) bool {
	if g.char <= unicode.MaxLatin1 || p.hasEmbeddedFont(g.object) {
		return true
	}
	font := must(p.FPDFTextObj_GetFont(&requests.FPDFTextObj_GetFont{PageObject: g.object})).Font
	_, err := p.FPDFFont_GetGlyphPath(&requests.FPDFFont_GetGlyphPath{Font: font, Glyph: uint32(g.char), FontSize: 1})
	return err == nil && g.ink.top > g.ink.bottom && g.ink.right > g.ink.left
}

// standIn replaces the glyphs that cannot be drawn, and gives them the ink of their replacement.
func (p *pdfPage) standIn(glyphs []pdfGlyph) {
	for _, run := range textRuns(glyphs, make([]bool, len(glyphs))) {
		text := []rune{' '} // an object's first character is always at its origin
		var positions []float32
		replaced := false
		for _, i := range run.glyphs {
			g := &glyphs[i]
			text = append(text, g.char)
			positions = append(positions, g.position())
			if !g.invisible() && !p.canDraw(*g) {
				text[len(text)-1] = 'x'
				g.ink = g.along(0.05, 0).union(g.along(0.45, 0.5))
				g.area = g.area.union(g.along(0.05, -0.1)).union(g.along(0.1, 0.8))
				g.standsIn = true
				replaced = true
			}
		}
		if object := glyphs[run.glyphs[0]].object; replaced {
			must(p.FPDFText_SetText(&requests.FPDFText_SetText{PageObject: object, Text: string(text)}))
			must(p.FPDFText_SetPositions(&requests.FPDFText_SetPositions{PageObject: object, Positions: positions}))
		}
	}
}

// position returns how far a glyph is from its object's origin, in the direction of writing.
func (g pdfGlyph) position() float32 {
	m := g.matrix
	x, y := float32(g.start)-m.E, float32(g.baseline)-m.F
	determinant := m.A*m.D - m.B*m.C
	if determinant == 0 {
		return 0
	}
	if up := (y*m.A - x*m.B) / determinant; math.Abs(float64(up)) > math.Abs(g.size)/2 { // vertical writing begins at a glyph's top
		return up + 0.88*float32(g.size)
	}
	return (x*m.D - y*m.C) / determinant
}
