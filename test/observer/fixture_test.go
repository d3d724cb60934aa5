package observer

import (
	"bytes"
	"context"
	"crypto/rand"
	"crypto/sha512"
	"encoding/binary"
	"errors"
	"net"
	"os"
	"sync"
	"sync/atomic"
	"testing"
	"testing/cryptotest"
	"testing/synctest"
	"time"

	"github.com/harborline/deaddrop/client"
	gw "github.com/harborline/deaddrop/internal/device/session/gatewaytest"
	"github.com/harborline/deaddrop/internal/lab/bubble"
	"github.com/harborline/deaddrop/internal/lab/effort"
	nt "github.com/harborline/deaddrop/internal/protocol/netconf/netconftest"
	"github.com/harborline/deaddrop/internal/protocol/wire"
	"github.com/harborline/deaddrop/internal/server/table/tabletest"
	"github.com/harborline/deaddrop/messenger"
)

const passphrase = "correct horse battery"

func check(err error) {
	if err != nil {
		panic(err)
	}
}

// A fixture is a network on a fake clock. All fixtures have the same keys and start at the
// same moment, so a store that was made in one can be run in any other.
type fixture struct {
	*gw.World
	t    *testing.T
	path path
}

// A path is what lies between the clients and the gateways.
type path struct {
	datagrams bool // the clients try them
	// loss is the share of datagrams that is lost, each way. As many again come twice.
	loss float64
	// blockedFrom and blockedUntil bound a time, from genesis, in which every datagram is lost.
	blockedFrom, blockedUntil time.Duration
	// editionDelay holds up each plain request for the edition.
	editionDelay time.Duration
}

var (
	overTLS    = path{}
	byDatagram = path{datagrams: true}
)

// onEveryPath runs f on one path, or in a full run on all of them.
func onEveryPath(t *testing.T, f func(*testing.T, path)) {
	for name, p := range map[string]path{
		"over TLS":                          overTLS,
		"by datagram":                       byDatagram,
		"by datagram with loss":             {datagrams: true, loss: 0.2},
		"with datagrams blocked for a time": {datagrams: true, blockedFrom: 9 * gw.Period, blockedUntil: 20 * gw.Period},
	} {
		if effort.Full || p == byDatagram {
			t.Run(name, func(t *testing.T) { f(t, p) })
		}
	}
}

const datagramDelay = 40 * time.Millisecond // each way

// carry decides a datagram's fate by the time alone, so that all clients that behave alike
// meet the same losses.
func (b fixture) carry(_ bool, deliver func()) {
	now := time.Since(b.Net.Genesis)
	sum := sha512.Sum512(binary.BigEndian.AppendUint64(nil, uint64(now)))
	if float64(sum[0]) < 256*b.path.loss || (b.path.blockedFrom <= now && now < b.path.blockedUntil) {
		return
	}

	time.AfterFunc(datagramDelay, deliver)
	if float64(sum[1]) < 256*b.path.loss {
		time.AfterFunc(700*time.Millisecond, deliver)
	}
}

func withFixture(t *testing.T, p path, f func(fixture)) {
	cryptotest.SetGlobalRandom(t, 1) // for the network's keys
	bubble.Test(t, func(t *testing.T) {
		b := fixture{gw.New(t, 1), t, p}
		b.Carry = b.carry
		f(b)
	})
}

// scriptedRand is one messenger's source of randomness. It gives every messenger's lines
// the same upload offsets and timing seeds, which they draw together, so that scenarios can
// be compared to the nanosecond. Each line may draw once, at its start. The two other
// draws that reach a mailbox, a message's ID and a backoff, depend on the time alone, so
// that mailboxes can be compared byte for byte.
type scriptedRand struct {
	t    *testing.T
	left atomic.Int32 // lines that have not drawn their offset
}

func (r *scriptedRand) Read(b []byte) (int, error) {
	const messageID, backoff, timing = 4, 33, 10 // the sizes of those draws
	if len(b) == messageID || len(b) == backoff {
		sum := sha512.Sum512(binary.BigEndian.AppendUint64(nil, uint64(time.Now().UnixNano())))
		return copy(b, sum[:]), nil
	}
	if len(b) != timing {
		return rand.Read(b)
	}

	line := r.left.Add(-1)
	if line < 0 {
		r.t.Error("a line drew a new offset")
	}
	binary.BigEndian.PutUint16(b, phase(line))
	binary.BigEndian.PutUint64(b[2:], uint64(line)+1)
	return len(b), nil
}

func phase(line int32) uint16 { return uint16(0x3a3c + 0x6100*line) }

// scripted is the offset that follows from a line's draw, in a messenger that started on a whole
// second. An upload that is due in the last quarter of a slot leaves when the next slot begins.
func scripted(line int32) time.Duration {
	const slot = gw.Period / 60
	due := gw.Period/2 + gw.Period*35/100*time.Duration(phase(line))>>16
	if due%slot >= slot*3/4 {
		return due.Truncate(slot) + slot
	}
	return due
}

