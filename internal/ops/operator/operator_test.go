package operator_test

import (
	"cmp"
	"crypto/x509"
	"fmt"
	"os"
	"path/filepath"
	"reflect"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/harborline/deaddrop/internal/ops/operator"
	"github.com/harborline/deaddrop/internal/protocol/netconf"
	nt "github.com/harborline/deaddrop/internal/protocol/netconf/netconftest"
	"github.com/harborline/deaddrop/internal/server/config"
)

const day = 24 * time.Hour

// A trio is three operators, whose network begins three days after they meet.
type trio struct {
	*testing.T
	ops   []*operator.Operator
	now   time.Time
	first netconf.Configuration // unsigned
}

func (t *trio) check(err error) {
	if t.Helper(); err != nil {
		t.Fatal(err)
	}
}

func (t *trio) refused(err error, want string) {
	if t.Helper(); err == nil || !strings.Contains(err.Error(), want) {
		t.Errorf("got %v, want %q", err, want)
	}
}

// inventory lists a small position, at addresses where nothing answers.
func inventory(position int) string {
	text := "[nodes]\n"
	for i := range 3 {
		text += fmt.Sprintf("replica%d = { address = '127.0.0.1:%d1%[1]d', ledger = '127.0.0.1:%[2]d2%[1]d' }\n", i, position)
	}
	for i := range 2 {
		text += fmt.Sprintf("worker%d = { address = 'w%[1]d.p%d:1' }\n", i, position)
	}
	if position == 1 {
		text += "gateway0 = { address = 'g0.p1:1' }\n"
	}
	return text
}

func meet(tt *testing.T) *trio {
	t, dir := &trio{T: tt, now: time.Now()}, tt.TempDir()
	var parts []operator.Part
	for p := 1; p <= 3; p++ {
		name := filepath.Join(dir, fmt.Sprint(p))
		o := nt.Must(operator.Init(name, operator.Settings{Position: p, Floor: 300, RootKey: name + ".pem"}, []byte(inventory(p)), t.now))
		t.ops, parts = append(t.ops, o), append(parts, nt.Must(o.Part(t.now)))
	}
	t.first = nt.Must(t.ops[0].Draft(operator.Terms{Name: "test", Period: 30 * time.Second, Noise: 300, Capacity: 1000, Begin: t.now.Add(3 * day)}, parts, t.now))
	return t
}

func (t *trio) sign(d netconf.Configuration) netconf.Configuration {
	for _, o := range t.ops {
		d = nt.Must(o.Sign(d, false, t.now))
	}
	return d
}

func (t *trio) agree(d netconf.Configuration) {
	d = t.sign(d)
	for _, o := range t.ops {
		nt.Must(o.Accept(d, t.now))
	}
}

func (t *trio) draft(terms operator.Terms) netconf.Configuration {
	return nt.Must(t.ops[0].Draft(terms, nil, t.now))
}

func clone(d netconf.Configuration) netconf.Configuration {
	return nt.Must(netconf.Decode(nt.Must(d.Marshal())))
}

// outsider has well-formed keys that belong to none of the three operators.
func outsider() netconf.Position {
	n, _ := nt.Found()
	return n.Newest().Positions[0]
}

type trick struct {
	want string
	edit func(*netconf.Configuration)
}

// tricks are what the other two could do to any draft, against position 3.
var tricks = map[string]trick{
	"less noise": {"under your floor", func(d *netconf.Configuration) { d.Noise = 299 }},
	"their worker as ours": {"worker2.p3: added", func(d *netconf.Configuration) {
		d.Positions[2].Workers = append(d.Positions[2].Workers, netconf.Node{Address: "evil:1"})
	}},
	"a vacant place": {"not as you wrote it", func(d *netconf.Configuration) {
		d.Positions[2].Workers = append(d.Positions[2].Workers, netconf.Node{})
	}},
	"our ledger elsewhere":   {"replica0.p3", func(d *netconf.Configuration) { d.Positions[2].Replicas[0].Ledger = "evil:1" }},
	"our shards":             {"shards.p3", func(d *netconf.Configuration) { d.Positions[2].Shards = 1 }},
	"their key as ours":      {"signing key.p3", func(d *netconf.Configuration) { d.Positions[2].SigningKey = outsider().SigningKey }},
	"our key as theirs":      {"key of another position", func(d *netconf.Configuration) { d.Positions[0].SigningKey = d.Positions[2].SigningKey }},
	"clients at our worker":  {"which is yours", func(d *netconf.Configuration) { d.Positions[0].Gateways[0] = d.Positions[2].Workers[0] }},
	"a ledger at our worker": {"which is yours", func(d *netconf.Configuration) { d.Positions[1].Replicas[0].Ledger = d.Positions[2].Workers[0].Address }},
	"an escape in a host":    {"not host:port", func(d *netconf.Configuration) { d.Positions[0].Workers[0].Address = "\x1bc:1" }},
	"an escape in a zone":    {"not host:port", func(d *netconf.Configuration) { d.Positions[0].Workers[0].Address = "[::1%\r]:1" }},
	"a line in a port":       {"not host:port", func(d *netconf.Configuration) { d.Positions[0].Workers[0].Address = "a:1\n  noise 9" }},
	"the last number":        {"its number", func(d *netconf.Configuration) { d.Edition = netconf.MaxEdition }},
	"too long to follow": {"bytes at most", func(d *netconf.Configuration) {
		d.Positions[1].Workers = slices.Repeat([]netconf.Node{{Address: strings.Repeat("a", 200) + ":1"}}, 2000)
	}},
}

