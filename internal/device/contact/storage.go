package contact

// This file names a contact's records, loads and erases them, and prepares them for backups.

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/harborline/deaddrop/internal/device/clock"
	"github.com/harborline/deaddrop/internal/device/history"
	"github.com/harborline/deaddrop/internal/device/records"
	"github.com/harborline/deaddrop/internal/protocol/convo"
)

// PaddedSize is the least size of the record of a contact that has a line. It is
// exceeded only while a long text arrives, or many short ones wait.
const PaddedSize = 19900

const (
	contactPrefix = "contact/" // holds a Snapshot
	historyPrefix = "history/" // holds a part of the archive
	cardPrefix    = "card/"    // holds a convo.CardKeys
	memosPrefix   = "memos/"   // holds Memos
	bodyPrefix    = "body/"    // holds one of our files or long texts
	pagePrefix    = "files/"   // holds a page of the partner's files
)

// RecordName is the name of a contact's own record.
func RecordName(id ID) string { return contactPrefix + string(id) }

// CardRecordName is the name of the record with the keys of the card that a contact knocked with.
func CardRecordName(id ID) string { return cardPrefix + string(id) }

func partName(id ID, part int) string { return fmt.Sprintf("%s%s/%d", historyPrefix, id, part) }

// splitName returns the parts of a record's name, and whether that belongs to a contact.
func splitName(name string) (prefix string, id ID, rest string, ours bool) {
	prefix, rest, _ = strings.Cut(name, "/")
	prefix += "/"
	text, rest, _ := strings.Cut(rest, "/")
	return prefix, ID(text), rest, slices.Contains([]string{contactPrefix, historyPrefix, cardPrefix, memosPrefix, bodyPrefix, pagePrefix}, prefix)
}

// pad extends JSON with spaces to the given size, and erases the shorter copy.
func pad(data []byte, size int) []byte {
	padded := bytes.Repeat([]byte{' '}, max(size, len(data)))
	copy(padded, data)
	clear(data)
	return padded
}

func (c *Contact) writePart(part int, entries []history.Entry) error {
	return c.writePaddedPart(part, entries, 0)
}

func (c *Contact) writePaddedPart(part int, entries []history.Entry, size int) error {
	if len(entries) == 0 {
		return c.env.Storage.Delete(partName(c.id, part))
	}
	return c.env.Storage.PutPadded(partName(c.id, part), records.Encode(entries), size)
}

// KeepCard lets a knock be redated, and a tip be added to, with a card's keys. Call it before the contact
// gets a line, and SaveCard once it has been saved.
func (c *Contact) KeepCard(keys *convo.CardKeys) { c.card = keys }

// SaveCard saves the keys of KeepCard if it can. A full disk must not stop a knock, and without them the
// user may at worst be told to start again.
func (c *Contact) SaveCard() {
	if c.card != nil {
		c.env.Storage.Put(CardRecordName(c.id), records.Encode(c.card))
	}
}

// Erase overwrites all of a contact's records. It is never saved again.
func (c *Contact) Erase() error {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.removed = true
	err := c.env.Storage.Delete(c.record)
	if c.id == "" { // a dummy has no other record
		return err
	}

	err = cmp.Or(err, c.env.Storage.Delete(CardRecordName(c.id)), c.env.Storage.Delete(memosPrefix+string(c.id)))
	for part := range c.Now().Parts() {
		err = cmp.Or(err, c.env.Storage.Delete(partName(c.id, part+1)))
	}
	for name := range c.bulk {
		err = cmp.Or(err, c.env.Storage.Delete(name))
	}
	return err
}

// Load builds the contacts from a store's records, and finishes any removal that was cut short. A record
// that is missing was lost to damage. Before they are used, call Settle on each.
func Load(env *Env, set records.Set, removed func(ID) bool) (map[ID]*Contact, error) {
	found := map[ID]*Contact{}
	var others []string
	toDecode := map[*Contact][]string{}
	for _, name := range slices.Sorted(maps.Keys(set)) { // so contacts come before their archives and memos
		prefix, id, _, ours := splitName(name)
		switch {
		case !ours:
		case removed(id):
			env.Storage.Delete(name)
		case prefix == cardPrefix || prefix == bodyPrefix || prefix == pagePrefix:
			others = append(others, name)
		default:
			if found[id] == nil {
				found[id] = New(env, id, Snapshot{Name: "Damaged conversation"})
				found[id].Now().Restricted = env.AtDesk && prefix != contactPrefix // its readers have been lost
			}
			toDecode[found[id]] = append(toDecode[found[id]], name)
		}
	}
	if err := decodeAll(set, toDecode); err != nil {
		return nil, err
	}

	for _, name := range others {
		prefix, id, _, _ := splitName(name)
		switch c := found[id]; {
		case c == nil:
			env.Storage.Delete(name)
		case prefix != cardPrefix:
			c.bulk[name] = true
		case c.Now().State() == Knocking || c.Now().State() == Waiting:
			set.Decode(name, &c.card) // without it, a knock cannot be redated, nor a tip added to
		}
	}
	for _, c := range found {
		s := c.Now()
		c.repeats = s.Deduplicate()
		c.stale = c.loadBodies(set) || (c.repeats && !s.IsSource())
		if s.Talk != nil {
			s.Talk.Rand = env.Random
			env.Clock.Recall(s.Talk.Erased())
		}
		if s.Line > 0 {
			env.Storage.Reserve(c.record, len(set[c.record])+records.Spare)
		}
	}
	return found, nil
}