// after sleeps until a round has ended, and before anybody composes for the next.
func (b fixture) after(round uint64) {
	time.Sleep(time.Until(b.Net.Deadline(round).Add(gw.Latency + time.Second)))
	synctest.Wait() // clients may be sending at this very instant
}

func (b fixture) create(dir string, o messenger.Options) *user {
	o.Network = nt.Must(b.Net.Newest().Configuration.Marshal())
	check(messenger.Create(dir, []byte(passphrase), o))
	return b.open(dir)
}

// twin opens a copy of a store.
func (b fixture) twin(dir string) *user {
	to := b.t.TempDir()
	check(os.CopyFS(to, os.DirFS(dir)))
	return b.open(to)
}

func (b fixture) open(dir string) *user {
	u := &user{fixture: b, random: &scriptedRand{t: b.t}, halt: func() {}}
	u.Messenger = nt.Must(messenger.OpenWithRand(dir, []byte(passphrase), tabletest.SameSchedule{Reader: u.random}))
	b.t.Cleanup(u.close)
	return u
}

// A user is a messenger with a tap on its link.
type user struct {
	*messenger.Messenger
	fixture fixture
	random  *scriptedRand
	halt    func()
	blocked atomic.Bool // the adversary drops all that it sends

	mu   sync.Mutex
	wire []observation
}

// An observation is what an eavesdropper sees of one packet.
type observation struct {
	at   time.Duration // from genesis
	what string
	size int
}

func (u *user) see(what string, size int) {
	u.mu.Lock()
	defer u.mu.Unlock()
	u.wire = append(u.wire, observation{time.Since(u.fixture.Net.Genesis), what, size})
}

func (u *user) run() *user {
	ctx, cancel := context.WithCancel(context.Background())
	done := make(chan struct{})
	u.halt = func() { cancel(); <-done }
	u.random.left.Store(int32(u.Status().Lines))
	defer synctest.Wait()
	go func() {
		defer close(done)
		if err := u.Run(ctx, messenger.Transport{Dial: u.dial, Listen: u.listen, TLSOnly: !u.fixture.path.datagrams}); ctx.Err() == nil {
			u.fixture.t.Errorf("the messenger stopped: %v", err)
		}
	}()
	return u
}

func (u *user) close() {
	u.halt()
	u.Close()
}

func (u *user) dial(ctx context.Context, network, address string) (net.Conn, error) {
	if u.see("dial", 0); u.blocked.Load() {
		return nil, errors.New("blocked")
	}
	conn, err := u.fixture.Dial(ctx, network, address)
	return tap{conn, u}, err
}

type tap struct {
	net.Conn
	u *user
}

func (c tap) Write(b []byte) (int, error) {
	if c.u.see("up", len(b)); c.u.blocked.Load() {
		return len(b), nil
	}
	if bytes.Contains(b, []byte(wire.EditionPath)) {
		time.Sleep(c.u.fixture.path.editionDelay)
	}
	return c.Conn.Write(b)
}

// Read takes a moment, as on a real link. Otherwise all the answers to a burst of requests
// would come at one instant, and race with the client's reaction to the first.
func (c tap) Read(b []byte) (int, error) {
	time.Sleep(time.Millisecond)
	n, err := c.Conn.Read(b)
	if n > 0 {
		c.u.see("down", n)
	}
	return n, err
}

func (c tap) Close() error {
	c.u.see("close", 0)
	return c.Conn.Close()
}

func (u *user) listen() (client.Socket, error) {
	socket, err := u.fixture.Listen()
	return socketTap{socket, u}, err
}

type socketTap struct {
	client.Socket
	u *user
}

// Send takes a moment, as on a real link. Otherwise the answers to requests that left together
// would arrive at one instant, in an order that differs from run to run.
func (s socketTap) Send(address string, datagram []byte) {
	defer time.Sleep(time.Microsecond)
	s.u.see("datagram up", len(datagram))
	if !s.u.blocked.Load() {
		s.Socket.Send(address, datagram)
	}
}

func (s socketTap) Receive(buffer []byte) (int, error) {
	n, err := s.Socket.Receive(buffer)
	if err == nil {
		s.u.see("datagram down", n)
	}
	return n, err
}

// introduce returns what each will call the other, once they have met.
func introduce(host, guest *user) (atHost, atGuest messenger.ID) {
	atHost = nt.Must(host.Invite("guest"))
	return atHost, nt.Must(guest.Join("host", nt.Must(host.Contact(atHost)).Invitation))
}

func (u *user) received(from messenger.ID) (texts []string) {
	for _, m := range u.Messages(from) {
		if !m.Mine {
			texts = append(texts, m.Text)
		}
	}
	return texts
}
