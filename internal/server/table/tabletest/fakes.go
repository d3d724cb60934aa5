package tabletest

import (
	"bytes"
	"context"
	"io/fs"
	"net"
	"sync"
	"sync/atomic"

	"github.com/harborline/deaddrop/internal/host/durable"
)

type listener struct {
	conns  chan net.Conn
	closed <-chan struct{}
}

func (l *listener) Accept() (net.Conn, error) {
	select {
	case c := <-l.conns:
		return c, nil
	case <-l.closed:
		return nil, net.ErrClosed
	}
}

func (l *listener) Close() error   { return nil }
func (l *listener) Addr() net.Addr { return &net.TCPAddr{} }

type addressed struct {
	net.Conn
	source net.IP
}

func (c addressed) RemoteAddr() net.Addr { return &net.TCPAddr{IP: c.source, Port: 1} }

// A ledger has one write-once record for each round.
type ledger struct{ records sync.Map }

type record struct {
	once   sync.Once
	value  []byte
	logged chan struct{}
}

func (l *ledger) record(round uint64) *record {
	r, _ := l.records.LoadOrStore(round, &record{logged: make(chan struct{})})
	return r.(*record)
}

func (l *ledger) Put(_ context.Context, round uint64, _ string, value []byte) ([]byte, error) {
	r := l.record(round)
	r.once.Do(func() {
		r.value = bytes.Clone(value)
		close(r.logged)
	})
	return r.value, nil
}

func (l *ledger) Wait(ctx context.Context, round uint64, _ string) ([]byte, error) {
	r := l.record(round)
	select {
	case <-r.logged:
		return r.value, nil
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

// A Disk is the part of a durable.Folder that a table server uses, in memory.
type Disk struct {
	durable.Folder
	files  sync.Map
	thawed atomic.Pointer[chan struct{}]
}

// Freeze makes every write wait until thaw is called.
func (d *Disk) Freeze() (thaw func()) {
	thawed := make(chan struct{})
	d.thawed.Store(&thawed)
	return func() { close(thawed) }
}

// Wipe deletes every file.
func (d *Disk) Wipe() { d.files.Clear() }

// Write implements durable.Folder.
func (d *Disk) Write(name string, data []byte) error {
	if thawed := d.thawed.Load(); thawed != nil {
		<-*thawed
	}
	d.files.Store(name, bytes.Clone(data))
	return nil
}

type file struct{ *bytes.Reader }

func (file) Close() error { return nil }

// Open implements durable.Folder.
func (d *Disk) Open(name string) (durable.File, error) {
	data, ok := d.files.Load(name)
	if !ok {
		return nil, fs.ErrNotExist
	}
	return file{bytes.NewReader(data.([]byte))}, nil
}

// List implements durable.Folder.
func (d *Disk) List() (names []string, err error) {
	for name := range d.files.Range {
		names = append(names, name.(string))
	}
	return names, nil
}

// Remove implements durable.Folder.
func (d *Disk) Remove(name string) error {
	d.files.Delete(name)
	return nil
}
