package machines

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/prometheus/procfs"
)

func TestABucketLimitsBytesAndPackets(t *testing.T) {
	for _, c := range []struct{ mbit, packets, wantBytes, wantPackets float64 }{
		{40, 10_000, 5e6, 10_000},
		{0, 100, 100 * packetCost, 100},
		{1000, 100, 100 * packetCost, 100}, // no packets are large enough to fill the link
	} {
		if b := bucketFor(c.mbit, c.packets); b.rate != c.wantBytes || b.rate/b.minPacket != c.wantPackets {
			t.Errorf("%v Mbit and %v packets: got %+v", c.mbit, c.packets, b)
		}
	}
	if b := bucketFor(8, 0); b != (bucket{rate: 1e6}) {
		t.Errorf("with no limit on packets: got %+v", b)
	}
}

func TestTheStrongestReductionCounts(t *testing.T) {
	var set []float64
	r, _ := newResource(func(factor float64) error { set = append(set, factor); return nil })
	r.Reduce(2)
	r.Reduce(4)
	r.Reduce(2)
	r.Restore(4)
	r.Restore(2)
	r.Restore(2)
	if want := []float64{1, 2, 4, 4, 2, 2, 1}; !slices.Equal(set, want) {
		t.Errorf("got the factors %v, want %v", set, want)
	}
}

// A host has only one version that limits cores, so folders stand in for both.
func TestBothVersionsOfControlGroups(t *testing.T) {
	version2 := func(controllers string) *procfs.MountInfo {
		dir := t.TempDir()
		if err := os.WriteFile(filepath.Join(dir, "cgroup.subtree_control"), []byte(controllers), 0o600); err != nil {
			t.Fatal(err)
		}
		return &procfs.MountInfo{FSType: "cgroup2", MountPoint: dir}
	}
	version1 := func(controller string) *procfs.MountInfo {
		return &procfs.MountInfo{FSType: "cgroup", MountPoint: t.TempDir(), SuperOptions: map[string]string{controller: ""}}
	}
	useless := []*procfs.MountInfo{version1("cpuset"), version2("cpuset memory\n")}
	if _, err := findController(useless); err == nil || !strings.Contains(err.Error(), "+cpu") {
		t.Errorf("with no controller: got %v, want advice", err)
	}

	for mount, want := range map[*procfs.MountInfo]map[string]string{
		version1("cpu"):       {"cpu.cfs_period_us": "100000", "cpu.cfs_quota_us": "2000"},
		version2("io cpu \n"): {"cpu.max": "2000 100000"},
	} {
		groups, err := findController(append(useless, mount))
		if err != nil {
			t.Fatal(err)
		}
		cores, err := groups.add("1", 0.16)
		if err == nil {
			err = cores.Reduce(8)
		}
		if err != nil || filepath.Dir(cores.folder) != mount.MountPoint {
			t.Fatalf("%s: got %+v, %v", mount.FSType, cores, err)
		}
		for file, value := range want {
			if got, _ := os.ReadFile(filepath.Join(cores.folder, file)); string(got) != value {
				t.Errorf("%s holds %q, want %q", file, got, value)
			}
		}
	}
}
