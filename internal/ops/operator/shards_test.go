package operator_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/harborline/deaddrop/internal/ops/operator"
	nt "github.com/harborline/deaddrop/internal/protocol/netconf/netconftest"
)

func TestShardsThatWouldBlockTheirWorkersAreRefused(tt *testing.T) {
	t := meet(tt)
	t.agree(t.first)

	for _, c := range []struct {
		workers      string // the zones of position 1's
		shards, next int
		want         string
	}{
		{"abc", 62, 62, ""},
		{"abc", 64, 64, "position 1: its 64 shards feed 64, so if 2 workers are left"},
		{"abc", 90, 90, "position 1: its 90 shards"},
		{"aabbcc", 90, 90, ""},
		{"aaaabc", 90, 90, "if 2 workers are left"},
		{"abc", 512, 3, ""},
		{"abc", 8, 512, "lower shards in this position or the next"},
	} {
		t.setInventory(fmt.Sprintf("shards = %d\n%s", c.shards, zoned("abc", c.workers, "abc")))
		next := nt.Must(t.ops[1].Part(t.now))
		next.Shards = c.next

		_, err := t.ops[0].Draft(operator.Terms{From: 1000}, []operator.Part{next}, t.now)
		if (err == nil) != (c.want == "") || !strings.Contains(fmt.Sprint(err), c.want) {
			t.Errorf("%+v: got %v", c, err)
		}
	}
}

func TestALargePositionHasSpareWorkersUnlessItsShardsAreSet(tt *testing.T) {
	t := meet(tt)
	t.agree(t.first)

	for _, c := range []struct {
		setting       string
		workers, want int
	}{{"", 6, 6}, {"", 9, 8}, {"", 30, 28}, {"shards = 30\n", 30, 30}} {
		t.setInventory(c.setting + zoned("abc", strings.Repeat("abc", c.workers/3), "abc"))
		if got := nt.Must(t.ops[0].Part(t.now)).Shards; got != c.want {
			t.Errorf("%+v: got %d shards", c, got)
		}
	}
}

// The default has changed between releases, and a draft copies each part from the last edition.
func TestAnEditionKeepsItsShardsIfTheInventoryNamesNone(tt *testing.T) {
	t := meet(tt)
	t.agree(t.first)
	nodes := zoned("abc", "abcabcabc", "abc")
	t.setInventory("shards = 9\n" + nodes)
	t.agree(nt.Must(t.ops[0].Draft(operator.Terms{Begin: t.now.Add(4 * day)}, []operator.Part{nt.Must(t.ops[0].Part(t.now))}, t.now)))

	t.setInventory(nodes)
	d := nt.Must(t.ops[1].Draft(operator.Terms{Noise: 400, Begin: t.now.Add(5 * day)}, nil, t.now))
	other := clone(d)
	other.Positions[0].Shards = 7
	_, err := t.ops[0].Sign(other, false, t.now)
	t.refused(err, "shards.p1")
	t.agree(d)
}
