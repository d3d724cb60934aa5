package messenger

import (
	"cmp"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/harborline/deaddrop/client"
	"github.com/harborline/deaddrop/internal/device/clock"
	"github.com/harborline/deaddrop/internal/device/contact"
	"github.com/harborline/deaddrop/internal/device/desk/knocklog"
	"github.com/harborline/deaddrop/internal/device/records"
	"github.com/harborline/deaddrop/internal/device/store"
	"github.com/harborline/deaddrop/internal/protocol/convo"
)

// format is the version of the store's records. Format 3 is converted when it is opened or restored.
const format = 4

// The names of this package's records. All are JSON, except a line's.
const (
	settingsRecord = "settings"
	clockRecord    = "clock" // holds a savedClock
	linePrefix     = "line/"
	coverPrefix    = "cover/" // a line's dummy contact
)

// The store is unusable without its origin, so that is stored twice.
var originRecords = [2]string{"origin", "origin again"}

func lineRecord(number int) string  { return fmt.Sprint(linePrefix, number) }
func coverRecord(number int) string { return fmt.Sprint(coverPrefix, number) }

// An origin holds the settings that never change after a store is created.
type origin struct {
	Format  int
	Network []byte
	Salt    string // makes contacts' IDs differ from their partners'
	Desk    string
}

func originOf(set records.Set) (o origin, found bool) {
	found = set.Decode(originRecords[0], &o) || set.Decode(originRecords[1], &o)
	return o, found
}

func (o *origin) readable() bool { return o.Format == format || o.Format == 3 }

// upgrade converts the records of format 3. It returns the names of those that changed, in the order in
// which they must be written. The origin comes last, so a conversion that was cut short is run again.
func (o *origin) upgrade(set records.Set) (changed []string) {
	if o.Format == format {
		return nil
	}
	o.Format = format
	for _, name := range originRecords {
		set[name] = records.Encode(o)
	}
	return append(contact.Upgrade(set), originRecords[1], originRecords[0])
}

type settings struct {
	Lines  int
	Knocks int  // knocks sent by lines that have been removed
	Proxy  bool `json:",omitzero"` // see RequireProxy
	// ProxyUnknown is set by Restore, because the original may have required a proxy after the backup.
	ProxyUnknown bool `json:",omitzero"`
	// Removed lists contacts for a while after their removal, so that an invitation or a knock
	// is not used twice. Saving an entry here is the commit point of a removal.
	Removed map[ID]time.Time `json:",omitzero"`
	Lost    int              // how many lost pages the user has been told of
	LostAt  time.Time        `json:",omitzero"`
	// Restrictions are those of removed sources, oldest first; see restrictionsAfter. It is never changed, only replaced.
	Restrictions []formerSource `json:",omitzero"`
	// RestoredAt is when Restore made the store. Another copy may have accepted any earlier knock.
	RestoredAt time.Time `json:",omitzero"`
	// RemovedKnocks were sent to contacts that have been removed; see recountKnocks.
	RemovedKnocks int `json:",omitzero"`
	// StayUntil is as in Status. Once it has passed, the next write drops it.
	StayUntil time.Time `json:",omitzero"`
}

const (
	removedFor = convo.InvitationLife + client.BoardsArchived
	maxRemoved = MaxContacts + MaxRequests
	warnFor    = 7 * 24 * time.Hour

	// removedSize is the length of an entry of settings.Removed, in JSON.
	removedSize = 2*knocklog.IDSize + len(`"":"2006-01-02T15:04:05Z",`)
)

// configure changes the settings. It needs m.admin held.
func (m *Messenger) configure(change func(*settings)) error {
	s := m.settings
	s.Removed = map[ID]time.Time{}
	maps.Copy(s.Removed, m.settings.Removed)
	change(&s)
	if s.StayUntil.Before(m.clock.ConfirmedTime()) {
		s.StayUntil = time.Time{}
	}
	data := records.Encode(s)
	if err := m.writer.Put(settingsRecord, data); err != nil {
		return err
	}
	m.writer.Reserve(settingsRecord, len(data)+records.Spare)
	m.mu.Lock()
	defer m.mu.Unlock()
	m.settings = s
	return nil
}

func (m *Messenger) localID(id convo.ID) ID {
	mac := hmac.New(sha256.New, []byte(m.origin.Salt))
	mac.Write([]byte(id))
	return ID(hex.EncodeToString(mac.Sum(nil)[:knocklog.IDSize]))
}

// load builds the messenger from its records. A record that is missing was lost
// to damage, which the store has counted.
func (m *Messenger) load(c store.Contents, machine clock.Machine) (err error) {
	set := records.Set(c.Records)
	var found bool
	if m.origin, found = originOf(set); !found {
		return fmt.Errorf("%w: it no longer says which network it is for", ErrDamaged)
	}
	if !m.origin.readable() {
		return fmt.Errorf("the store is in format %d; open it with the version of deaddrop that made it", m.origin.Format)
	}
	m.net, m.networkState, err = loadNetwork(m.origin, set)
	m.leastNoise.Store(int64(m.networkState.Noise))
	if err != nil {
		return fmt.Errorf("the store's network cannot be used with this version of deaddrop: %w", err)
	}
	for _, name := range m.origin.upgrade(set) {
		if err := m.writer.Put(name, set[name]); err != nil {
			return err
		}
	}

	var saved savedClock
	set.Decode(clockRecord, &saved)
	m.crowd.Store(&saved.Crowd)
	m.clock = clock.New(machine, m.net, saved.State)
	m.writer.Reserve(clockRecord, clockRecordSize)
	m.env.Network = m.net
	m.env.Clock = m.clock
	m.env.Listed = m.listed
	m.env.AtDesk = m.origin.Desk != ""

	m.reads.Store(new(reads))
	set.Decode(readsRecord, m.reads.Load())
	m.loadSettings(set)
	m.reportDamage(c)
	m.loadLines(set)
	if err := m.loadContacts(set); err != nil {
		return err
	}
	m.recountRounds(set, saved.RoundsUsed)
	m.recountKnocks(set)
	m.loadDesk(set)
	return nil
}

