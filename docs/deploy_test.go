package docs

import (
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"testing"
)

// The Docker commands in deploy/README.md must suit the pilot of operating.md. This only reads them.
func TestTheDockerCommandsSuitThePilotsGateways(t *testing.T) {
	number := func(path, pattern string) int {
		text, err := os.ReadFile(path)
		found := regexp.MustCompile(pattern).FindSubmatch(text)
		if err != nil || found == nil {
			t.Fatalf("%s lacks %q: %v", path, pattern, err)
		}
		n, _ := strconv.Atoi(string(found[1]))
		return n
	}
	const deploy = "../deploy/README.md"
	if number(deploy, `docker run .*--stop-timeout (\d+)`) <= number("operating.md", `--period (\d+)s`) {
		t.Error("Docker kills a gateway before it has stopped")
	}
	if number(deploy, `ip_unprivileged_port_start=(\d+)`) > number("operating.md", `gateway0 = \{ address = "[^:]*:(\d+)"`) {
		t.Error("a gateway cannot bind its port")
	}
}

// find returns every match in a file, and fails the test if there is none.
func find(t *testing.T, path, pattern string) [][]string {
	t.Helper()
	text, err := os.ReadFile(path)
	found := regexp.MustCompile(pattern).FindAllStringSubmatch(string(text), -1)
	if err != nil || found == nil {
		t.Fatalf("%s lacks %q: %v", path, pattern, err)
	}
	return found
}

// The commands in deploy/README.md must put each pod in the zone that the pilot's inventory gives it.
func TestTheKubernetesCommandsPinEachNodeToItsZone(t *testing.T) {
	find(t, "../deploy/kubernetes/node.yaml", `(?s)nodeAffinity:\s+required.*topology\.kubernetes\.io/zone, operator: In, values: \["ZONE"\]`)
	find(t, "../deploy/README.md", `s\|ZONE\|\$zone\|`)
	for _, node := range find(t, "operating.md", `(?m)^(\w+) = \{ address = .* zone = "(\w+)"`) {
		find(t, "../deploy/README.md", " "+node[1]+":"+node[2]+`\b`)
	}
}

func TestEveryServiceWaitsForASynchronisedClock(t *testing.T) {
	units, _ := filepath.Glob("../deploy/systemd/*.service")
	if len(units) == 0 {
		t.Fatal("there is no unit")
	}
	waits := regexp.MustCompile(`(?m)^Wants=.*chrony-wait\.service\nAfter=.*time-sync\.target`)
	for _, unit := range units {
		if text, err := os.ReadFile(unit); !waits.Match(text) {
			t.Errorf("%s can start before the clock is right (%v)", unit, err)
		}
	}
}

func TestKubernetesReplacesAPodThatIsNotReady(t *testing.T) {
	find(t, "../deploy/kubernetes/node.yaml", `(?m)^  updateStrategy: \{type: OnDelete\}`)
	find(t, "../deploy/README.md", `set image statefulset/replica0 .*\nkubectl -n deaddrop delete pod replica0-0`)
}

func TestTheJobForLedgerReplaceSeesWhatAReplicaSees(t *testing.T) {
	const job, node = "../deploy/kubernetes/ledger-replace.yaml", "../deploy/kubernetes/node.yaml"
	for _, setting := range []string{`(runAs|fsGroup|seccomp).*`, `(allowPriv|readOnlyRoot|capabilities).*`, `mountPath: .*`, `secret: .*`, `/etc/\S*\.toml`} {
		if got, want := find(t, job, setting), find(t, node, setting); !slices.EqualFunc(got, want, slices.Equal) {
			t.Errorf("the Job has %q, and a replica has %q", got, want)
		}
	}

	// Kubernetes names a claim after its template, its set and its pod's number.
	template := find(t, node, `volumeClaimTemplates:\s+- metadata: \{name: (\w+)\}`)[0][1]
	find(t, job, "claimName: "+template+"-NODE-0")
	for _, blank := range []string{"NODE", "FROM", "STOLEN", "IMAGE"} {
		find(t, "../deploy/README.md", `(?s)--replicas=0.*sed [^\n]*s\|`+blank+`\|[^\n]*ledger-replace\.yaml.*--replicas=1`)
	}
}

// Where memory cannot be made executable, wazero interprets PDFium, and a long PDF reaches the time limit.
func TestTheDesksUnitLetsPDFsBeCompiled(t *testing.T) {
	for _, setting := range find(t, "../deploy/systemd/deaddrop-desk.service", `(?m)^(\w+)=`) {
		if setting[1] == "MemoryDenyWriteExecute" {
			t.Error("the desk's converter inherits MemoryDenyWriteExecute")
		}
	}
}
