package convo

// A file is a record on a third channel, whose pieces enter the window last. So every text overtakes it.
//
// A receiver hashes its verdict on each piece into its position, and so its ordinary acknowledgement says
// whether it took the piece, and if not why. A program that knows nothing of files skips such a piece, and
// hashes it unchanged, which is a verdict too. So a file needs no offer or receipt, and is delivered only if
// the partner has taken all of it. The sender expects each piece to be taken. After any other verdict, the
// pieces that followed do not fit the partner's position, so the partner has none of them.
//
// A file would leave no round free for a renewal of the keys. So it pauses for each, and waits for the first.

import (
	"encoding/binary"
	"errors"
	"slices"
)

// MaxQueuedFiles is how many files may wait for one partner.
const MaxQueuedFiles = 8

// ErrNoTransfer is the error of RefuseFile.
var ErrNoTransfer = errors.New("no file is arriving from this contact")

// A Verdict is what a receiver did with a piece of a file. They are stored, and are part of the protocol.
type Verdict byte

// The verdicts.
const (
	taken       Verdict = 1 + iota
	hadAlready          // it has the whole file, from another copy of the sender's state
	NoRoom              // it stores no more files from this sender
	Stopped             // its user refused the file, or the file is malformed
	MayBeRepeat         // it could have received the file, and since forgotten its ID
	Skipped             // its program does not know files
)

// A Refusal says why the partner will not store one of our files.
type Refusal struct {
	Number  uint64
	Verdict Verdict
}

// A fileStart begins a file's record.
type fileStart struct {
	ID [idSize]byte
	// Again is zero, unless another copy of the sender's state may have sent the file. It is then one more
	// than the first round in which that can have been.
	Again  uint64
	Length uint32 // of the body
}

const fileStartSize = idSize + 8 + 4

func filePieces(bodySize int) int { return (fileStartSize + bodySize + PieceSize - 1) / PieceSize }

func (p piece) isOfFile() bool { return p.Control&^flagLast == typeText|flagFile }

// judged is what a position hashes for a piece, given the verdict if it is a file's. No piece on the wire has flagShort.
func (p piece) judged(v Verdict) piece {
	if v == 0 || v == Skipped {
		return p
	}
	return piece{Control: flagShort | byte(v), Data: append([]byte{p.Control}, p.Data...)}
}

// SendFile queues a file with the present Lifetime, and returns its number. Its body is left out of the
// conversation's JSON, as after StoreApart. It changes c.
func (c *Conversation) SendFile(f PackedFile) (number uint64, body []byte, err error) {
	o := &c.s.Out
	files := 0
	for _, r := range o.Queue {
		if r.File {
			files++
		}
	}
	if files >= MaxQueuedFiles {
		return 0, nil, ErrFull
	}

	if number, err = o.add(f.body(c.Lifetime()), c.earliest(), c.random()); err != nil {
		return 0, nil, err
	}
	o.pointerTo(number).File = true
	body = c.StoreApart(number)
	o.fill(c.s.Setting)
	return number, body, nil
}

// StoreApart leaves a queued item's body out of the conversation's JSON, which is saved in every round, and
// returns it. Save it before c, and give it to Attach after loading c. It changes c.
func (c *Conversation) StoreApart(number uint64) []byte {
	r := c.s.Out.pointerTo(number)
	r.apart = r.Body
	r.Size = len(r.Body)
	r.Body = nil
	return r.apart
}

// Attach gives a loaded conversation the bodies that were stored apart. It cancels the items whose bodies
// have been lost, and returns their numbers. It changes c.
func (c *Conversation) Attach(bodyOf func(number uint64) []byte) (lost []uint64) {
	for i := range c.s.Out.Queue {
		r := &c.s.Out.Queue[i]
		if r.Size == 0 || r.Cancelled {
			continue
		}
		if body := bodyOf(r.Number); len(body) == r.Size {
			r.apart = body
		} else {
			lost = append(lost, r.Number)
		}
	}
	for _, number := range lost {
		c.Cancel(number)
	}
	return lost
}

// renewsKeys reports whether a turn is under way, or the first has yet to begin.
func (s *saved) renewsKeys() bool { return s.Turn.Epoch == 0 || s.Turn.Tag != 0 }

// RenewalRounds is about how many rounds a renewal of the keys takes.
const RenewalRounds = 36

// FilesWait is for about how many more rounds files wait for a renewal of the keys.
func (c *Conversation) FilesWait() int {
	t := &c.s.Turn
	switch {
	case !c.s.renewsKeys():
		return 0
	case t.Pending != nil:
		return t.pieces() - t.Next + 1
	case t.Private != nil:
		return t.offerersPiecesLeft() + 1
	}
	return RenewalRounds - len(t.Incoming)/PieceSize
}

