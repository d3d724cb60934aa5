package extract

// DOCX, XLSX, ODT and ODS are ZIP archives of XML.

import (
	"archive/zip"
	"bytes"
	"encoding/xml"
	"errors"
	"fmt"
	"io"
	"iter"
	"math"
	"path"
	"strconv"
	"strings"

	"github.com/harborline/deaddrop/internal/protocol/plaintext"
)

const maxDepth = 256 // of XML elements, RTF groups and inherited styles

var errExpands = fmt.Errorf("the file expands to more than %d MiB of XML or %d MiB in all, which is the limit; save only the part that matters, and send that", maxExpanded>>20, maxArchive>>20)

// An archive reads parts by name. It keeps the first error, and a part that it cannot read is nil.
type archive struct {
	parts     map[string]*zip.File
	left      uint64 // bytes that may still be read
	err       error
	backdrops map[string]backdrop
}

func readOffice(d *document, data []byte) error {
	a, err := openArchive(data)
	if err != nil {
		return err
	}
	if a.xml("META-INF/manifest.xml").find("encryption-data") != nil {
		return errEncrypted
	}

	var format string
	switch main, kind := a.related("", "officeDocument"), string(a.read("mimetype")); {
	case strings.HasPrefix(kind, "application/vnd.oasis.opendocument.text"):
		format = "ODT"
		readODT(d, a)
	case strings.HasPrefix(kind, "application/vnd.oasis.opendocument.spreadsheet"):
		format = "ODS"
		readODS(d, a.xml("content.xml"), a.xml("styles.xml"))
	case strings.HasPrefix(main, "word/"):
		format = "DOCX"
		readDOCX(d, a, main)
	case strings.HasPrefix(main, "xl/") && path.Ext(main) == ".xml":
		format = "XLSX"
		readXLSX(d, a, main)
	case strings.HasPrefix(main, "ppt/") || strings.HasPrefix(kind, "application/vnd.oasis.opendocument.presentation"):
		return errors.New("a presentation cannot be read; save it as PDF and send that")
	case a.err != nil:
		format = "ZIP"
	default:
		return errors.New("the file is a ZIP archive, but not DOCX, XLSX, ODT or ODS; send the files in it one by one, or save the document as PDF")
	}

	if a.err != nil && a.err != errExpands {
		return damaged(format)
	}
	return a.err
}

// openArchive can trust the stated sizes, because archive/zip refuses a part that exceeds its own.
func openArchive(data []byte) (*archive, error) {
	reader, err := zip.NewReader(bytes.NewReader(data), int64(len(data)))
	if err != nil {
		return nil, damaged("Office/ZIP")
	}
	a := &archive{parts: map[string]*zip.File{}, left: maxExpanded, backdrops: map[string]backdrop{}}
	var all, markup uint64
	for _, part := range reader.File {
		if part.Flags&1 != 0 {
			return nil, errEncrypted
		}
		size := min(part.UncompressedSize64, maxArchive+1)
		all += size
		if path.Ext(part.Name) == ".xml" {
			markup += size
		}
		a.parts[part.Name] = part
	}
	if all > maxArchive || markup > maxExpanded {
		return nil, errExpands
	}
	return a, nil
}

func (a *archive) read(name string) []byte {
	part := a.parts[name]
	if part == nil || a.err != nil {
		return nil
	}
	if part.UncompressedSize64 > a.left {
		a.err = errExpands
		return nil
	}
	a.left -= part.UncompressedSize64

	var content []byte
	reader, err := part.Open()
	if err == nil {
		content, err = io.ReadAll(reader)
	}
	a.err = err
	return content
}

// backdrop reads a picture. The limit on XML does not apply to it.
func (a *archive) backdrop(name string) backdrop {
	if _, done := a.backdrops[name]; !done {
		unlimited := archive{parts: a.parts, left: maxArchive}
		a.backdrops[name] = backdropOf(unlimited.read(name))
	}
	return a.backdrops[name]
}

// properties reads a part that the text does not need, so damage to it is no error.
func (a *archive) properties(name string) *node {
	apart := archive{parts: a.parts, left: 1 << 20}
	return apart.xml(name)
}

func (a *archive) xml(name string) *node {
	content := a.read(name)
	if content == nil || a.err != nil {
		return nil
	}
	var root *node
	root, a.err = parseXML(content)
	return root
}

