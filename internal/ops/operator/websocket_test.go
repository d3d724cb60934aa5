package operator_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/harborline/deaddrop/internal/ops/operator"
	nt "github.com/harborline/deaddrop/internal/protocol/netconf/netconftest"
)

func withWebSocket(url string) string {
	return strings.Replace(zoned("---", "--", "-"), "'gateway0:1'", "'gateway0:1', websocket = '"+url+"'", 1)
}

func TestAnInventoryRefusesAWebSocketThatNobodyCouldDial(t *testing.T) {
	for url, want := range map[string]string{
		"https://gateway0": "gateway0: websocket", "wss://0.0.0.0": "nobody can dial it", "wss://gateway0:1": "another port or host",
	} {
		if _, err := initWith(t, 1, withWebSocket(url)); !strings.Contains(fmt.Sprint(err), want) {
			t.Errorf("%s: got %v, want %q", url, err, want)
		}
	}
}

func TestARunningNetworkTakesUpAWebSocket(tt *testing.T) {
	t := meet(tt)
	t.agree(t.first)
	before := nt.Must(t.ops[2].Network())

	t.setInventory(strings.Replace(withWebSocket("wss://gateway0"), "[nodes]\n", "[nodes]\ngateway1 = { address = 'gateway1:1', websocket = 'wss://gateway1' }\n", 1))
	d := t.draft(operator.Terms{From: 1000})
	if shown := nt.Must(t.ops[2].Review(d, t.now)).String(); !strings.Contains(shown, "gateway0:1, websocket wss://gateway0") {
		t.Errorf("the review lacks the address:\n%s", shown)
	}

	t.agree(d)
	if newer, err := before.Adopt(nt.Must(t.ops[0].Network()).Text()); !newer || before.At(999).Digest != t.first.Digest() {
		t.Fatalf("the edition does not follow the first one unchanged: %v", err)
	}
}
