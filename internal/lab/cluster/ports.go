package cluster

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"os"
)

// ports hands out loopback addresses that stay free while their nodes are down.
//
// They lie outside the range from which the kernel picks the ports of outgoing
// connections. They come in blocks, and a cluster owns a block for as long as
// it listens on the block's first port: a lock that other processes see, and
// that no crash leaves behind.
type ports struct {
	locks     []net.Listener
	next, end int
}

const blockSize, firstPort, lastPort = 64, 160 * 64, 65535

func (p *ports) take() (string, error) {
	for {
		if p.next == p.end {
			if err := p.lockBlock(); err != nil {
				return "", err
			}
		}
		address := fmt.Sprintf("127.0.0.1:%d", p.next)
		p.next++
		if isFree(address) {
			return address, nil
		}
	}
}

// isFree checks both TCP and UDP, since a gateway listens on both.
func isFree(address string) bool {
	tcp, err := net.Listen("tcp", address)
	if err != nil {
		return false
	}
	defer tcp.Close()

	udp, err := net.ListenPacket("udp", address)
	if err != nil {
		return false
	}
	udp.Close()
	return true
}

func (p *ports) lockBlock() error {
	low, high := 32768, lastPort // covers the defaults of Linux and macOS
	if text, err := os.ReadFile("/proc/sys/net/ipv4/ip_local_port_range"); err == nil {
		fmt.Sscan(string(text), &low, &high)
	}
	for _, block := range rand.Perm((lastPort - firstPort) / blockSize) {
		start := firstPort + block*blockSize
		if start+blockSize > low && start <= high {
			continue
		}
		if l, err := listen(start); err == nil {
			p.locks = append(p.locks, l)
			p.next = start + 1
			p.end = start + blockSize
			return nil
		}
	}
	return errors.New("no free loopback ports outside the ephemeral range; stop other clusters, or narrow net.ipv4.ip_local_port_range")
}

func (p *ports) release() {
	for _, l := range p.locks {
		l.Close()
	}
	*p = ports{}
}

func listen(port int) (net.Listener, error) {
	return net.Listen("tcp", fmt.Sprintf("127.0.0.1:%d", port))
}
