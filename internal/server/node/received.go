package node

import "github.com/prometheus/procfs"

// received is a worker's Config.Received. A tunnel's packets also count on the interface that carries them,
// so it goes by the one interface that has received the most. It returns zeros on a system that has no /proc.
func received() (bytes, packets uint64) {
	self, err := procfs.Self()
	if err != nil {
		return 0, 0
	}
	interfaces, _ := self.NetDev()
	for name, counts := range interfaces {
		if name != "lo" && counts.RxBytes > bytes {
			bytes = counts.RxBytes
			packets = counts.RxPackets
		}
	}
	return bytes, packets
}
