package config

// This file keeps what a node has learnt from its peers in its data folder. All of it is public and
// signed, and is verified again when it is read. What is damaged counts as missing: a node that starts is
// stale, so it fetches the rest from its replicas before it serves anyone. A file that cannot be read may
// be intact, so the node then refuses to start, and writes nothing over it.

import (
	"bytes"
	"crypto/sha256"
	"encoding/base64"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/BurntSushi/toml"

	"github.com/harborline/deaddrop/internal/host/durable"
	"github.com/harborline/deaddrop/internal/protocol/netconf"
)

const (
	persistedNetwork     = "network.toml"
	persistedRevocations = "revoked.toml" // see withChecksum
	persistedRenewals    = "renewals.txt" // one chain a line, in base64
)

type revokedFile struct {
	Revoked []netconf.Revocation `toml:"revoked"`
}

// revokedText remembers the file's text, since Persist runs every second and a full list is slow to encode.
type revokedText struct {
	digest [sha256.Size]byte
	text   []byte
}

func (r *revokedText) of(n *netconf.Network) ([]byte, error) {
	digest := n.RevocationDigest() // read first, so that the text is at least as new
	if r.text == nil || digest != r.digest {
		text, err := toml.Marshal(revokedFile{n.Revocations()})
		if err != nil {
			return nil, err
		}
		*r = revokedText{digest, withChecksum(text)}
	}
	return r.text, nil
}

// withChecksum ends a TOML file with a comment that holds its hash. Signatures alone cannot
// show that a list has lost entries.
func withChecksum(text []byte) []byte {
	return fmt.Appendf(bytes.Clone(text), "# sha256 %x\n", sha256.Sum256(text))
}

func hasChecksum(text []byte) bool {
	end := len(text) - len(withChecksum(nil))
	return end >= 0 && bytes.Equal(withChecksum(text[:end]), text)
}

// Persist syncs the newest network configuration, the revocations and the renewals to the data folder,
// if there is one. It writes only the files whose contents have changed.
func (n *Node) Persist() error { return n.persist(false) }

// Rewrite is like Persist, but writes every file. Call it before you tell anyone that something is
// stored, because the disk may have damaged an earlier copy.
func (n *Node) Rewrite() error { return n.persist(true) }

func (n *Node) persist(all bool) error {
	if n.Data == "" {
		return nil
	}
	n.files.Lock()
	defer n.files.Unlock()
	waiting := n.unstoredRenewal() // read first, so that the files below include it
	all = all || waiting != nil
	revoked, err := n.revoked.of(n.Net)
	if err != nil {
		return err
	}
	var renewals []byte
	for _, chain := range n.RenewalsFor(n.ID) {
		renewals = append(base64.StdEncoding.AppendEncode(renewals, chain), '\n')
	}

	for name, text := range map[string][]byte{persistedRevocations: revoked, persistedNetwork: n.Net.Text(), persistedRenewals: renewals} {
		path := filepath.Join(n.Data, name)
		if !all && bytes.Equal(n.lastSeen[path], text) {
			continue
		}
		if err := errors.Join(durable.Tidy(durable.Dir(n.Data), name), durable.Dir(n.Data).Write(name, text)); err != nil {
			return err
		}
		n.lastSeen[path] = text
	}
	if waiting != nil {
		n.presentStored(waiting)
	}
	return nil
}

// loadFile applies one file that Persist wrote before a restart. apply reports whether the text is intact.
func (n *Node) loadFile(name string, apply func(text []byte) (intact bool, err error)) error {
	if info, err := os.Stat(n.Data); err != nil || !info.IsDir() {
		return nil // completeForRole reports it, if the role needs a folder
	}
	path := filepath.Join(n.Data, name)
	text, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return fmt.Errorf("%w; check the disk. If you remove the file, the node fetches it again", err)
	}

	intact, err := apply(text)
	if err != nil {
		return fmt.Errorf("%s: %w; is this the right data folder? If so, remove the file", path, err)
	}
	if !intact {
		n.Damaged = errors.Join(n.Damaged, fmt.Errorf("%s is damaged, or is from an earlier release", path))
	}
	n.lastSeen[path] = text
	return nil
}

func (n *Node) loadNetwork(text []byte) (intact bool, err error) {
	if _, err := netconf.Parse(text); err != nil {
		return false, nil
	}
	_, err = n.Net.Adopt(text)
	return true, err
}

// loadRevocations keeps each entry of a damaged file whose signature still verifies.
func (n *Node) loadRevocations(text []byte) (intact bool, err error) {
	intact = hasChecksum(text)
	var list []netconf.Revocation
	const header = "[[revoked]]"
	for entry := range bytes.SplitSeq(text, []byte(header)) {
		var r netconf.Revocation
		if err := netconf.DecodeTOML(entry, &r); err != nil && intact {
			return true, err
		}
		if r.Signature != nil {
			list = append(list, r)
		}
	}

	if intact {
		return true, n.Net.Revoke(list...)
	}
	for _, r := range list {
		n.Net.Revoke(r)
	}
	return false, nil
}

// loadRenewals skips whatever is damaged or no longer valid. It need not tell the two apart,
// because the node's replicas offer it any renewal that it lacks.
func (n *Node) loadRenewals(text []byte) (intact bool, err error) {
	for line := range bytes.FieldsSeq(text) {
		var chain netconf.Bytes
		if chain.UnmarshalText(line) == nil {
			n.adoptRenewal(chain, true)
		}
	}
	return true, nil
}
