package doctor

import (
	"errors"
	"io/fs"
	"net"
	"os"
	"strconv"
	"syscall"

	"github.com/harborline/deaddrop/internal/ops/survey"
	"github.com/harborline/deaddrop/internal/server/gateway/udp"
)

// udpPort checks that a gateway can bind its address for datagrams.
func (r *Report) udpPort(address string) {
	conn, err := net.ListenPacket("udp", address)
	switch {
	case err == nil:
		conn.Close()
		r.add("datagrams", OK, "", "UDP %s can be bound", address)
	case errors.Is(err, syscall.EADDRINUSE) && tcpInUse(address):
		r.add("datagrams", OK, "", "UDP and TCP %s are both in use, as they are while the node runs", address)
	case errors.Is(err, os.ErrPermission):
		r.add("datagrams", Warn, "a port under 1024 needs deploy/systemd/low-port.conf", "not checked: %v", err)
	default:
		r.add("datagrams", Fail, "stop the program that has this UDP port, or set listen to an address of this machine", "%v", err)
	}
}

func tcpInUse(address string) bool {
	l, err := net.Listen("tcp", address)
	if err == nil {
		l.Close()
	}
	return errors.Is(err, syscall.EADDRINUSE)
}

// udpBuffer checks that the kernel grants the receive buffer that a gateway asks for.
func (r *Report) udpBuffer(root fs.FS) {
	advice := "a burst of uploads would be dropped; set sysctl net.core.rmem_max=" + strconv.Itoa(udp.BufferSize) +
		" or more, as deploy/systemd/60-deaddrop.conf does"
	text, err := read(root, "proc/sys/net/core/rmem_max")
	if err != nil {
		r.add("datagrams", Warn, advice, "net.core.rmem_max not checked: %v", err)
		return
	}
	size, _ := strconv.Atoi(text)
	r.add("datagrams", grade(size < udp.BufferSize, false), advice, "net.core.rmem_max is %s", text)
}

// datagrams reports which gateways answered by UDP. A failure is only a warning, because clients
// fall back to TLS, and because the fault may be in this machine's own network.
func (r *Report) datagrams(gateways []survey.Answer) {
	var answered, unchecked int
	for _, a := range gateways {
		switch {
		case a.Gateway.Datagrams:
			answered++
		case a.Gateway.Ticket:
			r.add("datagrams", Warn, "open its UDP port in every firewall and load balancer; if its machine has several addresses, put the public one in listen",
				"%v answers by TLS, but not by UDP", a.ID)
		default:
			unchecked++
		}
	}
	if answered > 0 {
		r.add("datagrams", OK, "", "gateways that answer by UDP: %d of %d", answered, len(gateways))
	}
	if unchecked > 0 {
		r.add("datagrams", Warn, "run this again when they and most replicas are up", "gateways not checked, because they gave no ticket by TLS: %d", unchecked)
	}
}
