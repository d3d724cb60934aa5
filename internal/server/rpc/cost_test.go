//go:build unix

package rpc

import (
	"context"
	"errors"
	"fmt"
	"io"
	"runtime"
	"slices"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/harborline/deaddrop/internal/host/connlimit"
	"github.com/harborline/deaddrop/internal/protocol/netconf"
	nt "github.com/harborline/deaddrop/internal/protocol/netconf/netconftest"
)

// These benchmarks report the processor time of both ends together, over TLS on loopback.
// journal/framed-calls.md has their results.

// answerSizes are those of a ping, of a cell with 100 and with 30 machines, and of a piece between positions.
var answerSizes = []int{0, 64 << 10, 1 << 20, 16 << 20}

var zeros = make([]byte, 16<<20)

func measureCPU(b *testing.B, operation func() error) {
	used := func() int64 {
		var usage syscall.Rusage
		syscall.Getrusage(syscall.RUSAGE_SELF, &usage)
		return usage.Utime.Nano() + usage.Stime.Nano()
	}
	before := used()
	for b.Loop() {
		if err := operation(); err != nil {
			b.Fatal(err)
		}
	}
	b.ReportMetric(float64(used()-before)/1e3/float64(b.N), "cpu-µs/op")
}

// serveZeros returns a peer, and a channel that is told when a call begins to wait there.
func serveZeros(b *testing.B) (*tlsPeer, chan struct{}) {
	waiting := make(chan struct{}, 1)
	mux := NewMux(1)
	mux.Handle("/zeros/{bytes}", 0, func(_ context.Context, req Request) ([]byte, error) {
		return zeros[:req.Args[0]], nil
	}, Group{1, netconf.Worker})
	mux.Handle("/wait", 0, func(ctx context.Context, _ Request) ([]byte, error) {
		waiting <- struct{}{}
		<-ctx.Done()
		return nil, ctx.Err()
	}, Group{1, netconf.Worker})

	peer := listenAsWorker0(b)
	peer.serve(b, mux)
	return peer, waiting
}

func forZeros(size int) Call {
	return Call{To: worker0, Path: fmt.Sprint("/zeros/", size), Limit: size}
}

func BenchmarkAnswer(b *testing.B) {
	peer, _ := serveZeros(b)
	client := Connect(peer.worker(1))
	for _, size := range answerSizes {
		b.Run(fmt.Sprint(size), func(b *testing.B) {
			measureCPU(b, func() error {
				_, err := client.Do(b.Context(), forZeros(size))
				return err
			})
		})
	}
}

// BenchmarkAnswersOnBusyCores fetches several pieces at once while every core computes, as it does in a
// round. Only its wall time means something.
func BenchmarkAnswersOnBusyCores(b *testing.B) {
	peer, _ := serveZeros(b)
	client := Connect(peer.worker(1))
	for range runtime.GOMAXPROCS(0) {
		go func() {
			for b.Context().Err() == nil {
				for began := time.Now(); time.Since(began) < time.Millisecond/2; {
				}
				runtime.Gosched()
			}
		}()
	}

	for _, size := range answerSizes {
		b.Run(fmt.Sprint(size), func(b *testing.B) {
			for b.Loop() {
				_, errs := client.BroadcastAll(b.Context(), slices.Repeat([]Call{forZeros(size)}, 5))
				if err := errors.Join(errs...); err != nil {
					b.Fatal(err)
				}
			}
		})
	}
}

func BenchmarkCancelledCall(b *testing.B) {
	peer, waiting := serveZeros(b)
	client := Connect(peer.worker(1))
	measureCPU(b, func() error {
		ctx, cancel := context.WithCancel(b.Context())
		var call sync.WaitGroup
		call.Go(func() { client.Do(ctx, Call{To: worker0, Path: "/wait"}) })
		<-waiting
		cancel()
		call.Wait()
		return nil
	})
}

// BenchmarkConnection also reports the memory of both ends, once the connection has carried one answer.
func BenchmarkConnection(b *testing.B) {
	inUse := func() float64 {
		var stats runtime.MemStats
		runtime.GC()
		runtime.GC() // the second empties the pools
		runtime.ReadMemStats(&stats)
		return float64(stats.HeapAlloc + stats.StackInuse)
	}

	for _, size := range answerSizes[:3] {
		b.Run(fmt.Sprint(size), func(b *testing.B) {
			peer, _ := serveZeros(b)
			caller := peer.worker(1)
			before := inUse()
			measureCPU(b, func() error {
				_, err := Connect(caller).Do(b.Context(), forZeros(size))
				return err
			})
			b.ReportMetric((inUse()-before)/1e3/float64(b.N), "kB/connection")
		})
	}
}

// BenchmarkBareTLS is the least that any protocol inside TLS could cost.
func BenchmarkBareTLS(b *testing.B) {
	peer := listenAsWorker0(b)
	go func() {
		secure := peer.net.ListenTLS(peer.worker(1).TLS)
		secure.DynamicRecordSizingDisabled = true
		conn := nt.Must(connlimit.NewServer(secure).Handshake(nt.Must(peer.listener.Accept())))
		defer conn.Close()
		for choice := make([]byte, 1); ; {
			if _, err := conn.Read(choice); err != nil {
				return
			}
			conn.Write(zeros[:max(answerSizes[choice[0]], 1)])
		}
	}()
	conn := nt.Must(Dial(b.Context(), peer.worker(1), worker0, peer.listener.Addr().String()))
	defer conn.Close()

	for choice, size := range answerSizes {
		b.Run(fmt.Sprint(size), func(b *testing.B) {
			measureCPU(b, func() error {
				conn.Write([]byte{byte(choice)})
				_, err := io.ReadFull(conn, make([]byte, max(size, 1)))
				return err
			})
		})
	}
}
