//go:build unix

package docs

import (
	"go/scanner"
	"go/token"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
)

// Someone who has only an archive or a package must find whatever its pages, units, alerts and programs refer to.
func TestTheShippedManualHasAllThatIsReferredTo(t *testing.T) {
	dir := filepath.Join(t.TempDir(), "manual")
	if out, err := exec.Command("../deploy/manual", dir, "COMMIT").CombinedOutput(); err != nil {
		t.Fatalf("deploy/manual: %v: %s", err, out)
	}
	manual := os.DirFS(dir)
	wantLinksToResolve(t, manual)

	// Each pattern captures a path and a heading.
	inSource := regexp.MustCompile(`/blob/COMMIT/([^#)]+)#?([^)]*)`)
	inManual := regexp.MustCompile(`\b((?:docs|journal|deploy/(?:systemd|prometheus|grafana|kubernetes))/[\w@./-]*\w|(?:deploy/)?[A-Z]+\.md)#?([\w-]*)`)
	found := map[string]int{}
	follow := func(kind, file, text string, pattern *regexp.Regexp, tree fs.FS) {
		for _, match := range pattern.FindAllStringSubmatch(text, -1) {
			found[kind]++
			wantTarget(t, tree, file, match[1], match[2])
		}
	}

	for _, file := range filesNamed(t, manual, "") {
		if strings.HasSuffix(file, ".md") {
			follow("pages", file, readFile(t, manual, file), inSource, repository)
		} else if strings.HasPrefix(file, "deploy/") {
			follow("units and alerts", file, readFile(t, manual, file), inManual, manual)
		}
	}
	released := regexp.MustCompile(`^(client|messenger|reader|internal/(app|device|host|ops|protocol|server))/`)
	for _, file := range filesNamed(t, repository, ".go") {
		if released.MatchString(file) && !strings.HasSuffix(file, "_test.go") {
			follow("programs", file, stringLiterals(readFile(t, repository, file)), inManual, manual)
		}
	}
	if len(found) != 3 {
		t.Errorf("found references only in %v", found)
	}
}

// stringLiterals returns those of a Go file that could hold a path, one to a line.
func stringLiterals(source string) string {
	var s scanner.Scanner
	s.Init(token.NewFileSet().AddFile("", -1, len(source)), []byte(source), nil, 0)
	var all strings.Builder
	for _, kind, text := s.Scan(); kind != token.EOF; _, kind, text = s.Scan() {
		if kind == token.STRING && strings.ContainsAny(text, "./") {
			all.WriteString(text + "\n")
		}
	}
	return all.String()
}