func (t *trio) resist(d netconf.Configuration, more map[string]trick) {
	for _, all := range []map[string]trick{tricks, more} {
		for name, trick := range all {
			bad := clone(d)
			trick.edit(&bad)
			signed, err := t.ops[2].Sign(bad, true, t.now)
			if err == nil || !strings.Contains(err.Error(), trick.want) || signed.SignedBy(3) || strings.ContainsAny(err.Error(), "\x1b\r\n") {
				t.Errorf("%s: got %q, want %q", name, err, trick.want)
			}
		}
	}
	t.sign(d) // and no refusal has used up the number
}

func TestASignerResistsAFirstDraft(tt *testing.T) {
	t := meet(tt)
	t.resist(t.first, map[string]trick{
		"a name that moves the cursor": {"printable", func(d *netconf.Configuration) { d.Name = "a\x1b[A" }},
		"a name written backwards":     {"printable", func(d *netconf.Configuration) { d.Name = "a\u202e" }},
		"begun":                        {"too soon", func(d *netconf.Configuration) { d.Genesis = t.now.Add(-time.Second) }},
		"years off":                    {"days from now", func(d *netconf.Configuration) { d.Genesis = t.now.Add(1000 * day) }},
		"our root twice":               {"key of another position", func(d *netconf.Configuration) { d.Positions[1].CA = d.Positions[2].CA }},
		"another root for us":          {"another's root", func(d *netconf.Configuration) { d.Positions[2].CA = outsider().CA }},
		"their root twice":             {"key of another position", func(d *netconf.Configuration) { d.Positions[2].CA = d.Positions[1].CA }},
		"a quiet past": {"not a first edition", func(d *netconf.Configuration) {
			*d = d.Next(1000, t.now)
			d.Earlier[0].Noise = 60
		}},
	})
}

func TestASignerResistsALaterDraft(tt *testing.T) {
	t := meet(tt)
	t.agree(t.first)
	t.now = t.first.Genesis.Add(time.Hour) // round 121
	t.resist(t.draft(operator.Terms{From: 1000}), map[string]trick{
		"too soon":        {"too soon", func(d *netconf.Configuration) { d.From = 125 }},
		"never":           {"days from now", func(d *netconf.Configuration) { d.From = 1 << 62 }},
		"for ever":        {"two years from now", func(d *netconf.Configuration) { d.Expires = t.now.Add(731 * day) }},
		"expired at once": {"two years from now", func(d *netconf.Configuration) { d.Expires = t.now }},
		"no past":         {"does not keep", func(d *netconf.Configuration) { d.Earlier = nil }},
		"a quiet past":    {"does not keep", func(d *netconf.Configuration) { d.Earlier[0].Noise = 60 }},
		"a quiet edition slipped in": {"accept it first", func(d *netconf.Configuration) {
			d.From, d.Noise = 500, 60
			*d = d.Next(1000, t.now)
			d.Noise = 300
		}},
		"another period": {"another network", func(d *netconf.Configuration) { d.Period, d.Earlier[0].Period = time.Second, time.Second }},
	})
}

func TestOneNumberOneDraft(tt *testing.T) {
	t := meet(tt)
	t.agree(t.first)
	o, second := t.ops[2], t.draft(operator.Terms{From: 1000})
	lapsed := t.sign(second)
	t.sign(second) // the same one again is harmless
	second.Noise++
	_, err := o.Sign(second, true, t.now)
	t.refused(err, "another draft as edition 2")

	third := t.draft(operator.Terms{From: 2000})
	_, err = o.Sign(third, false, t.now)
	t.refused(err, "leaves out edition 2")
	for _, o := range t.ops {
		third = nt.Must(o.Sign(third, true, t.now))
	}
	nt.Must(o.Accept(third, t.now))
	_, err = o.Accept(lapsed, t.now)
	t.refused(err, "already have edition 3")
}

