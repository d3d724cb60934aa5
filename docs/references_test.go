package docs

import (
	"go/ast"
	"go/parser"
	"go/token"
	"io/fs"
	"os"
	"path"
	"regexp"
	"slices"
	"strings"
	"testing"
)

// These tests check that the Markdown files refer only to things that exist. All paths
// in this file are relative to the repository's root.
var repository = os.DirFS("..")

var (
	codeBlock  = regexp.MustCompile("(?ms)^```.*?^```")
	codeSpan   = regexp.MustCompile("`([^`]+)`")
	link       = regexp.MustCompile(`\]\(([^)\s]+)\)`)
	heading    = regexp.MustCompile(`(?m)^#+ (.*)`)
	notInSlugs = regexp.MustCompile(`[^\pL\pN _-]`)

	// Each of these matches a whole code span: `internal/server/api`, `worker/pieces.go`,
	// `mix.Gather` or `gateway.Gateway.Run`, and `TestClose`.
	rootedPath    = regexp.MustCompile(`^(audit|client|cmd|deploy|docs|examples|internal|messenger|test|workloads)/[\w./-]+$`)
	goFile        = regexp.MustCompile(`^[\w/]+\.go$`)
	qualifiedName = regexp.MustCompile(`^([a-z]\w*)\.(?:[A-Z]\w*\.)?([A-Z]\w*)$`)
	testName      = regexp.MustCompile(`^(Test|Fuzz|Benchmark)[A-Z]\w*$`)

	// fileAndName matches a file followed by a name that it declares, as in
	// "`mix/shard.go`: `Scatter`".
	fileAndName = regexp.MustCompile("`([\\w/]+\\.go)`: `(\\w+)`")
)

// filesNamed lists the files whose names end with suffix, except those that a release writes.
func filesNamed(t *testing.T, tree fs.FS, suffix string) []string {
	var names []string
	err := fs.WalkDir(tree, ".", func(name string, entry fs.DirEntry, err error) error {
		if err != nil {
			return err
		}
		if entry.IsDir() && slices.Contains([]string{".git", "bin", "dist"}, name) {
			return fs.SkipDir
		}
		if !entry.IsDir() && strings.HasSuffix(name, suffix) {
			names = append(names, name)
		}
		return nil
	})
	if err != nil {
		t.Fatal(err)
	}
	if len(names) == 0 {
		t.Fatalf("found no %s files", suffix)
	}
	return names
}

func readFile(t *testing.T, tree fs.FS, name string) string {
	text, err := fs.ReadFile(tree, name)
	if err != nil {
		t.Fatal(err)
	}
	return string(text)
}

// prose returns a Markdown file without its fenced code blocks.
func prose(t *testing.T, tree fs.FS, page string) string {
	return codeBlock.ReplaceAllString(readFile(t, tree, page), "")
}

// anchors returns the link fragments that GitHub makes from a page's headings.
func anchors(t *testing.T, tree fs.FS, page string) []string {
	var slugs []string
	for _, match := range heading.FindAllStringSubmatch(prose(t, tree, page), -1) {
		slug := notInSlugs.ReplaceAllString(strings.ToLower(match[1]), "")
		slugs = append(slugs, strings.ReplaceAll(slug, " ", "-"))
	}
	return slugs
}

func TestLinksResolve(t *testing.T) { wantLinksToResolve(t, repository) }

func wantLinksToResolve(t *testing.T, tree fs.FS) {
	for _, page := range filesNamed(t, tree, ".md") {
		text := codeSpan.ReplaceAllString(prose(t, tree, page), "")
		for _, match := range link.FindAllStringSubmatch(text, -1) {
			if strings.Contains(match[1], "://") {
				continue
			}

			file, fragment, _ := strings.Cut(match[1], "#")
			target := page
			if file != "" {
				target = path.Join(path.Dir(page), file)
			}

			wantTarget(t, tree, page, target, fragment)
		}
	}
}

// wantTarget checks that a file exists, and has the heading if one is given.
func wantTarget(t *testing.T, tree fs.FS, from, target, fragment string) {
	if _, err := fs.Stat(tree, target); err != nil {
		t.Errorf("%s refers to %s, which does not exist", from, target)
	} else if fragment != "" && !slices.Contains(anchors(t, tree, target), fragment) {
		t.Errorf("%s refers to %s#%s, but that page has no such heading", from, target, fragment)
	}
}

// declarations maps the path of each Go file to the names that it declares.
type declarations map[string][]string

func parseDeclarations(t *testing.T) declarations {
	all := declarations{}
	for _, name := range filesNamed(t, repository, ".go") {
		file, err := parser.ParseFile(token.NewFileSet(), name, readFile(t, repository, name), parser.SkipObjectResolution)
		if err != nil {
			t.Fatal(err)
		}

		var names []string
		ast.Inspect(file, func(node ast.Node) bool {
			switch node := node.(type) {
			case *ast.FuncDecl:
				names = append(names, node.Name.Name)
				return false
			case *ast.TypeSpec:
				names = append(names, node.Name.Name)
			case *ast.ValueSpec:
				for _, ident := range node.Names {
					names = append(names, ident.Name)
				}
			}
			return true
		})
		all[name] = names
	}
	return all
}

// in returns the names that the files matching pattern declare, and whether any file
// matches. The pattern is a glob for the last elements of a path, such as "mix/*".
func (d declarations) in(pattern string) (names []string, found bool) {
	depth := strings.Count(pattern, "/") + 1
	for file, declared := range d {
		elements := strings.Split(file, "/")
		tail := path.Join(elements[max(0, len(elements)-depth):]...)
		if matches, _ := path.Match(pattern, tail); matches {
			names = append(names, declared...)
			found = true
		}
	}
	return names, found
}

func (d declarations) has(pattern, name string) bool {
	names, _ := d.in(pattern)
	return slices.Contains(names, name)
}

// exists reports whether the path, file or identifier in a code span exists. It accepts a
// span that names none of these.
func (d declarations) exists(span string) bool {
	switch {
	case rootedPath.MatchString(span):
		_, err := fs.Stat(repository, path.Clean(span))
		return err == nil
	case goFile.MatchString(span):
		_, found := d.in(span)
		return found
	case testName.MatchString(span):
		return d.has("*_test.go", span)
	case qualifiedName.MatchString(span):
		match := qualifiedName.FindStringSubmatch(span)
		return d.has(match[1]+"/*", match[2])
	}
	return true
}

// The journal is exempt, because each of its pages describes the code as it was then.
func TestDocumentsNameOnlyCodeThatExists(t *testing.T) {
	code := parseDeclarations(t)
	for _, page := range filesNamed(t, repository, ".md") {
		if strings.HasPrefix(page, "journal/") {
			continue
		}

		text := prose(t, repository, page)
		for _, match := range codeSpan.FindAllStringSubmatch(text, -1) {
			if !code.exists(match[1]) {
				t.Errorf("%s names %s, which does not exist", page, match[1])
			}
		}
		for _, match := range fileAndName.FindAllStringSubmatch(text, -1) {
			if !code.has(match[1], match[2]) {
				t.Errorf("%s says that %s declares %s, but it does not", page, match[1], match[2])
			}
		}
	}
}
