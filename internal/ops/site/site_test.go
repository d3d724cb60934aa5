package site

import (
	"io"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/andybalholm/brotli"

	nt "github.com/harborline/deaddrop/internal/protocol/netconf/netconftest"
)

func TestWriteReplacesOnlyASite(t *testing.T) {
	dir := filepath.Join(t.TempDir(), "www")
	for _, folder := range []string{"first", "second"} {
		s := &Site{Folder: folder, Files: map[string][]byte{Index: []byte(folder), folder + "/app.js": []byte("script")}}
		s.Files[Sums] = listSums(s.Files)
		if err := CheckFolder(dir); err != nil {
			t.Fatal(err)
		}
		nt.Must(s.Write(t.Context(), dir))
	}

	for name, want := range map[string]string{Index: "second", "first/app.js": "script", "second/app.js": "script"} {
		packed := nt.Must(os.Open(filepath.Join(dir, name+".br")))
		defer packed.Close()
		if plain, unpacked := nt.Must(os.ReadFile(filepath.Join(dir, name))), nt.Must(io.ReadAll(brotli.NewReader(packed))); string(plain) != want || string(unpacked) != want {
			t.Errorf("%s holds %q, and its copy %q; want %q", name, plain, unpacked, want)
		}
	}
	if err := CheckFolder(filepath.Dir(dir)); err == nil {
		t.Error("a folder with other files was accepted")
	}
}

func TestMissingSourceOrGoIsExplained(t *testing.T) {
	if _, err := FindSource(t.TempDir()); err == nil || !strings.Contains(err.Error(), "not the root of deaddrop's source") {
		t.Error("an empty folder as the source:", err)
	}
	t.Setenv("PATH", t.TempDir())
	if _, _, err := compile(t.Context(), nt.Must(FindSource(""))); err == nil || !strings.Contains(err.Error(), "install Go") {
		t.Error("without the go command:", err)
	}
}
