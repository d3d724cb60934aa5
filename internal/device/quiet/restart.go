package quiet

import "time"

// RestartPause is how long every program waits before it replaces a line whose store has failed. A line stops by 85%
// of a period, and the next skips the round in which it starts. So this is short enough to cost no further round.
func RestartPause(period time.Duration) time.Duration { return period / 10 }
