package contact

// Files and long texts are too large for the record that is written in every round.
//
// One of ours is written once, when the user sends it, as a body. One of the partner's files grows by a piece
// in each round, at the tail of Snapshot.Files, and moves from there to pages. Every line makes one spare write
// of a page in every SpareEvery rounds, and writes a dummy page if it has no use for that. So a transfer
// changes neither the number of writes, nor their size, nor their times.

import (
	"crypto/rand"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"time"

	"golang.org/x/crypto/cryptobyte"

	"github.com/harborline/deaddrop/internal/device/filelog"
	"github.com/harborline/deaddrop/internal/device/history"
	"github.com/harborline/deaddrop/internal/device/records"
	"github.com/harborline/deaddrop/internal/protocol/convo"
)

const (
	// SpareEvery is in how many results a line should ask for one spare write.
	SpareEvery = 8

	// MaxStoredFiles is how many bytes of files one contact can make us store. Each file counts as its
	// length on the wire and one page.
	MaxStoredFiles = 2 << 20

	// maxTail is the size of the tail at which the conversation waits, because its pages cannot be written.
	maxTail = filelog.PageSize
	// longText is the most bytes of one of our texts that stay in the contact's record.
	longText = 512
)

// ErrNoFile is the error of ReadFile for a message that has none.
var ErrNoFile = errors.New("this message has no file")

// SpareRecordName is the name of a line's dummy page. It is never read.
func SpareRecordName(line int) string { return fmt.Sprint(SparePrefix, line) }

// SparePrefix begins the names of the dummy pages.
const SparePrefix = "spare/"

func bodyName(id ID, body string) string { return bodyPrefix + string(id) + "/" + body }

// writeBody stores what the conversation sends, and the text that the history shows. Its name is random, so
// that it never replaces a body which a failed write of the contact's record may refer to.
func (c *Contact) writeBody(wire []byte, text string) (string, error) {
	body := rand.Text()[:16]
	data := slices.Concat(binary.BigEndian.AppendUint32(nil, uint32(len(wire))), wire, []byte(text))
	defer clear(data)
	c.bulk[bodyName(c.id, body)] = true
	return body, c.env.Storage.Put(bodyName(c.id, body), data)
}

// splitBody returns nothing for a body that has been lost.
func splitBody(data []byte) (wire, text []byte) {
	var size uint32
	if s := cryptobyte.String(data); s.ReadUint32(&size) && s.ReadBytes(&wire, int(size)) {
		return wire, s
	}
	return nil, nil
}

// loadBodies completes a contact that is being loaded, and reports whether a queued message has failed
// because its body was lost.
func (c *Contact) loadBodies(set records.Set) (failed bool) {
	s := c.Now()
	s.LoadTexts(func(body string) string {
		_, text := splitBody(set[bodyName(c.id, body)])
		return string(text)
	})
	c.sweepDue = true
	c.sweep() // a crash may have left some; if this fails, CleanUp tries again
	if s.Talk == nil {
		return false
	}

	lost := s.Talk.Attach(func(item uint64) (wire []byte) {
		if i := slices.IndexFunc(s.Recent, func(e history.Entry) bool { return e.Item == item }); i >= 0 {
			wire, _ = splitBody(set[bodyName(c.id, s.Recent[i].Body)])
		}
		return wire
	})
	for _, item := range lost {
		if s.Fail(item, 0) {
			s.Notice.FailedAndGone = true
		}
	}
	return lost != nil
}

// pages are a contact's filelog.Pages.
type pages struct{ *Contact }

func (p pages) name(number int) string     { return fmt.Sprintf("%s%s/%d", pagePrefix, p.id, number) }
func (p pages) ReadPage(number int) []byte { return p.env.Storage.Get(p.name(number)) }

func (p pages) WritePage(number int, data []byte) error {
	p.bulk[p.name(number)] = true
	return p.env.Storage.Put(p.name(number), data)
}

