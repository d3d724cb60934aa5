package connlimit

import (
	"go/ast"
	"go/parser"
	"go/token"
	"os/exec"
	"slices"
	"strings"
	"testing"

	"github.com/harborline/deaddrop/internal/lab/effort"
)

const module = "github.com/harborline/deaddrop/"

// These make a TLS connection with none of this package's limits, or an HTTP server or
// client that would.
var (
	bannedNames = map[string][]string{
		"crypto/tls": {"Client", "Server", "Dial", "DialWithDialer", "Dialer", "Listen", "NewListener", "QUICClient", "QUICServer"},
		"net/http": {
			"Serve", "ServeTLS", "ListenAndServe", "ListenAndServeTLS",
			"Get", "Head", "Post", "PostForm", "DefaultClient", "DefaultTransport",
		},
	}
	bannedMembers = []string{"ListenAndServe", "ListenAndServeTLS", "TLSClientConfig", "TLSConfig"}
)

func TestNoOtherPackageMakesATLSConnection(t *testing.T) {
	effort.SkipUnlessFull(t)
	const format = `{{range .GoFiles}}{{$.ImportPath}} {{$.Dir}}/{{.}}{{"\n"}}{{end}}` +
		`{{range .IgnoredGoFiles}}{{$.ImportPath}} {{$.Dir}}/{{.}}{{"\n"}}{{end}}`
	listing, err := exec.Command("go", "list", "-f", format, module+"...").Output()
	if err != nil || len(listing) == 0 {
		t.Fatal("go list:", err)
	}

	for line := range strings.Lines(string(listing)) {
		pkg, file, _ := strings.Cut(strings.TrimSpace(line), " ")
		// The lab and the test helpers play attackers and taps.
		forTests := strings.HasPrefix(pkg, module+"internal/lab/") || strings.HasPrefix(pkg, module+"test/") || strings.HasSuffix(pkg, "test") || strings.HasSuffix(file, "_test.go")
		if !forTests && pkg != module+"internal/host/connlimit" {
			checkFile(t, file)
		}
	}
}

func checkFile(t *testing.T, path string) {
	positions := token.NewFileSet()
	file, err := parser.ParseFile(positions, path, nil, parser.SkipObjectResolution)
	if err != nil {
		t.Fatal(err)
	}

	banned := map[string][]string{} // by the name under which the file imports the package
	for _, spec := range file.Imports {
		imported := strings.Trim(spec.Path.Value, `"`)
		if names, ok := bannedNames[imported]; ok {
			_, local, _ := strings.Cut(imported, "/")
			if spec.Name != nil {
				local = spec.Name.Name
			}
			banned[local] = names
		}
	}

	ast.Inspect(file, func(n ast.Node) bool {
		switch n := n.(type) {
		case *ast.SelectorExpr:
			if pkg, ok := n.X.(*ast.Ident); ok && slices.Contains(banned[pkg.Name], n.Sel.Name) {
				t.Errorf("%v: use package connlimit in place of %s.%s", positions.Position(n.Pos()), pkg.Name, n.Sel.Name)
			}
		case *ast.Ident:
			if slices.Contains(bannedMembers, n.Name) {
				t.Errorf("%v: use package connlimit in place of %s", positions.Position(n.Pos()), n.Name)
			}
		}
		return true
	})
}
