//go:build linux

package doctor

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/harborline/deaddrop/internal/lab/testnet"
	"github.com/harborline/deaddrop/internal/server/config"
)

// A node does not start on these files, so doctor must not pass them.
func TestDoctorRefusesFilesOfAnEarlierRelease(t *testing.T) {
	files := testnet.Files(t, smallNetwork)
	for _, c := range []struct{ node, file, want string }{
		{"gateway0.p1", "pages-7-0", "format 2"},
		{"worker0.p1", "replies-7-0", "format 1"},
		{"replica0.p1", "ledger/v2-from-0/member", "ledger replace"},
	} {
		node := files.Node(id(c.node))
		path := filepath.Join(node.Data(), c.file)
		check(t, os.MkdirAll(filepath.Dir(path), 0o700))
		check(t, os.WriteFile(path, nil, 0o600))
		cfg, err := config.Load(node.Config())
		check(t, err)

		var r Report
		r.disk(cfg)
		expect(t, r, "disk", Fail, c.want)
	}
}
