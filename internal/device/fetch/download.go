package fetch

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"io"
	"slices"
	"time"

	"github.com/harborline/deaddrop/internal/host/plainhttp"
	"github.com/harborline/deaddrop/internal/protocol/board"
	"github.com/harborline/deaddrop/internal/protocol/netconf"
	"github.com/harborline/deaddrop/internal/protocol/onion"
	"github.com/harborline/deaddrop/internal/protocol/wire"
)

// A download is a board that has been partly read.
type download struct {
	next    place
	summary *board.Summary // nil until it has been verified
	entries []byte         // of the first summary that was verified
	spoiled bool           // some page has been wrong

	// progress counts the bytes that have arrived, and have not proved wrong.
	progress int64
	// fruitless counts the visits since that last grew. Some firewalls pass only TLS, so every third of them uses it.
	fruitless int

	limit int64  // the most boxes in a section
	boxes []byte // the section so far

	// The boxes from start to next.Box have not been checked. start is zero, unless the page is larger
	// than a section. Such a page has a survey, and is checked a section at a time.
	start  uint32
	survey *survey

	runs     []run // who sent the boxes that have not been checked
	suspects []run // the same, for the last copy of them that was wrong

	since    time.Time     // when the reader began on the boxes that have not been checked
	longStay time.Duration // see Reader.stay; zero once those boxes have proved right

	// owed is what this download adds to each gateway's debt. A right board takes credit off that,
	// in proportion to the boxes that each gateway sent, and a wrong page adds a turn.
	owed   map[netconf.ID]time.Duration
	credit time.Duration
	turn   time.Duration
}

// A place is a box of a board.
type place struct {
	Round uint64
	Page  int
	Box   uint32
}

// A run is consecutive boxes that came from one gateway.
type run struct {
	gateway  netconf.ID
	from, to int64             // in bytes, from start
	digest   [sha256.Size]byte // set only for a suspect
}

func (in *download) done() bool { return in.summary != nil && in.next.Page == in.summary.Pages() }

// offset is where the next box is in the board's file, and size is that file's length. Both are zero
// until there is a summary.
func (in *download) offset() (offset, size int64) {
	if in.summary == nil {
		return 0, 0
	}
	head := int64(wire.BoardHeadSize(*in.summary))
	boxes := int64(in.next.Box)
	for page := range in.next.Page {
		boxes += in.summary.Boxes(page)
	}
	return head + boxes*onion.BoxSize, head + in.summary.Size()
}

// readFrom continues the download on one connection.
func (in *download) readFrom(l *link, n *netconf.Network) error {
	if in.next.Page == 0 && in.next.Box == 0 {
		in.summary = nil
	}
	from, size := in.offset()
	file, length, err := l.open(n, in.next.Round, from)
	if err != nil {
		return err
	}
	if in.summary == nil {
		if err := in.takeSummary(file, n); err != nil {
			return err
		}
		_, size = in.offset()
	}
	if length != size-from {
		return plainhttp.ErrMalformed
	}

	for !in.done() {
		l.SetReadDeadline(time.Now().Add(readTimeout + n.Period/10))
		if err := in.takeLeaf(l.gateway, file); err != nil {
			return err
		}
	}
	return nil
}

// takeSummary reads and verifies a summary, and makes room for a section of its board.
func (in *download) takeSummary(file io.Reader, n *netconf.Network) error {
	summary, err := wire.ReadBoardHead(file, n, in.next.Round)
	if err != nil {
		return err
	}

	// Position 1 may sign a summary again with a new key, but its pages are final.
	if in.entries != nil && !bytes.Equal(in.entries, summary.Entries) {
		return errors.New("position 1 signed two different boards for one round")
	}

	in.summary = &summary
	in.entries = summary.Entries
	in.boxes = slices.Grow(in.boxes, int(min(summary.Size(), in.limit*onion.BoxSize)))
	return nil
}

// takeLeaf adds up to a leaf of boxes to the download. If the connection breaks, it keeps those that
// arrived whole, because a crowded gateway may end every connection in the middle of a leaf.
func (in *download) takeLeaf(gateway netconf.ID, file io.Reader) error {
	at := &in.next
	size := in.summary.Boxes(at.Page)
	if size > in.limit && in.survey == nil {
		in.survey = newSurvey(in.limit)
	}
	surveying := in.survey != nil && !in.survey.verified

	wanted := min(size-int64(at.Box), board.LeafBoxes)
	if !surveying {
		wanted = min(wanted, in.limit-int64(at.Box-in.start))
	}
	if err := in.takeBoxes(gateway, file, int(wanted), surveying); err != nil {
		return err
	}

	endsPage := int64(at.Box) == size
	endsSection := int64(at.Box-in.start) == in.limit && int64(at.Box) < size
	switch {
	case surveying && endsPage:
		return in.endSurvey(gateway)
	case !surveying && (endsPage || endsSection):
		return in.check(gateway, endsPage)
	}
	return nil
}