// writeSpare writes exactly one page, before the contact's record is saved. If that fails, the next one tries again.
func (c *Contact) writeSpare(line int) {
	s := *c.Now()
	if len(s.Files.Tail) <= SpareEvery*convo.PieceSize && !s.Unsaved { // the tail can wait for one turn
		if wrote, err := s.ArchiveFiles(filelog.PageSize, c.writePart); wrote {
			c.stale = c.stale || err == nil
			c.now.Store(&s)
			return
		}
	}

	if len(s.Files.Tail) == 0 {
		c.env.Storage.Put(SpareRecordName(line), make([]byte, filelog.PageSize))
	} else if s.Files.Flush(pages{c}) == nil {
		c.now.Store(&s)
	}
}

// fileRoom is the longest file that the partner may begin now. Half of the store is kept for all else.
func (c *Contact) fileRoom(s *Snapshot) int {
	if c.env.Storage.HalfFull() {
		return 0
	}
	room := MaxStoredFiles - filelog.PageSize
	for e := range s.Backward() {
		if e.File != nil && !e.Mine {
			room -= e.File.Stored.Length + filelog.PageSize
		}
	}
	return room
}

func (s *Snapshot) receiveFile(events convo.FileEvents, now time.Time) {
	s.Notice.NoRoom = s.Notice.NoRoom || events.NoRoom
	if events.Dropped {
		s.Files.Discard()
	}
	if events.Began {
		s.Files.Begin()
	}
	if len(events.Data) > 0 {
		s.Files.Append(events.Data)
	}
	if it := events.Whole; it != nil {
		s.Add(history.Entry{File: &history.File{FileInfo: *it.File, Stored: s.Files.Finish()}, Keep: it.Lifetime}, now)
	}
}

// RefuseFile stops and erases the file that is arriving.
func (c *Contact) RefuseFile() error {
	c.mu.Lock()
	defer c.mu.Unlock()
	err := c.update(func(s *Snapshot) error {
		if s.Talk == nil {
			return convo.ErrNoTransfer
		}
		s.Files.Discard()
		return s.Talk.RefuseFile()
	})
	if err != nil {
		return err
	}
	c.sweepDue = true
	return c.sweep()
}

// ReadFile returns a message's file. It starts no lifetime.
func (c *Contact) ReadFile(number uint64) (info convo.FileInfo, data []byte, err error) {
	s := c.Now()
	e := s.Find(number)
	var body []byte
	switch {
	case e == nil || e.Expired(c.env.Clock.Now()):
		return info, nil, history.ErrNoMessage
	case e.File == nil:
		return info, nil, ErrNoFile
	case e.Mine:
		body, _ = splitBody(c.env.Storage.Get(bodyName(c.id, e.Body)))
	default:
		if body, err = s.Files.Read(e.File.Stored, pages{c}); err != nil {
			return info, nil, err
		}
	}
	data, err = convo.OpenFile(body)
	return e.File.FileInfo, data, err
}

// sweep deletes the bodies and pages that nothing refers to, once that is certain on the disk too. It is due only
// after the user or an expiry has erased something, so no round's result adds a write through it.
func (c *Contact) sweep() error {
	if !c.sweepDue || c.stale || len(c.bulk) == 0 {
		c.sweepDue = c.sweepDue && c.stale
		return nil
	}

	s := c.Now()
	needed := map[string]bool{}
	keep := func(f filelog.File) {
		for number, end := f.Pages(); number < end; number++ {
			needed[pages{c}.name(number)] = true
		}
	}
	keep(s.Files.Arriving)
	for e := range s.Backward() {
		if e.Body != "" {
			needed[bodyName(c.id, e.Body)] = true
		} else if e.File != nil {
			keep(e.File.Stored)
		}
	}

	for name := range c.bulk {
		if needed[name] {
			continue
		}
		if err := c.env.Storage.Delete(name); err != nil {
			return err
		}
		delete(c.bulk, name)
	}
	c.sweepDue = false
	return nil
}
