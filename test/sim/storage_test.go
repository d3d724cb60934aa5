package sim

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"io"
	"io/fs"
	"maps"
	"slices"
	"time"

	"github.com/harborline/deaddrop/internal/host/durable"
	"github.com/harborline/deaddrop/internal/protocol/netconf"
	"github.com/harborline/deaddrop/internal/protocol/record"
	"github.com/harborline/deaddrop/internal/server/ledger"
)

var (
	errWrite = errors.New("the write failed, and may have landed")
	errRead  = errors.New("input/output error")
)

// durably makes one durable write. If the node is flaky or is set to crash here, the
// write fails in one of three ways: it is lost, it is torn, or it succeeds but is
// reported as failed. write is told how many halves of the data reach the disk.
func (p *process) durably(write func(halves int) error) (err error) {
	for p.writesHang.Load() && p.ctx.Err() == nil {
		time.Sleep(time.Second)
	}

	if err := p.work(10 * time.Millisecond); err != nil {
		return err
	}
	w := p.w
	w.do(func() {
		switch crash := p.onWrite; {
		case p.ctx.Err() != nil:
			err = errWrite
		case p.losesNextWrite:
			p.losesNextWrite = false
			err = errWrite
		case crash != nil || p.flaky > 0 && w.random.IntN(2) == 0:
			err = errWrite
			write(w.random.IntN(3))
			if crash != nil {
				crash()
				w.wake()
			}
		default:
			err = write(2)
		}
	})
	return err
}

// diskOf is a process's durable.Folder.
type diskOf struct{ *process }

func (d diskOf) Write(name string, data []byte) (err error) {
	defer d.w.do(func() { d.confirmed[name] = d.confirmed[name] || err == nil })
	return d.durably(func(halves int) error {
		switch {
		case d.full > 0:
			return errWrite
		case halves == 1:
			d.files[name+".tmp"] = bytes.Clone(data[:len(data)/2])
		case halves == 2:
			d.files[name] = append([]byte{}, data...)
			d.w.synced(d.id, name, data)
		}
		return nil
	})
}

func (d diskOf) Stream(name string, fill func(io.Writer) error) error { return streamTo(d, name, fill) }

// streamTo makes a stream one Write, which is all that a crash can tell of it.
func streamTo(disk durable.Folder, name string, fill func(io.Writer) error) error {
	var data bytes.Buffer
	if err := fill(&data); err != nil {
		return err
	}
	return disk.Write(name, data.Bytes())
}

func (d diskOf) Append(name string, data []byte) error {
	return d.durably(func(halves int) error {
		if d.files[name] == nil || d.full > 0 {
			return errWrite
		}
		if halves == 1 { // the length landed, and only some of the bytes
			data = append(bytes.Clone(data[:len(data)/3]), make([]byte, len(data)/2)...)
		}
		if halves > 0 {
			d.files[name] = append(slices.Clip(d.files[name]), data...)
			d.w.synced(d.id, name, d.files[name])
		}
		return nil
	})
}

func (d diskOf) Open(name string) (durable.File, error) {
	for d.readsHang.Load() && d.ctx.Err() == nil {
		time.Sleep(time.Second)
	}

	var data []byte
	var unreadable bool
	if d.w.do(func() { data, unreadable = d.files[name], d.unreadable[name] }); data == nil {
		return nil, fs.ErrNotExist
	}
	if unreadable {
		return nil, errRead
	}
	return struct {
		*bytes.Reader
		io.Closer
	}{bytes.NewReader(data), io.NopCloser(nil)}, nil
}

func (d diskOf) List() (names []string, _ error) {
	d.w.do(func() { names = slices.Sorted(maps.Keys(d.files)) })
	return names, nil
}

func (d diskOf) Remove(name string) error {
	return d.durably(func(halves int) error {
		if halves == 2 {
			delete(d.files, name)
		}
		return nil
	})
}

func (d diskOf) Erase(name string) error { return d.Remove(name) }

// records is a position's ledger, as a majority holds it.
type records struct {
	values   map[key][]byte
	floor    uint64
	closed   uint64
	keptFrom uint64
	spared   uint64 // see record.Commits.Forget
	epoch    uint64 // if not zero, the commits before this round are an earlier ledger's

	ticketEpochs []byte
}

func (r *records) firstOpen() uint64 { return max(r.floor, r.closed) }

// commits lists the commits that the ledger still has. values keeps the others too, for the checker.
func (r *records) commits() record.Commits {
	list := record.Commits{From: r.keptFrom, Below: r.firstOpen()}
	for k := range r.values {
		if k.kind == string(record.Outcome) {
			list.Rounds = append(list.Rounds, k.round)
		}
	}
	slices.Sort(list.Rounds)
	for _, round := range list.Rounds {
		if ended, _ := record.Outcome.Decode(r.values[key{round, string(record.Outcome)}]); ended.Empty {
			list.Empty = append(list.Empty, round)
		}
	}
	list = list.Forget(r.keptFrom, r.spared)
	list.From = max(list.From, r.epoch)
	return list
}

