package udp

import (
	"net"
	"os"
	"os/exec"
	"syscall"
	"testing"
	"time"

	nt "github.com/harborline/deaddrop/internal/protocol/netconf/netconftest"
)

// BenchmarkTrickle is the CPU time to read and answer requests that arrive at the pace of
// one gateway's 165,000 clients. Another process sends them.
//
//	go test ./internal/server/gateway/udp -bench Trickle -benchtime 30000x
func BenchmarkTrickle(b *testing.B) {
	const perSecond, pause = 5500, 20 * time.Millisecond
	if to := os.Getenv("TRICKLE_TO"); to != "" {
		var conns []net.Conn
		for range 64 {
			conns = append(conns, nt.Must(net.Dial("udp", to)))
		}
		for k, next := 0, time.Now(); ; k++ {
			next = next.Add(time.Second / perSecond)
			for time.Now().Before(next) {
			}
			conns[k%len(conns)].Write(make([]byte, 576))
		}
	}

	sockets, local, err := Listen(b.Context(), "127.0.0.1:0", maxSockets)
	if err != nil {
		b.Fatal(err)
	}
	sender := exec.CommandContext(b.Context(), os.Args[0], "-test.run=^$", "-test.bench=Trickle")
	sender.Env = append(os.Environ(), "TRICKLE_TO="+local.String())
	if err := sender.Start(); err != nil {
		b.Fatal(err)
	}
	defer sender.Process.Kill()

	cpu := func() time.Duration {
		var usage syscall.Rusage
		syscall.Getrusage(syscall.RUSAGE_SELF, &usage)
		return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
	}
	before := cpu()
	done := make(chan struct{})
	for _, s := range sockets {
		go func() {
			in := buffers(64, 577)
			for read := 0; read < b.N/len(sockets); time.Sleep(pause) {
				n, _ := s.ReadBatch(in)
				s.WriteBatch(in[:n])
				read += n
			}
			s.Close()
			done <- struct{}{}
		}()
	}
	for range sockets {
		<-done
	}
	b.ReportMetric(float64((cpu()-before).Microseconds())/float64(b.N), "CPU-µs/request")
}
