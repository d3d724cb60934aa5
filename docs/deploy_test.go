package docs

import (
	"os"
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
