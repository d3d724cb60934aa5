// Package config reads the one file that configures a node, and the keys that it
// points to. It never invents or recreates anything that is missing. A running node
// reloads its certificate and the network configuration, and keeps the old version if
// the new one is invalid. freshness.go decides whether that configuration is stale, and
// renewal.go which renewed certificates the node holds.
package config

import (
	"bytes"
	"crypto/ed25519"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"slices"

	"github.com/harborline/deaddrop/internal/host/connlimit"
	"github.com/harborline/deaddrop/internal/protocol/netconf"
)

// File is a node's TOML file. Paths are relative to the file's folder. The
// certificate says which node this is. A running node rereads the files that
// Network, Cert, Key and SigningKey name, but not this one.
type File struct {
	Network string `toml:"network"` // the signed configuration
	Cert    string `toml:"cert"`    // the node's first certificate, PEM; renewals go into Data
	Key     string `toml:"key"`     // its private key, PEM

	// Data is the folder for the node's state. It must exist. It
	// may be empty or old: the node then catches up from the others.
	Data string `toml:"data,omitempty"`
	// SigningKey is the position's key for announcements, PEM. Replicas only.
	SigningKey string `toml:"signing_key,omitempty"`

	// Listen and LedgerListen are the addresses to bind, if they differ from
	// those in the configuration.
	Listen       string `toml:"listen,omitempty"`
	LedgerListen string `toml:"ledger_listen,omitempty"`
	// Source is the local IPv4 address from which to reach peers, on a machine
	// that has several.
	Source string `toml:"source,omitempty"`
	// PaceMbit tunes a worker's connections for a high-latency link (Linux only): each
	// sends at most this many megabits a second, and has buffers for that rate. A burst
	// would overflow queues, and each loss costs round trips. Set it a little under the
	// link's capacity. See docs/performance.md for the kernel settings that it needs.
	//
	// It is off by default, because the right value is the link's, and on loopback any limit only costs
	// time. Turn it on if the positions are far apart. Over 80 ms, a test program's transfer took 0.12 s
	// every time with pacing, and 0.14 to 0.8 s without. A whole round was not measured with only this
	// setting changed. See journal/long-links.md.
	PaceMbit uint16 `toml:"pace_mbit,omitempty"`
	// PaceWrites is a ceiling on the outcomes a second that a gateway sends to its TLS clients.
	//
	// It is off by default, like PaceDatagrams and for the same reason. Turn it on if a gateway has tens of
	// thousands of TLS clients, and its outcomes are dropped. Each one lost waits 200 ms or more to be sent
	// again. At full size the slowest machine sent its replies in 2.89 s with no pace of any kind, and in
	// about 2 s at 12,000 to 21,000. See journal/full-size.md.
	PaceWrites uint32 `toml:"pace_writes,omitempty"`
	// PaceDatagrams is a ceiling on a gateway's outcomes and Answers to uploads, on both transports together.
	//
	// It is off by default, because a gateway finds its own pace from its machine's queue and drops, and a
	// ceiling that is too low delays every reply. Turn it on if packets are dropped beyond the machine, as by
	// a hypervisor or a switch, if the link is nearly full, or if the system is not Linux. See journal/one-pace.md.
	PaceDatagrams uint32 `toml:"pace_datagrams,omitempty"`
	// BoardMiB is the most disk space that a gateway uses for extra copies of boards, whose home is another
	// gateway; 2048 if zero. It does not limit what a board's homes and its workers keep.
	BoardMiB uint32 `toml:"board_mib,omitempty"`
	// BoardMbit is the most megabits a second that a gateway sends to all readers of
	// boards together; 256 if zero. The rest of its link is left to the rounds.
	BoardMbit uint16 `toml:"board_mbit,omitempty"`
	// Routes gives other addresses at which this node reaches its peers, such
	// as "worker0.p2" = "192.0.2.7:7000".
	Routes map[string]string `toml:"routes,omitempty"`

	// Metrics is the address at which to serve /metrics, /healthz and /readyz, in
	// plain HTTP. Keep it from other organisations and the public (docs/alerts.md).
	//
	// It is off by default, because it has no authentication, and only the operator knows an address that
	// is private. Turn it on in production: alerts and health checks need it. Its gain was not measured.
	// See journal/seeing.md.
	Metrics string `toml:"metrics,omitempty"`
	// Profile is a loopback address at which to serve /debug/pprof/. Leave it unset
	// while real people use the network: profiles can show round secrets.
	//
	// That is why it is off by default. Turn it on in a test network, to find where a node's time or
	// memory goes. Its gain was not measured. It has no journal entry of its own; journal/seeing.md says
	// why a node shows so little.
	Profile   string `toml:"profile,omitempty"`
	LogLevel  string `toml:"log_level,omitempty"`  // debug, info (if empty), warn or error
	LogFormat string `toml:"log_format,omitempty"` // text (if empty) or json

	WebSocket *WebSocket `toml:"websocket,omitempty"`
}