// FileDelay is after about how many rounds a file that is queued now would begin.
func (c *Conversation) FileDelay() int {
	delay := c.FilesWait()
	for _, p := range c.Pending() {
		delay = max(delay, p.Rounds-1)
	}
	return delay
}

// endFile takes a verdict that ends a file before its last piece has been taken.
func (o *outbox) endFile(number uint64, v Verdict, round uint64, events *Events) {
	o.Window = slices.DeleteFunc(o.Window, func(s slot) bool { return s.Number == number })
	o.Next = o.Acked.Count
	switch r := o.find(number); {
	case r.Number == 0 || r.Named: // it has been cancelled or delivered
	case v == hadAlready:
		o.deliver(r, round, events)
	default:
		events.Refused = append(events.Refused, Refusal{number, v})
	}
	o.remove(number)
}

// An arrival is the file that is being received. The conversation keeps only its description.
type arrival struct {
	ID          [idSize]byte
	Length, Got int    // of its body
	Head        []byte // the body's first bytes; never changed, only replaced
	Refused     bool   `json:",omitzero"` // by the user; the next piece gets that verdict
}

// FileEvents say what one round did to the partner's file, in this order. The caller stores the body, and
// saves it in the same write as the conversation, or before.
type FileEvents struct {
	Dropped bool   // discard the unfinished body, if there is one
	Began   bool   // start a new body
	Data    []byte // append this to it
	Whole   *Item  // the body is complete, and this is its message
	NoRoom  bool   // a file was refused for lack of room
}

func (in *inbox) dropFile(events *Events) {
	in.File = arrival{}
	events.File = FileEvents{Dropped: true}
}

// receiveFile judges a piece of a file, and takes it if it can.
func (in *inbox) receiveFile(p piece, step step, events *Events) Verdict {
	data := p.Data
	if in.File.Length == 0 {
		if v := in.beginFile(data, step, events); v != taken {
			return v
		}
		data = data[fileStartSize:]
	}

	a := &in.File
	a.Got += len(data)
	a.Head = slices.Concat(a.Head, data[:min(len(data), maxFileHead-len(a.Head))])
	f, lifetime, described := decodeFile(a.Head)
	last := p.Control&flagLast != 0
	undescribed := !described && (last || len(a.Head) == maxFileHead)
	if a.Refused || undescribed || a.Got > a.Length || last != (a.Got == a.Length) {
		in.dropFile(events)
		return Stopped
	}

	events.File.Data = data
	if last {
		events.File.Whole = &Item{File: &f.FileInfo, Lifetime: lifetime}
		in.Seen.New = append(in.Seen.New, a.ID[:]...)
		in.ageSeen(step.round)
		in.File = arrival{}
	}
	return taken
}

func (in *inbox) beginFile(data []byte, step step, events *Events) Verdict {
	var start fileStart
	switch _, err := binary.Decode(data, binary.BigEndian, &start); {
	case err != nil || start.Length == 0 || start.Length > maxFileBody:
		return Stopped
	case start.Again != 0 && in.Seen.has(start.ID[:]):
		return hadAlready
	case start.Again != 0 && in.Seen.Forgotten > 0 && start.Again-1 <= in.Seen.Forgotten:
		return MayBeRepeat
	case step.fileRoom == nil || int(start.Length) > step.fileRoom():
		events.File.NoRoom = true
		return NoRoom
	}
	in.File = arrival{ID: start.ID, Length: int(start.Length)}
	events.File.Began = true
	return taken
}

// IncomingFile reports the file that is on its way from the partner. Its Item has no File until the
// description has come, which takes one or two pieces.
func (c *Conversation) IncomingFile() (it Item, a Arrival, ok bool) {
	file := &c.s.In.File
	if file.Length == 0 || file.Refused {
		return it, a, false
	}
	if f, lifetime, described := decodeFile(file.Head); described {
		it = Item{File: &f.FileInfo, Lifetime: lifetime}
	}
	return it, Arrival{Pieces: filePieces(file.Got), Total: filePieces(file.Length)}, true
}

// RefuseFile stops the file that is arriving. The caller discards its body. It changes c.
func (c *Conversation) RefuseFile() error {
	if _, _, ok := c.IncomingFile(); !ok {
		return ErrNoTransfer
	}
	c.s.In.File = arrival{Length: c.s.In.File.Length, Refused: true}
	return nil
}
