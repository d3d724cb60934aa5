package machines

import (
	"encoding/json"
	"fmt"
	"os/exec"
	"slices"

	"github.com/prometheus/procfs"

	"github.com/harborline/deaddrop/internal/lab/counters"
)

// Traffic is what has crossed a machine's link, by the kernel's count. Several packets of one
// connection may count as one, as they do for the limits.
type Traffic struct {
	BytesIn    int64 `json:"bytes_in"`
	BytesOut   int64 `json:"bytes_out"`
	PacketsIn  int64 `json:"packets_in"`
	PacketsOut int64 `json:"packets_out"`
	Dropped    int64 `json:"dropped"` // by its full queues, in either direction
}

// Since returns what has been added to an earlier count.
func (t Traffic) Since(u Traffic) Traffic {
	return Traffic{t.BytesIn - u.BytesIn, t.BytesOut - u.BytesOut, t.PacketsIn - u.PacketsIn, t.PacketsOut - u.PacketsOut, t.Dropped - u.Dropped}
}

// Traffic reads the machine's counters.
func (m *Machine) Traffic() (t Traffic, err error) {
	err = enter(m.namespace, func() error {
		thread, err := procfs.NewFS("/proc/thread-self")
		if err != nil {
			return err
		}
		devices, err := thread.NetDev()
		link := devices["eth0"]
		t = Traffic{BytesIn: int64(link.RxBytes), BytesOut: int64(link.TxBytes), PacketsIn: int64(link.RxPackets), PacketsOut: int64(link.TxPackets)}
		return err
	})
	if err != nil || m.link == nil {
		return t, err
	}

	queues := map[string]*exec.Cmd{"eth0": m.inside("tc"), m.port(): exec.Command("tc")}
	if m.room.limits.AllPackets > 0 {
		queues[m.tunnel()] = exec.Command("tc")
	}
	for device, tc := range queues {
		n, err := drops(tc, device)
		if err != nil {
			return t, fmt.Errorf("read the queue of %s: %w", device, err)
		}
		t.Dropped += n
	}
	return t, nil
}

// Part describes the machine's limited cores, for sampling. The caller adds the processes.
func (m *Machine) Part() (p counters.Part) {
	for _, group := range slices.Compact([]*Resource{m.others, m.gateways}) {
		if group != nil {
			p.Cores += group.cores
			p.Groups = append(p.Groups, group.folder)
		}
	}
	return p
}

func drops(tc *exec.Cmd, device string) (sum int64, err error) {
	tc.Args = append(tc.Args, "-json", "-statistics", "qdisc", "show", "dev", device, "root")
	text, err := tc.Output()
	if err != nil {
		return 0, err
	}

	var queues []struct{ Drops int64 }
	err = json.Unmarshal(text, &queues)
	for _, q := range queues {
		sum += q.Drops
	}
	return sum, err
}
