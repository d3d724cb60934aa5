package extract

// PDFium, Chrome's PDF engine, reads the file. It is compiled to WebAssembly, and runs in wazero with no
// access to files or the network.
//
// A PDF can hide text in many ways: in white, under a black box, outside the page, or in a layer that
// is off. So each page is drawn with and without its text, and a character that changes no pixel is
// left out.

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"image"
	"image/draw"
	"io"
	"math"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"sync"
	"unicode"
	"unicode/utf8"

	"github.com/klippa-app/go-pdfium"
	"github.com/klippa-app/go-pdfium/enums"
	"github.com/klippa-app/go-pdfium/references"
	"github.com/klippa-app/go-pdfium/requests"
	"github.com/klippa-app/go-pdfium/structs"
	"github.com/klippa-app/go-pdfium/webassembly"
	"github.com/tetratelabs/wazero"
	"github.com/tetratelabs/wazero/api"
	"github.com/tetratelabs/wazero/experimental"
)

const (
	pdfMemory = 512 << 20
	// drawnSide is the longer side of a drawn page. It gives A4 about two pixels a point. A larger page
	// gets that many too, up to drawnPixels.
	drawnSide   = 1700
	drawnPixels = 20_000_000
	maxSquares  = 2000 // small paths that are looked at on one page
)

var errScan = errors.New("the PDF has no text, so it is probably a scan; save a page as JPEG or PNG and send it as a picture, or type the part that matters")

// A pdfFailure is raised by must, and recovered by readPDF.
type pdfFailure struct{}

func must[T any](response *T, err error) *T {
	if err != nil {
		panic(pdfFailure{})
	}
	return response
}

var startPDFium = sync.OnceValues(func() (pdfium.Pdfium, error) {
	ctx := experimental.WithCompilationWorkers(context.Background(), runtime.GOMAXPROCS(0))
	pool, err := webassembly.Init(webassembly.Config{
		Context: ctx, MaxTotal: 1, Stdout: io.Discard, Stderr: io.Discard,
		FSConfig: wazero.NewFSConfig(), // the default would mount the whole disk
		RuntimeConfig: wazero.NewRuntimeConfig().WithMemoryLimitPages(pdfMemory >> 16).
			WithCoreFeatures(api.CoreFeaturesV2 | experimental.CoreFeaturesExceptionHandling),
	})
	if err != nil {
		return nil, err
	}
	return pool.GetInstanceWithContext(ctx)
})

// readPDF frees only pages, because the process ends with the job.
func readPDF(d *document, data []byte) (err error) {
	defer func() {
		if failure := recover(); failure == (pdfFailure{}) {
			err = damaged("PDF")
		} else if failure != nil {
			panic(failure)
		}
	}()
	engine, err := startPDFium()
	if err != nil {
		return fmt.Errorf("the file's converter did not start: %w", err)
	}
	opened, err := engine.OpenDocument(&requests.OpenDocument{File: &data})
	if err != nil && bytes.Contains(data, []byte("/Encrypt")) { // go-pdfium can garble the code of the error
		return errEncrypted
	}
	file := must(opened, err).Document
	count := must(engine.FPDF_GetPageCount(&requests.FPDF_GetPageCount{Document: file})).PageCount
	if count > maxPages {
		return fmt.Errorf("the PDF has %d pages, and the limit is %d; save only the part that matters, and send that", count, maxPages)
	}

	var blank []string
	var tables pdfTables
	for i := 0; i < count && !d.full(); i++ {
		page := pdfPage{Pdfium: engine, document: d, tables: &tables, page: requests.Page{ByIndex: &requests.PageByIndex{Document: file, Index: i}}}
		text, scanned := page.read()
		if scanned {
			blank = append(blank, strconv.Itoa(i+1))
		}
		if len(d.text) > 0 && text != "" {
			d.write("\n")
		}
		d.write(text)
	}

	if !d.shown && !d.full() {
		return errScan
	}
	d.note("Comments, form fields, pictures and the file's properties are left out. Headers, footers and watermarks stay, so look for your own name.")
	if len(blank) > 0 {
		d.note(fmt.Sprintf("These pages have no text, and may be scans: %s.", strings.Join(blank, ", ")))
	}
	return nil
}

