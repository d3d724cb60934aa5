package udp

import (
	"math/rand/v2"

	"golang.org/x/sys/unix"

	"github.com/harborline/deaddrop/internal/protocol/wire"
	"github.com/harborline/deaddrop/internal/server/gateway"
)

// steer has the kernel give each kind of datagram to its own part of a group of sockets.
// Within each part, a hash of the sender's address and port chooses the socket, as it does by default.
// If the kernel refuses the program, it spreads all kinds over all the sockets.
func steer(group []gateway.Socket) {
	const (
		ipHeader = 1<<32 - 0x100000 // SKF_NET_OFF
		load     = unix.BPF_LD | unix.BPF_ABS
		equals   = unix.BPF_JMP | unix.BPF_JEQ | unix.BPF_K
	)
	each := uint32(len(group) / kinds)
	save := unix.SockFilter{Code: unix.BPF_MISC | unix.BPF_TAX}
	addSaved := unix.SockFilter{Code: unix.BPF_ALU | unix.BPF_ADD | unix.BPF_X}
	choose := func(kind uint32) unix.SockFilter {
		return unix.SockFilter{Code: unix.BPF_LD | unix.BPF_IMM, K: kind * each}
	}
	result := unix.SockFilter{Code: unix.BPF_RET | unix.BPF_A}

	program := []unix.SockFilter{
		// Add the source port to the last word of the source address.
		{Code: load | unix.BPF_B, K: ipHeader},
		{Code: unix.BPF_ALU | unix.BPF_RSH, K: 4},
		{Code: equals, K: 6, Jt: 4},
		{Code: load | unix.BPF_W, K: ipHeader + 12},
		save,
		{Code: load | unix.BPF_H, K: ipHeader + 20},
		{Code: unix.BPF_JMP | unix.BPF_JA, K: 3},
		{Code: load | unix.BPF_W, K: ipHeader + 20},
		save,
		{Code: load | unix.BPF_H, K: ipHeader + 40},
		addSaved,

		// Hash that, by multiplying and shifting.
		{Code: unix.BPF_ALU | unix.BPF_MUL, K: rand.Uint32() | 1},
		{Code: unix.BPF_ALU | unix.BPF_RSH, K: 24},
		{Code: unix.BPF_ALU | unix.BPF_MOD, K: each},
		save,

		// Choose the part.
		{Code: unix.BPF_LD | unix.BPF_W | unix.BPF_LEN},
		{Code: equals, K: uint32(wire.ShortDatagram), Jt: 8},
		{Code: equals, K: uint32(wire.KeyQuerySize), Jt: 4},
		{Code: equals, K: uint32(wire.HelloSize), Jt: 3},
		choose(longRequests), addSaved, result,
		choose(handshakes), addSaved, result,

		{Code: load | unix.BPF_B, K: uint32(wire.ShortSize)},
		{Code: equals, K: wire.Yielding, Jt: 3},
		choose(claims), addSaved, result,
		choose(yieldingClaims), addSaved, result,
	}
	err := unix.SetsockoptSockFprog(group[0].(*socket).fd, unix.SOL_SOCKET, unix.SO_ATTACH_REUSEPORT_CBPF, &unix.SockFprog{Len: uint16(len(program)), Filter: &program[0]})
	for _, s := range group[claims*each:] {
		s.(*socket).onlyClaims = err == nil
	}
}

// OnlyClaims reports whether the kernel gives the socket nothing else.
func (s *socket) OnlyClaims() bool { return s.onlyClaims }
