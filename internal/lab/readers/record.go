package readers

// A Record is what some hosts' readers did.
type Record struct {
	Steady Tally `json:"steady"`
	Cold   Tally `json:"cold_start"`
	// Visitors is the reads of those who arrived in the measured rounds. Earlier ones count as Cold.
	Visitors Tally `json:"visitors,omitzero"`
	Flood    int   `json:"flood_reads"` // that were answered
}

// A Tally counts honest reads. Those that are neither Checked, Wrong nor NoBlock ran out of time.
type Tally struct {
	Reads    int     `json:"reads"`
	Checked  int     `json:"checked"`
	Wrong    int     `json:"wrong"`
	NoBlock  int     `json:"no_block"`
	Failures int     `json:"failed_attempts"`
	Bytes    int64   `json:"bytes"`     // of the checked reads, with their failed attempts
	Slowest  float64 `json:"slowest_s"` // of the checked reads
}

// Add counts another host's reads too.
func (r *Record) Add(other Record) {
	r.Steady.add(other.Steady)
	r.Cold.add(other.Cold)
	r.Visitors.add(other.Visitors)
	r.Flood += other.Flood
}

func (t *Tally) add(other Tally) {
	t.Reads += other.Reads
	t.Checked += other.Checked
	t.Wrong += other.Wrong
	t.NoBlock += other.NoBlock
	t.Failures += other.Failures
	t.Bytes += other.Bytes
	t.Slowest = max(t.Slowest, other.Slowest)
}
