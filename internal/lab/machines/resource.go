package machines

import (
	"slices"
	"sync"
)

// A Resource is a link or some processors. Several faults may reduce it at once, and the
// strongest then counts. It is safe for concurrent use.
type Resource struct {
	set func(factor float64) error // leaves 1/factor of it

	// Only processors have these: their control group, and their number without faults.
	folder string
	cores  float64

	mu      sync.Mutex
	factors []float64 // the first is the host's, and the others are the faults'
}

func newResource(set func(factor float64) error) (*Resource, error) {
	return &Resource{set: set, factors: []float64{1}}, set(1)
}

// Reduce leaves at most 1/factor of the resource, until Restore is called with the same factor.
func (r *Resource) Reduce(factor float64) error {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.factors = append(r.factors, factor)
	return r.set(slices.Max(r.factors))
}

// Restore undoes one Reduce.
func (r *Resource) Restore(factor float64) error {
	r.mu.Lock()
	defer r.mu.Unlock()
	k := 1 + slices.Index(r.factors[1:], factor)
	r.factors = slices.Delete(r.factors, k, k+1)
	return r.set(slices.Max(r.factors))
}

// leave sets the part of the resource that its host does not withhold. The receiver may be nil.
func (r *Resource) leave(part float64) error {
	if r == nil {
		return nil
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	r.factors[0] = 1 / part
	return r.set(slices.Max(r.factors))
}
