package conformance

import (
	"os/exec"
	"strings"
	"testing"
)

// The external test package is not part of the client: it compares the client's parser with the project's.
func TestImportsNothingOfTheProject(t *testing.T) {
	out, err := exec.Command("go", "list", "-f", `{{join .Deps " "}} {{join .TestImports " "}}`, ".").Output()
	if err != nil || !strings.Contains(string(out), "crypto/hpke") {
		t.Fatalf("go list printed %q: %v", out, err)
	}
	for path := range strings.FieldsSeq(string(out)) {
		if strings.HasPrefix(path, "github.com/harborline/deaddrop") {
			t.Errorf("the client depends on %s; write what it needs from docs/protocol.md", path)
		}
	}
}
