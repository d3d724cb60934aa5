package worker

import (
	"time"

	"github.com/harborline/deaddrop/internal/protocol/mix"
)

// PeelSlowly peels some onions as shard 1, on cores that stand still for a while when they begin.
func (r *Round) PeelSlowly(onions []byte, stall time.Duration) error {
	shard, err := r.noise(1).Wait(r.Ctx)
	if err != nil {
		return err
	}
	help := shard.Help
	defer func() { shard.Help = help }()
	shard.Help = func(b *mix.Backlog) func() {
		defer time.Sleep(stall)
		return help(b)
	}
	shard.Peel(nil) // forgets any earlier ones
	shard.Peel(onions)
	return nil
}
