package messenger

import (
	"encoding/binary"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/harborline/deaddrop/internal/protocol/convo"
)

// knocksPerPart is how many knocks share a record.
const knocksPerPart = 512

// A knock is a note, and the round of its board. No board has round zero, so the zero knock
// serves as padding.
type knock struct {
	Note  convo.Note
	Round uint64
}

// A knockLog stores the knocks that the user has neither accepted nor declined, oldest first.
// The first MaxRequests of them are shown as requests, which need no record of their own, and
// the rest wait for room.
//
// Appending to it causes writes whose number and size depend only on how many boxes the boards
// had, which is public. It changes only after the change has been saved.
type knockLog struct {
	m       *Messenger
	waiting atomic.Int64 // knocks that are not shown yet

	mu    sync.Mutex      // held across its writes
	parts map[int][]knock // by the number of their record
	last  int             // the part that is being filled
	part  map[convo.Note]int
	queue []knock // those that are not shown yet
}

func knocksRecord(part int) string { return fmt.Sprint(knocksPrefix, part) }

func (l *knockLog) load(m *Messenger, records map[string][]byte) {
	l.m = m
	l.parts = map[int][]knock{}
	l.part = map[convo.Note]int{}
	for name, data := range records {
		text, ours := strings.CutPrefix(name, knocksPrefix)
		number, err := strconv.Atoi(text)
		if !ours || err != nil {
			continue
		}
		part := make([]knock, knocksPerPart)
		if _, err := binary.Decode(data, binary.BigEndian, part); err == nil {
			l.parts[number] = slices.DeleteFunc(part, func(k knock) bool { return k.Round == 0 })
		}
	}

	for _, number := range slices.Sorted(maps.Keys(l.parts)) {
		l.last = number
		l.enqueue(number, l.parts[number])
	}
}

func (l *knockLog) enqueue(part int, knocks []knock) {
	for _, k := range knocks {
		l.part[k.Note] = part
	}
	l.queue = append(l.queue, knocks...)
	l.waiting.Store(int64(len(l.queue)))
}

// write saves knocks in a record of fixed size.
func (l *knockLog) write(record string, knocks []knock) error {
	padded := make([]knock, knocksPerPart)
	copy(padded, knocks)
	defer clear(padded)
	data, _ := binary.Append(nil, binary.BigEndian, padded) // it has a fixed size
	defer clear(data)
	return l.m.put(record, data)
}

// append saves the knocks that were found among a number of boxes, and reports whether there was
// room for all. It writes as many records as it would if every box had been a new knock.
func (l *knockLog) append(knocks []knock, boxes int) (fitted bool, err error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	knocks = slices.DeleteFunc(slices.Clone(knocks), func(k knock) bool { _, has := l.part[k.Note]; return has })
	room := max(0, MaxRequests+MaxOverflow-len(l.part))
	fitted = len(knocks) <= room
	knocks = knocks[:min(room, len(knocks))] // earlier knocks stay, so a flood displaces nobody

	// The first write may find room for only one knock.
	for range 1 + (min(boxes, maxNotes)+knocksPerPart-1)/knocksPerPart {
		if len(l.parts[l.last]) == knocksPerPart {
			l.last++
		}
		added := knocks[:min(len(knocks), knocksPerPart-len(l.parts[l.last]))]
		part := slices.Concat(l.parts[l.last], added)
		if err := l.write(knocksRecord(l.last), part); err != nil {
			return fitted, err
		}
		l.parts[l.last] = part
		l.enqueue(l.last, added)
		knocks = knocks[len(added):]
	}
	return fitted, nil
}

// next takes the oldest knock that is not shown yet.
func (l *knockLog) next() (knock, bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if len(l.queue) == 0 {
		return knock{}, false
	}

	k := l.queue[0]
	l.queue[0] = knock{}
	l.queue = l.queue[1:]
	l.waiting.Store(int64(len(l.queue)))
	return k, true
}

// erase removes knocks that next has returned. Only the user's actions may lead to it, because
// its writes are not padded in number.
func (l *knockLog) erase(notes ...convo.Note) error {
	l.mu.Lock()
	defer l.mu.Unlock()
	gone := map[int][]convo.Note{}
	for _, note := range notes {
		if number, has := l.part[note]; has {
			gone[number] = append(gone[number], note)
		}
	}

	for number, notes := range gone {
		part := slices.DeleteFunc(slices.Clone(l.parts[number]), func(k knock) bool { return slices.Contains(notes, k.Note) })
		var err error
		if len(part) == 0 && number != l.last {
			err = diskError(l.m.store.Delete(knocksRecord(number)))
		} else {
			err = l.write(knocksRecord(number), part)
		}
		if err != nil {
			return err
		}

		l.parts[number] = part
		for _, note := range notes {
			delete(l.part, note)
		}
	}
	return nil
}
