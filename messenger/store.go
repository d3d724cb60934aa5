package messenger

import (
	"bytes"
	"cmp"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/harborline/deaddrop/client"
	"github.com/harborline/deaddrop/internal/device/store"
	"github.com/harborline/deaddrop/internal/protocol/convo"
)

// The names of the store's records. All are JSON, except the line and knocks records.
const (
	format = 3

	settingsRecord = "settings"
	clockRecord    = "clock"  // holds a clockState
	deskRecord     = "desk"   // holds a convo.Desk
	boardsRecord   = "boards" // holds a progress
	linePrefix     = "line/"
	knocksPrefix   = "knocks/"
	coverPrefix    = "cover/" // a line's dummy contact
	contactPrefix  = "contact/"
	historyPrefix  = "history/"
	cardPrefix     = "card/" // holds a convo.CardKeys
)

// The store is unusable without its origin, so that is stored twice.
var originRecords = [2]string{"origin", "origin again"}

func lineRecord(number int) string         { return fmt.Sprint(linePrefix, number) }
func coverRecord(number int) string        { return fmt.Sprint(coverPrefix, number) }
func contactRecord(id ID) string           { return contactPrefix + string(id) }
func cardRecord(id ID) string              { return cardPrefix + string(id) }
func historyRecord(id ID, part int) string { return fmt.Sprintf("%s%s/%d", historyPrefix, id, part) }

// An origin holds the settings that never change after a store is created.
type origin struct {
	Format  int
	Network []byte
	Salt    string // makes contacts' IDs differ from their partners'
	Desk    string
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
	// RestoredAt is when Restore made the store. Another copy may have accepted any earlier knock.
	RestoredAt time.Time `json:",omitzero"`
	// RemovedKnocks were sent to contacts that have been removed; see recountKnocks.
	RemovedKnocks int `json:",omitzero"`
}

const (
	removedFor = convo.InvitationLife + client.BoardsKept
	maxRemoved = MaxContacts + MaxRequests
	warnFor    = 7 * 24 * time.Hour

	// removedSize is the length of an entry of settings.Removed, in JSON.
	removedSize = 2*idSize + len(`"":"2006-01-02T15:04:05Z",`)

	// spareBytes is kept free in a record, for when the disk has filled up.
	spareBytes = 8000
)

func encode(v any) []byte {
	data, err := json.Marshal(v)
	if err != nil {
		panic(err)
	}
	return data
}

// pad extends JSON with spaces to the given size, and erases the shorter copy.
func pad(data []byte, size int) []byte {
	padded := bytes.Repeat([]byte{' '}, max(size, len(data)))
	copy(padded, data)
	clear(data)
	return padded
}

// maxWriters bounds the writes that can be ahead of a line's own at the disk.
const maxWriters = 16

// put writes a record, after waiting for a slot in m.writers. Only a line's own record skips
// that wait. A write that fails is undone. If that fails too, the error says so, and cleanUp
// and Close try again.
func (m *Messenger) put(name string, data []byte) error {
	m.writers <- struct{}{}
	defer func() { <-m.writers }()
	err := m.putNow(name, data)
	if err != nil {
		defer m.saving.begin()()
		err = cmp.Or(diskError(m.store.Undo(name)), err)
	}
	return err
}

// undoFailedWrites keeps the next opening from finding a change that was reported as failed.
func (m *Messenger) undoFailedWrites() error {
	defer m.saving.begin()()
	return diskError(m.store.UndoAll())
}

// putNow writes a record. It tries a few times, so that a transient fault does not cost a
// round.
func (m *Messenger) putNow(name string, data []byte) (err error) {
	defer m.saving.begin()()
	for range 3 {
		if err = m.store.Put(name, data); err == nil {
			return nil
		}
	}
	return diskError(err)
}

func diskError(err error) error {
	if err == nil || errors.Is(err, store.ErrGone) {
		return err
	}
	return fmt.Errorf("the store could not be written; check that the disk has room: %w", err)
}

