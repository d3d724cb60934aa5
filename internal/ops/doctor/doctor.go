// Package doctor checks whether a node can work on this machine, and says what
// to do about each thing that is wrong. It goes on past a failure, and reports a
// check that it could not make as a warning, never as passed. It is safe beside
// a running node: all it writes is one small file, which it removes.
package doctor

import (
	"context"
	"crypto/x509"
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"time"

	"github.com/harborline/deaddrop/internal/ops/sizing"
	"github.com/harborline/deaddrop/internal/protocol/netconf"
	"github.com/harborline/deaddrop/internal/server/config"
)

// A Level is how a check came out.
type Level string

// The levels.
const (
	OK   Level = "ok"
	Warn Level = "warn" // the node will run, but slower, less safely or not for long
	Fail Level = "fail"
)

// A Finding is one result. All but those that are OK have advice.
type Finding struct {
	Check  string `json:"check"`
	Level  Level  `json:"level"`
	Found  string `json:"found"`
	Advice string `json:"advice,omitempty"`
}

// A Report is the findings, in the order of the checks.
type Report []Finding

// Failed reports whether any check failed.
func (r Report) Failed() bool {
	return slices.ContainsFunc(r, func(f Finding) bool { return f.Level == Fail })
}

func (r *Report) add(check string, level Level, advice, format string, args ...any) {
	if level == OK {
		advice = ""
	}
	*r = append(*r, Finding{check, level, fmt.Sprintf(format, args...), advice})
}

func grade(warn, fail bool) Level {
	switch {
	case fail:
		return Fail
	case warn:
		return Warn
	}
	return OK
}

// Examine checks the node whose file is at path. Limits are those of this
// process, so it should run as the node does.
func Examine(ctx context.Context, path string) (r Report) {
	n, err := config.Inspect(path)
	identified := n.ID != netconf.ID{}
	local := &config.Node{File: n.File, ID: n.ID, Net: n.Net}
	n.Data = ""    // so that the calls below persist nothing
	n.PaceMbit = 0 // so that they do not fail for lack of socket buffers, which have their own check

	if err != nil {
		r.add("config", Fail, "the node will not start until this is fixed; docs/operating.md says where each file comes from", "%v", err)
	} else {
		r.add("config", OK, "", "%v", n.ID)
	}
	if n.Damaged != nil {
		r.add("disk", Warn, "check the disk; the node fetches the contents again from the replicas when it starts", "%v", n.Damaged)
	}
	if identified {
		// A certificate that has only expired is reported below.
		err := catchUp(ctx, n, syncWait)
		if errors.Is(err, netconf.ErrRevoked) || errors.Is(err, netconf.ErrNotListed) {
			r.add("certificate", Fail, "enrol the node again, or retire it", "according to the replicas: %v", err)
		}
	}
	if n.Net != nil {
		r.add("network", OK, "", "%s, edition %d, fingerprint %s", n.Net.Name, n.Net.Newest().Edition, netconf.Fingerprint(n.Net.ID))
		r.configurationExpiry(n.Net, time.Now())
		r.routes(n)
		r.replicasInFile(n)
		r.spares(n.Net.Newest(), n.ID)
		r.size(n.Net.Newest(), n.ID)
	}
	r.keyPermissions(n.Key, n.SigningKey)
	if n.ID.Role == netconf.Operator {
		r.keyPermissions(filepath.Join(filepath.Dir(path), "issuer.pem"), filepath.Join(filepath.Dir(path), "signing.pem"))
	}
	r.expiry(n.Certificate().Certificate, time.Now())
	if err == nil {
		r.webSocket(n, time.Now())
	}
	r.disk(local)
	if n.ID.Role != netconf.Operator {
		r.machine(os.DirFS("/"), local)
	}
	if n.ID.Role == netconf.Gateway {
		r.udpPort(n.Listen)
	}
	if !identified {
		r.add("peers", Warn, "fix the config, and run this again", "peers and clock not checked: there is no certificate to call with")
		return r
	}

	r.peers(ctx, n)
	return r
}

