package messenger

import (
	"encoding/binary"
	"encoding/hex"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/harborline/deaddrop/client"
	"github.com/harborline/deaddrop/internal/protocol/convo"
)

const (
	// entriesPerPart is how many entries of the log share a record.
	entriesPerPart = 512

	// packedRun is how many neighbouring parts are packed together, if their entries fit in fewer.
	// So erased entries waste less than an eighth of the log, and freeing a part costs under eight
	// writes. The largest log, of 110,000 tips with 60 pieces each, then takes 760 MiB of the store.
	packedRun = 8
)

// An entryKind says what an entry of the log holds. They are stored, so new ones go last.
type entryKind uint8

const (
	erasedEntry   entryKind = iota // also the padding of a record
	plainKnock                     // a note
	arrivingTip                    // a note and a convo.TipKey
	wholeTip                       // a note and a convo.TextKey
	incompleteTip                  // a note
	damagedTip                     // a note
	tipPiece                       // a convo.TipPiece; its round is not kept, because it shows when the source was online
)

// paidFlag is added to the stored kind of a knock that has paid the price.
const paidFlag = 0x80

// A logEntry is what one box held for the desk.
type logEntry struct {
	kind  entryKind
	paid  bool
	id    [idSize]byte // the contact's
	round uint64
	body  [client.NoteSize + 32]byte

	part int // the number of the record that holds it
}

const logEntrySize = 1 + idSize + 8 + len(logEntry{}.body)

func (e *logEntry) append(data []byte) []byte {
	kind := byte(e.kind)
	if e.paid {
		kind |= paidFlag
	}
	data = append(data, kind)
	data = append(data, e.id[:]...)
	data = binary.BigEndian.AppendUint64(data, e.round)
	return append(data, e.body[:]...)
}

func decodeLogEntry(data []byte) *logEntry {
	e := &logEntry{kind: entryKind(data[0] &^ paidFlag), id: [idSize]byte(data[1:]), round: binary.BigEndian.Uint64(data[1+idSize:])}
	e.paid = data[0]&paidFlag != 0
	copy(e.body[:], data[1+idSize+8:])
	return e
}

func (e *logEntry) piece() convo.TipPiece { return convo.TipPiece(e.body[:]) }

func (e *logEntry) contact() ID { return ID(hex.EncodeToString(e.id[:])) }

func (e *logEntry) knock() knock {
	return knock{id: e.contact(), kind: e.kind, paid: e.paid, round: e.round, note: convo.Note(e.body[:]), key: [32]byte(e.body[client.NoteSize:])}
}

// A knock is a copy of what the log knows about one source.
type knock struct {
	id     ID
	kind   entryKind
	paid   bool
	round  uint64
	note   convo.Note
	key    [32]byte
	pieces []convo.TipPiece
}

// A source is the entries of one knock and its tip.
type source struct {
	head   *logEntry
	pieces []*logEntry
}

func (s *source) hasAllPieces() bool {
	return len(s.pieces) > 0 && len(s.pieces) == s.pieces[0].piece().Needed()
}

// A knockLog stores knocks and their tips, oldest first, until a contact's own record holds
// them or the user declines them. MaxRequests are shown as requests, paid ones first, and the rest
// wait for room. Nothing displaces an entry.
//
// Changes are made in memory, and mark their records as dirty. Every record has the same size,
// and save writes as many as it is told to, dirty or not. A box adds at most one entry, so the
// desk can choose that number from the sizes of the boards alone.
type knockLog struct {
	m       *Messenger
	waiting atomic.Int64 // knocks that are not shown yet

	mu      sync.Mutex          // held across its writes
	parts   map[int][]*logEntry // by the number of their record
	last    int                 // the part that is being filled
	unused  int                 // the first part after those that have been written
	grown   map[int]bool        // parts with entries that are not on the disk
	dirty   map[int]bool        // parts with any other change
	sources map[ID]*source
	queues  [2][]ID // the paid and the unpaid ones that are not shown yet
}

var errLogBehind = errors.New("not all knocks have been saved yet")

func knocksRecord(part int) string { return fmt.Sprint(knocksPrefix, part) }

func (l *knockLog) load(m *Messenger, records map[string][]byte) {
	l.m = m
	l.parts = map[int][]*logEntry{}
	l.grown = map[int]bool{}
	l.dirty = map[int]bool{}
	l.sources = map[ID]*source{}

	var numbers []int
	for name, data := range records {
		text, ours := strings.CutPrefix(name, knocksPrefix)
		if number, err := strconv.Atoi(text); ours && err == nil && len(data) == entriesPerPart*logEntrySize {
			numbers = append(numbers, number)
		}
	}
	slices.Sort(numbers)

	for _, number := range numbers {
		l.last = number
		l.unused = number + 1
		l.parts[number] = nil // even if it has no entries, so that pack finds it
		for data := range slices.Chunk(records[knocksRecord(number)], logEntrySize) {
			// A piece is left without its knock if a crash interrupts their erasure. An entry
			// is there twice if a crash interrupts pack.
			if e := decodeLogEntry(data); e.kind != erasedEntry && !l.insert(e) {
				l.dirty[number] = true
			}
		}
	}
}

