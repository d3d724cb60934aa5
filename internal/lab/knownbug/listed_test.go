package knownbug

import (
	"io/fs"
	"os"
	"regexp"
	"slices"
	"strings"
	"testing"
)

var (
	bugTest     = regexp.MustCompile(`TestBug\w+`)
	bugTestFunc = regexp.MustCompile(`(?m)^func (TestBug\w+)\(`)
)

func TestTheKnownIssuesListExactlyTheExpectedFailures(t *testing.T) {
	project := os.DirFS("../../..")
	page, err := fs.ReadFile(project, "docs/known-issues.md")
	if err != nil {
		t.Fatal(err)
	}
	listed := bugTest.FindAllString(string(page), -1)
	written := bugTestsIn(t, project)

	for _, name := range written {
		if !slices.Contains(listed, name) {
			t.Errorf("docs/known-issues.md does not list %s", name)
		}
	}
	for _, name := range listed {
		if !slices.Contains(written, name) {
			t.Errorf("docs/known-issues.md lists %s, which does not exist", name)
		}
	}
	for row := range strings.Lines(string(page)) {
		if strings.HasPrefix(row, "| ") && strings.Contains(row, "](") && !bugTest.MatchString(row) {
			t.Errorf("this open bug has no expected failure: %s", row)
		}
	}
}

func bugTestsIn(t *testing.T, project fs.FS) (names []string) {
	err := fs.WalkDir(project, ".", func(path string, entry fs.DirEntry, err error) error {
		if err == nil && entry.IsDir() && path != "." && strings.HasPrefix(entry.Name(), ".") {
			return fs.SkipDir
		}
		if err != nil || !strings.HasSuffix(path, "_test.go") {
			return err
		}

		source, err := fs.ReadFile(project, path)
		for _, match := range bugTestFunc.FindAllSubmatch(source, -1) {
			names = append(names, string(match[1]))
		}
		return err
	})
	if err != nil {
		t.Fatal(err)
	}
	return names
}
