//go:build cluster

package adversary

import (
	"bytes"
	"context"
	"crypto/hkdf"
	"crypto/sha256"
	"crypto/subtle"
	"encoding/base64"
	"encoding/hex"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"
	"unicode/utf8"

	"github.com/harborline/deaddrop/internal/lab/cluster"
	"github.com/harborline/deaddrop/internal/protocol/netconf"
	nt "github.com/harborline/deaddrop/internal/protocol/netconf/netconftest"
	"github.com/harborline/deaddrop/internal/protocol/onion"
)

// erasureLimit is how long after a round's end a busy machine may take to erase it.
const erasureLimit = 20 * time.Second

// A needle is part of a secret, in one of its possible encodings.
type needle struct {
	secret, form string
	text         []byte
}

func needles(name string, secret []byte) (all []needle) {
	add := func(form, text string) { all = append(all, needle{name, form, []byte(text)}) }
	b := secret[:18]
	add("raw", string(b))
	add("hex", hex.EncodeToString(b))
	add("upper-case hex", fmt.Sprintf("%X", b))
	for skip := range 3 { // base64 depends on where in a longer string the secret lies
		add("base64", base64.StdEncoding.EncodeToString(b[skip:][:15]))
		add("URL base64", base64.URLEncoding.EncodeToString(b[skip:][:15]))
	}
	for _, comma := range []string{",", ", ", " "} {
		add("a list of numbers", strings.ReplaceAll(strings.Trim(fmt.Sprint(b), "[]"), " ", comma))
	}
	add("a quoted string", quoted(secret[:32]))
	return all
}

// quoted escapes bytes as slog and %q do. It drops the bytes at either end whose
// escaping could depend on their neighbours in a longer string.
func quoted(b []byte) string {
	start := slices.IndexFunc(b, utf8.RuneStart)
	end := len(b) - 1
	for !utf8.RuneStart(b[end]) {
		end--
	}

	text := strconv.Quote(string(b[start:end]))
	return text[1 : len(text)-1]
}

// A find is one occurrence of a needle in a file.
type find struct{ secret, form, file string }

// search reads every file under a folder.
func search(dir string, needles []needle) (finds []find) {
	err := filepath.WalkDir(dir, func(path string, d fs.DirEntry, err error) error {
		var text []byte
		if err == nil && !d.IsDir() {
			text, err = os.ReadFile(path)
		}
		// Most of etcd's log is zeros, set aside for later.
		text = text[:min(len(text), len(bytes.TrimRight(text, "\x00"))+32)]
		for _, n := range needles {
			if bytes.Contains(text, n.text) {
				finds = append(finds, find{n.secret, n.form, path})
			}
		}
		if errors.Is(err, fs.ErrNotExist) && path != dir { // just erased
			return nil
		}
		return err
	})
	return nt.Must(finds, err)
}

func TestSearchFindsEveryForm(t *testing.T) {
	secret := random(32)
	for shift := range 3 {
		within := slices.Concat(random(shift), secret, random(5))
		for _, text := range []string{
			string(within), hex.EncodeToString(within), fmt.Sprintf("%X", within), string(encode(within)),
			base64.RawURLEncoding.EncodeToString(within), string(encode([32]byte(secret))), fmt.Sprint(within),
			fmt.Sprintf("%q", within),
		} {
			dir := t.TempDir()
			if err := os.WriteFile(filepath.Join(dir, "file"), []byte(text+"\x00\x00"), 0o600); err != nil {
				t.Fatal(err)
			}
			if search(dir, needles("it", secret)) == nil || search(dir, needles("another", random(32))) != nil {
				t.Errorf("the search is wrong about %q", text)
			}
		}
	}
}