func TestPublishingTooLate(tt *testing.T) {
	t := meet(tt)
	t.agree(t.first)
	d := t.sign(t.draft(operator.Terms{From: 1000}))
	by := operator.Describe(d).PublishBy
	_, err := t.ops[0].Publish(t.Context(), d, by)
	t.refused(err, "too late")
	t.check(d.Follows(t.first, by.Add(-1)))
	if nt.Must(t.ops[0].Network()).Newest().Edition != 1 {
		t.Error("a refused edition was accepted")
	}
}

// A field that is added to the configuration must be added to what a signer is shown.
func TestEveryFieldIsShown(tt *testing.T) {
	t := meet(tt)
	shown := func() string {
		r := operator.Describe(t.first)
		return strings.NewReplacer(r.Draft, "", r.Fingerprint, "").Replace(r.String())
	}
	var visit func(name string, v reflect.Value)
	visit = func(name string, v reflect.Value) {
		before, old := shown(), reflect.ValueOf(v.Interface())
		switch x := v.Interface().(type) {
		case time.Time:
			v.Set(reflect.ValueOf(x.Add(1)))
		case netconf.Bytes:
			v.SetBytes(append(slices.Clone(x), 0))
		case string:
			v.SetString(x + "x")
		case bool:
			v.SetBool(!x)
		case int, time.Duration:
			v.SetInt(v.Int() + 1)
		case uint64:
			v.SetUint(x + 1)
		default:
			if v.Kind() == reflect.Slice {
				for i := range v.Len() {
					visit(name, v.Index(i))
				}
				return
			}
			for f, field := range v.Fields() {
				visit(f.Name, field)
			}
			return
		}
		if shown() == before {
			t.Errorf("a change to %s is not shown", name)
		}
		v.Set(old)
	}
	visit("", reflect.ValueOf(&t.first).Elem())
}

func TestARevokedKeyIsNeverRenewed(tt *testing.T) {
	t := meet(tt)
	t.agree(t.first)
	o, dir := t.ops[0], t.TempDir()
	enrol := func(name string, index int) *x509.Certificate {
		nt.Must(o.Enrol(netconf.ID{Position: 1, Role: netconf.Worker, Index: index}, filepath.Join(dir, name), config.File{}, t.now, day))
		return nt.Must(config.Load(filepath.Join(dir, name, operator.NodeFile))).TLS.Leaf
	}
	stolen, kept := enrol("stolen", 0), enrol("kept", 1)
	for range 2 {
		t.refused(o.Revoke(t.Context(), []netconf.ID{nt.Must(o.Name("worker0"))}, t.now), "nothing is revoked yet")
	}
	t.check(o.NewIssuer(t.now))
	renewed := nt.Must(o.Renew(t.now, 2*day))
	if len(renewed) != 1 || renewed[0].Node.Index != 1 {
		t.Fatalf("renewed %v", renewed)
	}
	t.check(os.WriteFile(filepath.Join(dir, "kept", operator.CertFile), nt.Must(os.ReadFile(renewed[0].File)), 0o600))
	if now := nt.Must(config.Load(filepath.Join(dir, "kept", operator.NodeFile))).TLS.Leaf; !now.NotAfter.After(kept.NotAfter) {
		t.Error("the renewed certificate holds no longer")
	}
	t.check(os.Remove(filepath.Join(o.Dir, "revoked", "worker0.p1.unpublished"))) // as if the replicas had been reached
	if slices.Equal(netconf.KeyHash(enrol("new", 0)), netconf.KeyHash(stolen)) {
		t.Error("the name was enrolled again with the stolen key")
	}
}

// edit replaces the first match in the inventory of position 1. An empty pattern appends.
func (t *trio) edit(pattern, text string) (operator.Part, error) {
	path := filepath.Join(t.ops[0].Dir, operator.InventoryFile)
	old := string(nt.Must(os.ReadFile(path)))
	at := regexp.MustCompile(cmp.Or(pattern, `\z`)).FindStringIndex(old)
	t.check(os.WriteFile(path, []byte(old[:at[0]]+text+old[at[1]:]), 0o600))
	return t.ops[0].Part(t.now)
}