// configure changes the settings. It needs m.admin held.
func (m *Messenger) configure(change func(*settings)) error {
	s := m.settings
	s.Removed = map[ID]time.Time{}
	maps.Copy(s.Removed, m.settings.Removed)
	change(&s)
	data := encode(s)
	if err := m.put(settingsRecord, data); err != nil {
		return err
	}
	m.store.Reserve(settingsRecord, len(data)+spareBytes)
	m.mu.Lock()
	defer m.mu.Unlock()
	m.settings = s
	return nil
}

// idSize is the length of a contact's ID, in bytes before they are written in hexadecimal.
const idSize = 6

func (m *Messenger) localID(id convo.ID) ID {
	mac := hmac.New(sha256.New, []byte(m.origin.Salt))
	mac.Write([]byte(id))
	return ID(hex.EncodeToString(mac.Sum(nil)[:idSize]))
}

// load builds the messenger from its records. A record that is missing was lost
// to damage, which the store has counted.
func (m *Messenger) load(c store.Contents) (err error) {
	has := func(name string, into any) bool { return json.Unmarshal(c.Records[name], into) == nil }
	if !has(originRecords[0], &m.origin) && !has(originRecords[1], &m.origin) {
		return fmt.Errorf("%w: it no longer says which network it is for", ErrDamaged)
	}
	if m.origin.Format != format {
		return fmt.Errorf("the store is in format %d; open it with the version of deaddrop that made it", m.origin.Format)
	}
	m.net, err = client.ParseNetwork(m.origin.Network)
	if err != nil {
		return fmt.Errorf("the store's network cannot be used with this version of deaddrop: %w", err)
	}
	if err := m.loadNetwork(has); err != nil {
		return fmt.Errorf("the store's network cannot be used with this version of deaddrop: %w", err)
	}
	names := slices.Sorted(maps.Keys(c.Records))
	if !has(settingsRecord, &m.settings) {
		m.settings = settings{Lines: 1, Proxy: true} // when in doubt, require a proxy
		for number := 1; number <= MaxLines; number++ {
			if c.Records[lineRecord(number)] != nil {
				m.settings.Lines = number
			}
		}
	}
	has(clockRecord, &m.clock.clockState)
	m.store.Reserve(clockRecord, clockRecordSize)
	m.reportDamage(c)
	m.loadLines(c.Records)
	if err := m.loadContacts(names, c.Records); err != nil {
		return err
	}
	m.recountRounds(c.Records)
	m.recountKnocks(c.Records)
	if m.origin.Desk != "" {
		m.loadDesk(has, c.Records)
		has(journalistsRecord, &m.newsroom.grants) // if it is lost, no journalist has access
	}
	return nil
}

func (m *Messenger) reportDamage(c store.Contents) {
	m.store.Reserve(settingsRecord, len(c.Records[settingsRecord])+spareBytes)
	if c.Lost != m.settings.Lost {
		m.settings.Lost = c.Lost
		m.settings.LostAt = time.Now()
		m.configure(func(*settings) {}) // if this fails, the next opening finds the loss again
		for _, name := range originRecords {
			m.put(name, encode(m.origin))
		}
	}
	if c.Lost > 0 && time.Since(m.settings.LostAt) < warnFor {
		m.warn("damage", "Part of the store is damaged beyond repair. A contact or some old messages may be missing; all else is intact. Have the disk checked.")
	} else if c.Outdated > 0 {
		m.warn("damage", "One of the store's two files was older than the other, as after a crash or an unfinished restore. "+
			"It has been brought up to date, and nothing was lost. If you meant to go back to a backup, restore the whole folder.")
	} else if c.Repaired > 0 {
		m.warn("damage", "Part of the store was damaged or half written, and has been restored from its second copy. Nothing was lost.")
	}
}

