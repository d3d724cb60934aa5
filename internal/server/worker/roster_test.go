package worker_test

import (
	"bytes"
	"fmt"
	"testing"

	"github.com/harborline/deaddrop/internal/host/durable"
	"github.com/harborline/deaddrop/internal/lab/bubble"
	"github.com/harborline/deaddrop/internal/lab/effort"
	"github.com/harborline/deaddrop/internal/protocol/mix/mixtest"
	"github.com/harborline/deaddrop/internal/protocol/netconf"
	nt "github.com/harborline/deaddrop/internal/protocol/netconf/netconftest"
	"github.com/harborline/deaddrop/internal/protocol/onion"
	"github.com/harborline/deaddrop/internal/protocol/record"
)

// Promise: shards, cells and noise are the same whatever roster the adversary brings about.
func TestNoPieceDependsOnTheRoster(t *testing.T) {
	effort.SkipUnlessFull(t)
	n, _ := nt.Found()
	lastShard := mixtest.Upstream{}.ShardOf(make([]byte, onion.SizeAt(3)), 2)

	for _, piece := range []struct {
		position, caller int
		path             string
	}{
		{1, 1, "/cell/1/1/0"}, {1, 2, "/output/1/1"},
		{2, 2, "/cell/1/1/0"}, {2, 3, "/output/1/1"},
		{3, 3, "/cell/1/1/0"}, {3, 3, "/back/1/1/0"}, {3, 2, fmt.Sprint("/reply/1/", lastShard)},
	} {
		var usual []byte
		for k, roster := range []record.Working{{0, 1}, {}, {0}, {1}, {1, 1, -1, 9999}} {
			bubble.Test(t, func(t *testing.T) {
				l := newLone(n, piece.position, durable.Dir(t.TempDir()), make([]byte, onion.SizeAt(piece.position)))
				l.records["/roster/1"] = record.Roster.Encode(roster)
				var keys []byte
				if piece.caller != piece.position {
					keys = l.keys[:]
				}

				got := l.call(t, netconf.ID{Position: piece.caller, Role: netconf.Worker}, piece.path, keys)
				if k == 0 {
					usual = got
				}
				if len(got) == 0 || !bytes.Equal(got, usual) {
					t.Errorf("with the roster %v, %+v is missing or has changed: %d bytes, and usually %d", roster, piece, len(got), len(usual))
				}
			})
		}
	}
}