// insert puts an entry in the last part, unless it adds nothing. The caller must hold l.mu.
func (l *knockLog) insert(e *logEntry) bool {
	id := e.contact()
	s := l.sources[id]
	switch {
	case e.kind != tipPiece && s == nil:
		l.sources[id] = &source{head: e}
		queue := &l.queues[1]
		if e.paid {
			queue = &l.queues[0]
		}
		*queue = append(*queue, id)
		l.waiting.Add(1)
	case e.kind != tipPiece || s == nil || s.hasAllPieces():
		return false
	case slices.ContainsFunc(s.pieces, func(p *logEntry) bool { return p.piece().Index() == e.piece().Index() }):
		return false
	default:
		s.pieces = append(s.pieces, e)
	}

	e.part = l.last
	l.parts[l.last] = append(l.parts[l.last], e)
	return true
}

func (l *knockLog) append(id ID, e *logEntry) {
	hex.Decode(e.id[:], []byte(id))
	if len(l.parts[l.last]) == entriesPerPart {
		l.last++
	}
	if l.insert(e) {
		l.grown[l.last] = true
	}
}

// count is the number of sources.
func (l *knockLog) count() int {
	l.mu.Lock()
	defer l.mu.Unlock()
	return len(l.sources)
}

func (l *knockLog) has(id ID) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.sources[id] != nil
}

// add adds a knock, unless it is known. The caller limits the count.
func (l *knockLog) add(k knock) {
	l.mu.Lock()
	defer l.mu.Unlock()
	e := &logEntry{kind: k.kind, paid: k.paid, round: k.round}
	copy(e.body[:], k.note[:])
	copy(e.body[client.NoteSize:], k.key[:])
	l.append(k.id, e)
}

// addPiece adds a piece to a tip, if that still needs it.
func (l *knockLog) addPiece(id ID, p convo.TipPiece) {
	l.mu.Lock()
	defer l.mu.Unlock()
	e := &logEntry{kind: tipPiece}
	copy(e.body[:], p[:])
	l.append(id, e)
}

// arriving lists the tips that are being waited for, without their pieces. They are in the order
// of the log, so that the pieces of one inbox of requests lie together, and are cheap to erase.
func (l *knockLog) arriving() (tips []knock) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, part := range slices.Sorted(maps.Keys(l.parts)) {
		for _, e := range l.parts[part] {
			if e.kind == arrivingTip {
				tips = append(tips, e.knock())
			}
		}
	}
	return tips
}

func (l *knockLog) hasAllPieces(id ID) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.sources[id] != nil && l.sources[id].hasAllPieces()
}

// get returns a knock with its pieces.
func (l *knockLog) get(id ID) (knock, bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	s := l.sources[id]
	if s == nil {
		return knock{}, false
	}

	k := s.head.knock()
	for _, e := range s.pieces {
		k.pieces = append(k.pieces, e.piece())
	}
	return k, true
}

// next takes the knock whose turn it is to be shown, unless it may not be on the disk.
func (l *knockLog) next() (ID, bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for i, queue := range l.queues {
		if len(queue) == 0 {
			continue
		}
		if s := l.sources[queue[0]]; s == nil || !l.grown[s.head.part] {
			l.queues[i] = queue[1:]
			l.waiting.Add(-1)
			return queue[0], true
		}
	}
	return "", false
}

// takeKnown takes the knocks that already have a contact, or had one.
func (l *knockLog) takeKnown() (ids []ID) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for i := range l.queues {
		l.queues[i] = slices.DeleteFunc(l.queues[i], func(id ID) bool {
			known := l.m.known(id)
			if known {
				ids = append(ids, id)
			}
			return known
		})
	}
	l.waiting.Add(-int64(len(ids)))
	return ids
}

func (l *knockLog) change(id ID, f func(*source)) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if s := l.sources[id]; s != nil {
		f(s)
	}
}

// endTip replaces a tip's key. The knock and its key are one entry, so a crash cannot split them.
func (l *knockLog) endTip(id ID, kind entryKind, key convo.TextKey) {
	l.change(id, func(s *source) {
		s.head.kind = kind
		copy(s.head.body[client.NoteSize:], key[:])
		l.dirty[s.head.part] = true
	})
}

// eraseNote keeps only a knock's tip.
func (l *knockLog) eraseNote(id ID) {
	l.change(id, func(s *source) {
		if convo.Note(s.head.body[:]) != (convo.Note{}) {
			clear(s.head.body[:client.NoteSize])
			l.dirty[s.head.part] = true
		}
	})
}

