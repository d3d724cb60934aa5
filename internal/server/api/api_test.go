package api

import (
	"context"
	"errors"
	"fmt"
	"os"
	"regexp"
	"strings"
	"testing"

	"github.com/harborline/deaddrop/internal/protocol/netconf"
	"github.com/harborline/deaddrop/internal/server/rpc"
)

func TestTheDocumentListsEveryEndpointAndItsCallers(t *testing.T) {
	text, err := os.ReadFile("../../../docs/api.md")
	if err != nil {
		t.Fatal(err)
	}
	documented := map[string]string{}
	for _, row := range regexp.MustCompile("(?m)^\\| `(/.*?)` \\| (.*?) \\|").FindAllStringSubmatch(string(text), -1) {
		documented[row[1]] = row[2]
	}

	for _, spec := range All {
		var callers []string
		for _, caller := range spec.Callers {
			callers = append(callers, fmt.Sprint(caller.From, " ", caller.Role))
		}
		if want := strings.Join(callers, ", "); documented[spec.Pattern] != want {
			t.Errorf("%s: the document gives the callers %q, want %q", spec.Pattern, documented[spec.Pattern], want)
		}
		delete(documented, spec.Pattern)
	}
	for pattern := range documented {
		t.Errorf("the document lists %s, which does not exist", pattern)
	}
}

func TestArgumentsReachTheHandler(t *testing.T) {
	self := netconf.ID{Position: 2, Role: netconf.Worker}
	client := rpc.NewClient(nil)
	mux := NewMux(2, client)
	client.Shortcut(self, mux)
	var got CellArgs
	Cell.Serve(mux, func(_ context.Context, _ rpc.Request, args CellArgs) ([]byte, error) {
		got = args
		return nil, nil
	})

	want := CellArgs{Round: 1 << 63, Shard: 3, Bucket: 5}
	call := Cell.CallUpTo(0, want, nil).At(self)
	if _, err := client.Do(t.Context(), call); err != nil || got != want || call.Path != "/cell/9223372036854775808/3/5" {
		t.Errorf("%s arrived as %+v, with error %v", call.Path, got, err)
	}

	for _, path := range []string{"/cell/1/-1/0", "/cell/1/0/2147483648", "/cell/x/0/0"} {
		if _, err := client.Do(t.Context(), rpc.Call{To: self, Path: path}); !errors.Is(err, rpc.ErrBadRequest) {
			t.Errorf("%s: %v", path, err)
		}
	}
}
