package sim

import (
	"bytes"
	"context"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/harborline/deaddrop/internal/lab/bubble"
	"github.com/harborline/deaddrop/internal/lab/effort"
	"github.com/harborline/deaddrop/internal/protocol/netconf"
	"github.com/harborline/deaddrop/internal/server/boardstore"
	"github.com/harborline/deaddrop/internal/server/entry"
)

func TestDamagedDiskSchedules(t *testing.T) {
	effort.SkipUnlessFull(t)
	testSchedules(t, *schedules/5, newDamagedDiskSchedule)
}

// newDamagedDiskSchedule is like newSchedule, but the disks that would come back old or empty come
// back damaged. If it is tolerable, each of its faults is a power loss that does so.
func newDamagedDiskSchedule(seed uint64) schedule {
	s := newSchedule(seed)
	for k := range s.faults {
		f := &s.faults[k]
		if s.tolerable && f.disk == "" {
			f.what = "power loss"
		}
		if s.tolerable || f.disk == "old" || f.disk == "empty" {
			f.disk = "damaged"
		}
	}
	return s
}

// has reports whether a node has an undamaged file.
func (n *node) has(name string) bool { return n.files[name] != nil && !n.damaged[name] }

// damage changes most of a node's files, each in one of five ways.
func (w *world) damage(n *node) {
	before := maps.Clone(n.files)
	names := slices.Sorted(maps.Keys(before))
	for k, name := range names {
		data := bytes.Clone(before[name])
		if len(data) == 0 {
			continue
		}

		switch at := w.random.IntN(len(data)); w.random.IntN(6) {
		case 0:
			data[at] ^= 1 << w.random.IntN(8)
		case 1:
			clear(data[at/512*512 : min(at/512*512+512, len(data))])
		case 2:
			data = data[:at]
		case 3:
			data = data[:0]
		case 4: // its neighbour, which is usually of the same kind, lies under its name
			data = before[names[(k+1)%len(names)]]
		}
		n.files[name] = data
		n.damaged[name] = n.damaged[name] || !bytes.Equal(data, before[name])
	}
}

// Promise: damage is repaired even if no node restarts, and nobody asks for the damaged file.
func TestDamageThatNobodyReadsIsRepaired(t *testing.T) {
	effort.SkipUnlessFull(t)
	bubble.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithCancel(t.Context())
		w := newWorld(ctx, schedule{seed: 1, machines: [3]int{3, 3, 3}, shards: [3]int{3, 2, 2}})
		defer w.finish(t, cancel)
		w.sleepUntil(3*period + period/3)

		machine := []*node{w.nodes[netconf.ID{Position: 1, Role: netconf.Worker}], w.nodes[netconf.ID{Position: 1, Role: netconf.Gateway}]}
		intact := map[*node]map[string][]byte{}
		w.do(func() {
			for _, n := range machine {
				intact[n] = maps.Clone(n.files)
				maps.DeleteFunc(intact[n], func(name string, _ []byte) bool {
					return !strings.HasPrefix(name, entry.RepliesFile) && !strings.HasPrefix(name, boardstore.PageFile)
				})
				for name, data := range intact[n] {
					n.files[name] = bytes.Clone(data)
					n.files[name][len(data)/2] ^= 1
				}
			}
		})

		time.Sleep(4 * period)
		w.do(func() {
			for n, files := range intact {
				if len(files) < 3 {
					t.Errorf("%v had only %d files", n.id, len(files))
				}
				for name, data := range files {
					if !bytes.Equal(n.files[name], data) {
						t.Errorf("%v has not repaired %s", n.id, name)
					}
				}
			}
		})
	})
}
