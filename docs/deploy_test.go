package docs

import (
	"os"
	"path/filepath"
	"regexp"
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

// The commands in deploy/README.md must put each pod in the zone that the pilot's inventory gives it.
func TestTheKubernetesCommandsPinEachNodeToItsZone(t *testing.T) {
	find := func(path, pattern string) [][]string {
		text, err := os.ReadFile(path)
		found := regexp.MustCompile(pattern).FindAllStringSubmatch(string(text), -1)
		if err != nil || found == nil {
			t.Fatalf("%s lacks %q: %v", path, pattern, err)
		}
		return found
	}
	find("../deploy/kubernetes/node.yaml", `(?s)nodeAffinity:\s+required.*topology\.kubernetes\.io/zone, operator: In, values: \["ZONE"\]`)
	find("../deploy/README.md", `s\|ZONE\|\$zone\|`)
	for _, node := range find("operating.md", `(?m)^(\w+) = \{ address = .* zone = "(\w+)"`) {
		find("../deploy/README.md", " "+node[1]+":"+node[2]+`\b`)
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