// A Node is a File with everything that it points to loaded and checked. The paths
// in File are resolved, and the listen addresses are filled in.
type Node struct {
	File
	ID      netconf.ID
	Net     *netconf.Network
	TLS     tls.Certificate      // as loaded; see Certificate
	Signing []ed25519.PrivateKey // the present key, and perhaps the next, as loaded; see SigningKeyFor
	Damaged error                // names the files in Data that counted as missing; see persist.go

	// Refusals is shared by all of the node's connections to other nodes.
	Refusals connlimit.Refusals
	Traffic  Traffic
	live
}

// Load reads a node's file. The node's certificate may have lapsed (see CheckCertificate),
// because only a node that runs can fetch its renewal. An issuer may have revoked its key,
// because only a node that runs can learn that the issuer was stolen. Its peers refuse it meanwhile.
func Load(path string) (*Node, error) {
	n, err := Inspect(path)
	if err != nil {
		return nil, fmt.Errorf("config %s: %w", path, err)
	}
	return n, nil
}

// Inspect is like Load, but on an error it also returns what it had loaded so far.
func Inspect(path string) (*Node, error) {
	n := new(Node)
	text, err := os.ReadFile(path)
	if err != nil {
		return n, err
	}
	if err := netconf.DecodeTOML(text, &n.File); err != nil {
		return n, err
	}
	if n.Network == "" || n.Cert == "" || n.Key == "" {
		return n, errors.New("network, cert and key must all be set")
	}
	paths := []*string{&n.Network, &n.Cert, &n.Key, &n.Data, &n.SigningKey}
	if n.WebSocket != nil {
		paths = append(paths, &n.WebSocket.Cert, &n.WebSocket.Key)
	}
	for _, p := range paths {
		if *p != "" && !filepath.IsAbs(*p) {
			*p = filepath.Join(filepath.Dir(path), *p)
		}
	}
	if n.Net, err = netconf.Load(n.Network); err != nil {
		return n, err
	}
	n.lastSeen = map[string][]byte{}
	if err := errors.Join(n.loadFile(persistedNetwork, n.loadNetwork), n.loadFile(persistedRevocations, n.loadRevocations)); err != nil {
		return n, err
	}
	if n.TLS, err = tls.LoadX509KeyPair(n.Cert, n.Key); err != nil {
		return n, fmt.Errorf("load cert and key: %w", err)
	}
	n.ID, err = n.identify(n.TLS)
	if errors.Is(err, netconf.ErrLapsed) || errors.Is(err, netconf.ErrRevoked) {
		if id, _ := netconf.Named(n.TLS.Leaf); !n.Net.RevokedByRoot(id.Position, n.TLS.Leaf) {
			n.ID = id
			err = nil
		}
	}
	if err != nil {
		return n, err
	}
	if err := n.loadFile(persistedRenewals, n.loadRenewals); err != nil {
		return n, err
	}
	if err := n.checkAddresses(); err != nil {
		return n, err
	}
	if err := n.loadWebSocket(); err != nil {
		return n, fmt.Errorf("websocket: %w", err)
	}
	return n, n.completeForRole()
}

