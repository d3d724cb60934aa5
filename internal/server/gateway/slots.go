package gateway

import (
	"container/list"
	"time"
)

// slots decides which TLS connection a full gateway closes. An upload is the only sign
// of a real client. So a connection that uploads in every round never loses its slot,
// and a new one always has time to upload.
//
//	pending ─ handshake, if there is a slot ─ idle ─ upload ─ active
//
// It is no defence against attackers who do upload: they are clients like any other.
type slots[T any] struct {
	limit int           // connections, including the pending ones
	lapse time.Duration // after this long with no upload, a slot may be given to another

	pending, idle, active list.List // of *slot[T], the longest idle first
}

// A slot is one connection's place.
type slot[T any] struct {
	conn  T
	since time.Time
	in    *list.List // nil once it has left
	at    *list.Element
}

func (s *slot[T]) move(to *list.List, now time.Time) {
	s.leave()
	s.in = to
	s.at = to.PushBack(s)
	s.since = now
}

func (s *slot[T]) leave() {
	if s.in != nil {
		s.in.Remove(s.at)
		s.in = nil
	}
}

func (h *slots[T]) taken() int { return h.pending.Len() + h.idle.Len() + h.active.Len() }

func (h *slots[T]) first(in *list.List) *slot[T] {
	if in.Len() == 0 {
		return nil
	}
	return in.Front().Value.(*slot[T])
}

// arrive, establish and upload each return a slot whose connection must now be closed, or nil.

// arrive puts a new connection in the pending list.
func (h *slots[T]) arrive(s *slot[T], now time.Time) (out *slot[T]) {
	s.move(&h.pending, now)
	if h.taken() > h.limit {
		out = h.first(&h.pending)
		out.leave()
	}
	return out
}

// establish follows a handshake.
func (h *slots[T]) establish(s *slot[T], now time.Time) (out *slot[T]) {
	return h.promote(s, &h.idle, now)
}

// upload follows an upload that was passed on.
func (h *slots[T]) upload(s *slot[T], now time.Time) (out *slot[T]) {
	return h.promote(s, &h.active, now)
}

func (h *slots[T]) promote(s *slot[T], to *list.List, now time.Time) (out *slot[T]) {
	if s.in == nil {
		return nil
	}
	// A sixteenth of the slots is kept for pending connections.
	if s.in == &h.pending && h.idle.Len()+h.active.Len() >= h.limit-h.limit/16 {
		active := h.first(&h.active)
		idle := h.first(&h.idle)
		switch {
		case idle != nil && now.Sub(idle.since) > h.lapse:
			out = idle
		case active != nil && now.Sub(active.since) > h.lapse:
			out = active
		case idle != nil && to == &h.active:
			out = idle
		default: // it stays pending, and is served until newer connections push it out
			s.move(&h.pending, now)
			return nil
		}
		out.leave()
	}
	s.move(to, now)
	return out
}

func (h *slots[T]) all() []T {
	all := make([]T, 0, h.taken())
	for _, in := range []*list.List{&h.active, &h.idle, &h.pending} {
		for e := in.Front(); e != nil; e = e.Next() {
			all = append(all, e.Value.(*slot[T]).conn)
		}
	}
	return all
}
