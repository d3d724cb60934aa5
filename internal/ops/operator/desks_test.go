package operator_test

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/harborline/deaddrop/internal/ops/operator"
	"github.com/harborline/deaddrop/internal/protocol/convo"
	"github.com/harborline/deaddrop/internal/protocol/netconf"
	nt "github.com/harborline/deaddrop/internal/protocol/netconf/netconftest"
	"github.com/harborline/deaddrop/internal/server/config"
)

// addTableServers gives an operator two, and returns its part.
func (t *trio) addTableServers(o *operator.Operator) operator.Part {
	path := filepath.Join(o.Dir, operator.InventoryFile)
	text := nt.Must(os.ReadFile(path))
	for i := range 2 {
		text = fmt.Appendf(text, "\ntable%d = { address = 'table%[1]d.p%d:443' }\n", i, o.Position)
	}
	t.check(os.WriteFile(path, text, 0o600))
	return nt.Must(o.Part(t.now))
}

func TestARunningNetworkTakesUpATableAndListsDesks(tt *testing.T) {
	t := meet(tt)
	t.agree(t.first)
	key, _ := nt.DeskKey(0)
	from := uint64(0)
	draft := func(parts []operator.Part, rows ...int) (netconf.Configuration, error) {
		from += 1000
		terms := operator.Terms{From: from}
		for _, n := range rows {
			terms.Desks = append(terms.Desks, nt.Must(netconf.ParseDesks(fmt.Sprintf("%x:%d", key, n)))...)
		}
		return t.ops[0].Draft(terms, parts, t.now)
	}
	refuse := func(want string, parts []operator.Part, rows ...int) {
		if _, err := draft(parts, rows...); !strings.Contains(fmt.Sprint(err), want) {
			t.Errorf("got %v, want %q", err, want)
		}
	}
	sign := func(change string, parts []operator.Part, rows ...int) {
		d := nt.Must(draft(parts, rows...))
		if shown := strings.Join(nt.Must(t.ops[2].Review(d, t.now)).Changes, "\n"); !strings.Contains(shown, change) {
			t.Errorf("the review lacks %q:\n%s", change, shown)
		}
		t.agree(d)
	}

	refuse("but no table servers", nil, 256)
	parts := []operator.Part{t.addTableServers(t.ops[0]), t.addTableServers(t.ops[1])}
	refuse("position 3 has no table servers", parts)
	sign("table1.p3: added, table1.p3:443", append(parts, t.addTableServers(t.ops[2])))

	refuse("is not listed", nil, 0)
	refuse("given twice", nil, 256, 512)
	sign("desk "+convo.Fingerprint(key[:])+": added, 256 rows", nil, 256)
	sign("-> 2304 rows", nil, 2304)
	if kept := nt.Must(draft(nil)); kept.TableRows() != 2304 {
		t.Errorf("an edition that mentions no desk lists %v", kept.Desks)
	}
	refuse("its published answers would be lost", nil, 256)
	sign("-> not listed", nil, 0)

	o := t.ops[2]
	id := nt.Must(o.Name("table1"))
	if !slices.Contains(nt.Must(o.Unenrolled()), id) {
		t.Fatalf("%v is not offered for enrolment", id)
	}
	dir := filepath.Join(t.TempDir(), "table1")
	if file := nt.Must(o.Enrol(id, dir, config.File{}, t.now, day)); file.SigningKey != "" {
		t.Error("a table server, which anyone can reach, got the signing key")
	}
	if !slices.ContainsFunc(nt.Must(o.Renew(t.now, day)), func(r operator.Renewal) bool { return r.Node == id }) {
		t.Errorf("%v is not renewed", id)
	}
}
