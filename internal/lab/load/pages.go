package load

// pages is a list whose items never move, and are numbered from 1. A slice that grows would copy
// hundreds of megabytes while the servers are timed, and leave as much garbage.
type pages[T any] struct {
	len   int32 // it may be lowered, which keeps the memory
	pages []*[pageLen]T
}

const pageLen = 1024

func (p *pages[T]) at(k int32) *T { return &p.pages[(k-1)/pageLen][(k-1)%pageLen] }

// add returns a new last item, which may hold what an earlier one left.
func (p *pages[T]) add() *T {
	if int(p.len) == len(p.pages)*pageLen {
		p.pages = append(p.pages, new([pageLen]T))
	}
	p.len++
	return p.at(p.len)
}
