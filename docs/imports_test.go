// Package docs checks that the code keeps the architecture that the documents describe.
package docs

import (
	"os"
	"os/exec"
	"slices"
	"strings"
	"testing"
)

const module = "github.com/harborline/deaddrop/"

// importRules says what the packages in each folder may import from this module, besides each
// other. A name covers its subfolders, and the first row that matches applies. Names in internal/
// are written without that prefix. Test files are not checked.
var importRules = []struct {
	folder    string
	mayImport string
	forbidden string // packages of the standard library
}{
	{"cmd/deaddrop", "app/appcmd", ""},
	{"cmd/deaddrop-server", "ops/servercmd", ""},
	{"cmd/deaddrop-lab", "lab/labcmd", ""},
	{"examples", "client messenger", ""},

	// The client's side never imports the servers' side, nor the reverse.
	{"app", "messenger reader client device protocol host", ""},
	{"messenger", "client device protocol host/sleep", ""},
	{"reader", "client device/fetch device/lookup device/quiet device/socks device/vault protocol host/sleep", "os"},
	{"client/websocket", "device/quiet protocol host/connlimit host/wsconn", ""},
	{"client", "device/quiet device/session device/fetch device/socks protocol host/durable host/lockfile host/sleep", ""},
	{"device/contact", "client device/clock device/filelog device/history device/records protocol", "net os"},
	{"device/desk", "client device/clock device/contact device/lookup device/quiet device/records device/spool protocol host/sleep", ""},
	{"device/history", "device/clock device/filelog protocol", "net os"},
	{"device", "protocol host", ""},
	{"ops", "server protocol host", ""},
	{"server", "protocol host", ""},
	{"lab", "app messenger client device ops server protocol host", ""},

	// The protocol has no sockets and no disks, with two exceptions: netconf.Load reads
	// the configuration file, and plot is a program that draws a figure for the documents.
	{"protocol/netconf", "protocol crypto", "net net/http"},
	{"protocol/privacy/plot", "protocol", "net net/http"},
	{"protocol", "crypto", "net net/http os"},
	{"crypto", "", "net net/http os"},

	{"host", "", ""},
}

// layers orders the packages inside two folders, from the bottom up. A package may import only
// from the layers below its own. Each name is one package, without its subfolders.
var layers = map[string][]string{
	"protocol": {
		"price arena",
		"onion noise ticket plaintext",
		"netconf mix exchange privacy",
		"table",
		"record board convo privacy/plot",
		"wire",
	},
	"server": {
		"config rpc/multiplex health boardstore entry/intake gateway/tcp gateway/overload websocket",
		"rpc health/metrics gateway/streams gateway/files",
		"api",
		"ledger",
		"replicaclient permits",
		"clock config/configsync",
		"replica worker table gateway/relay",
		"gateway/mirror gateway/keyring",
		"entry gateway",
		"gateway/udp",
		"node",
	},
}

// messengerModules is the third-party code that runs with a source's keys in memory.
// Think hard before you add to it, and never let it grow past 16.
var messengerModules = []string{
	"filippo.io/edwards25519",
	"github.com/BurntSushi/toml",
	"github.com/alecthomas/kong",
	"github.com/andybalholm/brotli",
	"github.com/boombuler/barcode",
	"github.com/gofrs/flock",
	"github.com/klauspost/compress",
	"github.com/klauspost/cpuid/v2",
	"github.com/klauspost/reedsolomon",
	"github.com/rfjakob/eme",
	"github.com/sethvargo/go-diceware",
	"golang.org/x/crypto",
	"golang.org/x/net",
	"golang.org/x/sys",
	"golang.org/x/term",
	"golang.org/x/text",
}

// converterModules is the rest of the third-party code in the program that a source installs. It reads
// file formats, and only in a child process that has no keys. See journal/files-as-text-and-pixels.md.
var converterModules = []string{
	"github.com/bep/imagemeta", // which way up a picture is
	"golang.org/x/image",       // WebP and scaling

	"github.com/klippa-app/go-pdfium", // PDF, with the three below
	"github.com/tetratelabs/wazero",
	"github.com/google/uuid",
	"github.com/jolestar/go-commons-pool/v2",

	"github.com/xuri/excelize/v2", // XLSX and its number formats, with the five below
	"github.com/xuri/efp",
	"github.com/xuri/nfp",
	"github.com/richardlehane/mscfb",
	"github.com/richardlehane/msoleps",
	"github.com/tiendc/go-deepcopy",
}

