package tcp

import (
	"bytes"
	"errors"
	"io"
	"net"
	"os"
	"strconv"
	"syscall"
	"testing"
	"time"

	nt "github.com/harborline/deaddrop/internal/protocol/netconf/netconftest"
)

// eachMode runs a test on a connection before Batch, and on one after it.
func eachMode(t *testing.T, test func(t *testing.T, c Conn, peer net.Conn)) {
	for _, mode := range []string{"plain", "batched"} {
		t.Run(mode, func(t *testing.T) {
			l := nt.Must(net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)}))
			defer l.Close()
			peer := nt.Must(net.Dial("tcp", l.Addr().String()))
			defer peer.Close()
			peer.SetDeadline(time.Now().Add(time.Minute))

			p := NewPoller(func(int, bool) int {
				time.Sleep(time.Millisecond)
				return MaxPass
			})
			defer p.Close()
			c := p.Wrap(nt.Must(l.AcceptTCP()))
			defer c.Close()
			if mode == "batched" {
				c.Batch()
				if c.(*conn).ready == nil {
					t.Fatal("the connection was not batched")
				}
			}
			c.SetDeadline(time.Now().Add(time.Minute))
			test(t, c, peer)
		})
	}
}

// There is more to write than the kernel holds.
func TestBytesPassBothWaysUntilTheEnd(t *testing.T) {
	eachMode(t, func(t *testing.T, c Conn, peer net.Conn) {
		sent := bytes.Repeat([]byte("0123456789"), 40_000)
		go func() {
			peer.Write(sent)
			peer.(*net.TCPConn).CloseWrite()
		}()
		if got, err := io.ReadAll(c); err != nil || !bytes.Equal(got, sent) {
			t.Fatalf("read %d bytes, %v", len(got), err)
		}

		go c.Write(sent)
		got := make([]byte, len(sent))
		if _, err := io.ReadFull(peer, got); err != nil || !bytes.Equal(got, sent) {
			t.Errorf("the peer read other bytes, or %v", err)
		}
	})
}

func TestDeadlinesAndCloseEndAWait(t *testing.T) {
	eachMode(t, func(t *testing.T, c Conn, peer net.Conn) {
		c.SetDeadline(time.Now().Add(50 * time.Millisecond))
		if _, err := c.Read(make([]byte, 1)); !errors.Is(err, os.ErrDeadlineExceeded) {
			t.Errorf("a read ended with %v", err)
		}
		if _, err := c.Write(make([]byte, 64<<20)); !errors.Is(err, os.ErrDeadlineExceeded) {
			t.Errorf("a write ended with %v", err)
		}

		c.SetDeadline(time.Time{})
		time.AfterFunc(10*time.Millisecond, func() { c.Close() })
		if _, err := c.Read(make([]byte, 1)); !errors.Is(err, net.ErrClosed) {
			t.Errorf("after Close a read ended with %v", err)
		}
	})
}

// After an ordinary close the kernel would keep the bytes, and go on offering them to the peer.
func TestCloseDiscardsWhatThePeerHasNotRead(t *testing.T) {
	eachMode(t, func(t *testing.T, c Conn, peer net.Conn) {
		c.SetWriteDeadline(time.Now().Add(50 * time.Millisecond))
		c.Write(make([]byte, 64<<20))
		c.Close()
		if _, err := io.Copy(io.Discard, peer); !errors.Is(err, syscall.ECONNRESET) {
			t.Errorf("the peer's connection ended with %v", err)
		}
	})
}

func TestHasRoomOnlyWhileAWriteWouldNotWait(t *testing.T) {
	eachMode(t, func(t *testing.T, c Conn, _ net.Conn) {
		if batched := c.(*conn).ready != nil; c.HasRoom() != batched {
			t.Errorf("HasRoom is %v for an empty socket", !batched)
		}
		c.SetWriteDeadline(time.Now()) // a write that waited would fail
		for c.HasRoom() {
			nt.Must(c.Write(make([]byte, 1300)))
		}
	})
}

// crypto/tls answers a KeyUpdate message during a Read, and holds its lock for writing meanwhile. A peer
// can make that write wait, and then empty the socket. Another write would then wait for the lock.
func TestHasNoRoomWhileAnotherWriteWaits(t *testing.T) {
	eachMode(t, func(t *testing.T, c Conn, peer net.Conn) {
		c.SetWriteDeadline(time.Now().Add(50 * time.Millisecond))
		c.Write(make([]byte, 64<<20)) // this fills the socket

		c.SetWriteDeadline(time.Time{})
		go c.Write(make([]byte, 1))
		time.Sleep(10 * time.Millisecond)
		go io.Copy(io.Discard, peer)
		for range 50 {
			if c.HasRoom() {
				t.Fatal("HasRoom is true")
			}
			time.Sleep(time.Millisecond)
		}
	})
}

func TestAgeIsALowerBound(t *testing.T) {
	eachMode(t, func(t *testing.T, c Conn, peer net.Conn) {
		sent := time.Now()
		peer.Write([]byte{1})
		nt.Must(c.Read(make([]byte, 1)))
		time.Sleep(100 * time.Millisecond)
		if age := c.Age(); age < 50*time.Millisecond || age > time.Since(sent) {
			t.Errorf("input that came %v ago has an age of %v", time.Since(sent), age)
		}
	})
}

// Batch copies the descriptor, and the garbage collector would never close that copy.
func TestCloseLeavesNoDescriptor(t *testing.T) {
	eachMode(t, func(t *testing.T, c Conn, _ net.Conn) {
		var socket string
		c.(*conn).control(func(fd int) { socket = nt.Must(os.Readlink("/proc/self/fd/" + strconv.Itoa(fd))) })
		c.Close()

		for _, entry := range nt.Must(os.ReadDir("/proc/self/fd")) {
			if target, _ := os.Readlink("/proc/self/fd/" + entry.Name()); target == socket {
				t.Errorf("descriptor %s is still open", entry.Name())
			}
		}
	})
}

// The peer's first bytes are still unread, as a ClientHello is when a connection is accepted.
func TestAPeerThatHasHungUpIsNoticedBeforeAnyRead(t *testing.T) {
	eachMode(t, func(t *testing.T, c Conn, peer net.Conn) {
		peer.Write([]byte("hello"))
		if c.HungUp() {
			t.Fatal("a peer that is waiting counts as gone")
		}

		peer.Close()
		for start := time.Now(); !c.HungUp(); time.Sleep(time.Millisecond) {
			if time.Since(start) > time.Minute {
				t.Fatal("the peer still counts as waiting")
			}
		}
	})
}

// A gateway closes a connection whose read times out. That must not be because its own poller is behind.
func TestAReadDoesNotTimeOutWhileInputWaitsForThePoller(t *testing.T) {
	l := nt.Must(net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)}))
	defer l.Close()
	peer := nt.Must(net.Dial("tcp", l.Addr().String()))
	defer peer.Close()

	stuck := make(chan struct{})
	p := NewPoller(func(int, bool) int {
		close(stuck)
		<-t.Context().Done()
		return MaxPass
	})
	defer p.Close()
	c := p.Wrap(nt.Must(l.AcceptTCP()))
	defer c.Close()
	c.Batch()
	peer.Write([]byte{1})
	<-stuck
	c.Read(make([]byte, 1))

	c.SetReadDeadline(time.Now().Add(2 * time.Second))
	time.AfterFunc(50*time.Millisecond, func() { peer.Write([]byte{2}) })
	if _, err := c.Read(make([]byte, 1)); err != nil {
		t.Error(err)
	}
}
