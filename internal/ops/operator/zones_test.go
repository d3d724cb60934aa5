package operator_test

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/harborline/deaddrop/internal/ops/operator"
	"github.com/harborline/deaddrop/internal/protocol/netconf"
	nt "github.com/harborline/deaddrop/internal/protocol/netconf/netconftest"
	"github.com/harborline/deaddrop/internal/protocol/wire"
)

// zoned is an inventory with one node for each letter, which is its zone. A hyphen names none.
func zoned(replicas, workers, gateways string) string {
	text := "[nodes]\n"
	for role, zones := range map[string]string{"replica": replicas, "worker": workers, "gateway": gateways} {
		for i, zone := range zones {
			text += fmt.Sprintf("%s%d = { address = '%[1]s%[2]d:1'", role, i)
			if role == "replica" {
				text += fmt.Sprintf(", ledger = 'replica%d:2'", i)
			}
			if zone != '-' {
				text += fmt.Sprintf(", zone = '%c'", zone)
			}
			text += " }\n"
		}
	}
	return text
}

func initWith(t *testing.T, position int, inventory string) (*operator.Operator, error) {
	dir := filepath.Join(t.TempDir(), "office")
	return operator.Init(dir, operator.Settings{Position: position, Floor: 300, RootKey: dir + ".pem"}, []byte(inventory), time.Now())
}

func (t *trio) setInventory(text string) {
	t.check(os.WriteFile(filepath.Join(t.ops[0].Dir, operator.InventoryFile), []byte(text), 0o600))
}

func TestALayoutMustSurviveEachZoneThatItNames(t *testing.T) {
	good := zoned("aabbc", "abc", "abc")
	for name, c := range map[string]struct {
		position        int
		inventory, want string
	}{
		"three zones":                    {1, good, ""},
		"two thirds in one zone":         {1, zoned("abc", "aaaabc", "aab"), ""},
		"no zones":                       {1, zoned("---", "--", "-"), ""},
		"some machines name none":        {1, zoned("aa---", "aa--", "a-"), ""},
		"a later position keeps no data": {2, zoned("abc", "ab", ""), ""},

		"three replicas of five":  {1, zoned("abbbc", "abc", "abc"), "zone b would leave no majority of the replicas; put at most 2 of the 5"},
		"two replicas of three":   {3, zoned("aab", "abc", ""), "zone a would leave no majority of the replicas; put at most 1 of the 3"},
		"workers in two zones":    {1, zoned("abc", "aabb", "abc"), "zone a would leave workers in fewer than two zones; put workers in at least three"},
		"workers in one zone":     {2, zoned("abc", "cc", ""), "zone c would leave no worker"},
		"most workers in a zone":  {3, zoned("abc", "aaaaabc", ""), "put at most two thirds of the workers"},
		"gateways in one zone":    {1, zoned("abc", "abc", "bb"), "zone b would leave no gateway"},
		"most gateways in a zone": {1, zoned("abc", "abc", "aaab"), "less than the capacity; put at most two thirds"},
		"a drained worker":        {1, strings.Replace(good, "'worker2:1'", "'worker2:1', drained = true", 1), "fewer than two zones"},

		"a machine in two zones":               {1, strings.Replace(good, "'worker1:1'", "'Replica0:3'", 1), "replica0 and worker1 are both on the machine replica0"},
		"a node's zone is left out":            {1, good + "worker3 = { address = 'replica0:3' }", "give them the same zone"},
		"two workers on a machine":             {1, zoned("---", "---", "-") + "worker3 = { address = 'worker0:3' }", "worker0 and worker3 are both on the machine worker0, and would count as two zones"},
		"two replicas on a machine":            {2, strings.Replace(zoned("---", "--", ""), "'replica1:1'", "'replica0:3'", 1), "would count as two zones"},
		"the same, in a named zone":            {1, good + "worker3 = { address = 'worker0:3', zone = 'a' }", ""},
		"the same, where workers keep no data": {2, zoned("---", "---", "") + "worker3 = { address = 'worker0:3' }", ""},
		"two spellings of a zone":              {1, zoned("aAbbc", "abc", "abc"), "differ only in case"},
		"a name with a space":                  {1, good + "worker3 = { address = 'w:3', zone = 'rack 1' }", `worker3: zone "rack 1"`},
	} {
		_, err := initWith(t, c.position, c.inventory)
		if (err == nil) != (c.want == "") || !strings.Contains(fmt.Sprint(err), c.want) {
			t.Errorf("%s: got %v, want %q", name, err, c.want)
		}
	}
}

