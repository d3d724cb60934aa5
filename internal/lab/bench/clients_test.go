//go:build cluster

package bench_test

import (
	"context"
	"fmt"
	"math"
	"path/filepath"
	"testing"
	"time"

	"github.com/harborline/deaddrop/internal/lab/bench"
	"github.com/harborline/deaddrop/internal/lab/check"
	"github.com/harborline/deaddrop/internal/lab/testnet"
	"github.com/harborline/deaddrop/internal/lab/workload"
	"github.com/harborline/deaddrop/internal/protocol/netconf"
	nt "github.com/harborline/deaddrop/internal/protocol/netconf/netconftest"
	"github.com/harborline/deaddrop/internal/protocol/wire"
)

// The clients whose tickets the generator issued are compared with the others in the same run.
func TestClientsWithIssuedTicketsBehaveAsTheOthers(t *testing.T) {
	w := loadWorkload(t, "testdata/issued.toml", mostlyDatagrams)
	dir := t.TempDir()
	b := nt.Must(bench.New(w, testnet.Path(t, testnet.Lab), dir))
	var first uint64
	b.Meanwhile = func(_ context.Context, measured uint64) error { first = measured; return nil }
	r := nt.Must(b.Run(t.Context(), t.Output()))
	t.Log("\n", r)
	wantNoViolations(t, r)
	wantAllInformed(t, r)
	wantAllCommitted(t, r)
	if r.FaultsInjected != len(w.Faults) {
		t.Errorf("%d of %d faults were injected: %q", r.FaultsInjected, len(w.Faults), r.NotRun)
	}
	if math.Abs(r.RealShare-w.RealHandshakes) > 0.01 {
		t.Errorf("a share of %.3f made a real handshake", r.RealShare)
	}

	for round := first - 1; round < first+uint64(w.Rounds); round++ {
		for name, byClient := range traits(t, filepath.Join(dir, "record"), w.Clients, round, b.Cluster.Net.Deadline(round)) {
			var genuine, issued sample
			for client, value := range byClient {
				if workload.InSample(client, w.RealHandshakes) {
					genuine.add(value)
				} else {
					issued.add(value)
				}
			}

			// With about a hundred comparisons, chance fails one in fewer than one run of 100,000.
			if math.Abs(genuine.mean()-issued.mean()) > 5.5*math.Hypot(genuine.standardError(), issued.standardError()) {
				t.Errorf("round %d, %s: %.4f after a handshake, and %.4f with an issued ticket", round+1-first, name, genuine.mean(), issued.mean())
			}
		}
	}
}

// traits returns figures of what each client sent and got in a round, and when.
func traits(t *testing.T, record string, clients int, round uint64, deadline time.Time) map[string][]float64 {
	all := map[string][]float64{}
	names := map[check.Kind]string{check.Uploaded: "uploads", check.Claimed: "claims", check.Accepted: "receipts", check.Outcome: "outcomes"}
	due := make([]int64, clients)
	for e, err := range check.Dir(record)(round) {
		if err != nil {
			t.Fatal(err)
		}
		trait := func(name ...any) *float64 {
			key := fmt.Sprint(name...)
			if all[key] == nil {
				all[key] = make([]float64, clients)
			}
			return &all[key][e.Client]
		}

		from := deadline.UnixNano()
		switch e.Kind {
		case check.Built:
			due[e.Client] = e.At
		case check.Uploaded:
			from = due[e.Client]
			*trait("requests to gateway ", e.Gateway)++
		case check.Claimed:
			*trait("requests to gateway ", e.Gateway)++
		case check.Delivered:
			*trait(e.Status)++
		}
		if name := names[e.Kind]; name != "" {
			*trait(name)++
			*trait("seconds until the last of its ", name) = time.Duration(e.At - from).Seconds()
		}
	}
	if len(all) == 0 {
		t.Fatalf("round %d has no record", round)
	}
	return all
}

type sample struct{ n, sum, squares float64 }

