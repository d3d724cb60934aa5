package ledger

import (
	"context"
	"crypto/tls"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"sync"
	"time"

	"go.etcd.io/etcd/client/pkg/v3/transport"

	"github.com/harborline/deaddrop/internal/door"
)

// Replicas talk in two ways: etcd's own traffic on Config.Listen, and our requests through Config.Call.

const (
	peerTimeout  = 2 * time.Second
	admitTimeout = 10 * time.Second
	maxRequest   = 1 << 10
)

const (
	opStatus   = "status"
	opAdmit    = "admit"
	opTimeDisk = "time-disk"
)

type request struct {
	Op      string
	Waiting bool   // status: the sender's etcd is not running
	Epoch   uint64 // admit: the ledger that the sender means to join
}

type response struct {
	Status status
	Sync   time.Duration
}

// Serve answers a Call from replica from, whom the caller has authenticated. It works before Run.
func (l *Ledger) Serve(ctx context.Context, from int, req []byte) ([]byte, error) {
	if from < 0 || from >= replicas || from == l.cfg.Self {
		return nil, fmt.Errorf("ledger: %d is not another replica", from)
	}
	var r request
	if len(req) > maxRequest || json.Unmarshal(req, &r) != nil {
		return nil, errors.New("ledger: malformed request")
	}
	var resp response
	var err error
	switch r.Op {
	case opStatus:
		resp.Status = l.ownStatus()
		if r.Waiting {
			select {
			case l.peerWaits <- struct{}{}:
			default:
			}
		}
	case opAdmit:
		err = l.admit(ctx, from, r.Epoch)
	case opTimeDisk:
		resp.Status = l.ownStatus()
		resp.Sync, err = l.timeDisk()
	default:
		err = errors.New("unknown request")
	}
	if err != nil {
		return nil, fmt.Errorf("ledger: %w", err)
	}
	return json.Marshal(resp)
}

func (l *Ledger) call(ctx context.Context, peer int, r request, timeout time.Duration) (resp response, err error) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	b, err := json.Marshal(r)
	if err != nil {
		return resp, err
	}
	if b, err = l.cfg.Call(ctx, peer, b); err != nil {
		return resp, err
	}
	err = json.Unmarshal(b, &resp)
	return resp, err
}

func (l *Ledger) ownStatus() status {
	l.mu.Lock()
	defer l.mu.Unlock()
	s := l.status
	s.Leader = l.member != nil && l.member.leads()
	return s
}

// collect returns the status of all three replicas.
func (l *Ledger) collect(ctx context.Context) (all [replicas]status) {
	all[l.cfg.Self] = l.ownStatus()
	r := request{Op: opStatus, Waiting: all[l.cfg.Self].Phase != running}
	var calls sync.WaitGroup
	for i := range all {
		if i == l.cfg.Self {
			continue
		}
		calls.Go(func() {
			all[i].Phase = silent
			if resp, err := l.call(ctx, i, r, peerTimeout); err == nil {
				all[i] = resp.Status
			}
		})
	}
	calls.Wait()
	return all
}

// admit makes it safe for replica from, whose etcd is stopped, to start with any disk.
func (l *Ledger) admit(ctx context.Context, from int, epoch uint64) error {
	m := l.runningMember()
	if m == nil || m.epoch != epoch || !m.leads() {
		return errors.New("not the leader of that ledger")
	}
	ctx, cancel := context.WithTimeout(ctx, admitTimeout)
	defer cancel()
	defer context.AfterFunc(m.ctx, cancel)()

	// This write is newer than the request, so only we and the third replica can have committed it.
	term, err := m.commit(ctx)
	if err != nil {
		return fmt.Errorf("commit without the newcomer: %w", err)
	}
	// A leader remembers how much each follower has, and would never resend it. A new term forgets.
	if err := m.handOver(ctx, third(l.cfg.Self, from)); err != nil {
		return fmt.Errorf("move the leader: %w", err)
	}
	if now, err := m.commit(ctx); err != nil {
		return fmt.Errorf("commit in a new term: %w", err)
	} else if now <= term {
		return errors.New("the term did not change")
	}
	return nil
}

func (l *Ledger) runningMember() *member {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.member
}

// peerTLS demands PeerName of the other end in both directions: the CA also signs for other roles.
func peerTLS(cfg Config) transport.TLSInfo {
	return transport.TLSInfo{
		CertFile:         cfg.CertFile,
		KeyFile:          cfg.KeyFile,
		TrustedCAFile:    cfg.CAFile,
		ClientCertAuth:   true,
		ServerName:       cfg.PeerName,
		AllowedHostnames: []string{cfg.PeerName},
		LocalAddr:        cfg.Source,
		MinVersion:       tls.VersionTLS13,
	}
}

// listen holds the peer port for all of Run, and passes its traffic to whichever member is running.
func (l *Ledger) listen() (stop func(), err error) {
	// Without a write timeout, a stream to a peer that was cut off would block its replacement.
	tcp, err := transport.NewTimeoutListener(l.cfg.Listen, "http", nil, 0, 5*time.Second)
	if err != nil {
		return nil, err
	}
	server := &http.Server{
		Handler: http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if m := l.runningMember(); m != nil {
				m.handler.ServeHTTP(w, r)
				return
			}
			http.Error(w, "etcd is not running", http.StatusServiceUnavailable)
		}),
		ReadHeaderTimeout: 10 * time.Second,
		ReadTimeout:       5 * time.Minute, // a snapshot is one request
		ErrorLog:          slog.NewLogLogger(l.cfg.Log.Handler(), slog.LevelDebug),
	}
	var serving sync.WaitGroup
	serving.Go(func() { _ = server.Serve(door.Listen(tcp, l.tls, func(tls.ConnectionState) int { return 0 })) })
	return func() {
		server.Close()
		serving.Wait()
	}, nil
}