// decodeAll decodes each contact's records in order, and several contacts at once. That is most of the time
// that a large desk takes to open.
func decodeAll(set records.Set, names map[*Contact][]string) error {
	contacts := slices.Collect(maps.Keys(names))
	errs := make([]error, runtime.GOMAXPROCS(0))
	var next atomic.Int64
	var workers sync.WaitGroup
	for w := range errs {
		workers.Go(func() {
			for i := next.Add(1) - 1; i < int64(len(contacts)); i = next.Add(1) - 1 {
				for _, name := range names[contacts[i]] {
					errs[w] = cmp.Or(errs[w], contacts[i].Now().decode(name, set[name]))
				}
			}
		})
	}
	workers.Wait()
	return cmp.Or(errs...)
}

// decode loads the contact's record, its memos or a part of its archive.
func (s *Snapshot) decode(name string, data []byte) error {
	prefix, _, part, _ := splitName(name)
	switch prefix {
	case contactPrefix:
		return json.Unmarshal(data, s)
	case memosPrefix:
		return json.Unmarshal(data, &s.Memos)
	}

	var entries []history.Entry
	number, err := strconv.Atoi(part)
	if err = errors.Join(err, json.Unmarshal(data, &entries)); err != nil {
		return err
	}
	s.LoadPart(number, entries)
	return nil
}

// Settle tells a contact that was loaded with a line whether it keeps that, and whether the results that
// were due on it have been lost.
func (c *Contact) Settle(keepsLine, lostResults bool) {
	s := c.Now()
	if lostResults && s.Talk != nil && s.Talk.KnocksAllowed() > 0 {
		s.LeftKnocking = true
		c.stale = true
	}
	if !keepsLine {
		s.Line = 0
		s.Borrows = false
		c.stale = true
	}
}

// DropExpired removes from a copy of a store's records the messages that the store may erase, and those that
// the clock hides. It counts the latter, because they are still alive if the clock is ahead.
func DropExpired(set records.Set, c *clock.Clock) (hidden int) {
	now, moment, confirmed := c.Now(), c.TimerStart(), c.ConfirmedTime()
	type message struct {
		contact ID
		number  uint64
	}
	counted := map[message]bool{} // one may be both in a record and in its archive

	for name, data := range set {
		prefix, id, _, _ := splitName(name)
		expired := func(e history.Entry) bool {
			gone := e.Erasable(moment, confirmed)
			if !gone && e.Expired(now) {
				gone = true
				counted[message{id, e.Number}] = true
			}
			if gone && e.Body != "" {
				clear(set[bodyName(id, e.Body)])
				delete(set, bodyName(id, e.Body))
			}
			return gone
		}

		var s Snapshot
		var part []history.Entry
		switch {
		case !bytes.Contains(data, []byte(`"Keep":`)): // which saves decoding most records
		case prefix == contactPrefix && set.Decode(name, &s) && slices.ContainsFunc(s.Recent, expired):
			s.Recent = slices.DeleteFunc(s.Recent, expired)
			set[name] = records.Encode(s)
			clear(data)
		case prefix == historyPrefix && set.Decode(name, &part) && slices.ContainsFunc(part, expired):
			set[name] = records.Encode(slices.DeleteFunc(part, expired))
			clear(data)
		}
	}
	return len(counted)
}

// MarkRestored changes the records of a backup, so that every conversation knows that it comes from one,
// and holds its queued messages. If the backup revokes journalists, its invitations end as at any revocation.
func MarkRestored(set records.Set, revokes bool) {
	for name := range set {
		var s Snapshot
		if strings.HasPrefix(name, contactPrefix) && set.Decode(name, &s) && s.markRestored() {
			if revokes {
				s.WithdrawInvitation()
			}
			set[name] = records.Encode(s)
		}
	}
}

// MarkRestored does the same for one contact of an open store, which has turned out to be an old copy.
func (c *Contact) MarkRestored() error {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.removed || c.Now().Talk == nil {
		return nil
	}
	return c.updatePadded(PaddedSize, func(s *Snapshot) error {
		s.markRestored()
		return nil
	})
}

func (s *Snapshot) markRestored() (changed bool) {
	if s.Talk == nil || s.State() == Expired {
		return false
	}
	s.Notice.FromBackup = true
	s.Unheard = true
	s.NoteRestore()
	s.Talk.AnnounceRestore()
	s.Talk.HoldAll()
	return true
}