type pdfPage struct {
	pdfium.Pdfium
	*document
	tables *pdfTables
	page   requests.Page
	text   references.FPDF_TEXTPAGE

	side       int  // of the drawing, in pixels
	recognised bool // some of its text was recognised from a scan
	drawing    *image.RGBA
	background *image.RGBA // the page without its text
	pixelsOf   func(area) image.Rectangle
}

// A pdfGlyph is a glyph with what decides whether it is visible.
type pdfGlyph struct {
	glyph
	object   references.FPDF_PAGEOBJECT // empty for a space
	mode     enums.FPDF_TEXT_RENDERMODE
	matrix   structs.FPDF_FS_MATRIX // which the glyphs of one object share
	start    float64                // of its advance along the baseline
	size     float64                // of its font, before the matrix
	barred   bool                   // if it is left out, a mark takes its place
	standsIn bool                   // its ink is that of another letter
}

func (g pdfGlyph) invisible() bool { return g.mode == enums.FPDF_TEXTRENDERMODE_INVISIBLE }

// read returns the page's text with its marks, and whether the page is a picture whose text is not read.
func (p *pdfPage) read() (text string, scanned bool) {
	size := must(p.GetPageSize(&requests.GetPageSize{Page: p.page}))
	longer := max(size.Width, size.Height, 1)
	p.side = max(drawnSide, int(longer*min(2, math.Sqrt(drawnPixels/max(size.Width*size.Height, 1)))))

	objects, pictured := 0, 0.0
	var small []area
	p.eachObject(func(object references.FPDF_PAGEOBJECT, kind enums.FPDF_PAGEOBJ, scale float64) {
		objects++
		if kind == enums.FPDF_PAGEOBJ_TEXT {
			p.widen(object)
		} else if kind == enums.FPDF_PAGEOBJ_IMAGE {
			pictured += p.bounds(object).size() * scale
		} else if kind == enums.FPDF_PAGEOBJ_PATH && len(small) < maxSquares && isBoxSized(p.bounds(object)) {
			small = append(small, p.bounds(object))
		}
	})

	glyphs, inked := p.visibleGlyphs()
	text = layOut(append(glyphs, p.checkBoxes(small, glyphs)...), inked, p.tables)
	p.shown = p.shown || text != ""
	if strings.Contains(text, hiddenMark.text) {
		p.note(hiddenMark.note)
	}
	if strings.Contains(text, struckOpening) {
		p.note(struckNote)
	}

	const stampLength = 200 // a scan may have a page number or a stamp on it
	if text == "" && objects > 0 {
		darkest, lightest := greys(p.draw(), image.Rect(0, 0, p.side, p.side))
		scanned = lightest-darkest >= leastContrast
	} else {
		scanned = pictured > size.Width*size.Height/2 && !p.recognised && utf8.RuneCountInString(text) < stampLength
	}
	if scanned {
		text = scanMark.text + "\n" + text
	}
	if p.hasForm() {
		text += formMark.text + "\n"
	}
	if strings.Contains(text, formMark.text) {
		p.note(formMark.note)
	}
	return text, scanned
}

// hasForm reports whether the page has a form's fields, or text that was typed onto it.
func (p *pdfPage) hasForm() bool {
	for i := range must(p.FPDFPage_GetAnnotCount(&requests.FPDFPage_GetAnnotCount{Page: p.page})).Count {
		found, err := p.FPDFPage_GetAnnot(&requests.FPDFPage_GetAnnot{Page: p.page, Index: i})
		if err != nil { // the entry is not an annotation
			continue
		}
		kind := must(p.FPDFAnnot_GetSubtype(&requests.FPDFAnnot_GetSubtype{Annotation: found.Annotation})).Subtype
		must(p.FPDFPage_CloseAnnot(&requests.FPDFPage_CloseAnnot{Annotation: found.Annotation}))
		if kind == enums.FPDF_ANNOT_SUBTYPE_WIDGET || kind == enums.FPDF_ANNOT_SUBTYPE_FREETEXT {
			return true
		}
	}
	return false
}

