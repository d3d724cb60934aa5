package ledger

// The folder from which a replica inherits may have been a thief's, and the replica cannot tell. So it neither
// answers from what it has inherited, nor lets the others copy it, until it has compared it with theirs.
//
// Another replica contradicts a commit if it has a different record for that round, or if its ledger had closed
// the round without one. Merely lacking the record is no contradiction. A commit is dropped if a majority
// contradict it. A majority includes an honest replica, so a true commit is never dropped.

import (
	"bytes"
	"context"
	"encoding/binary"
	"encoding/json"
	"maps"
	"slices"

	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/server/v3/storage/mvcc"
	"go.etcd.io/etcd/server/v3/storage/schema"
	"google.golang.org/protobuf/proto"

	"github.com/harborline/deaddrop/internal/host/durable"
	"github.com/harborline/deaddrop/internal/protocol/netconf"
)

const (
	evidenceFile = "evidence1" // a checked file that holds an evidence in JSON
	maxSpans     = 1024        // so that they fit in one answer; see api.Rejoin
)

// A span is the rounds from its first number up to, but not including, its second.
type span [2]uint64

// evidence is what a replica keeps beside its inheritance. Losing it is harmless.
type evidence struct {
	Aborted []span // rounds that earlier ledgers closed without a commit, oldest first
	Checked bool   // no majority contradicts any commit in inheritedFile
	Copied  copies `json:",omitzero"`
}

// copies records whose commits are in inheritedFile, so that a restart does not begin a new wait for a dead replica.
type copies struct {
	Epoch   uint64 // of the ledger that copied them
	Commits int    // in the file then, in case it is lost
	From    [netconf.MaxReplicas]bool
}

// readEvidence returns none if the file is missing or damaged.
func readEvidence(dir string) (e evidence) {
	text, err := durable.ReadChecked(durable.Dir(dir), evidenceFile)
	if err != nil || json.Unmarshal(text, &e) != nil || len(e.Aborted) > maxSpans {
		return evidence{}
	}
	return e
}

func (e evidence) save(dir string) error {
	e.Aborted = e.Aborted[max(len(e.Aborted)-maxSpans, 0):]
	text, _ := json.Marshal(e)
	return durable.WriteChecked(durable.Dir(dir), evidenceFile, text)
}

// abortsIn returns the rounds that a database shows to have aborted. It returns none unless the
// database matches its tally, because a commit that has vanished would pass for an abort.
func abortsIn(file []byte, epoch uint64) (aborted []span) {
	defer func() { recover() }() // see walkDatabase

	history := recount{versions: map[string]int64{}}
	meta := map[string][]byte{}
	marks := map[string]uint64{}
	var commits []uint64
	err := walkDatabase(file, func(bucket, key, stored []byte) error {
		if bytes.Equal(bucket, schema.Meta.Name()) {
			meta[string(key)] = stored
		}
		if !bytes.Equal(bucket, schema.Key.Name()) {
			return nil
		}
		var kv mvccpb.KeyValue
		if proto.Unmarshal(stored, &kv) == nil && !mvcc.IsTombstone(key) {
			if round, ok := commitRound(&kv); ok {
				commits = append(commits, round)
			} else if name := string(kv.Key); name == closedKey || name == keptKey {
				marks[name] = binary.BigEndian.Uint64(kv.Value)
			}
		}
		return history.add(key, stored)
	})
	if err != nil || history.check(meta, binary.BigEndian.Uint64(meta[string(schema.MetaConsistentIndexKeyName)])) != nil {
		return nil
	}

	from := max(epoch, marks[keptKey])
	closed := marks[closedKey]
	commits = slices.DeleteFunc(commits, func(round uint64) bool { return round < from || round >= closed })
	slices.Sort(commits)
	for _, end := range append(commits, closed) {
		if from < end {
			aborted = append(aborted, span{from, end})
		}
		from = end + 1
	}
	return aborted
}

// A testimony is what another replica has from earlier ledgers.
type testimony struct {
	commits inheritance
	evidence
}

func (t *testimony) contradicts(round uint64, commit []byte) bool {
	if theirs := t.commits[round]; theirs != nil && !bytes.Equal(theirs, commit) {
		return true
	}
	return slices.ContainsFunc(t.Aborted, func(s span) bool { return s[0] <= round && round < s[1] })
}

// fetchTestimony returns nil if a call fails. It asks for the evidence first, so that the commits
// are the checked ones if that says so.
func (l *Ledger) fetchTestimony(ctx context.Context, peer int, epoch uint64) *testimony {
	resp, err := l.call(ctx, peer, request{Op: opEvidence, Epoch: epoch}, peerTimeout)
	if err != nil || len(resp.Evidence.Aborted) > maxSpans {
		return nil
	}
	commits := l.fetchInheritance(ctx, peer, epoch)
	if commits == nil {
		return nil
	}
	return &testimony{commits, resp.Evidence}
}

// withoutForgeries returns the commits that no majority contradicts. heard has an element for each replica but
// this one, which is nil if it has not answered. ok is false while those could still make such a majority.
func (all inheritance) withoutForgeries(heard []*testimony) (kept inheritance, ok bool) {
	majority := netconf.Majority(len(heard) + 1)
	kept = maps.Clone(all)
	for round, commit := range all {
		var against, unheard int
		for _, t := range heard {
			if t == nil {
				unheard++
			} else if t.contradicts(round, commit) {
				against++
			}
		}

		if against >= majority {
			delete(kept, round)
		} else if against+unheard >= majority {
			return nil, false
		}
	}
	return kept, true
}

// checkInheritance drops the forged commits, once enough replicas have been heard to tell. It reports whether
// that has been done. A crash between its two writes only repeats the check.
func (l *Ledger) checkInheritance(heard []*testimony) (checked bool, err error) {
	l.mu.Lock()
	ours, e := l.inherited, l.evidence
	l.mu.Unlock()
	if e.Checked {
		return true, nil
	}

	kept, ok := ours.withoutForgeries(slices.Concat(heard[:l.cfg.Self], heard[l.cfg.Self+1:]))
	if !ok {
		return false, nil
	}
	if len(kept) < len(ours) {
		l.cfg.Log.Warn("dropped commits of the earlier ledger that most replicas contradict; this replica's folder was tampered with")
		if err := kept.save(l.cfg.Dir); err != nil {
			return false, err
		}
	}
	e.Checked = true
	if err := e.save(l.cfg.Dir); err != nil {
		return false, err
	}

	latest := kept.latest()
	l.update(func() {
		l.inherited, l.inheritedLatest = kept, latest
		l.evidence = e
	})
	return true, nil
}
