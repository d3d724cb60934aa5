package web

import (
	"bytes"
	"encoding/json"
	"go/ast"
	"go/parser"
	"go/token"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"

	"golang.org/x/net/html"

	"github.com/harborline/deaddrop/internal/lab/effort"
)

// programFiles are the Go files whose errors and notices can reach the page.
var programFiles = []string{
	"*.go", "../../device/store/*.go", "../../../messenger/*.go", "../../protocol/convo/*.go",
	"../../device/contact/*.go", "../../device/history/*.go", "../../device/filelog/*.go", "../../device/records/*.go", "../../device/desk/*.go", "../../device/desk/knocklog/*.go",
	"../extract/*.go", "../../protocol/plaintext/*.go", "../../protocol/privacy/level.go", "../../../client/network.go",
}

// labelFile has the labels of messages, which the page translates as texts of its own.
const labelFile = "../../../messenger/label.go"

// assembledTexts are the program's texts that programTexts cannot find, because they are short or
// are put together from single words.
var assembledTexts = []string{"Hidden for", "1 knock", "%s knocks", "this card cannot be used:", "this invitation cannot be used:"}

var (
	translated  = regexp.MustCompile(`\bt\(("(?:[^"\\]|\\.)*")`)
	placeholder = regexp.MustCompile(`\{\w+\}|%s|\|`)
	formatVerb  = regexp.MustCompile(`%[.\d]*[a-z]`)
	// notProse matches a label for key derivation, the layout of a date, and the template of two assembledTexts.
	notProse = regexp.MustCompile(`^"deaddrop |2006|^"this %s cannot`)
	// loosePrefix and looseSuffix match a value at either end of a text, which is translated by itself.
	loosePrefix = regexp.MustCompile(`^(%s[:;,.] )+`)
	looseSuffix = regexp.MustCompile(`( ?%s)+\.?$`)
)

// sitePage is the readers' page, which has the same catalogues as the messenger's.
var sitePage = os.DirFS("../site")

// textsOf returns the English of a page's index.html, and of each call of t in its scripts.
func textsOf(t *testing.T, files fs.FS) (texts []string) {
	index, err := fs.ReadFile(files, "page/index.html")
	must(t, err)
	document, err := html.Parse(bytes.NewReader(index))
	must(t, err)
	for n := range document.Descendants() {
		if n.Type == html.TextNode && !untranslated(n.Parent) {
			texts = append(texts, strings.TrimSpace(n.Data))
		}
		for _, a := range n.Attr {
			if slices.Contains([]string{"placeholder", "title", "alt", "aria-label"}, a.Key) {
				texts = append(texts, a.Val)
			}
		}
	}

	scripts, _ := fs.Glob(files, "page/*.js")
	for _, name := range scripts {
		script, _ := fs.ReadFile(files, name)
		for _, match := range translated.FindAllSubmatch(script, -1) {
			text, err := strconv.Unquote(string(match[1]))
			must(t, err)
			texts = append(texts, text)
		}
	}
	return texts
}

// pageTexts returns the English of both pages, and of the labels.
func pageTexts(t *testing.T) []string {
	texts := slices.Concat(textsOf(t, files), textsOf(t, sitePage))
	labels, err := parser.ParseFile(token.NewFileSet(), labelFile, nil, parser.SkipObjectResolution)
	must(t, err)
	for n := range ast.Preorder(labels) {
		if _, ok := n.(*ast.BasicLit); ok {
			texts = append(texts, format(n))
		}
	}
	return slices.DeleteFunc(texts, func(text string) bool { return text == "" })
}

// untranslated is true of the title, which is the same everywhere, of the notice for a browser
// that cannot run the translation, and of an element that states its own language.
func untranslated(n *html.Node) bool {
	return n.Data == "title" || n.Data == "noscript" || slices.ContainsFunc(n.Attr, func(a html.Attribute) bool { return a.Key == "lang" })
}

// programTexts returns the string constants of four words or more, with %s for each value.
func programTexts(t *testing.T) []string {
	texts := slices.Clone(assembledTexts)
	for _, pattern := range programFiles {
		names, _ := filepath.Glob(pattern)
		if len(names) == 0 {
			t.Errorf("no file matches %s; correct programFiles", pattern)
		}
		for _, name := range slices.DeleteFunc(names, func(name string) bool { return strings.HasSuffix(name, "_test.go") || name == labelFile }) {
			file, err := parser.ParseFile(token.NewFileSet(), name, nil, parser.SkipObjectResolution)
			must(t, err)
			ast.Inspect(file, func(n ast.Node) bool {
				if neverShown(n) {
					return false
				}
				text := looseSuffix.ReplaceAllString(loosePrefix.ReplaceAllString(format(n), ""), "")
				if len(strings.Fields(text)) < 4 {
					return true
				}
				texts = append(texts, strings.TrimSpace(text))
				return false
			})
		}
	}
	return texts
}

// neverShown is true of a panic, and of the constants that are long but are not prose.
func neverShown(n ast.Node) bool {
	var name *ast.Ident
	switch n := n.(type) {
	case *ast.CallExpr:
		name, _ = n.Fun.(*ast.Ident)
		if method, ok := n.Fun.(*ast.SelectorExpr); ok {
			name = method.Sel
		}
	case *ast.ValueSpec:
		name = n.Names[0]
	case *ast.BasicLit:
		return notProse.MatchString(n.Value)
	}
	return name != nil && slices.Contains([]string{"panic", "policy", "sequences", "commonWords", "documents", "unsupported", "MustCompile"}, name.Name)
}

// format returns the text of a string constant or a concatenation, with %s for anything else.
func format(n ast.Node) string {
	if sum, ok := n.(*ast.BinaryExpr); ok && sum.Op == token.ADD {
		return format(sum.X) + format(sum.Y)
	}
	if literal, ok := n.(*ast.BasicLit); ok && literal.Kind == token.STRING {
		text, _ := strconv.Unquote(literal.Value)
		return formatVerb.ReplaceAllString(text, "%s")
	}
	return "%s"
}

func TestCataloguesAreComplete(t *testing.T) {
	names, _ := fs.Glob(files, "page/??.js")
	if len(names) == 0 {
		t.Fatal("there is no catalogue")
	}
	for _, name := range names {
		script, _ := files.ReadFile(name)
		_, object, _ := strings.Cut(string(script), "export default ")
		var catalogue struct{ Page, Program map[string]string }
		must(t, json.NewDecoder(strings.NewReader(object)).Decode(&catalogue))
		checkCatalogue(t, name+`, under "page",`, catalogue.Page, pageTexts(t))
		if effort.Full { // a missing one is shown in English, so it need not stop work in another package
			checkCatalogue(t, name+`, under "program",`, catalogue.Program, programTexts(t))
		}
	}
}

func checkCatalogue(t *testing.T, where string, entries map[string]string, texts []string) {
	placeholders := func(text string) []string { return slices.Sorted(slices.Values(placeholder.FindAllString(text, -1))) }
	unused := maps.Clone(entries)
	for i, english := range texts {
		delete(unused, english)
		switch translation := entries[english]; {
		case slices.Index(texts, english) < i:
		case translation == "":
			t.Errorf("%s lacks %q", where, english)
		case !slices.Equal(placeholders(english), placeholders(translation)):
			t.Errorf("%s has other placeholders than %q", where, english)
		}
	}
	for english := range unused {
		t.Errorf("%s has a text that is no longer used: %q", where, english)
	}
}