func (p *pdfPage) bounds(object references.FPDF_PAGEOBJECT) area {
	b := must(p.FPDFPageObj_GetBounds(&requests.FPDFPageObj_GetBounds{PageObject: object}))
	return area{float64(b.Left), float64(b.Bottom), float64(b.Right), float64(b.Top)}
}

func (p *pdfPage) visibleGlyphs() (visible []glyph, inked inkTest) {
	inked = func(area, int) bool { return false }
	p.text = must(p.FPDFText_LoadPage(&requests.FPDFText_LoadPage{Page: p.page})).TextPage
	defer p.FPDFText_ClosePage(&requests.FPDFText_ClosePage{TextPage: p.text})
	count := must(p.FPDFText_CountChars(&requests.FPDFText_CountChars{TextPage: p.text})).Count
	if count > maxText/4 {
		p.written = maxText + 1
		return []glyph{{char: '.'}}, inked
	}

	var glyphs []pdfGlyph
	var drawn, undrawn int
	for i := range count {
		g := p.glyph(i)
		glyphs = append(glyphs, g)
		if g.invisible() {
			undrawn++
		} else if g.object != "" {
			drawn++
		}
	}

	if drawn+undrawn == 0 {
		return nil, inked
	}

	p.standIn(glyphs)
	inked = p.findInk()
	hidden := p.findHidden(glyphs, inked)
	p.findPartlyCovered(glyphs, hidden)
	for i, g := range glyphs {
		glyphs[i].barred = g.barred || (hidden[i] && !g.invisible() && ((g.standsIn && !p.isWhite(g.object)) || p.onBar(g.ink)))
	}
	p.separate(glyphs, hidden)
	if undrawn > drawn { // a scan has its recognised text as an invisible layer
		p.keepRecognised(glyphs, hidden)
	}
	p.findStruck(glyphs, hidden)
	for i, g := range glyphs {
		if g.char == ' ' && i > 0 && i+1 < count && splitsSyllables(glyphs[i-1].glyph, glyphs[i+1].glyph, inked) {
			continue
		}
		if hidden[i] {
			p.hide(string(g.char))
			g.char = '\n' // the positions then decide what separates its neighbours
			if g.barred {
				g.char = barChar
			}
		}
		visible = append(visible, g.glyph)
	}
	return visible, inked
}

func (p *pdfPage) glyph(i int) (g pdfGlyph) {
	g.char = rune(must(p.FPDFText_GetUnicode(&requests.FPDFText_GetUnicode{TextPage: p.text, Index: i})).Unicode)
	if g.char == '\r' || g.char == '\n' {
		return g
	}
	tight := must(p.FPDFText_GetCharBox(&requests.FPDFText_GetCharBox{TextPage: p.text, Index: i}))
	loose := must(p.FPDFText_GetLooseCharBox(&requests.FPDFText_GetLooseCharBox{TextPage: p.text, Index: i})).Rect
	g.ink = area{tight.Left, tight.Bottom, tight.Right, tight.Top}
	g.area = area{float64(loose.Left), float64(loose.Bottom), float64(loose.Right), float64(loose.Top)}
	if unicode.IsSpace(g.char) {
		g.char = ' '
		return g
	}

	m := must(p.FPDFText_GetMatrix(&requests.FPDFText_GetMatrix{TextPage: p.text, Index: i})).Matrix
	size := must(p.FPDFText_GetFontSize(&requests.FPDFText_GetFontSize{TextPage: p.text, Index: i})).FontSize
	g.size = size
	g.points = math.Abs(size) * math.Hypot(float64(m.C), float64(m.D))
	origin := must(p.FPDFText_GetCharOrigin(&requests.FPDFText_GetCharOrigin{TextPage: p.text, Index: i}))
	g.start = origin.X
	g.baseline = origin.Y
	g.level = math.Abs(float64(m.B)) < math.Abs(float64(m.A))/10
	g.inverted = float64(m.D)*size < 0
	if object, err := p.FPDFText_GetTextObject(&requests.FPDFText_GetTextObject{TextPage: p.text, Index: i}); err == nil {
		g.object = object.TextObject
		g.matrix = m
		g.mode = must(p.FPDFTextObj_GetTextRenderMode(&requests.FPDFTextObj_GetTextRenderMode{PageObject: g.object})).TextRenderMode
	}

	unmapped := must(p.FPDFText_HasUnicodeMapError(&requests.FPDFText_HasUnicodeMapError{TextPage: p.text, Index: i})).HasUnicodeMapError
	if g.char == '\u00ad' && g.ink.right > g.ink.left && g.ink.top > g.ink.bottom { // a soft hyphen that is drawn may be a minus sign
		g.char = '-'
	}
	if g.char != hyphenAtLineEnd && (g.char == barChar || unicode.IsControl(g.char) || unicode.Is(unicode.Co, g.char)) {
		g.char = unicode.ReplacementChar
	}
	if unmapped || g.char == unicode.ReplacementChar {
		p.note("The PDF does not say what some of its characters are, so check the text against the page.")
	}
	return g
}

