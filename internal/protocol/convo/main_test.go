package convo

import (
	"flag"
	"testing"

	"github.com/harborline/deaddrop/internal/lab/effort"
)

// TestMain makes the property tests try fewer cases in a plain go test. The command line can override that.
func TestMain(m *testing.M) {
	if !effort.Full {
		flag.Set("rapid.checks", "15")
	}
	m.Run()
}
