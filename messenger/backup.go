package messenger

import (
	"encoding/json"
	"slices"
	"strings"
	"time"

	"github.com/harborline/deaddrop/internal/device/store"
	"github.com/harborline/deaddrop/internal/protocol/convo"
)

// Errors from Restore.
var (
	ErrNotBackup        = store.ErrNotBackup
	ErrBackupVersion    = store.ErrBackupVersion
	ErrBackupDamaged    = store.ErrBackupDamaged
	ErrBackupPassphrase = store.ErrBackupPassphrase
)

// Backup returns the whole store as one file, encrypted under the store's passphrase, which
// the caller must give. The lines keep running, and never wait for it.
//
// Whoever has the file and the passphrase has what a thief of the device would have had at this
// moment: every message that has not certainly expired, every conversation's keys, and a desk's identity and card keys.
// Nothing that the messenger erases later is erased from the file.
func (m *Messenger) Backup(passphrase []byte) ([]byte, error) {
	return m.backup(store.Passphrase(passphrase))
}

func (m *Messenger) backup(secret store.Secret) (file []byte, err error) {
	err = m.do(func() error {
		if err := m.store.CheckSecret(secret); err != nil {
			return err
		}
		records, err := m.store.Snapshot(func(name string) bool {
			return !strings.HasPrefix(name, linePrefix) && !strings.HasPrefix(name, coverPrefix)
		})
		if err != nil {
			return err
		}

		m.countUptime()
		dropExpired(records, m.timerStart(), m.confirmedTime())

		// A boot's ID would tie the backup to the logs of this machine.
		var clock clockState
		if json.Unmarshal(records[clockRecord], &clock) == nil {
			clock.Uptime = uptime{}
			records[clockRecord] = encode(clock)
		}

		// A line keeps only its budget use. Its state holds its latest onions, which would tie
		// the backup to a recording of the network.
		m.mu.Lock()
		lines := m.lines
		m.mu.Unlock()
		for _, l := range lines {
			l.mu.Lock()
			records[lineRecord(l.number)] = l.spent.encode(nil)
			l.mu.Unlock()
		}

		// Otherwise a restore would bring back the access of someone who was revoked since.
		if journalists := m.Journalists(); len(journalists) > 0 {
			records[journalistsRecord] = encode(m.newsroom.allRevoked())
		}

		file = store.SealBackup(secret, records)
		for _, data := range records {
			clear(data)
		}
		return nil
	})
	return file, err
}

// dropExpired removes from a copy of the store's records the messages that the store may erase, and
// still holds because it is not running. One that the clock only hides stays, since the clock may be ahead.
func dropExpired(records map[string][]byte, now moment, confirmed time.Time) {
	expired := func(e entry) bool { return e.erasable(now, confirmed) }
	for name, data := range records {
		var s saved
		var part []entry
		switch {
		case strings.HasPrefix(name, contactPrefix) && json.Unmarshal(data, &s) == nil && slices.ContainsFunc(s.Recent, expired):
			s.Recent = slices.DeleteFunc(s.Recent, expired)
			records[name] = encode(s)
			clear(data)
		case strings.HasPrefix(name, historyPrefix) && json.Unmarshal(data, &part) == nil && slices.ContainsFunc(part, expired):
			records[name] = encode(slices.DeleteFunc(part, expired))
			clear(data)
		}
	}
}

// Restore makes a store from a backup, whole or not at all, with the backup's passphrase. It
// never replaces a store. Every journalist's access is revoked in the new store. A conversation
// whose keys were renewed after the backup keeps its messages, but cannot go on. The new store
// requires a proxy until it is told otherwise; see ProxyUnknown. Messages that were queued are Held, because
// the user may have cancelled them after the backup.
//
// Never run the restored store and the original at the same time.
func Restore(dir string, passphrase, backup []byte) error {
	return restore(dir, store.Passphrase(passphrase), backup)
}

// RestoreDirect is Restore for a user who says that the original never required a proxy. If the
// backup says that it did, the new store still does.
func RestoreDirect(dir string, passphrase, backup []byte) error {
	return restoreWith(dir, store.Passphrase(passphrase), backup, true)
}

func restore(dir string, secret store.Secret, backup []byte) error {
	return restoreWith(dir, secret, backup, false)
}

func restoreWith(dir string, secret store.Secret, backup []byte, direct bool) error {
	records, err := store.OpenBackup(secret, backup)
	if err != nil {
		return err
	}

	var first origin
	for _, name := range originRecords {
		json.Unmarshal(records[name], &first) // one of the two is enough
	}
	if first.Format != format {
		return ErrBackupVersion
	}

	for name, data := range records {
		var s saved
		if strings.HasPrefix(name, contactPrefix) && json.Unmarshal(data, &s) == nil && s.Talk != nil && s.Talk.State() != convo.Expired {
			s.Notice.FromBackup = true
			s.AfterRestore = s.Count + 1
			s.Unheard = true
			s.Talk.AnnounceRestore()
			s.Talk.HoldAll()
			records[name] = encode(s)
		}
	}

	var s settings
	if json.Unmarshal(records[settingsRecord], &s) == nil {
		s.RestoredAt = time.Now()
		s.ProxyUnknown = !s.Proxy && !direct
		records[settingsRecord] = encode(s)
	}
	return store.Create(dir, secret, records)
}