func (s *sample) add(x float64) {
	s.n++
	s.sum += x
	s.squares += x * x
}

func (s sample) mean() float64 { return s.sum / s.n }

func (s sample) standardError() float64 {
	return math.Sqrt(max(s.squares/s.n-s.mean()*s.mean(), 0) / s.n)
}

func shortRun() workload.Workload {
	w := workload.Default()
	w.Clients = 300
	w.Rounds = 2
	return w
}

// An issued ticket would make a client wait for datagrams that a handshake would have shown to be lost.
func TestClientsWhoseDatagramsAreLostUseTLS(t *testing.T) {
	w := shortRun()
	w.TLSShare = 0
	w.RealHandshakes = 0.01
	w.ClientsLink.Loss = 1
	r := play(t, w)
	wantNoViolations(t, r)
	if r.RepliesChecked != w.Clients*w.Rounds || r.RealShare < 1 {
		t.Error("every client must get its replies over TLS, and none may have an issued ticket")
	}
}

func TestClientBytesAreThoseOfTheProtocol(t *testing.T) {
	const udpHeaders, tcpHeaders = 28, 52
	hedge := wire.ShortDatagram + wire.OutcomeSize + 2*udpHeaders
	datagram := wire.LongDatagram4 + wire.AnswerSize + wire.OutcomeSize + 3*udpHeaders + hedge
	tls := wire.LongSize + wire.AnswerSize + wire.OutcomeSize + 3*(wire.PrefixSize+tcpHeaders)

	w := shortRun()
	w.Period = 10 * time.Second
	w.Rounds = 1 // so that counting the warm-up or the handshakes too would at least double a figure
	dir := t.ArtifactDir()
	b := nt.Must(bench.New(w, testnet.Path(t, testnet.Lab), dir))
	var round uint64
	b.Meanwhile = func(_ context.Context, measured uint64) error { round = measured; return nil }
	r := nt.Must(b.Run(t.Context(), t.Output()))
	t.Log("\n", r)
	got := r.Bytes
	spared := sparedTheHedge(check.Dir(filepath.Join(dir, "record")), b.Cluster.Net, round)
	least := datagram - int(math.Ceil(spared*float64(hedge)))

	// A slow round adds claims. Over TLS there are also records' headers, and acknowledgements.
	if int(got.Datagram) < least || int(got.Datagram) >= 2*least {
		t.Errorf("a datagram client used %d bytes, and a calm round takes %d when a share of %.3f needs no hedged claim", got.Datagram, least, spared)
	}
	if int(got.TLS) < tls || int(got.TLS) > 3*tls {
		t.Errorf("a TLS client used %d bytes, and its three segments with data take %d", got.TLS, tls)
	}
	t.Logf("the protocol takes %d bytes by datagram, and at least %d over TLS", datagram, tls)
}

// sparedTheHedge returns the share of the honest datagram clients that sent no claim, and whose reply may have come before
// their hedged claim was due. That is due by half of the time that the round before took. Its gateway takes
// that time a little after the client and rounds it, so this allows two thirds. Between rounds of like speed, the share is zero.
func sparedTheHedge(record check.Record, n *netconf.Network, round uint64) float64 {
	var before time.Duration
	for e, err := range record(round - 1) {
		if nt.Must(e, err).Kind == check.Outcome {
			before = max(before, time.Unix(0, e.At).Sub(n.Deadline(round-1)))
		}
	}
	due := n.Deadline(round).Add(before * 2 / 3).UnixNano()

	var clients, spared float64
	unclaimed := map[uint32]bool{}
	for e, err := range record(round) {
		switch kind := nt.Must(e, err).Kind; {
		case kind == check.Built && e.Marks&(check.Datagram|check.Hostile) == check.Datagram:
			clients++
			unclaimed[e.Client] = true
		case kind == check.Claimed:
			delete(unclaimed, e.Client)
		case kind == check.Delivered && unclaimed[e.Client] && e.At < due:
			spared++
		}
	}
	return spared / clients
}
