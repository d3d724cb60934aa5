package connlimit

import "container/heap"

// A ranking is a priority queue whose members can move or leave, in logarithmic time. It is a
// binary heap in which each member records its own place.
type ranking[T any] struct {
	members []T
	before  func(a, b T) bool
	place   func(T) *int // the member's index plus one, or zero if it is not a member
}

// first requires that there is a member.
func (r *ranking[T]) first() T { return r.members[0] }

// update adds an item, moves it or removes it. Call it whenever the item's order may have changed,
// and before that of any other member does.
func (r *ranking[T]) update(item T, isMember bool) {
	switch place := *r.place(item); {
	case isMember && place == 0:
		heap.Push(r, item)
	case isMember:
		heap.Fix(r, place-1)
	case place != 0:
		heap.Remove(r, place-1)
	}
}

// The remaining methods implement heap.Interface.

func (r *ranking[T]) Len() int           { return len(r.members) }
func (r *ranking[T]) Less(i, j int) bool { return r.before(r.members[i], r.members[j]) }

func (r *ranking[T]) Swap(i, j int) {
	r.members[i], r.members[j] = r.members[j], r.members[i]
	*r.place(r.members[i]) = i + 1
	*r.place(r.members[j]) = j + 1
}

func (r *ranking[T]) Push(item any) {
	r.members = append(r.members, item.(T))
	*r.place(item.(T)) = len(r.members)
}

func (r *ranking[T]) Pop() any {
	last := len(r.members) - 1
	item := r.members[last]
	*r.place(item) = 0
	clear(r.members[last:])
	r.members = r.members[:last]
	return item
}
