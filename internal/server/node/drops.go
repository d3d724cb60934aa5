package node

import "github.com/prometheus/procfs"

// interfaceDrops returns a gateway's Config.Dropped. A gateway that has no pace does without, since
// reading the count costs processor time. So does one on a system that has no /proc.
func interfaceDrops(paced bool) func() uint64 {
	self, err := procfs.Self()
	if !paced || err != nil {
		return nil
	}
	return func() uint64 {
		interfaces, _ := self.NetDev()
		return interfaces.Total().TxDropped
	}
}
