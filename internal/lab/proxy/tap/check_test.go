package tap

import (
	"bytes"
	"io"
	"net/http"
	"net/http/httptest"
	"slices"
	"testing"

	"github.com/harborline/deaddrop/internal/protocol/netconf"
	"github.com/harborline/deaddrop/internal/protocol/netconf/netconftest"
	"github.com/harborline/deaddrop/internal/protocol/noise"
	"github.com/harborline/deaddrop/internal/protocol/onion"
)

// A transfer is of onions from position 1 that all hold one byte, but for the last.
type transfer struct {
	path       string
	onions     int
	fill, last byte
	cut        bool // short, halfway
}

func TestCheck(t *testing.T) {
	n, _ := netconftest.Found() // two shards a position
	n.Newest().Distribution = noise.Distribution{L: 5}
	n.Newest().Noise = 10
	const valid = 10
	first := transfer{path: "/output/7/0", onions: 10}
	for name, tc := range map[string]struct {
		then transfer
		want []string
	}{
		"a repeat":          {first, nil},
		"half a repeat":     {transfer{path: first.path, onions: 10, cut: true}, nil},
		"another round":     {transfer{path: "/output/8/0", onions: 10, fill: 1}, nil},
		"the least noise":   {transfer{path: "/output/7/1", onions: 10}, nil},
		"one less":          {transfer{path: "/output/7/1", onions: 9}, []string{ShortOfNoise}},
		"another last byte": {transfer{path: first.path, onions: 10, last: 1}, []string{SecondOutput}},
		"half of another":   {transfer{path: first.path, onions: 10, fill: 1, cut: true}, []string{SecondOutput}},
		"another length":    {transfer{path: first.path, onions: 9, cut: true}, []string{SecondOutput}},
		"another reply":     {transfer{path: "/reply/7/0", onions: 1, fill: 1}, []string{SecondOutput}},
		"another offer":     {transfer{path: "/offer/7", onions: 1, last: 1}, []string{RoundReused}},
		"another signature": {transfer{path: "/signature/7", onions: 1, last: 1}, []string{RoundReused}},
	} {
		dir := t.TempDir()
		for _, tr := range []transfer{first, {path: "/reply/7/0", onions: 1}, {path: "/offer/7", onions: 1}, {path: "/signature/7", onions: 1}} {
			tr.pass(t, dir, "one")
		}
		tc.then.pass(t, dir, "another")
		v, err := Check(n, []string{dir}, func(uint64) int { return valid })
		if err != nil {
			t.Fatal(err)
		}
		var got []string
		for _, f := range v.Findings {
			got = append(got, f.Violation)
		}
		if !slices.Equal(got, tc.want) {
			t.Errorf("%s: got %q, want %q", name, got, tc.want)
		}
	}
}

func (tr transfer) pass(t *testing.T, dir, host string) {
	w, err := NewRecorder(dir, host)
	if err != nil {
		t.Fatal(err)
	}
	body := bytes.Repeat([]byte{tr.fill}, tr.onions*onion.SizeAt(2))
	body[len(body)-1] = tr.last
	resp := &http.Response{Request: httptest.NewRequest("GET", tr.path, nil), ContentLength: int64(len(body))}
	if tr.cut {
		body = body[:len(body)/2]
	}
	resp.Body = io.NopCloser(bytes.NewReader(body))
	w.Modify(netconf.ID{Position: 2}, netconf.ID{Position: 1, Role: netconf.Worker}, resp)
	io.Copy(io.Discard, resp.Body)
	resp.Body.Close()
	if err := w.Close(); err != nil {
		t.Fatal(err)
	}
}
