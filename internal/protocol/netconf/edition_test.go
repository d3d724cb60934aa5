package netconf_test

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/harborline/deaddrop/internal/lab/bubble"
	"github.com/harborline/deaddrop/internal/protocol/netconf"
	nt "github.com/harborline/deaddrop/internal/protocol/netconf/netconftest"
)

func signed(d netconf.Configuration, f *nt.Founders) []byte {
	return nt.Must(nt.Sign(d, f).Marshal())
}

func TestAnEditionBeginsAtItsRoundAndIsNeverUndone(t *testing.T) {
	n, f := nt.Found()
	first, changed := n.Text(), n.Changed()
	d := n.Newest().Next(10, n.Genesis)
	d.Noise *= 2
	if newer, err := n.Adopt(signed(d, f)); !newer || err != nil {
		t.Fatal(newer, err)
	}
	<-changed
	if newer, err := n.Adopt(first); newer || err != nil {
		t.Fatal(newer, err)
	}
	for _, n := range []*netconf.Network{n, nt.Must(netconf.Parse(n.Text()))} {
		if before, after := n.At(9), n.At(10); before.Noise != 60 || after.Noise != 120 || before.Distribution == after.Distribution || before.Digest == after.Digest {
			t.Errorf("round 9 has noise %d, and round 10 %d", before.Noise, after.Noise)
		}
		if n.At(9).Digest != nt.Must(netconf.Parse(first)).Newest().Digest {
			t.Error("an edition's digest depends on the file that carries it")
		}
	}
}

func TestOnlyWhatAllThreeSignedIsAdopted(t *testing.T) {
	n, f := nt.Found()
	for name, change := range map[string]func(*netconf.Configuration){
		"from":        func(d *netconf.Configuration) { d.From++ },
		"number":      func(d *netconf.Configuration) { d.Edition++ },
		"drained":     func(d *netconf.Configuration) { d.Positions[0].Workers[2].Drained = true },
		"no history":  func(d *netconf.Configuration) { d.Earlier = nil },
		"history":     func(d *netconf.Configuration) { d.Earlier[0].Noise++ },
		"unsigned":    func(d *netconf.Configuration) { d.Signatures[1] = nil },
		"other chart": func(d *netconf.Configuration) { d.Name, d.Earlier = "other", nil; *d = nt.Sign(*d, f) },
		"two charts":  func(d *netconf.Configuration) { d.Earlier[0].Period *= 2; *d = nt.Sign(*d, f) },
		"disorder":    func(d *netconf.Configuration) { d.Earlier[0].From = d.From; *d = nt.Sign(*d, f) },
		"too long": func(d *netconf.Configuration) {
			d.Positions[0].Workers = slices.Repeat([]netconf.Node{{Address: strings.Repeat("a", 200) + ":1"}}, 2000)
			*d = nt.Sign(*d, f)
		},
	} {
		d := n.Newest().Next(10, n.Genesis)
		d.Positions[0].Workers = append(d.Positions[0].Workers, netconf.Node{Address: "192.0.2.99:1"})
		d = nt.Sign(d, f)
		change(&d)
		if newer, err := n.Adopt(nt.Must(d.Marshal())); newer || err == nil {
			t.Errorf("%s: adopted", name)
		}
	}
}

func TestNodesComeEarlyAndLeaveLate(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		n, f := nt.Found()
		places := func(ids []netconf.ID) (all []int) {
			for _, id := range ids {
				all = append(all, id.Index)
			}
			return all
		}
		d := n.Newest().Next(10, time.Now())
		d.Positions[1].Workers = []netconf.Node{{}, {Address: "a:1", Drained: true}, {Address: "b:1"}, {Address: "c:1"}}
		nt.Must(n.Adopt(signed(d, f)))
		if before, after := places(n.At(9).Orders(2, nil)[1]), places(n.At(10).Orders(2, nil)[1]); !slices.Equal(before, []int{1, 0}) || !slices.Equal(after, []int{3, 2}) {
			t.Errorf("the order is %v, and then %v", before, after)
		}
		time.Sleep(time.Until(n.Cutoff(9)))
		if all := places(n.All(2, netconf.Worker)); !slices.Equal(all, []int{0, 1, 2, 3}) {
			t.Errorf("until round 9 has ended, the workers are %v", all)
		}
		time.Sleep(n.Period)
		if all := places(n.All(2, netconf.Worker)); !slices.Equal(all, []int{1, 2, 3}) {
			t.Errorf("afterwards, the workers are %v", all)
		}
	})
}