// takeBoxes reads so many boxes. It gives them to the survey, or else adds them to the section.
func (in *download) takeBoxes(gateway netconf.ID, file io.Reader, count int, surveying bool) error {
	had := len(in.boxes)
	room := in.boxes[had : had+count*onion.BoxSize]
	arrived, err := io.ReadFull(file, room)
	whole := room[:arrived-arrived%onion.BoxSize]
	if surveying {
		in.survey.add(whole)
	} else {
		in.boxes = in.boxes[:had+len(whole)]
	}

	in.noteRun(gateway, int64(len(whole)))
	in.next.Box += uint32(len(whole) / onion.BoxSize)
	in.progress += int64(len(whole))
	return err
}

// unchecked is how many bytes have arrived since the last check.
func (in *download) unchecked() int64 { return int64(in.next.Box-in.start) * onion.BoxSize }

// noteRun records who sent the next bytes.
func (in *download) noteRun(gateway netconf.ID, size int64) {
	if last := len(in.runs) - 1; last >= 0 && in.runs[last].gateway == gateway {
		in.runs[last].to += size
	} else if size > 0 {
		in.runs = append(in.runs, run{gateway: gateway, from: in.unchecked(), to: in.unchecked() + size})
	}
}

// endSurvey checks the page that a gateway has just ended. Either way, that page is fetched again.
func (in *download) endSurvey(gateway netconf.ID) error {
	if !in.survey.verify(in.summary.Digest(in.next.Page)) {
		in.survey = nil
		return in.reject(gateway)
	}
	in.runs = nil
	in.next.Box = 0
	in.begin(0)
	return errSurveyEnd
}

// check checks the page or section that a gateway has just ended, and discards it if it is wrong.
// It returns errSectionEnd if the section has no room for what comes next.
func (in *download) check(gateway netconf.ID, endsPage bool) error {
	at := &in.next
	start := len(in.boxes) - int(in.unchecked())
	boxes := in.boxes[start:]
	want := in.summary.Digest(at.Page)
	if in.survey != nil {
		want = in.survey.digests[int64(in.start)/in.limit]
	}
	if sha256.Sum256(boxes) != want {
		if in.isMixed(gateway) {
			in.suspect(boxes)
		}
		in.boxes = in.boxes[:start]
		return in.reject(gateway)
	}

	in.judge(boxes)
	in.begin(0)
	if !endsPage {
		in.start = at.Box
		return errSectionEnd
	}

	*at = place{Round: at.Round, Page: at.Page + 1}
	in.start = 0
	in.survey = nil
	held := int64(len(in.boxes) / onion.BoxSize)
	if !in.done() && held > 0 && held+in.summary.Boxes(at.Page) > in.limit {
		return errSectionEnd
	}
	return nil
}

// takeSection returns the section, all of which has been checked, and begins the next in the same memory.
func (in *download) takeSection() Section {
	s := Section{Boxes: in.boxes, Total: int(in.summary.Size() / onion.BoxSize)}
	in.boxes = in.boxes[:0]
	return s
}

// judge credits the gateways that sent right boxes. Those also show who spoiled an earlier copy.
func (in *download) judge(boxes []byte) {
	for _, r := range in.runs {
		share := float64(r.to-r.from) / float64(in.summary.Size())
		in.owed[r.gateway] -= time.Duration(share * float64(in.credit))
	}
	for _, r := range in.suspects {
		if sha256.Sum256(boxes[r.from:r.to]) != r.digest {
			in.owed[r.gateway] += in.turn
		}
	}
	in.runs = nil
	in.suspects = nil
}

// begin notes that the reader starts on boxes that will be checked together.
func (in *download) begin(longStay time.Duration) {
	in.since = time.Now()
	in.longStay = longStay
}

// isMixed reports whether any other gateway sent some of the boxes that have not been checked.
func (in *download) isMixed(gateway netconf.ID) bool {
	return slices.ContainsFunc(in.runs, func(r run) bool { return r.gateway != gateway })
}

// suspect remembers what each gateway sent of some wrong boxes. None can be blamed until the right ones have come.
func (in *download) suspect(boxes []byte) {
	for i, r := range in.runs {
		in.runs[i].digest = sha256.Sum256(boxes[r.from:r.to])
	}
	in.suspects = in.runs
}

// reject goes back to the first box that has not been checked. The given gateway sent the last.
func (in *download) reject(gateway netconf.ID) error {
	mixed := in.isMixed(gateway)
	in.runs = nil
	in.spoiled = true
	in.progress -= in.unchecked()
	in.next.Box = in.start

	// If one turn is too short for these boxes, the stolen gateway would get a part in every copy.
	if took := time.Since(in.since); mixed && took > in.turn {
		in.begin(max(in.longStay, 2*took))
	} else {
		in.begin(in.longStay)
	}

	if mixed {
		return errMixedPage
	}
	in.owed[gateway] += in.turn
	return errWrongPage
}
