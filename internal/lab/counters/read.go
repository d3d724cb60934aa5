package counters

import (
	"bytes"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/prometheus/procfs"
	"github.com/prometheus/procfs/blockdevice"

	"github.com/harborline/deaddrop/internal/lab/proc"
)

// Host returns a reader of the cores that this process may use, of the disks, and of the interface by
// which the host reaches peer. Servers lists the process IDs of the host's nodes.
func Host(peer string, servers func() []int) func() Sample {
	cores := proc.Cores()
	device := interfaceTo(peer)
	host, _ := procfs.NewDefaultFS()
	disks, err := blockdevice.NewDefaultFS()
	var hardware []string
	if err == nil {
		hardware, _ = filepath.Glob("/sys/block/*/device")
	}

	return func() Sample {
		s := Sample{At: time.Now()}
		if cores == nil {
			return s
		}

		stat, _ := host.Stat()
		for _, core := range cores {
			t := stat.CPU[int64(core)]
			s.Counts[User] += milliseconds(t.User + t.Nice)
			s.Counts[Kernel] += milliseconds(t.System)
			s.Counts[Interrupts] += milliseconds(t.IRQ + t.SoftIRQ)
			s.Counts[Stolen] += milliseconds(t.Steal)
			s.Counts[Idle] += milliseconds(t.Idle + t.Iowait)
		}
		user, kernel := timeOf(servers())
		s.Counts[Servers] = user + kernel
		if pressure, err := host.PSIStatsForResource("cpu"); err == nil && pressure.Some != nil {
			s.Counts[WaitsForCore] = int64(pressure.Some.Total / 1000)
		}
		s.readDisks(disks, hardware)
		s.readNetwork(os.Getpid(), device)
		return s
	}
}

// A Part is one machine of a scale model: a network namespace, and a quota of the host's cores.
type Part struct {
	Cores     float64
	Groups    []string     // the folders of its control groups
	Processes func() []int // those that share the quota
}

// Reader returns a reader of the part. Idle is what is left of the quota, and no disk is counted.
func (p Part) Reader() func() Sample {
	began := time.Now()
	return func() Sample {
		s := Sample{At: time.Now()}
		processes := p.Processes()
		s.Counts[User], s.Counts[Kernel] = timeOf(processes)
		s.Counts[Servers] = s.Counts[User] + s.Counts[Kernel]
		s.Counts[Idle] = milliseconds(p.Cores*s.At.Sub(began).Seconds()) - s.Counts[Servers]
		for _, group := range p.Groups {
			s.Counts[WaitsForCore] += throttled(group).Milliseconds()
		}
		if len(processes) > 0 {
			s.readNetwork(processes[0], "eth0")
		}
		return s
	}
}

func milliseconds(seconds float64) int64 { return int64(seconds*1000 + 0.5) }

func timeOf(processes []int) (user, kernel int64) {
	const tick = 10 // milliseconds
	for _, pid := range processes {
		if p, err := procfs.NewProc(pid); err == nil {
			stat, _ := p.Stat()
			user += tick * int64(stat.UTime)
			kernel += tick * int64(stat.STime)
		}
	}
	return user, kernel
}

// throttled is for how long a control group, of either version, has waited for a new quota.
func throttled(group string) time.Duration {
	stat, _ := os.ReadFile(filepath.Join(group, "cpu.stat"))
	field := func(name string) (n time.Duration) {
		_, rest, _ := bytes.Cut(stat, []byte(name))
		fmt.Sscan(string(rest), &n)
		return n
	}
	return field("throttled_time") + field("throttled_usec")*time.Microsecond
}

// readDisks counts only whole hardware disks, since a partition or a volume repeats its disk's time.
func (s *Sample) readDisks(fs blockdevice.FS, hardware []string) {
	if len(hardware) == 0 {
		return
	}
	disks, _ := fs.ProcDiskstats()
	for _, disk := range disks {
		if slices.Contains(hardware, filepath.Join("/sys/block", disk.DeviceName, "device")) {
			s.Counts[DiskBusy] += int64(disk.IOsTotalTicks)
		}
	}
}

// readNetwork reads the counters of a process's network namespace.
func (s *Sample) readNetwork(pid int, device string) {
	p, err := procfs.NewProc(pid)
	if err != nil {
		return
	}
	devices, _ := p.NetDev()
	link := devices[device]
	s.Counts[KilobytesIn] = int64(link.RxBytes / 1000)
	s.Counts[KilobytesOut] = int64(link.TxBytes / 1000)
	s.Counts[PacketsIn] = int64(link.RxPackets)
	s.Counts[PacketsOut] = int64(link.TxPackets)

	snmp, _ := p.Snmp()
	count := func(n *float64) int64 {
		if n == nil {
			return 0
		}
		return int64(*n)
	}
	s.Counts[Retransmissions] = count(snmp.Tcp.RetransSegs)
	s.Counts[Drops] = count(snmp.Udp.InErrors) + count(snmp.Udp.SndbufErrors) + int64(link.RxDropped+link.TxDropped)
}

// interfaceTo names the interface that has the source address for a peer, or else loopback. It sends nothing.
func interfaceTo(peer string) string {
	socket, err := net.Dial("udp", peer)
	if err != nil {
		return "lo"
	}
	defer socket.Close()

	source := socket.LocalAddr().(*net.UDPAddr).IP
	interfaces, _ := net.Interfaces()
	for _, i := range interfaces {
		addresses, _ := i.Addrs()
		for _, a := range addresses {
			if network, ok := a.(*net.IPNet); ok && network.IP.Equal(source) {
				return i.Name
			}
		}
	}
	return "lo"
}
