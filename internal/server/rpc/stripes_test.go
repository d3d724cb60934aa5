package rpc

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/harborline/deaddrop/internal/lab/bubble"
	"github.com/harborline/deaddrop/internal/protocol/netconf"
	"github.com/harborline/deaddrop/internal/server/rpc/multiplex"
)

// servePrefixes returns some bytes, and a Mux that gives position 2 as many of them as it asks for.
func servePrefixes() ([]byte, *Mux) {
	content := make([]byte, 9*stripeBlock+5)
	rand.NewChaCha8([32]byte{}).Read(content)
	mux := NewMux(1)
	mux.Handle("/prefix/{bytes}", 0, func(_ context.Context, req Request) ([]byte, error) {
		return content[:req.Args[0]], nil
	}, Group{2, netconf.Worker})
	return content, mux
}

func stripedClient(peer *tlsPeer, position int) *Client {
	client := Connect(peer.worker(position))
	client.paceMbit = 1000 // in the node's file it would need the kernel's settings
	return client
}

func forPrefix(size int) Call {
	return Call{To: worker0, Path: fmt.Sprint("/prefix/", size), Limit: minStriped, Bulk: true, Striped: true}
}

func TestAStripedAnswerGrowsFromItsStart(t *testing.T) {
	content, mux := servePrefixes()
	var connections sync.Map
	peer := listenAsWorker0(t)
	peer.serve(t, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		connections.Store(r.RemoteAddr, true)
		mux.ServeHTTP(w, r)
	}))
	client := stripedClient(peer, 2)
	defer client.pool.close()

	for _, size := range []int{0, 1, stripeBlock, stripeBlock + 1, stripes * stripeBlock, len(content)} {
		call, longest := forPrefix(size), 0
		call.Arriving = func(prefix []byte) {
			if len(prefix) <= longest || !bytes.HasPrefix(content, prefix) || cap(prefix) != size {
				t.Errorf("a wrong prefix of %d bytes came after one of %d", len(prefix), longest)
			}
			longest = len(prefix)
		}
		if answer, err := client.Do(t.Context(), call); err != nil || !bytes.Equal(answer, content[:size]) || longest != size {
			t.Errorf("of %d bytes, %d were reported and %d came: %v", size, longest, len(answer), err)
		}
	}
	used := 0
	connections.Range(func(_, _ any) bool { used++; return true })
	if used < stripes {
		t.Errorf("the answers came over %d connections", used)
	}

	stranger := stripedClient(peer, 3)
	defer stranger.pool.close()
	if _, err := stranger.Do(t.Context(), forPrefix(1)); !errors.Is(err, ErrForbidden) {
		t.Errorf("a caller that may not have the answer asked for its stripes, and got %v", err)
	}
}

func TestAMissingStripedAnswerIsReportedAsMissing(t *testing.T) {
	peer := listenAsWorker0(t)
	peer.serve(t, NewMux(1))
	client := stripedClient(peer, 2)
	defer client.pool.close()
	if _, err := client.Do(t.Context(), forPrefix(1)); !errors.Is(err, ErrMissing) {
		t.Errorf("got %v", err)
	}
}

func TestStripesThatDoNotFitAreRefused(t *testing.T) {
	for name, stripe := range map[string]func(number string) string{
		"none has a length": func(string) string { return "\x00\x00" },
		"too short":         func(string) string { return "\x00\x00\x00\x01" },
		"too long":          func(string) string { return "\x00\x00\x00\x01x" },
		"beyond the limit":  func(string) string { return "\xff\x00\x00\x00" },
		"different lengths": func(number string) string {
			if number == "0" {
				return "\x00\x00\x00\x01x"
			}
			return "\x00\x00\x00\x00"
		},
	} {
		peer := listenAsWorker0(t)
		peer.serve(t, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			w.Write([]byte(stripe(strings.Split(r.URL.Path, "/")[2])))
		}))
		client := stripedClient(peer, 2)
		if answer, err := client.Do(t.Context(), forPrefix(1)); err == nil {
			t.Errorf("%s: the answer %q was taken", name, answer)
		}
		client.pool.close()
	}
}

func TestAStripeKeepsToItsPartOfThePace(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		const mbit, turns = 8, 3
		began := time.Now()
		stripeWriter{httptest.NewRecorder(), 0, mbit}.Write(make([]byte, turns*stripes*stripeBlock+1))
		if took, want := time.Since(began), turns*stripes*stripeBlock*time.Microsecond; took != want {
			t.Errorf("the last block left after %v, want %v", took, want)
		}
	})
}

// A timedWriter notes the length and the time of each write.
type timedWriter struct {
	http.ResponseWriter
	began  time.Time
	writes []string
}

func (w *timedWriter) Write(b []byte) (int, error) {
	w.writes = append(w.writes, fmt.Sprint(len(b), " at ", time.Since(w.began)))
	return len(b), nil
}

// The tests in test/privacy see no stripes, but show that an answer's length is public.
func TestAStripeShowsOnlyItsAnswersLength(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		observe := func(stripe int, answer []byte) []string {
			w := &timedWriter{ResponseWriter: httptest.NewRecorder(), began: time.Now()}
			stripeWriter{w, stripe, 100}.Write(answer)
			return append(w.writes, fmt.Sprint(w.Header()))
		}

		content, _ := servePrefixes()
		for _, size := range []int{0, 1, stripeBlock, stripes*stripeBlock + 1, len(content)} {
			for stripe := range stripes {
				if full, empty := observe(stripe, content[:size]), observe(stripe, make([]byte, size)); !slices.Equal(full, empty) {
					t.Errorf("stripe %d of %d bytes is %q, but for zeros %q", stripe, size, full, empty)
				}
			}
		}
	})
}

// A caller works on each prefix at once. So a peer must not be able to change one, or have bytes reported that it never sent.
func TestHostileStripesChangeNoReportedPrefix(t *testing.T) {
	const limit = 6 * stripeBlock
	random := rand.New(rand.NewPCG(1, 2))
	whole := 0
	for trial := range 200 {
		var reported []byte
		a := &assembly{call: multiplex.Call{Limit: limit, OnProgress: func(prefix []byte) {
			if !bytes.HasPrefix(prefix, reported) || bytes.IndexByte(prefix, 0) >= 0 || cap(prefix) > limit {
				t.Fatalf("trial %d: a wrong prefix of %d bytes came after one of %d", trial, len(prefix), len(reported))
			}
			reported = bytes.Clone(prefix)
		}}}

		total := random.IntN(limit + stripeBlock)
		sometimes := func() int { return [16]int{-1, 1}[random.IntN(16)] }
		var unsent [stripes][]byte
		for stripe := range unsent {
			content := bytes.Repeat([]byte{byte(1 + stripe)}, max(stripeLength(stripe, total)+sometimes(), 0))
			unsent[stripe] = append(binary.BigEndian.AppendUint32(nil, uint32(total+sometimes())), content...)
		}

		// As on a connection, an error ends only its own stripe at once.
		for slices.ContainsFunc(unsent[:], func(b []byte) bool { return len(b) > 0 }) {
			stripe := random.IntN(stripes)
			n := min(len(unsent[stripe]), 1<<random.IntN(18))
			if n > 0 && a.add(stripe, unsent[stripe][:n]) != nil {
				n = len(unsent[stripe])
			}
			unsent[stripe] = unsent[stripe][n:]
		}
		if len(reported) == total {
			whole++
		}
	}
	if whole < 20 || whole > 180 {
		t.Errorf("%d of 200 answers were whole", whole)
	}
}
