package gateway

import (
	"container/list"
	"time"
)

// seats decides who has to leave a full gateway. An upload is the only sign of a
// real client, so a connection that uploads every round never loses its seat, and
// one that has just come can always get far enough to upload.
//
//	lobby ─ handshake, if there is a seat ─ guests ─ upload ─ regulars
//
// It is no defence against those who do upload: they are clients like any other.
type seats[T any] struct {
	limit int           // connections, the lobby's included
	lapse time.Duration // after this long with no upload, a seat is anyone's

	lobby, guests, regulars list.List // of *seat[T], the longest idle first
}

// A seat is one connection's place.
type seat[T any] struct {
	holder T
	since  time.Time
	in     *list.List // nil once it has left
	at     *list.Element
}

func (s *seat[T]) move(to *list.List, now time.Time) {
	s.leave()
	s.in, s.at, s.since = to, to.PushBack(s), now
}

func (s *seat[T]) leave() {
	if s.in != nil {
		s.in.Remove(s.at)
		s.in = nil
	}
}

func (h *seats[T]) taken() int { return h.lobby.Len() + h.guests.Len() + h.regulars.Len() }

func (h *seats[T]) first(in *list.List) *seat[T] {
	if in.Len() == 0 {
		return nil
	}
	return in.Front().Value.(*seat[T])
}

// Each of the next three returns a seat whose holder must now be hung up on, or nil.

// arrive puts a new connection in the lobby.
func (h *seats[T]) arrive(s *seat[T], now time.Time) (out *seat[T]) {
	if s.move(&h.lobby, now); h.taken() > h.limit {
		out = h.first(&h.lobby)
		out.leave()
	}
	return out
}

// greet follows a handshake.
func (h *seats[T]) greet(s *seat[T], now time.Time) (out *seat[T]) {
	return h.promote(s, &h.guests, now)
}

// upload follows an upload that was passed on.
func (h *seats[T]) upload(s *seat[T], now time.Time) (out *seat[T]) {
	return h.promote(s, &h.regulars, now)
}

func (h *seats[T]) promote(s *seat[T], to *list.List, now time.Time) (out *seat[T]) {
	if s.in == nil {
		return nil
	}
	// A sixteenth is kept for the lobby.
	if s.in == &h.lobby && h.guests.Len()+h.regulars.Len() >= h.limit-h.limit/16 {
		switch regular, guest := h.first(&h.regulars), h.first(&h.guests); {
		case guest != nil && now.Sub(guest.since) > h.lapse:
			out = guest
		case regular != nil && now.Sub(regular.since) > h.lapse:
			out = regular
		case guest != nil && to == &h.regulars:
			out = guest
		default: // it is served in the lobby, for as long as it lasts there
			s.move(&h.lobby, now)
			return nil
		}
		out.leave()
	}
	s.move(to, now)
	return out
}

func (h *seats[T]) all() []T {
	all := make([]T, 0, h.taken())
	for _, in := range []*list.List{&h.regulars, &h.guests, &h.lobby} {
		for e := in.Front(); e != nil; e = e.Next() {
			all = append(all, e.Value.(*seat[T]).holder)
		}
	}
	return all
}