// splitsSyllables reports whether the space between two glyphs has ink in it. PDFium infers such a space
// when it has measured only the first glyph of an Indic syllable.
func splitsSyllables(before, after glyph, inked inkTest) bool {
	gap := area{before.ink.right, after.ink.bottom, after.ink.left, after.ink.top}
	quarter := (gap.right - gap.left) / 4
	gap.left += quarter
	gap.right -= quarter
	return unicode.IsMark(before.char) && before.sharesLineWith(after) && quarter > 0 && before.gap(after) < 0.5 && inked(gap, 0)
}

// An inkTest reports whether text shows in an area, or within a margin of some pixels around it.
type inkTest func(a area, margin int) bool

// findInk also makes the page's text invisible.
func (p *pdfPage) findInk() inkTest {
	p.drawing = p.draw()
	p.eachObject(func(object references.FPDF_PAGEOBJECT, kind enums.FPDF_PAGEOBJ, _ float64) {
		if kind == enums.FPDF_PAGEOBJ_TEXT {
			p.setMode(object, enums.FPDF_TEXTRENDERMODE_INVISIBLE)
		}
	})
	p.background = p.draw()
	p.pixelsOf = p.projection(p.drawing.Rect.Size())
	return p.inkIn(p.drawing)
}

func (p *pdfPage) inkIn(drawing *image.RGBA) inkTest {
	return func(a area, margin int) bool { return differs(drawing, p.background, p.pixelsOf(a).Inset(-margin)) }
}

func (p *pdfPage) setMode(object references.FPDF_PAGEOBJECT, mode enums.FPDF_TEXT_RENDERMODE) {
	must(p.FPDFTextObj_SetTextRenderMode(&requests.FPDFTextObj_SetTextRenderMode{PageObject: object, TextRenderMode: mode}))
}

// eachObject also visits the objects within forms, which scale their areas.
func (p *pdfPage) eachObject(visit func(object references.FPDF_PAGEOBJECT, kind enums.FPDF_PAGEOBJ, scale float64)) {
	var enter func(references.FPDF_PAGEOBJECT, float64)
	enter = func(object references.FPDF_PAGEOBJECT, scale float64) {
		kind := must(p.FPDFPageObj_GetType(&requests.FPDFPageObj_GetType{PageObject: object})).Type
		if kind != enums.FPDF_PAGEOBJ_FORM {
			visit(object, kind, scale)
			return
		}
		m := must(p.FPDFPageObj_GetMatrix(&requests.FPDFPageObj_GetMatrix{PageObject: object})).Matrix
		scale *= math.Abs(float64(m.A*m.D - m.B*m.C))
		for i := range must(p.FPDFFormObj_CountObjects(&requests.FPDFFormObj_CountObjects{PageObject: object})).Count {
			enter(must(p.FPDFFormObj_GetObject(&requests.FPDFFormObj_GetObject{PageObject: object, Index: uint64(i)})).PageObject, scale)
		}
	}
	for i := range must(p.FPDFPage_CountObjects(&requests.FPDFPage_CountObjects{Page: p.page})).Count {
		enter(must(p.FPDFPage_GetObject(&requests.FPDFPage_GetObject{Page: p.page, Index: i})).PageObject, 1)
	}
}