// erase removes a knock that has been shown, with its tip.
func (l *knockLog) erase(id ID) {
	l.change(id, func(s *source) {
		for _, e := range append(s.pieces, s.head) {
			l.dirty[e.part] = true
			l.parts[e.part] = slices.DeleteFunc(l.parts[e.part], func(other *logEntry) bool { return other == e })
			*e = logEntry{}
		}
		delete(l.sources, id)
	})
}

// save writes exactly the given number of records. It fails unless every entry is then on the
// disk. Other changes may have to wait for a later call.
func (l *knockLog) save(records int) error {
	l.mu.Lock()
	defer l.mu.Unlock()
	due := l.due()
	for i := range records {
		part := l.last
		if i < len(due) {
			part = due[i]
		}
		if err := l.write(part); err != nil {
			return err
		}
	}
	if len(l.grown) > 0 {
		return errLogBehind
	}
	return nil
}

// saveAll packs the log, and writes every change. The number of its writes is secret, so only the
// user's actions may lead to it. It frees room and erases before it adds anything, so that a full
// store prevents neither. It returns errLogBehind if only new entries could not be written.
func (l *knockLog) saveAll() error {
	l.mu.Lock()
	defer l.mu.Unlock()
	if err := l.pack(); err != nil {
		return err
	}

	for _, part := range slices.Sorted(maps.Keys(l.dirty)) {
		if l.grown[part] {
			continue
		}
		if err := l.write(part); err != nil {
			return err
		}
	}

	for _, part := range l.due() {
		err := l.write(part)
		if err != nil && (len(l.dirty) == 0 || part >= l.unused) {
			return fmt.Errorf("%w: %w", errLogBehind, err)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// pack deletes the empty parts, and moves entries towards the start of the log wherever that empties
// another. It keeps their order. It writes only records that exist, and so needs no room.
func (l *knockLog) pack() error {
	parts, err := l.deleteEmpty(slices.Sorted(maps.Keys(l.parts)))
	parts = slices.DeleteFunc(parts, func(part int) bool { return l.grown[part] || part == l.last })

	for i := 0; i < len(parts) && err == nil; {
		run := parts[i:min(i+packedRun, len(parts))]
		free := 0
		for _, part := range run {
			free += entriesPerPart - len(l.parts[part])
		}
		if free < entriesPerPart {
			i++
			continue
		}

		for k := range run {
			if err := l.fill(run[k], run[k+1:]); err != nil {
				return err
			}
		}
		var left []int
		left, err = l.deleteEmpty(run)
		parts = slices.Replace(parts, i, i+len(run), left...)
		i = max(0, i-packedRun) // earlier runs now reach further
	}
	return err
}

// fill moves as many entries as fit into a part, from the start of the parts that follow it. They are
// on the disk in their new place before they leave the old one.
func (l *knockLog) fill(into int, later []int) error {
	kept := l.parts[into]
	filled := slices.Clone(kept)
	for _, part := range later {
		filled = append(filled, l.parts[part][:min(len(l.parts[part]), entriesPerPart-len(filled))]...)
	}
	if len(filled) == len(kept) {
		return nil
	}

	l.parts[into] = filled
	if err := l.write(into); err != nil {
		l.parts[into] = kept
		l.dirty[into] = true // the write may have landed
		return err
	}

	for _, e := range filled[len(kept):] {
		l.parts[e.part] = l.parts[e.part][1:]
		l.dirty[e.part] = true
		e.part = into
	}
	return nil
}

// deleteEmpty deletes those of the given parts that are empty, except the last part of the log, and
// returns the others.
func (l *knockLog) deleteEmpty(parts []int) (left []int, _ error) {
	for _, part := range parts {
		if len(l.parts[part]) > 0 || part == l.last {
			left = append(left, part)
			continue
		}

		if err := l.m.store.Delete(knocksRecord(part)); err != nil {
			return nil, diskError(err)
		}
		delete(l.parts, part)
		delete(l.grown, part)
		delete(l.dirty, part)
	}
	return left, nil
}

// due lists the parts to write. New entries go first and in order, so that a knock reaches the
// disk before its pieces.
func (l *knockLog) due() []int {
	dirty := slices.DeleteFunc(slices.Sorted(maps.Keys(l.dirty)), func(part int) bool { return l.grown[part] })
	return append(slices.Sorted(maps.Keys(l.grown)), dirty...)
}

func (l *knockLog) write(part int) error {
	data := make([]byte, entriesPerPart*logEntrySize)
	defer clear(data)
	used := data[:0]
	for _, e := range l.parts[part] {
		used = e.append(used)
	}
	if err := l.m.put(knocksRecord(part), data); err != nil {
		return err
	}

	l.unused = max(l.unused, part+1)
	delete(l.grown, part)
	delete(l.dirty, part)
	return nil
}
