package table

import (
	"encoding/binary"
	"errors"
	"net"

	"github.com/harborline/deaddrop/internal/host/connlimit"
	"github.com/harborline/deaddrop/internal/protocol/table"
)

// serveClient serves one read or one upload. So each scan costs its client a handshake, and
// handshakes take turns fairly among addresses.
func (s *Server) serveClient(c *conn, stream net.Conn) {
	secure, err := s.secure.HandshakeOver(stream, c.slot, table.TimetableOf(s.Net).ReadTimeout())
	if errors.Is(err, net.ErrClosed) { // it has waited too long, or has lost its slot
		s.refused.Add(1)
	}
	if err != nil {
		return
	}
	kind, body, err := table.ReadMessage(secure, table.MaxRequest)
	switch {
	case err != nil:
	case kind == table.KindManifest && len(body) == 8:
		err = s.serveRead(c, secure, binary.BigEndian.Uint64(body))
	case kind == table.KindUpload:
		err = s.serveUpload(c, secure, body)
	default:
		err = table.ErrInvalid
	}

	if refusal, ok := errors.AsType[table.Refusal](err); ok {
		table.WriteMessage(secure, table.Kind(refusal), nil)
	}
}

// serveRead scans the very blocks of the manifest that it sent, however late the share comes. If it
// scanned newer ones, corrupt servers could make the read fail only for the readers of a changed block.
func (s *Server) serveRead(c *conn, secure *connlimit.Conn, number uint64) error {
	issue := s.store.issue(number)
	if issue == nil || s.Net.RoundAt(s.Now()) > table.TimetableOf(s.Net).LastRound(number) {
		s.refused.Add(1)
		return table.ErrNotReady
	}
	c.slot.Progressed()
	if err := table.WriteMessage(secure, table.KindManifest, issue.permitted); err != nil {
		return err
	}

	kind, share, err := table.ReadMessage(secure, table.MaxRequest)
	if err == nil && kind == table.KindHeads {
		if err := table.WriteMessage(secure, table.KindHeads, issue.heads); err != nil {
			return err
		}
		kind, share, err = table.ReadMessage(secure, table.MaxRequest)
	}
	if err != nil {
		return err
	}
	if kind != table.KindShare || len(share) != issue.manifest.Rows()/8 {
		return table.ErrInvalid
	}

	// Only now is the wait the server's doing. If it were protected sooner, an idle client could keep its slot.
	c.slot.Protect()
	answer := make(chan *table.Row, 1)
	select {
	case s.shares <- waitingShare{issue, share, answer}:
		row := <-answer
		s.answered.Add(1)
		return table.WriteMessage(secure, table.KindShare, row[:])
	case <-c.ctx.Done():
		s.refused.Add(1)
		return c.ctx.Err()
	}
}

// serveUpload takes a listed desk's block for the next issue. The connection then leaves
// the readers' slots, so that no flood can displace it. maxTaken bounds such connections.
func (s *Server) serveUpload(c *conn, secure *connlimit.Conn, request []byte) error {
	head, ok := table.VerifyUpload(request, s.Net.ID, secure.ConnectionState())
	times := table.TimetableOf(s.Net)
	next := times.IssueAt(s.Now()) + times.Rounds
	left := times.UploadEnds(next).Add(times.Step()).Sub(s.Now())
	switch {
	case !ok:
		return table.ErrInvalid
	case !s.store.listed(head, next):
		return table.ErrNotListed
	case head.Issue != next || left <= 0:
		return table.ErrUntimely
	case !s.store.take(fromDesk, head.Desk):
		return table.ErrNotReady
	}
	c.slot.Release()
	c.timer.Reset(left)
	if err := table.WriteMessage(secure, table.KindUpload, nil); err != nil {
		return err
	}

	b, err := table.ReadBlock(secure, s.Net.ID, versionOf(head).admit)
	if err != nil {
		return table.ErrInvalid
	}
	if s.store.add(b) != nil {
		return table.ErrNotReady
	}
	return table.WriteMessage(secure, table.KindUpload, nil)
}
