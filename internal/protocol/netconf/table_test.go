package netconf_test

import (
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/harborline/deaddrop/internal/protocol/netconf"
	nt "github.com/harborline/deaddrop/internal/protocol/netconf/netconftest"
)

func listed(number, rows int) func(*netconf.Configuration) {
	key, _ := nt.DeskKey(number)
	return nt.Listed(key, rows)
}

// withTable returns an edition to change, with three table servers in each position and one desk.
func withTable() netconf.Configuration {
	n, _ := nt.Found(nt.Tables(3, 4), listed(0, 256))
	return n.Newest().Next(100, n.Genesis)
}

func TestATableSurvivesItsFile(t *testing.T) {
	n, f := nt.Found(nt.Tables(3, 4), listed(0, 256))
	next := n.Newest().Next(100, n.Genesis)
	next.Desks[0].Rows = 512
	nt.Must(n.Adopt(nt.Must(nt.Sign(next, f).Marshal())))

	key, _ := nt.DeskKey(0)
	for round, rows := range map[uint64]int{99: 256, 100: 512} {
		e := n.At(round)
		desk, _ := e.Desk(key)
		if !e.HasTable() || e.IssueRounds() != 4 || desk.Rows != rows || len(e.Serving(3, netconf.Table)) != 3 {
			t.Errorf("round %d has the edition %+v", round, e)
		}
	}

	id := nt.Must(netconf.ParseID("table2.p3"))
	cert := nt.Must(nt.Issue(f.Authorities[2], id, time.Now(), time.Hour))
	if got, err := n.Identify(cert.Leaf); got != id || err != nil || n.Newest().Zone(id) != "c" {
		t.Errorf("its certificate names %v: %v", got, err)
	}
}

func TestEveryFieldOfTheTableIsSigned(t *testing.T) {
	seen := map[[32]byte]string{}
	for name, change := range map[string]func(*netconf.Configuration){
		"nothing":      func(*netconf.Configuration) {},
		"rounds":       func(d *netconf.Configuration) { d.TableRounds++ },
		"rows":         func(d *netconf.Configuration) { d.Desks[0].Rows *= 2 },
		"a key":        func(d *netconf.Configuration) { d.Desks[0].Key = d.Positions[0].SigningKey },
		"another desk": listed(1, 256),
		"an address":   func(d *netconf.Configuration) { d.Positions[2].Tables[2].Address = "a:1" },
		"a zone":       func(d *netconf.Configuration) { d.Positions[2].Tables[2].Zone = "d" },
		"draining":     func(d *netconf.Configuration) { d.Positions[2].Tables[2].Drained = true },
	} {
		d := withTable()
		change(&d)
		if other, same := seen[d.Digest()]; same {
			t.Errorf("changing %s and changing %s give one digest", name, other)
		}
		seen[d.Digest()] = name
	}
}

func TestABadTableIsRefused(t *testing.T) {
	desks := func(count, rows int) func(*netconf.Configuration) {
		return func(d *netconf.Configuration) {
			for i := range count {
				listed(1+i, rows)(d)
			}
		}
	}
	for want, change := range map[string]func(*netconf.Configuration){
		"table_rounds 3":          nt.Tables(3, 3),
		"table_rounds 2881":       nt.Tables(3, 2881),
		"needs 2 to 64":           nt.Tables(1, 4),
		"64 table servers":        nt.Tables(65, 4),
		"but no table servers":    nt.Tables(0, 4),
		"listed twice":            listed(0, 512),
		"multiple of 256":         listed(1, 300),
		"to 4096":                 listed(1, 4352),
		"room for 16384":          desks(4, 4096),
		"more than 32 desks":      desks(32, 256),
		"not an Ed25519":          nt.Listed(make([]byte, 32), 256),
		"position 2 has no table": func(d *netconf.Configuration) { d.Positions[1].Tables = nil },
		"at least two zones":      func(d *netconf.Configuration) { d.Positions[1].Tables = slices.Repeat(d.Positions[1].Tables[:1], 2) },
		"only replicas":           func(d *netconf.Configuration) { d.Positions[1].Tables[0].Ledger = "a:1" },
	} {
		d := withTable()
		change(&d)
		wantError(t, d.Check(), want)
	}
}

func TestAnIssuesLengthIsChosenWithTheFirstTableServers(t *testing.T) {
	n, _ := nt.Found()
	first := n.Newest().Next(100, n.Genesis)
	nt.Tables(2, 8)(&first)
	if err := first.Follows(n.Newest().Configuration, n.Genesis); err != nil {
		t.Fatal(err)
	}

	second := first.Next(200, n.Genesis)
	second.TableRounds = 16
	wantError(t, second.Follows(first, n.Genesis), "changes table_rounds")
}

func TestARemovalOfTheTableServersDoesNotFreeAnIssuesLength(t *testing.T) {
	n, _ := nt.Found(nt.Tables(2, 8))
	removal := n.Newest().Next(1000, n.Genesis)
	for i := range removal.Positions {
		removal.Positions[i].Tables = nil
	}

	for _, from := range []uint64{100, 1001} { // it cancels the removal, or follows it at once
		next := removal.Next(from, n.Genesis)
		next.Positions = n.Newest().Positions
		if err := next.Follows(removal, n.Genesis); err != nil {
			t.Error(err)
		}
		next.TableRounds = 16
		wantError(t, next.Follows(removal, n.Genesis), "changes table_rounds")
	}
}

func TestAListingIsReadOrRefused(t *testing.T) {
	desk := withTable().Desks[0]
	if read := nt.Must(netconf.ParseDesks(desk.String())); !reflect.DeepEqual(read[0], desk) {
		t.Errorf("%v was read as %v", desk, read)
	}
	for listing, want := range map[string]string{
		"":                               "is not a desk's listing",
		desk.String()[1:]:                "is not a desk's listing",
		desk.String() + "1":              "multiple of 256",
		strings.Repeat("0", 64) + ":256": "not an Ed25519",
	} {
		_, err := netconf.ParseDesks(listing)
		wantError(t, err, want)
	}
}
