package messenger

import (
	"time"

	"github.com/harborline/deaddrop/internal/device/contact"
	"github.com/harborline/deaddrop/internal/device/history"
	"github.com/harborline/deaddrop/internal/protocol/convo"
)

// Limits on files.
const (
	MaxFile        = convo.MaxFile          // bytes in one, before compression
	MaxQueuedFiles = convo.MaxQueuedFiles   // that are not yet delivered to one contact
	MaxStoredFiles = contact.MaxStoredFiles // bytes of one contact's files, as they travelled; further ones are refused
)

// Errors about files.
var (
	ErrFileTooLarge = convo.ErrFileTooLarge
	ErrEmptyFile    = convo.ErrEmptyFile
	ErrFileDamaged  = convo.ErrFileDamaged
	ErrNoFile       = contact.ErrNoFile
	ErrNoTransfer   = convo.ErrNoTransfer
	ErrNoMessage    = history.ErrNoMessage
)

// Why a partner did not store a file. They have names here because every string in label.go is a label.
const (
	refusedAsUnknown = convo.Skipped
	refusedForRoom   = convo.NoRoom
	refusedByUser    = convo.Stopped
	refusedAsRepeat  = convo.MayBeRepeat
)

// An Attachment is a file with its bytes.
type Attachment struct {
	Name string
	Type string // a media type; see CleanFile
	Data []byte
}

// A File describes a message's file. If that is the partner's, its name and type are only claims, although
// they have been through CleanFile. Never open one by its type, and serve it only as a download.
type File struct {
	Name string `json:"name"`
	Type string `json:"type"`
	Size int    `json:"size"` // bytes
}

// An IncomingFile is a file that has begun to arrive. It becomes a message once all of it has. Its File is
// empty for the first round or so, and has no name if it is a disappearing one.
type IncomingFile struct {
	File
	Incoming
}

// CleanFile returns an attachment with its name and type as they are sent and shown. The name is one
// element of a path, of at most 100 bytes, that is safe to show. The type is text/plain, text/csv, image/jpeg,
// image/png, image/webp, application/pdf or, in place of any other, application/octet-stream.
func CleanFile(a Attachment) Attachment {
	return Attachment{convo.CleanFileName(a.Name), convo.CleanFileType(a.Type), a.Data}
}

// SendFile queues a file, and returns its message's number once it is on the disk. The bytes arrive unchanged,
// with any metadata that they hold. It takes up to a few seconds to compress them.
//
// A file moves at 71 bytes a round, while both ends are online and no text is waiting. It waits for the first
// renewal of the keys. It fails, and its Label says so, if the partner's program is too old for files, has no
// room, or refuses it. Cancel stops it.
func (m *Messenger) SendFile(id ID, a Attachment) (number uint64, err error) {
	f, err := convo.PackFile(a.Name, a.Type, a.Data, m.awaitQuiet)
	if err != nil {
		return 0, err
	}
	if m.journalist == "" && (m.passphrases.occurIn(f.Name) || m.passphrases.occurIn(string(a.Data))) {
		return 0, ErrHasPassphrase
	}

	err = m.write(id, func(c *contact.Contact) (err error) {
		number, err = c.SendFile(m.journalist, f)
		return err
	})
	return number, err
}

// FileRounds is how many rounds a file takes to arrive, if nothing is ahead of it and both ends stay online.
// It needs no store. A program that runs a messenger should call FileTime, whose work does not disturb the lines.
func FileRounds(a Attachment) (int, error) {
	f, err := convo.PackFile(a.Name, a.Type, a.Data, func() {})
	if err != nil {
		return 0, err
	}
	return f.Rounds(), nil
}

// FileTime is how long a file would take to reach a contact if both ends stay online, after all that is queued
// and any renewal of the keys. With an empty ID it is the time of the file alone. It sends nothing.
func (m *Messenger) FileTime(id ID, a Attachment) (time.Duration, error) {
	f, err := convo.PackFile(a.Name, a.Type, a.Data, m.awaitQuiet)
	if err != nil {
		return 0, err
	}

	wait := 0
	if id != "" {
		c, err := m.find(id)
		if err != nil {
			return 0, err
		}
		wait = convo.RenewalRounds
		if t := c.Now().Talk; t != nil {
			wait = t.FileDelay()
		}
	}
	return time.Duration(wait+f.Rounds()) * m.net.Period(), nil
}

// TimeForSize is about how long a file of this many bytes takes by itself, if it does not compress. It is cheap.
func (m *Messenger) TimeForSize(bytes int) time.Duration {
	return time.Duration(convo.FileRounds(bytes)) * m.net.Period()
}

// ReadFile returns the file of a message, ours or the partner's. If that is a disappearing one, this starts
// its lifetime, and that of no other message.
func (m *Messenger) ReadFile(id ID, number uint64) (Attachment, error) {
	a, err := m.PeekFile(id, number)
	if err == nil {
		err = m.MarkShown(id, number) // first, because if that fails, nobody gets the file
	}
	if err == nil {
		err = m.MarkSaved(id, number)
	}
	if err != nil {
		return Attachment{}, err
	}
	return a, nil
}

// PeekFile is ReadFile for a caller that may yet fail to pass the file on. It starts no lifetime, and adds nothing
// to a desk's activity log, so call MarkSaved once the file is safe.
func (m *Messenger) PeekFile(id ID, number uint64) (Attachment, error) {
	c, err := m.find(id)
	if err != nil {
		return Attachment{}, err
	}
	if s := c.Now(); m.withholds(s, s.Find(number)) {
		return Attachment{}, ErrColleagues
	}
	m.awaitQuiet()
	info, data, err := c.ReadFile(number)
	if err != nil {
		return Attachment{}, err
	}
	return Attachment{info.Name, info.Type, data}, nil
}

// MarkSaved says that the user has been given a message's file. That starts its lifetime, and counts in a desk's activity log.
func (m *Messenger) MarkSaved(id ID, number uint64) error {
	err := m.with(id, func(c *contact.Contact) error {
		s := c.Now()
		e := s.Find(number)
		if m.withholds(s, e) {
			return ErrColleagues
		}
		if number == 0 || number > s.Count { // any other message may have disappeared since it was saved
			return ErrNoMessage
		}
		if e != nil && e.File == nil {
			return ErrNoFile
		}
		m.logAction(SavedFile)
		return nil
	})
	if err != nil {
		return err
	}
	return m.MarkShown(id, number)
}

// RefuseFile stops the file that is arriving from a contact, and erases what has come. Its sender is told.
func (m *Messenger) RefuseFile(id ID) error { return m.withOwn(id, (*contact.Contact).RefuseFile) }

func (m *Messenger) incomingFile(s *contact.Snapshot) *IncomingFile {
	if s.Talk == nil {
		return nil
	}
	it, a, ok := s.Talk.IncomingFile()
	if !ok {
		return nil
	}

	in := &IncomingFile{Incoming: m.incoming(a, s.Talk.FilesWait())}
	if it.File != nil {
		in.File = File(*it.File)
	}
	if it.Lifetime != 0 {
		in.Name = ""
	}
	return in
}

// incoming describes something that is arriving, and that pauses for some rounds.
func (m *Messenger) incoming(a convo.Arrival, pause int) Incoming {
	return Incoming{Received: a.Pieces, Total: a.Total, Left: time.Duration(max(a.Total-a.Pieces, 0)+pause) * m.net.Period()}
}