func (m *Messenger) loadLines(records map[string][]byte) {
	for number := 1; number <= MaxLines; number++ {
		data := records[lineRecord(number)]
		if number > m.settings.Lines {
			if data != nil {
				m.store.Delete(coverRecord(number))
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
func (m *Messenger) recountRounds(records map[string][]byte) {
	used := m.clock.RoundsUsed
	counted := records[clockRecord] != nil
	for _, l := range m.lines {
		used = max(used, l.spent.Rounds)
		counted = counted || records[lineRecord(l.number)] != nil
	}
	if !counted {
		used = max(m.round(), m.endedBefore)
	}

	for _, l := range m.lines {
		if records[lineRecord(l.number)] == nil {
			l.spent.Rounds = used + unsavedRounds
		}
	}
}

// recountKnocks keeps the loss of a line's record from refilling the knock budget. The contacts count
// their knocks too, so the lost line is charged with those that no other line has counted.
func (m *Messenger) recountKnocks(records map[string][]byte) {
	lost := slices.IndexFunc(m.lines, func(l *line) bool { return records[lineRecord(l.number)] == nil })
	if lost < 0 {
		return
	}

	uncounted := m.settings.RemovedKnocks - m.settings.Knocks
	for _, c := range m.contacts {
		uncounted += c.now.Load().Knocks
	}
	for _, l := range m.lines {
		uncounted -= int(l.spent.Knocks)
	}
	m.lines[lost].spent.Knocks = uint64(max(uncounted, 0))
}

func (m *Messenger) loadContacts(names []string, records map[string][]byte) error {
	found := map[ID]*snapshot{}
	for _, name := range names { // sorted, so contacts come before their histories
		kind, rest, _ := strings.Cut(name, "/")
		kind += "/"
		if kind != contactPrefix && kind != historyPrefix {
			continue
		}
		text, part, _ := strings.Cut(rest, "/")
		id := ID(text)
		if _, gone := m.settings.Removed[id]; gone {
			m.store.Delete(name) // Remove was cut short
			continue
		}
		if found[id] == nil {
			found[id] = &snapshot{saved: saved{Name: "Damaged conversation"}}
		}
		if err := found[id].decode(part, records[name]); err != nil {
			return fmt.Errorf("%w, or is from another version of deaddrop: %w", ErrDamaged, err)
		}
	}
	// A failed write may have reached the disk, so two contacts can name the same line. The one
	// that was assigned later gets it.
	order := slices.SortedFunc(maps.Keys(found), func(a, b ID) int { return cmp.Compare(found[b].AssignedAt, found[a].AssignedAt) })
	for _, id := range order {
		c := &contact{m: m, id: id, record: contactRecord(id)}
		s := found[id]
		if s.Talk != nil {
			s.Talk.Rand = m.random
			m.endedBefore = max(m.endedBefore, s.Talk.Erased())
		}
		if s.Talk != nil && s.Talk.State() == convo.Knocking {
			json.Unmarshal(records[cardRecord(id)], &c.card) // without it, a knock cannot be redated
		}
		c.stale = s.deduplicate()
		if s.Line > 0 && records[lineRecord(s.Line)] == nil && s.Talk != nil && s.Talk.KnocksAllowed() > 0 {
			s.LeftKnocking = true // the results that were due have been lost with the line's record
			c.stale = true
		}
		if s.Line > len(m.lines) || (s.Line > 0 && m.lines[s.Line-1].contact() != nil) {
			s.Line = 0
			c.stale = true
		}
		c.now.Store(s)
		m.contacts[id] = c
		if s.Line > 0 {
			m.lines[s.Line-1].assign(c)
			m.store.Reserve(contactRecord(id), len(records[contactRecord(id)])+spareBytes)
		}
	}

	for _, name := range names {
		if id, isCard := strings.CutPrefix(name, cardPrefix); isCard && found[ID(id)] == nil {
			m.store.Delete(name) // Remove was cut short
		}
	}
	return nil
}