// goList runs go list in the module's root, for the given operating system.
func goList(t *testing.T, system string, args ...string) string {
	cmd := exec.Command("go", append([]string{"list"}, args...)...)
	cmd.Dir = ".."
	cmd.Env = append(os.Environ(), "GOOS="+system)
	out, err := cmd.Output()
	if err != nil {
		t.Fatal("go list:", err)
	}
	return string(out)
}

// within reports whether a package is in one of the folders, which are separated by spaces.
func within(path, folders string) bool {
	path = strings.TrimPrefix(strings.TrimPrefix(path, module), "internal/")
	return slices.ContainsFunc(strings.Fields(folders), func(folder string) bool {
		return strings.HasPrefix(path+"/", folder+"/")
	})
}

// isTestHelper reports whether a package, such as netconftest, is meant for tests alone.
func isTestHelper(path string) bool {
	return strings.HasPrefix(path, module) && strings.HasSuffix(path, "test")
}

func checkImports(t *testing.T, pkg string, imports []string) {
	for _, rule := range importRules {
		if !within(pkg, rule.folder) {
			continue
		}
		for _, path := range imports {
			allowed := !slices.Contains(strings.Fields(rule.forbidden), path)
			if strings.HasPrefix(path, module) {
				allowed = within(path, rule.folder+" "+rule.mayImport) && !isTestHelper(path)
			}
			if !allowed {
				t.Errorf("%s must not import %s", pkg, path)
			}
		}
		return
	}
	t.Errorf("no import rule covers %s", pkg)
}

// layerOf returns -1 for a package that is in none of a folder's layers.
func layerOf(folder, path string) int {
	name := strings.TrimPrefix(path, module+"internal/"+folder+"/")
	return slices.IndexFunc(layers[folder], func(layer string) bool { return slices.Contains(strings.Fields(layer), name) })
}

func checkLayers(t *testing.T, pkg string, imports []string) {
	for folder := range layers {
		if !within(pkg, folder) {
			continue
		}
		layer := layerOf(folder, pkg)
		if layer < 0 {
			t.Errorf("%s is in no layer", pkg)
			return
		}
		for _, path := range imports {
			if within(path, folder) && layerOf(folder, path) >= layer {
				t.Errorf("%s must not import %s, which is not in a lower layer", pkg, path)
			}
		}
	}
}

func TestImportsFollowTheRules(t *testing.T) {
	listing := goList(t, "linux", "-f", `{{.ImportPath}} {{join .Imports " "}}`,
		"./cmd/...", "./client/...", "./messenger/...", "./reader/...", "./examples/...", "./internal/...")
	for line := range strings.Lines(listing) {
		paths := strings.Fields(line)
		if !isTestHelper(paths[0]) {
			checkImports(t, paths[0], paths[1:])
			checkLayers(t, paths[0], paths[1:])
		}
	}
}

func TestInternalHasAtMostTenFolders(t *testing.T) {
	folders, err := os.ReadDir("../internal")
	if err != nil || len(folders) > 10 {
		t.Errorf("internal/ holds %v (error: %v); put a new package under one of the existing folders", folders, err)
	}
}

// The public packages are part of the program, so this also keeps etcd, gRPC and
// Prometheus out of other people's clients.
func TestTheMessengerLinksOnlyThePinnedModules(t *testing.T) {
	if len(messengerModules) > 16 || len(converterModules) > 12 {
		t.Errorf("%d and %d modules are pinned, and the limits are 16 and 12", len(messengerModules), len(converterModules))
	}
	pinned := slices.Sorted(slices.Values(slices.Concat(messengerModules, converterModules)))
	for _, system := range []string{"linux", "darwin", "windows"} {
		if linked := linkedModules(t, system, "./cmd/deaddrop", "./client", "./messenger"); !slices.Equal(linked, pinned) {
			t.Errorf("on %s, deaddrop links\n%v\nwant\n%v", system, linked, pinned)
		}
	}
}

func linkedModules(t *testing.T, system string, packages ...string) []string {
	args := append([]string{"-deps", "-f", "{{with .Module}}{{if not .Main}}{{.Path}}{{end}}{{end}}"}, packages...)
	return slices.Compact(slices.Sorted(strings.FieldsSeq(goList(t, system, args...))))
}

func TestNeitherServersNorLibrariesLinkTheConverters(t *testing.T) {
	for _, linked := range linkedModules(t, "linux", "./cmd/deaddrop-server", "./client", "./messenger") {
		if slices.Contains(converterModules, linked) {
			t.Errorf("%s is linked", linked)
		}
	}
}

func TestOnlyTestsLinkWycheproof(t *testing.T) {
	if strings.Contains(goList(t, "linux", "-deps", "./cmd/...", "./client", "./messenger", "./examples/..."), "wycheproof") {
		t.Error("a program or a public package would link Wycheproof's vectors")
	}
}