func TestASignerKeepsWhatStillMatters(t *testing.T) {
	n, _ := nt.Found()
	now := n.Deadline(20)
	old := n.Newest().Next(10, n.Genesis).Next(100, now)
	for name, tc := range map[string]struct {
		d       netconf.Configuration
		now     time.Time
		earlier int // or -1 if it is refused
	}{
		"later":               {old.Next(200, now), now, 3},
		"in place of one":     {old.Next(50, now), now, 2},
		"a day on":            {old.Next(1e6, now.Add(netconf.BoardsKept)), now.Add(netconf.BoardsKept), 3},
		"a week on":           {old.Next(1e6, now.Add(netconf.BoardsArchived)), now.Add(netconf.BoardsArchived), 2},
		"keeps only a day":    {old.Next(1e6, now.Add(netconf.BoardsArchived)), now.Add(netconf.BoardsKept), -1},
		"signed a day later":  {old.Next(1e6, now), now.Add(netconf.BoardsKept), 3},
		"forgets too soon":    {old.Next(1e6, now.Add(netconf.BoardsArchived)), now, -1},
		"too soon":            {old.Next(20+netconf.Notice, now), now, -1},
		"from an old edition": {n.Newest().Next(10, now).Next(101, now).Next(200, now), now, -1},
		"the same number":     {n.Newest().Next(10, now).Next(200, now), now, -1},
	} {
		if err := tc.d.Follows(old, tc.now); (err == nil) != (tc.earlier >= 0) || err == nil && len(tc.d.Earlier) != tc.earlier {
			t.Errorf("%s: %d earlier editions, %v", name, len(tc.d.Earlier), err)
		}
	}
}

func TestNoEditionChangesTheNumberOfReplicas(t *testing.T) {
	n, founders := nt.Found()
	now := n.Genesis
	next := n.Newest().Next(100, now)
	nt.FiveReplicas(&next)
	if next.Follows(n.Newest().Configuration, now) == nil || next.Check() == nil {
		t.Error("an edition with five replicas may follow one with three")
	}

	// A node that has been away for long is sent none of the editions that it knows.
	five, _ := nt.Found(nt.FiveReplicas)
	text := nt.Must(nt.Sign(five.Newest().Next(100, now), founders).Marshal())
	nt.Must(five.Adopt(text))
	if _, err := n.Adopt(text); err == nil {
		t.Error("a node with three replicas adopted five")
	}
}

func TestAWeekOfManyEditionsLeavesRoomForTheNext(t *testing.T) {
	n, _ := nt.Found()
	d := n.Newest().Configuration
	for k := range 2 * netconf.MaxEarlier {
		now := n.Genesis.Add(time.Duration(k) * 3 * time.Hour)
		next := d.Next(n.RoundAt(now)+100, now)
		if err := next.Follows(d, now); err != nil || len(next.Earlier) != min(k+1, netconf.MaxEarlier) {
			t.Fatalf("edition %d has %d earlier ones: %v", next.Edition, len(next.Earlier), err)
		}
		d = next
	}
}

func TestAWeekOfLargeEditionsLeavesRoomForTheNext(t *testing.T) {
	n, _ := nt.Found()
	d := n.Newest().Configuration
	grow := func(d *netconf.Configuration, size int) {
		workers := &d.Positions[1].Workers
		for len(d.Canonical()) < size {
			*workers = append(*workers, netconf.Node{Address: fmt.Sprintf("%s%d.example.org:443", strings.Repeat("worker.", 30), len(*workers))})
		}
	}
	for k := range 8 {
		now := n.Genesis.Add(time.Duration(k) * 2 * netconf.BoardsKept)
		next := d.Next(n.RoundAt(now)+100, now)
		grow(&next, (k+1)*(netconf.MaxEditionSize-1024)/8)
		if err := errors.Join(next.Follows(d, now), next.Check()); err != nil || len(next.Earlier) < min(k+1, 2) {
			t.Fatalf("edition %d has %d earlier ones: %v", next.Edition, len(next.Earlier), err)
		}
		d = next
	}
}