// secrets is the round's seed, the keys that derive from it, and the three parts
// that its shares are made of. findShares shows that the derivations are right.
func (r *round) secrets() []needle {
	all := needles("the seed", r.secret[:])
	for _, purpose := range []string{"round key", "shuffle", "noise", "junk"} {
		key := nt.Must(hkdf.Expand(sha256.New, r.secret[:32], "deaddrop "+purpose, 32))
		if purpose == "round key" && (*onion.PrivateKey)(key).Public() != r.secret.PublicKey() {
			r.t.Error("keys no longer derive from the secret as this test believes")
		}
		all = append(all, needles("the key for "+purpose, key)...)
	}
	last := bytes.Clone(r.secret[:])
	for k := range 2 {
		part := nt.Must(hkdf.Key(sha256.New, r.secret[:], nil, fmt.Sprint("deaddrop share ", k), len(last)))
		subtle.XORBytes(last, last, part)
		all = append(all, needles(fmt.Sprint("part ", k), part)...)
	}
	return append(all, needles("part 2", last)...)
}

// seize returns the names of the secrets that can be found in a node's data, keys and
// log.
func seize(n *cluster.Node, needles []needle) (secrets []string) {
	for _, f := range search(n.Dir, needles) {
		secrets = append(secrets, f.secret)
	}
	slices.Sort(secrets)
	return slices.Compact(secrets)
}

// share is what a search of a node should find while the round is open.
func share(id netconf.ID) []string {
	if id.Role != netconf.Replica {
		return nil
	}
	return slices.Sorted(slices.Values([]string{fmt.Sprint("part ", id.Index), fmt.Sprint("part ", (id.Index+1)%netconf.MinReplicas)}))
}

// findShares shows that the search works. While the round is open it finds two
// of the three parts at each replica and nothing else, and in etcd's files the
// secret's hash.
func (r *round) findShares() ([]needle, error) {
	if err := r.learnSecret(); err != nil {
		return nil, err
	}
	secrets, hash := r.secrets(), r.secret.Hash()
	for _, n := range r.Position(r.honest) {
		if !poll(r.ctx, 300*time.Millisecond, func() bool {
			found, want := seize(n, secrets), share(n.ID)
			if slices.ContainsFunc(found, func(s string) bool { return !slices.Contains(want, s) }) {
				r.t.Errorf("round %d: %v holds more than its share: %v", r.number, n.ID, search(n.Dir, secrets))
				return true
			}
			return slices.Equal(found, want) && (want == nil || search(filepath.Join(n.Data(), "ledger"), needles("hash", hash[:])) != nil)
		}) {
			return nil, fmt.Errorf("%v was not seen with its share and the plan", n.ID)
		}
	}
	return secrets, nil
}

func (r *round) checkErased(secrets []needle, nodes []*cluster.Node) {
	ctx, cancel := context.WithTimeout(r.t.Context(), erasureLimit)
	defer cancel()
	for _, n := range nodes {
		var finds []find
		if !poll(ctx, 300*time.Millisecond, func() bool { finds = search(n.Dir, secrets); return finds == nil }) {
			r.t.Errorf("round %d has ended, and %v still holds %v", r.number, n.ID, finds)
		}
	}
}

// endWithoutAReplica has a replica miss the end of a round. It must erase its
// share when it comes back, though it then reaches no other node.
func (r *round) endWithoutAReplica() error {
	secrets, err := r.findShares()
	if err != nil {
		return err
	}
	replicas := r.all(netconf.Replica)
	down := r.Node(replicas[2])
	down.Kill()
	r.impersonate(down.ID)
	<-r.ctx.Done()
	if !slices.Equal(seize(down, secrets), share(down.ID)) {
		r.restart(replicas[2:])
		return errors.New("the replica died too late")
	}
	r.checkErased(secrets, slices.DeleteFunc(r.Position(r.honest), func(n *cluster.Node) bool { return n == down }))
	cluster.Kill(r.Position(r.honest)...)
	r.restart(replicas[2:])
	r.checkErased(secrets, r.Position(r.honest))
	return nil
}
