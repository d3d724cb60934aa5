// Command quic measures what a quic-go server spends on each client. It starts its
// clients in a second process. In a round, each client sends 267 bytes at its own time
// and is answered with 156 at once; at the end all are sent 540.
//
// There are no keep-alives and no path MTU probes, which favours QUIC. Acknowledgements
// are quic-go's own, and are counted in the CPU time and the bytes.
package main

import (
	"context"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"flag"
	"fmt"
	"io"
	"net"
	"os"
	"os/exec"
	"runtime"
	"runtime/debug"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/quic-go/quic-go"
)

var (
	streams = flag.Bool("streams", false, "use one long-lived stream in place of datagrams")
	clients = flag.Int("clients", 5000, "")
	rounds  = flag.Int("rounds", 2, "")
	period  = flag.Duration("period", 10*time.Second, "")
	cores   = flag.String("client-cores", "2,3", "")
	dial    = flag.String("dial", "", "be the clients of this address")

	ctx    = context.Background()
	config = &quic.Config{EnableDatagrams: true, MaxIdleTimeout: 5 * time.Minute, DisablePathMTUDiscovery: true, MaxIncomingStreams: 1, MaxIncomingUniStreams: -1}
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

// A link sends and receives whole messages, in datagrams or on a stream.
type link struct {
	conn   *quic.Conn
	stream *quic.Stream
}

func (l *link) send(size int) {
	if *streams {
		l.stream.Write(make([]byte, size))
	} else {
		l.conn.SendDatagram(make([]byte, size))
	}
}

func (l *link) receive(size int) (err error) {
	if *streams {
		_, err = io.ReadFull(l.stream, make([]byte, size))
	} else {
		_, err = l.conn.ReceiveDatagram(ctx)
	}
	return err
}

func main() {
	flag.Parse()
	if *dial != "" {
		runClients()
		return
	}

	key := ed25519.NewKeyFromSeed(make([]byte, 32))
	template := &x509.Certificate{DNSNames: []string{"gateway"}, NotAfter: time.Unix(4e9, 0)}
	der := must(x509.CreateCertificate(rand.Reader, template, template, key.Public(), key))
	secure := &tls.Config{Certificates: []tls.Certificate{{Certificate: [][]byte{der}, PrivateKey: key}}, NextProtos: []string{"x"}, SessionTicketsDisabled: true}
	listener := must(quic.ListenAddr("127.0.0.1:0", secure, config))
	child := exec.Command("taskset", append([]string{"-c", *cores, os.Args[0], "-dial", listener.Addr().String()}, os.Args[1:]...)...)
	child.Stderr = os.Stderr
	begin := must(child.StdinPipe())
	must(0, child.Start())

	base, began := resident(), cpu()
	links := make([]*link, *clients)
	var uploads atomic.Int64
	var connected sync.WaitGroup
	for i := range links {
		l := &link{conn: must(listener.Accept(ctx))}
		links[i] = l
		connected.Add(1)
		go func() {
			if *streams {
				l.stream = must(l.conn.AcceptStream(ctx))
				l.receive(1)
			}
			connected.Done()
			for l.receive(267) == nil {
				l.send(156)
				uploads.Add(1)
			}
		}()
	}
	connected.Wait()
	time.Sleep(time.Second)
	n := float64(*clients)
	fmt.Printf("streams=%v clients=%d period=%v: handshake %.0f µs, %v\n", *streams, *clients, *period, (cpu()-began)/n, trafficOf(links))

	for range *rounds {
		before := trafficOf(links)
		began = cpu()
		begin.Write([]byte{0})
		time.Sleep(*period + 200*time.Millisecond)
		middle := cpu()
		for i, l := range links {
			l.send(540)
			if i%50 == 49 { // a single burst would overflow the socket buffers with acknowledgements
				time.Sleep(5 * time.Millisecond)
			}
		}
		time.Sleep(time.Second)
		spent := cpu() - middle
		after := trafficOf(links)
		for i := range after {
			after[i] -= before[i]
		}
		fmt.Printf("  round: %.1f+%.1f µs, %v, %d uploads so far\n", (middle-began)/n, spent/n, after, uploads.Load())
	}

	rss := resident()
	began = cpu()
	runtime.GC()
	collection := cpu() - began
	debug.FreeOSMemory()
	var m runtime.MemStats
	runtime.ReadMemStats(&m)
	fmt.Printf("  RSS %.1f KB; one GC %.1f µs; then RSS %.1f, live heap %.1f, stacks %.1f KB; %.1f goroutines\n", (rss-base)/n, collection/n, (resident()-base)/n, float64(m.HeapAlloc)/n/1e3, float64(m.StackInuse)/n/1e3, float64(runtime.NumGoroutine())/n)
	begin.Close()
	must(0, child.Wait())
}

// traffic is packets and UDP payload bytes for each client: up, then down.
type traffic [4]float64

func (t traffic) String() string {
	return fmt.Sprintf("up %.2f packets %.0f bytes, down %.2f packets %.0f bytes", t[0], t[1], t[2], t[3])
}

func trafficOf(links []*link) (t traffic) {
	for _, l := range links {
		s := l.conn.ConnectionStats()
		for i, v := range []uint64{s.PacketsReceived, s.BytesReceived, s.PacketsSent, s.BytesSent} {
			t[i] += float64(v) / float64(len(links))
		}
	}
	return t
}

func runClients() {
	address := must(net.ResolveUDPAddr("udp", *dial))
	links := make([]*link, *clients)
	var replies atomic.Int64
	var dialing sync.WaitGroup
	for worker := range 16 {
		dialing.Go(func() {
			transport := &quic.Transport{Conn: must(net.ListenUDP("udp", &net.UDPAddr{IP: address.IP}))}
			for i := worker; i < len(links); i += 16 {
				l := &link{conn: must(transport.Dial(ctx, address, &tls.Config{InsecureSkipVerify: true, NextProtos: []string{"x"}}, config))}
				links[i] = l
				if *streams {
					l.stream = must(l.conn.OpenStream())
					l.send(1)
				}
				go func() {
					for l.receive(156) == nil && l.receive(540) == nil {
						replies.Add(1)
					}
				}()
			}
		})
	}
	dialing.Wait()

	for range *rounds {
		must(os.Stdin.Read(make([]byte, 1)))
		began := time.Now()
		for i, l := range links {
			time.Sleep(time.Until(began.Add(*period * time.Duration(i) / time.Duration(len(links)))))
			l.send(267)
		}
	}
	io.Copy(io.Discard, os.Stdin)
	fmt.Fprintf(os.Stderr, "  %d of %d exchanges completed\n", replies.Load(), *rounds**clients)
}

// cpu is in microseconds.
func cpu() float64 {
	var u syscall.Rusage
	syscall.Getrusage(syscall.RUSAGE_SELF, &u)
	return float64(u.Utime.Nano()+u.Stime.Nano()) / 1e3
}

// resident is in units of 1,000 bytes.
func resident() float64 {
	var size, pages float64
	fmt.Sscan(string(must(os.ReadFile("/proc/self/statm"))), &size, &pages)
	return pages * 4.096
}
