// Package docs holds the documents to the code.
package docs

import (
	"os"
	"os/exec"
	"regexp"
	"slices"
	"strings"
	"testing"
)

const module = "github.com/harborline/deaddrop/"

// rooms lists the folders in the first column of design.md's last table, in order.
func rooms(t *testing.T) (names []string) {
	text, err := os.ReadFile("design.md")
	if err != nil {
		t.Fatal(err)
	}
	_, table, _ := strings.Cut(string(text), "## The rooms")
	for _, row := range regexp.MustCompile("(?m)^\\| (`.*?) \\|").FindAllStringSubmatch(table, -1) {
		for i, name := range strings.Split(strings.ReplaceAll(row[1], "`", ""), ", ") {
			if i > 0 {
				name = "internal/" + name
			}
			if _, err := os.Stat("../" + name); err != nil {
				t.Errorf("design.md names a room that is gone: %v", err)
			}
			names = append(names, name)
		}
	}
	return names
}

func list(t *testing.T, args ...string) string {
	out, err := exec.Command("go", append([]string{"list"}, args...)...).Output()
	if err != nil {
		t.Fatal("go list:", err)
	}
	return string(out)
}

func TestImportsPointDownTheRooms(t *testing.T) {
	names := rooms(t)
	roomOf := func(path string) int {
		return slices.IndexFunc(names, func(name string) bool { return strings.HasPrefix(path+"/", module+name+"/") })
	}
	for line := range strings.Lines(list(t, "-f", `{{.ImportPath}} {{join .Imports " "}}`, "../cmd/...", "../client/...", "../messenger/...", "../internal/...")) {
		paths := strings.Fields(line)
		from := roomOf(paths[0])
		if from < 0 {
			t.Errorf("%s is not among design.md's rooms", paths[0])
		}
		for _, path := range paths[1:] {
			to := roomOf(path)
			switch {
			case to < 0 || to == from || strings.HasSuffix(paths[0], "test"):
			case to < from, strings.HasSuffix(path, "test"):
				t.Errorf("%s imports %s, against design.md's order", paths[0], path)
			}
		}
	}
}

func TestPublicPackagesPullInNoServer(t *testing.T) {
	for path := range strings.FieldsSeq(list(t, "-deps", "../client", "../messenger")) {
		if strings.Contains(path, "etcd") || strings.Contains(path, "prometheus") {
			t.Errorf("a client would link %s", path)
		}
	}
}

func TestOnlyTestsLinkWycheproof(t *testing.T) {
	if strings.Contains(list(t, "-deps", "../cmd/...", "../client", "../messenger", "../examples/..."), "wycheproof") {
		t.Error("a program or a public package would link Wycheproof's vectors")
	}
}