func (r *Report) keyPermissions(keys ...string) {
	for _, key := range keys {
		info, err := os.Stat(key)
		if err != nil || runtime.GOOS == "windows" {
			continue // the config's check names a missing key
		}
		mode := info.Mode().Perm()
		r.add("key", grade(mode&0o070 != 0, mode&0o007 != 0),
			"chmod 600 it; if anyone else may have read it, revoke it", "%s has mode %03o", key, mode)
	}
}

// routes finds names that are mistyped or out of date. The node itself ignores them.
func (r *Report) routes(n *config.Node) {
	for _, name := range slices.Sorted(maps.Keys(n.Routes)) {
		id, err := netconf.ParseID(name)
		if _, listed := n.Net.Node(id); err == nil && !listed {
			r.add("config", Warn, "correct the name, or delete the line", "routes: %v is not in the network configuration", id)
		}
	}
}

// size tells an operator if its position has too few workers for the capacity.
func (r *Report) size(e *netconf.Edition, self netconf.ID) {
	if self.Role != netconf.Operator {
		return
	}
	if err := sizing.Shortfall(e.Configuration, self.Position); err != nil {
		r.add("size", Warn, "add machines, unless yours are larger; see deaddrop-server operator size", "%v", err)
	}
}

// spares tells an operator whether its position has the spare workers that a draft would give it.
func (r *Report) spares(e *netconf.Edition, self netconf.ID) {
	if self.Role != netconf.Operator {
		return
	}
	workers := len(e.Serving(self.Position, netconf.Worker))
	shards := e.Positions[self.Position-1].Shards
	advised := netconf.AdvisedSpares(workers)
	if advised == 0 {
		return
	}

	each := (shards + workers - 1) / workers
	spares := workers - (shards+each-1)/each
	advice := fmt.Sprintf("a dead or slow worker will slow every round; delete shards from the inventory, or set it to %d, and draft an edition", workers-advised)
	r.add("spares", grade(spares < advised, false), advice, "%d shards on %d workers leave %d spare", shards, workers, spares)
}

// replicasInFile checks the network file beside a server's keys. With an empty data folder, the
// server can learn of later editions only from the replicas at the addresses in that file.
func (r *Report) replicasInFile(n *config.Node) {
	file, err := netconf.Load(n.Network)
	if err != nil || n.ID.Role == netconf.Operator {
		return
	}
	replicas := n.Net.All(n.ID.Position, netconf.Replica)
	moved := 0
	for _, id := range replicas {
		then, _ := file.Node(id)
		now, _ := n.Net.Node(id)
		if then.Address != now.Address && n.Routes[id.String()] == "" {
			moved++
		}
	}
	if moved > 0 {
		r.add("network", Warn, "copy the newest network.toml over it, or this node may need a gateway in that file to join after it loses its data folder",
			"%s has an old address for %d of the %d replicas", n.Network, moved, len(replicas))
	}
}

func (r *Report) configurationExpiry(n *netconf.Network, now time.Time) {
	expires, _ := n.Expires(now)
	left := expires.Sub(now)
	r.add("network", grade(left < netconf.OperatorWarning, left < 0),
		"clients send no messages after that; draft, sign and publish a new edition with the other two operators",
		"the configuration is valid until %s", expires.UTC().Format(time.RFC3339))
}

// expiry looks at a node's certificate, and at the issuer's after it.
func (r *Report) expiry(chain [][]byte, now time.Time) {
	const day = 24 * time.Hour
	for i, der := range chain {
		cert, err := x509.ParseCertificate(der)
		if err != nil {
			continue
		}
		whose := "the node's"
		notice := 2 * day
		advice := "run deaddrop-server operator renew, and see why your timer did not; the node then fetches its certificate from the replicas"
		if i > 0 {
			whose = "the issuer's"
			notice = 30 * day
			advice = "make a new issuer with deaddrop-server operator issuer, which renews every node"
		}
		if now.Before(cert.NotBefore) {
			r.add("certificate", Fail, "set this machine's clock", "%s is not valid until %s", whose, cert.NotBefore.Format(time.RFC3339))
			continue
		}
		left := cert.NotAfter.Sub(now)
		r.add("certificate", grade(left < notice, left < 0), advice, "%s is valid until %s", whose, cert.NotAfter.Format(time.RFC3339))
	}
}