func TestARunningNetworkTakesUpZonesAndARetention(tt *testing.T) {
	t := meet(tt)
	t.agree(t.first)
	before := nt.Must(t.ops[2].Network())

	t.setInventory(zoned("abc", "aabc", "ab"))
	d := t.draft(operator.Terms{From: 1000, Retention: 6 * time.Hour})
	shown := nt.Must(t.ops[2].Review(d, t.now)).String()
	for _, want := range []string{"worker1:1, zone a", "zone a.p1: added, 1 of 3 replicas, 2 of 4 workers, 1 of 2 gateways", "retention: 24h0m0s -> 6h0m0s"} {
		if !strings.Contains(shown, want) {
			t.Errorf("the review lacks %q:\n%s", want, shown)
		}
	}
	t.resist(d, map[string]trick{
		"a zone in our part":   {"not as you wrote it", func(d *netconf.Configuration) { d.Positions[2].Workers[0].Zone = "a" }},
		"their layout is weak": {"position 1: the loss of zone a", func(d *netconf.Configuration) { d.Positions[0].Replicas[1].Zone = "a" }},
		"an escape in a name":  {"ASCII letters", func(d *netconf.Configuration) { d.Positions[0].Replicas[1].Zone = "\x1bc" }},
	})

	t.agree(d)
	if newer, err := before.Adopt(nt.Must(t.ops[0].Network()).Text()); !newer || before.At(999).Digest != t.first.Digest() {
		t.Fatalf("the edition does not follow the first one unchanged: %v", err)
	}
	if kept, reset := t.draft(operator.Terms{From: 2000}), t.draft(operator.Terms{From: 2000, Retention: day}); kept.Retention != 6*time.Hour || reset.Retention != 0 {
		t.Errorf("the next retention is %v by default, and %v if a day is asked for", kept.Retention, reset.Retention)
	}
}

// An edition is how a position recovers, so a weakness that a loss has caused must not prevent one.
func TestALostZoneHoldsUpNoEdition(tt *testing.T) {
	t := meet(tt)
	t.agree(t.first)
	t.setInventory(zoned("abc", "abc", "ab"))
	t.agree(t.draft(operator.Terms{From: 1000}))

	t.setInventory(strings.Replace(zoned("abc", "abc", "ab"), "'worker2:1'", "'worker2:1', lost = true", 1))
	d := t.draft(operator.Terms{From: 2000})
	if shown := operator.Describe(d).Changes; !slices.ContainsFunc(shown, func(s string) bool { return strings.Contains(s, "its loss would leave workers in fewer") }) {
		t.Errorf("the review does not show the weakness: %q", shown)
	}
	t.agree(d)
	t.setInventory(zoned("abc", "ab", "ab"))
	t.agree(t.draft(operator.Terms{From: 3000}))

	t.setInventory(zoned("abb", "ab", "ab"))
	_, err := t.ops[0].Part(t.now)
	t.refused(err, "no majority")
}

func TestThreeEditionsOfAThousandMachinesFitOneFile(tt *testing.T) {
	t := &trio{T: tt, now: time.Now()}
	var parts []operator.Part
	for position := 1; position <= 3; position++ {
		var text strings.Builder
		for m := range 330 {
			host := fmt.Sprintf("%x.p%d.mix.example.org", nt.Seed(fmt.Sprint(m)), position)[54:]
			node := func(role string, port int, more string) {
				fmt.Fprintf(&text, "nodes.%s%d = { address = '%s:%d', zone = 'eu-central-1%c'%s }\n", role, m, host, port, 'a'+m%3, more)
			}
			node("worker", 7002, "")
			if m < 5 {
				node("replica", 7000, ", ledger = '"+host+":7001'")
			}
			if position == 1 {
				node("gateway", 7003, "")
			}
		}
		o := nt.Must(initWith(tt, position, text.String()))
		t.ops = append(t.ops, o)
		parts = append(parts, nt.Must(o.Part(t.now)))
	}

	t.agree(nt.Must(t.ops[0].Draft(operator.Terms{Name: "test", Period: 30 * time.Second, Noise: 300, Capacity: 1000, Begin: t.now.Add(day)}, parts, t.now)))
	t.agree(t.draft(operator.Terms{From: 100}))
	t.agree(t.draft(operator.Terms{From: 200}))
	n := nt.Must(t.ops[0].Network())
	packed, err := wire.PackEdition(n.Text())
	t.check(err)
	t.Logf("an edition takes %d bytes, and the file %d, or %d compressed", len(n.Newest().Canonical()), len(n.Text()), len(packed))
}

// The fourth release accepted two workers on a machine that named no zone.
func TestAMachineThatIsAlreadyAWeaknessCanBeGivenItsZone(tt *testing.T) {
	t := meet(tt)
	first := clone(t.first)
	first.Positions[0].Workers = []netconf.Node{{Address: "worker0:1"}, {Address: "worker0:2"}, {Address: "worker2:1"}}
	next := first.Next(1000, t.now)
	next.Positions[0].Workers[0].Zone, next.Positions[0].Workers[1].Zone = "a", "a"
	t.check(operator.CheckLayouts(next))

	next.Positions[0].Workers[2].Zone = "a"
	t.refused(operator.CheckLayouts(next), "no worker")
}