func (p *pdfPage) findHidden(glyphs []pdfGlyph, inked inkTest) []bool {
	hidden := make([]bool, len(glyphs))
	for i, g := range glyphs {
		if g.object != "" {
			tiny := g.points <= unreadablePoints+0.1 && g.ink.top-g.ink.bottom <= 2*unreadablePoints
			squeezed := math.Hypot(float64(g.matrix.A), float64(g.matrix.B)) < math.Hypot(float64(g.matrix.C), float64(g.matrix.D))*leastPercent/100
			hidden[i] = g.invisible() || tiny || squeezed || !inked(g.ink, 1)
		}
	}
	// The margin has kept thin glyphs from being missed, but at the ends of a hidden run it can catch a neighbour's ink.
	certain := slices.Clone(hidden)
	for i, g := range glyphs {
		beside := (i > 0 && certain[i-1]) || (i+1 < len(glyphs) && certain[i+1])
		if g.object != "" && beside && !inked(g.ink, 0) {
			hidden[i] = true
		}
	}
	return hidden
}

// draw includes annotations, because a black box is often one.
func (p *pdfPage) draw() *image.RGBA {
	drawn := must(p.RenderPageInPixels(&requests.RenderPageInPixels{Page: p.page, Width: p.side, Height: p.side, RenderFlags: enums.FPDF_RENDER_FLAG_ANNOT}))
	defer drawn.Cleanup()
	page := image.NewRGBA(drawn.Result.RenderedImage.Bounds())
	if !drawn.Result.HasTransparency { // it is on white already, and blending would take longer than drawing did
		draw.Draw(page, page.Rect, drawn.Result.RenderedImage, page.Rect.Min, draw.Src)
		return page
	}
	draw.Draw(page, page.Rect, image.White, image.Point{}, draw.Src)
	draw.Draw(page, page.Rect, drawn.Result.RenderedImage, page.Rect.Min, draw.Over)
	return page
}

// projection returns the affine map from the page, which may be rotated or cropped, to its drawing.
func (p *pdfPage) projection(size image.Point) func(area) image.Rectangle {
	const fine, step = 100, 1000 // PDFium answers in whole pixels, so it is asked about a finer drawing
	project := func(x, y float64) (float64, float64) {
		at := must(p.FPDF_PageToDevice(&requests.FPDF_PageToDevice{Page: p.page, SizeX: size.X * fine, SizeY: size.Y * fine, PageX: x, PageY: y}))
		return float64(at.DeviceX) / fine, float64(at.DeviceY) / fine
	}
	x0, y0 := project(0, 0)
	x1, y1 := project(step, 0)
	x2, y2 := project(0, step)
	pixel := func(x, y float64) image.Point {
		return image.Pt(int(math.Round(x0+((x1-x0)*x+(x2-x0)*y)/step)), int(math.Round(y0+((y1-y0)*x+(y2-y0)*y)/step)))
	}
	return func(a area) image.Rectangle {
		return image.Rectangle{pixel(a.left, a.top), pixel(a.right, a.bottom)}.Canon()
	}
}

func differs(a, b *image.RGBA, within image.Rectangle) bool {
	within = within.Intersect(a.Rect)
	for y := within.Min.Y; y < within.Max.Y; y++ {
		for i := a.PixOffset(within.Min.X, y); i < a.PixOffset(within.Max.X, y); i++ {
			if max(a.Pix[i], b.Pix[i])-min(a.Pix[i], b.Pix[i]) >= leastContrast {
				return true
			}
		}
	}
	return false
}
