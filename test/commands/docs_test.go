//go:build unix

package commands

import (
	"fmt"
	"os"
	"reflect"
	"strings"
	"testing"

	"github.com/harborline/deaddrop/internal/ops/operator"
	"github.com/harborline/deaddrop/internal/protocol/wire"
	"github.com/harborline/deaddrop/internal/server/config"
	"github.com/harborline/deaddrop/messenger"
)

func TestEveryKeyIsDocumented(t *testing.T) {
	for _, c := range []struct {
		page, tag string
		of        any
	}{
		{"scripts.md", "json", messenger.Contact{}},
		{"scripts.md", "json", messenger.Message{}},
		{"scripts.md", "json", messenger.Status{}},
		{"operating.md", "toml", config.File{}},
		{"operating.md", "toml", operator.Inventory{}},
		{"operating.md", "toml", operator.Entry{}},
	} {
		text, err := os.ReadFile("../../docs/" + c.page)
		if err != nil {
			t.Fatal(err)
		}
		for f := range reflect.TypeOf(c.of).Fields() {
			if !f.IsExported() {
				continue
			}
			if key, _, _ := strings.Cut(f.Tag.Get(c.tag), ","); !strings.Contains(string(text), "`"+key+"`") {
				t.Errorf("docs/%s does not explain the key %q of %T", c.page, key, c.of)
			}
		}
	}
}

// Inside location, these lines would not cover a failed handshake or another path.
func TestTheManualsProxyLogsNothing(t *testing.T) {
	_, block, _ := strings.Cut(string(checked(os.ReadFile("../../docs/operating.md"))), "```nginx")
	forTheServer, _, _ := strings.Cut(block, "location ")
	for _, line := range []string{"access_log off;", "error_log /dev/null;", "ssl_session_tickets off;"} {
		if !strings.Contains(forTheServer, "\n"+line+"\n") {
			t.Errorf("the nginx block lacks %q", line)
		}
	}
}

func TestTheManualsFirewallPassesEveryRequest(t *testing.T) {
	want := fmt.Sprintf("only %d, %d, %d, %d or %d bytes", wire.ShortDatagram, wire.LongDatagram4, wire.LongDatagram6, wire.KeyQuerySize, wire.HelloSize)
	if !strings.Contains(strings.ReplaceAll(string(checked(os.ReadFile("../../docs/alerts.md"))), " 1,", " 1"), want) {
		t.Errorf("docs/alerts.md does not say that clients send %s", want)
	}
}
