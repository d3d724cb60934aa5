package record

import (
	"crypto/aes"
	"encoding/binary"
	"fmt"
	"io"
	"math/bits"
	"slices"

	"github.com/harborline/deaddrop/internal/protocol/netconf"
	"github.com/harborline/deaddrop/internal/protocol/onion"
)

// An Assignment says where position 1 stores a round's uploads.
//
// Each onion has one assigned shard, and no other shard accepts it. If it could be in
// several, its bucket would take longer to gather than the bucket's public length
// predicts, and the network could cause that just by dropping acknowledgements. So
// that an upload still has somewhere to go when a machine fails, each shard is made
// of several logs on different machines. Duplicates within a shard do no harm: they
// are set aside before they are opened.
type Assignment struct {
	ShardKey ShardKey
	// Logs holds the head and the tail of each intake log. See LogsOf.
	Logs [][2]IntakeReplica
}

// NewAssignment spreads the logs over at least two workers. A shard's first log goes to the shard's
// worker and its backup worker. A shard's logs have as few workers in common as possible.
func NewAssignment(shards int, workers []IntakeReplica, random io.Reader) (Assignment, error) {
	a := Assignment{Logs: make([][2]IntakeReplica, shards*netconf.LogsPerShard)}
	if _, err := io.ReadFull(random, a.ShardKey[:]); err != nil {
		return Assignment{}, fmt.Errorf("draw the key for assigned shards: %w", err)
	}

	n := len(workers)
	for shard := range shards {
		ring := netconf.Ranked(workers, shard)
		for k, log := range a.LogsOf(shard) {
			head := k * n / netconf.LogsPerShard
			a.Logs[log] = [2]IntakeReplica{ring[head], ring[(head+1)%n]}
		}
	}
	return a, nil
}

// Shards is the number of shards.
func (a Assignment) Shards() int { return len(a.Logs) / netconf.LogsPerShard }

// LogsOf numbers a shard's logs. The first has the shard's own number, and takes
// every upload unless it fails.
func (a Assignment) LogsOf(shard int) (logs [netconf.LogsPerShard]int) {
	for k := range logs {
		logs[k] = shard + k*a.Shards()
	}
	return logs
}

// A Reserve holds the head and the tail of one more log for each shard. A log stops accepting
// onions when either of its workers restarts, so without these a restart of all workers would
// leave a round with nobody in it. The reserve is chosen when a gateway finds that a shard accepts
// nothing. In most rounds none does, and an empty Reserve is logged just before the deadline.
type Reserve [][2]IntakeReplica

// NewReserve spreads the logs over at least two workers.
func NewReserve(shards int, workers []IntakeReplica) Reserve {
	reserve := make(Reserve, shards)
	for shard := range reserve {
		reserve[shard] = [2]IntakeReplica{workers[shard%len(workers)], workers[(shard+1)%len(workers)]}
	}
	return reserve
}

// A Log is one intake log.
type Log struct {
	Number         int
	IntakeReplicas [2]IntakeReplica
}

// AllLogsOf returns a shard's logs in order, with its reserve log last if it has one.
func (a Assignment) AllLogsOf(shard int, reserve Reserve) (logs []Log) {
	for _, number := range a.LogsOf(shard) {
		logs = append(logs, Log{number, a.Logs[number]})
	}
	if shard < len(reserve) {
		logs = append(logs, Log{len(a.Logs) + shard, reserve[shard]})
	}
	return logs
}

// A ShardKey chooses a round's assigned shards. Clients do not know it, so they cannot
// prepare distinct onions that fill one shard. Privacy does not depend on its secrecy.
type ShardKey [16]byte

// Chooser returns the function that gives an onion's assigned shard, by its ID.
// That function is not safe for concurrent use.
func (k ShardKey) Chooser(shards int) func(onion.ID) int {
	block, err := aes.NewCipher(k[:])
	if err != nil {
		panic(err) // the key's length is fixed
	}
	buffer := new(onion.ID)
	return func(id onion.ID) int {
		*buffer = id
		block.Encrypt(buffer[:], buffer[:])
		shard, _ := bits.Mul64(binary.BigEndian.Uint64(buffer[:]), uint64(shards))
		return int(shard)
	}
}

// Admits reports whether a batch consists of whole onions that all belong in a log's shard.
func (a Assignment) Admits(log int, batch []byte) bool {
	shardOf := a.ShardKey.Chooser(a.Shards())
	for o := range slices.Chunk(batch, onion.Size) {
		if len(o) != onion.Size || shardOf((*onion.Onion)(o).ID()) != log%a.Shards() {
			return false
		}
	}
	return true
}

// Order is the order in which position 1's workers are asked for a shard's pieces:
// first the two that hold its first log.
func (a Assignment) Order(e *netconf.Edition, shard int) []netconf.ID {
	pair := a.Logs[shard]
	order := Workers(pair[0].Worker, pair[1].Worker)
	for _, id := range e.Order(1, pair[1].Worker) {
		if id != order[0] && id != order[1] {
			order = append(order, id)
		}
	}
	return order
}