// related returns the name of the part that has a kind of relationship to another, or to the archive.
func (a *archive) related(from, kind string) string {
	for link := range a.links(from) {
		if path.Base(link.attr("Type")) == kind {
			return target(from, link)
		}
	}
	return ""
}

func (a *archive) links(from string) iter.Seq[*node] {
	folder, name := path.Split(from)
	return a.xml(folder + "_rels/" + name + ".rels").child("Relationships").all("Relationship")
}

// targets returns the names of the parts that one links to, by their IDs.
func (a *archive) targets(from string) map[string]string {
	names := map[string]string{}
	for link := range a.links(from) {
		names[link.attr("Id")] = target(from, link)
	}
	return names
}

func target(from string, link *node) string {
	if name := link.attr("Target"); path.IsAbs(name) {
		return name[1:]
	}
	return path.Join(path.Dir(from), link.attr("Target"))
}

// A node is an XML element, or a text if it has no name. Names are without their namespace. The methods
// accept nil, so that a path through missing elements needs no checks.
type node struct {
	name     string
	attrs    []xml.Attr
	children []*node
	text     string
}

func parseXML(content []byte) (*node, error) {
	decoder := xml.NewDecoder(plaintext.NewReader(bytes.NewReader(content)))
	decoder.CharsetReader = func(_ string, r io.Reader) (io.Reader, error) { return r, nil } // the formats allow only UTF-8 and UTF-16
	open := []*node{{}}
	for tokens := 0; len(open) <= maxDepth; tokens++ {
		if tokens > maxExpanded/8 { // real files have longer ones, and each takes 100 bytes of memory
			return nil, errExpands
		}
		token, err := decoder.Token()
		if err == io.EOF {
			return open[0], nil
		} else if err != nil {
			return nil, err
		}

		parent := open[len(open)-1]
		switch token := token.(type) {
		case xml.StartElement:
			element := &node{name: token.Name.Local, attrs: token.Attr}
			parent.children = append(parent.children, element)
			open = append(open, element)
		case xml.EndElement:
			open = open[:len(open)-1]
		case xml.CharData:
			parent.children = append(parent.children, &node{text: string(token)})
		}
	}
	return nil, errors.New("nested too deeply")
}

// all yields the children with a name, or every child if the name is *.
func (n *node) all(name string) iter.Seq[*node] {
	return func(yield func(*node) bool) {
		if n == nil {
			return
		}
		for _, child := range n.children {
			if (name == "*" || child.name == name) && !yield(child) {
				return
			}
		}
	}
}

// child follows a path of names.
func (n *node) child(names ...string) *node {
	if len(names) == 0 {
		return n
	}
	for child := range n.all(names[0]) {
		return child.child(names[1:]...)
	}
	return nil
}

// find returns the first descendant with a name.
func (n *node) find(name string) *node {
	for child := range n.all("*") {
		if child.name == name {
			return child
		}
		if found := child.find(name); found != nil {
			return found
		}
	}
	return nil
}

// descendants returns all the elements with a name, at any depth, but not those within each other.
func (n *node) descendants(name string) (found []*node) {
	for child := range n.all("*") {
		if child.name == name {
			found = append(found, child)
		} else {
			found = append(found, child.descendants(name)...)
		}
	}
	return found
}

// content returns all the text inside an element.
func (n *node) content() string {
	var text strings.Builder
	for child := range n.all("*") {
		text.WriteString(child.text + child.content())
	}
	return text.String()
}

func (n *node) attr(name string) string {
	if n == nil {
		return ""
	}
	for _, a := range n.attrs {
		if a.Name.Local == name {
			return a.Value
		}
	}
	return ""
}

// number returns an attribute that is a whole number from 0 up, or else a default.
func (n *node) number(name string, otherwise int) int {
	value, err := strconv.ParseUint(n.attr(name), 10, 30)
	if err != nil {
		return otherwise
	}
	return int(value)
}

// decimal reads a finite number, or else returns a default.
func decimal(text string, otherwise float64) float64 {
	value, err := strconv.ParseFloat(strings.TrimSpace(text), 64)
	if err != nil || math.IsNaN(value) || math.IsInf(value, 0) {
		return otherwise
	}
	return value
}

// isSet reads an element that is a switch, and is on unless it says otherwise.
func (n *node) isSet() bool { return n != nil && isOn(n.attr("val"), true) }
