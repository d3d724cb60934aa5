package ledger

// bbolt, etcd's storage library, panics when it meets a damaged page. etcd recovers from that only while it
// applies a write. This file covers its two other users of the database, which run on goroutines of their own:
// the commit of a transaction, and a read of the version every 4 s. Each then fails the member and ends its
// goroutine, as member.OnWrite does, so that Run returns an error which says what to do.

import (
	"runtime"

	"go.etcd.io/etcd/server/v3/auth"
	"go.etcd.io/etcd/server/v3/storage/backend"
	"go.uber.org/zap/zapcore"
)

// A commitGuard is a logger that writes nothing. bbolt logs the end of Begin and of Commit from a deferred
// function, which is the only call to our code while a panic unwinds them. recover has no effect
// that deep in a deferred call, but runtime.Goexit ends the panic along with its goroutine.
type commitGuard struct {
	zapcore.Core
	fail func(error)
}

func (g commitGuard) Enabled(level zapcore.Level) bool  { return level == zapcore.DebugLevel }
func (g commitGuard) With([]zapcore.Field) zapcore.Core { return g }

func (g commitGuard) Check(entry zapcore.Entry, checked *zapcore.CheckedEntry) *zapcore.CheckedEntry {
	if entry.LoggerName == "bbolt" && isPanicking() {
		g.fail(unreadable("a transaction met a damaged page"))
		runtime.Goexit()
	}
	return checked
}

// isPanicking reports whether one of the nearest callers is a deferred function that a panic has called.
func isPanicking() bool {
	var callers [16]uintptr
	frames := runtime.CallersFrames(callers[:runtime.Callers(2, callers[:])])
	for {
		frame, more := frames.Next()
		if frame.Function == "runtime.gopanic" {
			return true
		}
		if !more {
			return false
		}
	}
}

// A guardedBackend is a database whose ReadTx survives a damaged page.
type guardedBackend struct {
	backend.Backend
	fail func(error)
}

func (b guardedBackend) ReadTx() backend.ReadTx { return guardedReadTx{b.Backend.ReadTx(), b.fail} }

type guardedReadTx struct {
	backend.ReadTx
	fail func(error)
}

func (tx guardedReadTx) UnsafeRange(bucket backend.Bucket, key, end []byte, limit int64) (keys, values [][]byte) {
	defer exitIfUnreadable(tx.fail)
	return tx.ReadTx.UnsafeRange(bucket, key, end, limit)
}

// exitIfUnreadable must be deferred. After a panic it fails the member, and ends the goroutine,
// which must not go on as if it had read the database.
func exitIfUnreadable(fail func(error)) {
	if cause := recover(); cause != nil {
		fail(unreadable(cause))
		runtime.Goexit()
	}
}

// A snapshotWatcher calls replaced whenever a snapshot has replaced etcd's database. etcd has no hook
// for that, but it then reloads its users, on the goroutine that applies writes.
type snapshotWatcher struct {
	auth.AuthStore
	replaced func()
}

func (w snapshotWatcher) Recover(b auth.AuthBackend) {
	w.replaced()
	w.AuthStore.Recover(b)
}
