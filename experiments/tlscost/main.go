// Command tlscost measures a server's CPU time and memory for each TLS client. It starts
// its clients in a second process. In a round, each client sends 267 bytes at its own
// time and is answered with 156 at once; at the end all are sent 540.
package main

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"crypto/tls"
	"crypto/x509"
	"flag"
	"fmt"
	"io"
	"net"
	"os"
	"os/exec"
	"reflect"
	"runtime"
	"runtime/debug"
	"runtime/pprof"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/harborline/deaddrop/internal/connlimit"
	"github.com/harborline/deaddrop/internal/server/gateway/eventloop"
)

var (
	design   = flag.String("design", "loop", "loop, goroutines, or fallback (the loop's own goroutines)")
	clients  = flag.Int("clients", 15000, "")
	rounds   = flag.Int("rounds", 2, "")
	period   = flag.Duration("period", 10*time.Second, "")
	delay    = flag.Duration("delay", 0, "the loop's BatchDelay")
	cores    = flag.String("client-cores", "2,3", "")
	heapFile = flag.String("heap", "", "file for a heap profile")
	trim     = flag.Bool("trim", false, "drop the buffers that crypto/tls keeps from the handshake")
	dial     = flag.String("dial", "", "be the clients of this address")

	accepted, outcome = make([]byte, 156), make([]byte, 540)
	uploads           atomic.Int64
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func main() {
	flag.Parse()
	key := ed25519.NewKeyFromSeed(make([]byte, 32))
	template := &x509.Certificate{DNSNames: []string{"gateway"}, NotAfter: time.Unix(4e9, 0)}
	der := must(x509.CreateCertificate(strings.NewReader(strings.Repeat("x", 99)), template, template, key.Public(), key))
	if *dial != "" {
		roots := x509.NewCertPool()
		roots.AddCert(must(x509.ParseCertificate(der)))
		runClients(&tls.Config{RootCAs: roots, ServerName: "gateway"})
		return
	}
	if *heapFile != "" {
		runtime.MemProfileRate = 16 << 10
	}

	server := connlimit.NewPublicServer(&tls.Config{Certificates: []tls.Certificate{{Certificate: [][]byte{der}, PrivateKey: key}}})
	listener := must((&net.ListenConfig{KeepAlive: -1}).Listen(context.Background(), "tcp", "127.0.0.1:0"))
	child := exec.Command("taskset", append([]string{"-c", *cores, os.Args[0], "-dial", listener.Addr().String()}, os.Args[1:]...)...)
	child.Stderr = os.Stderr
	child.Env = []string{"GOGC=200"}
	begin := must(child.StdinPipe())
	must(0, child.Start())

	base, began := resident(), cpu()
	loop := eventloop.New(eventloop.Config{BatchDelay: *delay})
	senders := make([]func([]byte), *clients)
	var connected sync.WaitGroup
	for i := range senders {
		raw := must(listener.Accept())
		connected.Add(1)
		go func() {
			raw.SetDeadline(time.Now().Add(10 * time.Second))
			if *design == "goroutines" {
				c := &goroutineConn{stream: must(server.Handshake(raw))}
				senders[i] = c.send
				connected.Done()
				go c.read()
				return
			}
			if *design == "fallback" {
				raw = struct{ net.Conn }{raw}
			}
			c := loop.Wrap(raw)
			stream := must(server.Handshake(c.Socket()))
			if *trim {
				dropBuffers(stream.Conn)
			}
			c.Start(stream, &handler{conn: c})
			senders[i] = c.Send
			connected.Done()
		}()
	}
	connected.Wait()
	n := float64(*clients)
	fmt.Printf("%s trim=%v delay=%v period=%v GOGC=%s: handshake %.0f µs, RSS then %.1f KB; µs per round (upload+reply):", *design, *trim, *delay, *period, os.Getenv("GOGC"), (cpu()-began)/n, (resident()-base)/n)

	for round := 1; round <= *rounds; round++ {
		began = cpu()
		begin.Write([]byte{0})
		time.Sleep(*period)
		for uploads.Load() < int64(round**clients) {
			time.Sleep(10 * time.Millisecond)
		}
		middle := cpu()
		for _, send := range senders {
			send(outcome)
		}
		time.Sleep(500 * time.Millisecond)
		fmt.Printf(" %.1f+%.1f", (middle-began)/n, (cpu()-middle)/n)
	}

	rss := resident()
	began = cpu()
	runtime.GC()
	collection := cpu() - began
	debug.FreeOSMemory()
	var m runtime.MemStats
	runtime.ReadMemStats(&m)
	fmt.Printf("; RSS %.1f KB; one GC %.1f µs; then RSS %.1f, live heap %.1f, spans %.1f, stacks %.1f KB\n", (rss-base)/n, collection/n, (resident()-base)/n, float64(m.HeapAlloc)/n/1e3, float64(m.HeapInuse)/n/1e3, float64(m.StackInuse)/n/1e3)
	if *heapFile != "" {
		pprof.WriteHeapProfile(must(os.Create(*heapFile)))
	}
	begin.Close()
	must(0, child.Wait())
	runtime.KeepAlive(senders)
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

type handler struct {
	conn *eventloop.Conn
	got  int
}

func (h *handler) Closed(error) {}

func (h *handler) Receive(b []byte, _ time.Duration) {
	for h.got += len(b); h.got >= 267; h.got -= 267 {
		h.conn.SetDeadline(time.Now().Add(2 * time.Minute))
		h.conn.Send(accepted)
		uploads.Add(1)
	}
}

// A goroutineConn does what the gateway did: one goroutine reads, and each write gets another.
type goroutineConn struct {
	stream  net.Conn
	mu      sync.Mutex
	outbox  []byte
	writing chan struct{}
}

func (c *goroutineConn) read() {
	for {
		c.stream.SetReadDeadline(time.Now().Add(2 * time.Minute))
		if _, err := io.ReadFull(c.stream, make([]byte, 267)); err != nil {
			return
		}
		c.send(accepted)
		uploads.Add(1)
	}
}

func (c *goroutineConn) send(b []byte) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.outbox = append(c.outbox, b...)
	if c.writing == nil {
		c.writing = make(chan struct{})
		go c.write()
	}
}

func (c *goroutineConn) write() {
	c.mu.Lock()
	defer c.mu.Unlock()
	for len(c.outbox) > 0 {
		out := c.outbox
		c.outbox = nil
		c.mu.Unlock()
		c.stream.SetWriteDeadline(time.Now().Add(10 * time.Second))
		c.stream.Write(out)
		c.mu.Lock()
	}
	close(c.writing)
	c.writing = nil
}

func runClients(config *tls.Config) {
	conns := make([]net.Conn, *clients)
	var dialing, reading sync.WaitGroup
	for worker := range 16 {
		dialing.Go(func() {
			dialer := net.Dialer{KeepAlive: -1}
			for i := worker; i < len(conns); i += 16 {
				address := *dial
				dialer.LocalAddr = &net.TCPAddr{IP: net.IPv4(127, 0, byte(os.Getpid()), byte(2+worker))}
				c := must(connlimit.Client(context.Background(), must(dialer.Dial("tcp", address)), config))
				conns[i] = c
				reading.Go(func() { must(io.ReadFull(c, make([]byte, *rounds*(156+540)))) })
			}
		})
	}
	dialing.Wait()

	upload := make([]byte, 267)
	for range *rounds {
		must(os.Stdin.Read(make([]byte, 1)))
		began := time.Now()
		for i, c := range conns {
			time.Sleep(time.Until(began.Add(*period * time.Duration(i) / time.Duration(len(conns)))))
			must(c.Write(upload))
		}
	}
	reading.Wait()
	io.Copy(io.Discard, os.Stdin)
}

// dropBuffers overwrites private fields of crypto/tls.
func dropBuffers(c *tls.Conn) {
	for _, name := range []string{"rawInput", "hand"} {
		b := (*bytes.Buffer)(reflect.ValueOf(c).Elem().FieldByName(name).Addr().UnsafePointer())
		if b.Len() == 0 {
			*b = bytes.Buffer{}
		}
	}
}