func (m *Messenger) loadSettings(set records.Set) {
	if set.Decode(settingsRecord, &m.settings) {
		return
	}
	m.settings = settings{Lines: 1, Proxy: true} // when in doubt, require a proxy
	for number := 1; number <= MaxLines; number++ {
		if set[lineRecord(number)] != nil {
			m.settings.Lines = number
		}
	}
}

func (m *Messenger) reportDamage(c store.Contents) {
	m.writer.Reserve(settingsRecord, len(c.Records[settingsRecord])+records.Spare)
	if c.Lost != m.settings.Lost {
		m.settings.Lost = c.Lost
		m.settings.LostAt = m.clock.Now()
		m.configure(func(*settings) {}) // if this fails, the next opening finds the loss again
		for _, name := range originRecords {
			m.writer.Put(name, records.Encode(m.origin))
		}
	}
	if c.Lost > 0 && m.clock.Since(m.settings.LostAt) < warnFor {
		m.warn("damage", "Part of the store is damaged beyond repair. A contact or some old messages may be missing; all else is intact. Have the disk checked.")
	} else if c.Outdated > 0 {
		m.warn("damage", "One of the store's two files was older than the other, as after a crash or an unfinished restore. "+
			"It has been brought up to date, and nothing was lost. If you meant to go back to a backup, restore the whole folder.")
	} else if c.Repaired > 0 {
		m.warn("damage", "Part of the store was damaged or half written, and has been restored from its second copy. Nothing was lost.")
	}
}

// Damage returns the warning of Status about what Open found damaged, if there is one. The next Open does
// not repeat what this one has repaired, so show it even if you show no other warning.
func (m *Messenger) Damage() string {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.warnings["damage"]
}

func (m *Messenger) loadLines(set records.Set) {
	for number := 1; number <= MaxLines; number++ {
		data := set[lineRecord(number)]
		if number > m.settings.Lines {
			if data != nil {
				m.store.Delete(coverRecord(number))
				m.store.Delete(contact.SpareRecordName(number))
				m.store.Delete(lineRecord(number)) // SetLines was cut short
			}
			continue
		}
		l := m.newLine(number)
		if !l.decode(data) {
			m.warn("line", lineLost)
		}
		m.lines = append(m.lines, l)
	}
}

// unsavedRounds is how many onions a line can send after the clock's record was last saved.
const unsavedRounds = 2

// recountRounds keeps the loss of a line's record from refilling the budget of rounds. The lost line
// takes the highest count of the other lines and the clock's record. If none of those is left, it takes the
// number of rounds that the network has had, since no line can have used more.
func (m *Messenger) recountRounds(set records.Set, used uint64) {
	counted := set[clockRecord] != nil
	for _, l := range m.lines {
		used = max(used, l.spent.Rounds)
		counted = counted || set[lineRecord(l.number)] != nil
	}
	if !counted {
		used = max(m.clock.Round(), m.clock.LastEnded())
	}

	for _, l := range m.lines {
		if set[lineRecord(l.number)] == nil {
			l.spent.Rounds = used + unsavedRounds
		}
	}
}

// recountKnocks keeps the loss of a line's record from refilling the knock budget. The contacts count
// their knocks too, so the lost line is charged with those that no other line has counted.
func (m *Messenger) recountKnocks(set records.Set) {
	lost := slices.IndexFunc(m.lines, func(l *line) bool { return set[lineRecord(l.number)] == nil })
	if lost < 0 {
		return
	}

	uncounted := m.settings.RemovedKnocks - m.settings.Knocks
	for _, c := range m.contacts {
		uncounted += c.Now().Knocks
	}
	for _, l := range m.lines {
		uncounted -= int(l.spent.Knocks)
	}
	m.lines[lost].spent.Knocks = uint64(max(uncounted, 0))
}

func (m *Messenger) loadContacts(set records.Set) (err error) {
	m.contacts, err = contact.Load(&m.env, set, func(id ID) bool {
		_, removed := m.settings.Removed[id]
		return removed
	})
	if err != nil {
		return fmt.Errorf("%w, or is from another version of deaddrop: %w", ErrDamaged, err)
	}

	// A failed write may have reached the disk, so two contacts can name the same line. The one
	// that was assigned later gets it.
	lined := slices.DeleteFunc(slices.Collect(maps.Values(m.contacts)), func(c *contact.Contact) bool { return c.Now().Line == 0 })
	slices.SortFunc(lined, func(a, b *contact.Contact) int { return cmp.Compare(b.Now().AssignedAt, a.Now().AssignedAt) })
	for _, c := range lined {
		number := c.Now().Line
		free := number <= len(m.lines) && m.lines[number-1].contact() == nil
		c.Settle(free, set[lineRecord(number)] == nil)
		if free {
			m.lines[number-1].assign(c)
		}
	}
	return nil
}