func TestAWrongInventory(tt *testing.T) {
	t := meet(tt)
	t.agree(t.first)
	for _, c := range []struct{ pattern, text, want string }{
		{"", "worker2 = {", "init --help shows a correct one"},
		{"", "worker1 = { address = 'x:1' }", "cannot be read"},
		{"", "worker2 = { adress = 'x:1' }", "check its spelling"},
		{"", "wroker2 = { address = 'x:1' }", "use names such as"},
		{"", "operator1 = { address = 'x:1' }", "use names such as"},
		{"", "worker3 = { address = 'x:1' }", "call it worker2"},
		{"", "worker2 = {}", "worker2: address"},
		{"", "worker2 = { address = '0.0.0.0:1' }", "worker2: 0.0.0.0 is an address to listen on"},
		{"", "worker2 = { address = '[::]:1' }", "worker2: :: is an address to listen on"},
		{"", "worker2 = { address = '[::ffff:0.0.0.0]:1' }", "is an address to listen on"},
		{"", "worker2 = { address = '192.0.2.311:1' }", "worker2: 192.0.2.311 is neither an IP address nor a name"},
		{"", "worker2 = { address = '192.0.2:1' }", "is neither an IP address nor a name"},
		{"", "worker2 = { address = '192.0.02.1:1' }", "is neither an IP address nor a name"},
		{"", "worker2 = { address = '224.0.0.1:1' }", "which nobody can dial"},
		{"", "worker2 = { address = '255.255.255.255:1' }", "which nobody can dial"},
		{"", "worker2 = { address = '[fe80::1]:1' }", "which nobody can dial"},
		{"", "worker2 = { address = 'w0.p1:1' }", "already listed for worker0"},
		{"", "worker2 = { address = '127.0.0.1:120' }", "already listed for replica0"},
		{"", "worker2 = { address = 'x:1', ledger = 'x:2' }", "only a replica"},
		{", ledger = '.*'", "", "needs a second address"},
		{"ledger", "drained = true, ledger", "never drained"},
		{"ledger", "lost = true, ledger", "never drained or removed"},
		{"replica1.*", "", "exactly 3 replicas for life"},
		{"", "replica3 = { address = 'x:1', ledger = 'x:2' }\nreplica4 = { address = 'y:1', ledger = 'y:2' }", "exactly 3 replicas for life"},
		{"worker0 = .", "worker0 = { drained = true,", "at least 2 workers"},
		{"gateway0.*", "gateway0 = { lost = true }", "must have gateways"},
		{"worker0", "worker2", "worker0 is still needed"},
		{"^", "shards = -1\n", "shards must be"},
	} {
		t.edit("(?s).*", inventory(1))
		_, err := t.edit(c.pattern, c.text)
		t.refused(err, c.want)
	}
}

func TestRemovingANodeRenamesNoOther(tt *testing.T) {
	t := meet(tt)
	t.agree(t.first)
	t.now = t.first.Genesis
	nextEdition := func() { t.agree(t.draft(operator.Terms{Begin: t.now.Add(time.Minute * 5)})) }
	nt.Must(t.edit("", "worker2 = { address = 'w2:1' }\nworker3 = { address = 'w3:1' }\n"))
	nt.Must(t.edit("worker0 = .", "worker0 = { drained = true,"))
	nextEdition()

	_, err := t.edit("worker0.*", "")
	t.refused(err, "worker0 is still needed")
	t.now = t.now.Add(time.Hour)
	part := nt.Must(t.edit("worker3 = .", "worker3 = { lost = true,"))
	if want := []netconf.Node{{}, {Address: "w1.p1:1"}, {Address: "w2:1"}, {}}; !slices.Equal(part.Workers, want) || part.Shards != 2 {
		t.Fatalf("got %v in %d shards, want %v in 2", part.Workers, part.Shards, want)
	}
	nextEdition()

	if after := nt.Must(t.edit("worker3.*", "")); !reflect.DeepEqual(after, part) {
		t.Errorf("deleting the line of a lost worker changed the part to %v", after.Workers)
	}
	_, err = t.edit("", "worker3 = { address = 'new:1' }")
	t.refused(err, "never used again")
}

// Changes are shown against the edition before, which leaves out one that is accepted and yet to begin.
func TestASignerIsToldOfACancelledEdition(tt *testing.T) {
	t := meet(tt)
	t.agree(t.first)
	t.agree(t.draft(operator.Terms{From: 1000, Noise: 900}))
	shown := nt.Must(t.ops[2].Review(t.draft(operator.Terms{From: 999, Noise: 300}), t.now)).String()
	if !strings.Contains(shown, "edition 2, which you accepted, is cancelled") {
		t.Error("more noise was called off in silence:\n", shown)
	}
}

func TestASignerIsToldOfAGapBetweenEditions(tt *testing.T) {
	t := meet(tt)
	t.first.Expires = t.now.Add(10 * day)
	t.agree(t.first)
	for days, want := range map[time.Duration]bool{9: false, 11: true} {
		r := nt.Must(t.ops[1].Review(t.draft(operator.Terms{Begin: t.now.Add(days * day)}), t.now))
		if strings.Contains(r.String(), "clients send no messages") != want {
			t.Errorf("an edition that begins in %d days is shown as:\n%v", days, r)
		}
	}
}