func (n *Node) checkAddresses() error {
	if err := n.checkMonitoring(); err != nil {
		return err
	}
	for key, address := range map[string]string{"listen": n.Listen, "ledger_listen": n.LedgerListen} {
		if _, _, err := net.SplitHostPort(address); err != nil && address != "" {
			return fmt.Errorf("%s: %q is not host:port", key, address)
		}
	}
	if n.Source != "" && net.ParseIP(n.Source).To4() == nil {
		return fmt.Errorf("source: %q is not an IPv4 address", n.Source)
	}
	for name, address := range n.Routes {
		// The peer need not be listed. An edition may have removed it, or this node may lack the one that adds it.
		if _, err := netconf.ParseID(name); err != nil {
			return fmt.Errorf("routes: %w", err)
		}
		if _, _, err := net.SplitHostPort(address); err != nil {
			return fmt.Errorf("routes: %q is not host:port", address)
		}
	}
	return nil
}

// completeForRole checks and fills in what depends on the node's role.
func (n *Node) completeForRole() error {
	listed, _ := n.Net.Node(n.ID)
	if n.Listen == "" {
		n.Listen = listed.Address
	}
	if n.LedgerListen == "" {
		n.LedgerListen = listed.Ledger
	}
	if n.ID.Role != netconf.Operator {
		if n.Data == "" {
			return fmt.Errorf("data must be set for a %s", n.ID.Role)
		}
		if info, err := os.Stat(n.Data); err != nil || !info.IsDir() {
			return fmt.Errorf("data folder %q does not exist; mount or create it", n.Data)
		}
	}
	if n.ID.Role != netconf.Replica {
		return nil
	}
	if n.SigningKey == "" {
		return errors.New("signing_key must be set for a replica")
	}
	var err error
	if n.Signing, err = n.readKeys(n.SigningKey); err != nil {
		return fmt.Errorf("signing_key: %w", err)
	}
	if n.SigningKeyFor(n.Net.Newest().Positions[n.ID.Position-1].SigningKey) == nil {
		return errors.New("signing_key is not the one in the network configuration")
	}
	return nil
}

func (n *Node) readKeys(path string) ([]ed25519.PrivateKey, error) {
	text, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	keys := parseKeys(text)
	if len(keys) == 0 {
		return nil, fmt.Errorf("%s is not an Ed25519 private key in PEM", path)
	}
	return keys, n.applyRevocations(text)
}

// RevocationBlock is the type of a PEM block, in the file of signing keys, that holds a revocation in
// TOML. That file is outside the data folder. So even with an empty disk, a replica cannot have
// the signing key that followed a theft, and still trust the stolen issuer.
const RevocationBlock = "DEADDROP REVOCATION"

// applyRevocations must succeed before the keys in the same text are used.
func (n *Node) applyRevocations(text []byte) error {
	blocks := 0
	for block, rest := pem.Decode(text); block != nil; block, rest = pem.Decode(rest) {
		blocks++
		if block.Type == "PRIVATE KEY" {
			continue
		}
		var r netconf.Revocation
		if block.Type != RevocationBlock || netconf.DecodeTOML(block.Bytes, &r) != nil || n.Net.Revoke(r) != nil {
			return errDamagedSigning
		}
	}

	// pem.Decode skips a block that it cannot read. Each has two lines with two rows of dashes.
	if bytes.Count(text, []byte("-----")) != 4*blocks {
		return errDamagedSigning
	}
	return nil
}

var errDamagedSigning = errors.New("the file of signing keys is damaged; copy it again from the operator's folder")

// HasSigningKey reports whether the text of a file of signing keys holds the private half of a key.
func HasSigningKey(text, public []byte) bool { return keyFor(parseKeys(text), public) != nil }

// SigningKeyIndex returns the place of a key in the text of a file of signing keys, or -1.
func SigningKeyIndex(text, public []byte) int {
	return slices.IndexFunc(parseKeys(text), func(key ed25519.PrivateKey) bool { return ed25519.PublicKey(public).Equal(key.Public()) })
}

func parseKeys(text []byte) (keys []ed25519.PrivateKey) {
	for block, rest := pem.Decode(text); block != nil; block, rest = pem.Decode(rest) {
		parsed, _ := x509.ParsePKCS8PrivateKey(block.Bytes)
		if key, ok := parsed.(ed25519.PrivateKey); ok {
			keys = append(keys, key)
		}
	}
	return keys
}

// CertPEM encodes a chain of DER certificates.
func CertPEM(chain ...[]byte) (text []byte) {
	for _, der := range chain {
		text = append(text, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: der})...)
	}
	return text
}
