package tcp

import (
	"bytes"
	"crypto/rand"
	"io"
	"net"
	"os"
	"runtime"
	"testing"
	"time"

	nt "github.com/harborline/deaddrop/internal/protocol/netconf/netconftest"
)

// A pair is a Socket, and the ordinary connection at its other end.
type pair struct {
	Socket
	poller *Poller
	peer   net.Conn
	ready  chan struct{}
}

// withPairs runs a test on this system's own kind of Socket, and on the portable one.
func withPairs(t *testing.T, test func(*testing.T, *pair)) {
	for _, kind := range []string{"native", "portable"} {
		t.Run(kind, func(t *testing.T) {
			l := nt.Must(net.Listen("tcp", "127.0.0.1:0"))
			defer l.Close()
			p := &pair{poller: new(Poller), peer: nt.Must(net.Dial("tcp", l.Addr().String())), ready: make(chan struct{}, 1<<16)}
			defer p.poller.Close()
			defer p.peer.Close()

			conn := nt.Must(l.Accept())
			TuneForMessages(conn)
			if kind == "portable" {
				conn = struct{ net.Conn }{conn}
			}
			p.Socket = p.poller.Adopt(conn, func() { p.ready <- struct{}{} })
			defer p.Close()
			test(t, p)
		})
	}
}

// Read waits, as a caller would: it reads again only after it has been told to.
func (p *pair) Read(b []byte) (int, error) {
	for {
		if n, err := p.Socket.Read(b); err != ErrNoInput {
			return n, err
		}
		for len(p.ready) == 0 {
			time.Sleep(time.Millisecond)
			p.poller.Poll()
		}
		<-p.ready
	}
}

// The end may arrive together with the last bytes, and then causes no event of its own.
func TestBytesArriveUntilTheEnd(t *testing.T) {
	for _, size := range []int{10, 1 << 16} {
		withPairs(t, func(t *testing.T, p *pair) {
			want := make([]byte, size)
			rand.Read(want)
			go func() {
				p.peer.Write(want)
				p.peer.Close()
			}()
			if got, err := io.ReadAll(p); err != nil || !bytes.Equal(got, want) {
				t.Errorf("got %d bytes of %d, and the error %v", len(got), size, err)
			}
		})
	}
}

func TestAPeerThatReadsGetsEverything(t *testing.T) {
	withPairs(t, func(t *testing.T, p *pair) {
		want, got := make([]byte, 400), make([]byte, 400)
		for k := range 1000 {
			rand.Read(want)
			nt.Must(p.Write(want))
			if _, err := io.ReadFull(p.peer, got); err != nil || !bytes.Equal(got, want) {
				t.Fatalf("message %d: %v", k, err)
			}
		}
	})
}

// After an ordinary close the kernel would keep the bytes, and go on offering them to the peer.
func TestAPeerThatDoesNotReadMakesNoWriteWaitAndPinsNothing(t *testing.T) {
	withPairs(t, func(t *testing.T, p *pair) {
		for written, err := 0, error(nil); err == nil; written += 400 {
			if _, err = p.Write(make([]byte, 400)); written > 16<<20 {
				t.Fatal("writes never fail")
			}
		}
		p.Close()
		if _, err := io.Copy(io.Discard, p.peer); err == nil {
			t.Error("the connection was not reset")
		}
	})
}

func TestAgeIsALowerBound(t *testing.T) {
	withPairs(t, func(t *testing.T, p *pair) {
		time.Sleep(50 * time.Millisecond)
		sent := time.Now()
		p.peer.Write([]byte{1})
		nt.Must(p.Read(make([]byte, 2)))
		time.Sleep(50 * time.Millisecond)
		if age := p.Age(); age < 25*time.Millisecond || age > time.Since(sent) {
			t.Errorf("the age is %v, after %v", age, time.Since(sent))
		}
	})
}

// Adopt copies the descriptor, and the garbage collector would never close that copy.
func TestCloseLeavesNoDescriptor(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("descriptors are copied only on Linux")
	}
	count := func() int { return len(nt.Must(os.ReadDir("/proc/self/fd"))) }
	withPairs(t, func(*testing.T, *pair) {}) // Go's own poller keeps some
	before := count()
	withPairs(t, func(t *testing.T, p *pair) {
		p.Close()
		if _, err := p.Write([]byte{1}); err == nil || p.poller.Poll() {
			t.Errorf("a closed socket is still watched, or gave the error %v", err)
		}
	})
	if after := count(); after > before {
		t.Errorf("there were %d descriptors, and are %d", before, after)
	}
}

// Otherwise a client could hold up the pace of everybody's outcomes by not reading its own.
func TestWhatOnlyWaitsForThePeerIsNotQueued(t *testing.T) {
	withPairs(t, func(t *testing.T, p *pair) {
		for message := make([]byte, 1000); ; {
			if _, err := p.Write(message); err != nil {
				break
			}
		}
		for began := time.Now(); p.IsQueued(); time.Sleep(time.Millisecond) {
			if time.Since(began) > time.Minute {
				t.Fatal("the socket still counts as queued")
			}
		}
	})
}