// read returns a record, or reports that it is gone. It does neither if the record may yet be written.
func (r *records) read(k key) (value []byte, gone bool) {
	value = r.values[k]
	if k.kind != string(record.Outcome) {
		return value, k.round < r.floor || (value == nil && k.round < r.closed)
	}
	if value == nil && k.round < r.firstOpen() {
		value = record.Outcome.Encode(record.Ended{})
	}
	return value, k.round < max(r.keptFrom, r.epoch, 1) && !slices.Contains(r.commits().Spared(), k.round)
}

type key struct {
	round uint64
	kind  string
}

// peers counts the other replicas that p can talk to.
func (w *world) peers(p *process, joinedOnly bool) (n int) {
	for _, id := range w.net.All(p.id.Position, netconf.Replica) {
		if q := w.nodes[id].process; q != nil && q != p && (q.joined || !joinedOnly) && w.open(p.id, id) && w.open(id, p.id) {
			n++
		}
	}
	return n
}

// rejoin follows the real ledger: after a restart, a replica needs all the others, or a
// majority that is running. Where no replicas share a zone, any majority without it will do.
func (w *world) rejoin() {
	for _, n := range w.nodes {
		if p := n.process; p != nil && n.id.Role == netconf.Replica && !p.joined {
			position := n.id.Position
			p.joined = w.peers(p, false) == w.net.Replicas(position)-1 || w.peers(p, w.net.ReplicasShareAZone(position)) >= w.net.Majority(position)
		}
	}
}

// ledgerOf is a process's replica.Ledger.
type ledgerOf struct{ *process }

func (l ledgerOf) records() *records { return &l.w.ledgers[l.id.Position-1] }
func (l ledgerOf) healthy() bool {
	return l.joined && 1+l.w.peers(l.process, true) >= l.w.net.Majority(l.id.Position)
}

func (l ledgerOf) Healthy() (ok bool) {
	l.w.do(func() { ok = l.healthy() })
	return ok
}

func (l ledgerOf) Put(ctx context.Context, round uint64, kind string, value []byte) ([]byte, error) {
	if err := l.w.await(ctx, l.healthy); err != nil {
		return nil, err
	}
	put := func() {
		if k, r := (key{round, kind}), l.records(); r.values[k] == nil && round >= r.firstOpen() {
			r.values[k] = bytes.Clone(value)
			l.w.logged(l.id.Position, k, value)
			l.w.wake()
		}
	}
	if err := l.propose(put); err != nil {
		return nil, err
	}
	return l.Wait(ctx, round, kind)
}

func (l ledgerOf) Wait(ctx context.Context, round uint64, kind string) (value []byte, err error) {
	gone := false
	err = l.w.await(ctx, func() bool {
		value, gone = l.records().read(key{round, kind})
		return (value != nil || gone) && l.healthy()
	})
	if err == nil && gone {
		return nil, ledger.ErrGone
	}
	return value, err
}

func (l ledgerOf) Epochs(ctx context.Context) (value []byte, err error) {
	err = l.w.await(ctx, func() bool {
		value = l.records().ticketEpochs
		return l.healthy()
	})
	return value, err
}

func (l ledgerOf) SwapEpochs(ctx context.Context, old, value []byte) error {
	if err := l.w.await(ctx, l.healthy); err != nil {
		return err
	}
	return l.propose(func() {
		if r := l.records(); bytes.Equal(r.ticketEpochs, old) {
			r.ticketEpochs = bytes.Clone(value)
			l.w.loggedEpochs(old, value)
		}
	})
}

// propose makes one write to the ledger, which may be lost or late.
func (l ledgerOf) propose(write func()) error {
	return l.durably(func(halves int) error {
		if halves == 1 { // the write succeeds long after the caller has given up
			delay := l.w.upTo(period)
			l.w.running.Go(func() {
				time.Sleep(delay)
				l.w.do(write)
			})
		} else if halves == 2 {
			write()
		}
		return nil
	})
}

func (l ledgerOf) Forget(ctx context.Context, below uint64) error {
	err := l.w.await(ctx, l.healthy)
	if err == nil {
		l.w.change(func() { l.records().floor = max(l.records().floor, below) })
	}
	return err
}

func (l ledgerOf) Close(ctx context.Context, below uint64, keep int) error {
	if err := l.w.await(ctx, l.healthy); err != nil {
		return err
	}
	l.w.change(func() {
		r := l.records()
		if r.firstOpen() >= below {
			return
		}
		l.w.closed(below - 1)
		r.closed = below
		keep := cmp.Or(l.w.commitsKept, keep)
		if closed := r.commits().Before(below); len(closed.Rounds) > keep {
			r.keptFrom = max(r.keptFrom, closed.Rounds[len(closed.Rounds)-keep-1]+1)
			r.spared = closed.FirstOfLatest(min(keep, netconf.RecentRounds+1))
		}
	})
	return nil
}

func (l ledgerOf) Commits(ctx context.Context, next uint64) (update record.Commits, err error) {
	err = l.w.await(ctx, func() bool {
		if !l.healthy() {
			return false
		}
		update = l.records().commits().Update(next)
		return update.Covers(next)
	})
	return update, err
}
