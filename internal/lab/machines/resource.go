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
	factors []float64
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
	k := slices.Index(r.factors, factor)
	r.factors = slices.Delete(r.factors, k, k+1)
	return r.set(slices.Max(r.factors))
}
