//go:build cluster

package bench_test

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/harborline/deaddrop/internal/lab/cluster"
	"github.com/harborline/deaddrop/internal/ops/operator"
	"github.com/harborline/deaddrop/internal/protocol/netconf"
	nt "github.com/harborline/deaddrop/internal/protocol/netconf/netconftest"
	"github.com/harborline/deaddrop/internal/protocol/wire"
	"github.com/harborline/deaddrop/internal/server/config"
)

// Certificates last 12 s, and the operators renew them every 4 s for four lifetimes. Nobody
// touches a running node's files. One worker is revoked and goes on running, and another is off
// until its certificate has expired. Every client must have its reply in every round.
func TestCertificatesRenewWithoutCopying(t *testing.T) {
	const life, renewals = 12 * time.Second, 13
	s := newScenario(t, mostlyDatagrams, 12)
	revoked := s.node(2, netconf.Worker, 0)
	absent := s.node(3, netconf.Worker, 1)
	certFiles := func() (texts []string) {
		for _, n := range s.Nodes() {
			if n != absent {
				texts = append(texts, string(nt.Must(os.ReadFile(filepath.Join(n.Dir, operator.CertFile)))))
			}
		}
		return texts
	}
	enrolled := certFiles()

	s.tell(func(ctx context.Context) error {
		ends := map[*cluster.Node]time.Time{} // of the certificate that each running node must show
		for _, n := range s.Nodes() {
			ends[n] = time.Time{}
		}
		var back uint64
		after := map[int]func() error{
			1: func() error {
				// It would fall back on the certificate that the lab enrolled it with, which lasts for months.
				delete(ends, absent)
				return errors.Join(absent.Stop(), absent.InstallFile(s.Operators[2].Cert(absent.ID), operator.CertFile))
			},
			2: func() error { return s.Operators[1].Revoke(ctx, []netconf.ID{revoked.ID}, time.Now()) },
			5: func() error {
				if nt.Must(config.Load(absent.Config())).CheckCertificate() == nil {
					return fmt.Errorf("the certificate of %v should have expired", absent.ID)
				}
				ends[absent] = time.Time{}
				back = s.open()
				return absent.Start()
			},
		}

		began := time.Now()
		for i := range renewals {
			end := time.Now().Add(life)
			for n := range ends {
				if n != revoked || i <= 2 {
					ends[n] = end
				}
			}
			err := inTurn(
				func() error { return s.Renew(ctx, end) },
				func() error { return s.until(ctx, began.Add(time.Duration(i+1)*life/3)) },
				func() error { return s.eachShows(ctx, ends) },
			)
			if step := after[i]; step != nil && err == nil {
				err = step()
			}
			if err != nil {
				return fmt.Errorf("renewal %d: %w", i, err)
			}
		}

		r, err := absent.Report(ctx)
		if s.say("%v came back in round %d, and worked in rounds %v", absent.ID, back, worked(r)); !slices.Contains(worked(r), back+3) {
			t.Errorf("it should have worked in round %d: %v", back+3, err)
		}
		return s.Renew(ctx, time.Now().Add(time.Hour)) // for the rounds that remain
	})
	if !slices.Equal(certFiles(), enrolled) {
		t.Error("a node's certificate file was changed")
	}
}

// eachShows demands that each node presents a certificate that ends at its given time,
// whether or not that certificate is valid.
func (s *scenario) eachShows(ctx context.Context, ends map[*cluster.Node]time.Time) error {
	for n, end := range ends {
		dialer := tls.Dialer{Config: &tls.Config{InsecureSkipVerify: true}}
		if n.ID.Role == netconf.Gateway {
			dialer.Config.NextProtos = []string{wire.ALPN}
		}
		conn, err := dialer.DialContext(ctx, "tcp", n.Address)
		if err != nil {
			return fmt.Errorf("%v: %w", n.ID, err)
		}
		got := conn.(*tls.Conn).ConnectionState().PeerCertificates[0].NotAfter
		conn.Close()
		if got.Sub(end).Abs() > time.Second {
			s.t.Errorf("the certificate of %v ends at %v, and not at %v", n.ID, got, end)
		}
	}
	return nil
}
