package record

import (
	"cmp"
	"crypto/aes"
	"encoding/binary"
	"errors"
	"math/bits"
	"slices"

	"github.com/harborline/deaddrop/internal/protocol/netconf"
	"github.com/harborline/deaddrop/internal/protocol/onion"
)

// An Assignment says where position 1 stores a round's uploads.
//
// Each onion opens in one shard only, which its client has named. If it could open in
// several, its bucket would take longer to gather than the bucket's public length
// predicts, and the network could cause that just by dropping acknowledgements. So
// that an upload still has somewhere to go when a machine fails, each shard is made
// of several logs on different machines. Duplicates within a shard do no harm: they
// are set aside before they are opened.
type Assignment struct {
	// Logs holds the head and the tail of each intake log. See LogsOf.
	Logs [][2]IntakeReplica
	// DisksFull says that some of those workers have room only for empty rounds, so gateways must refuse uploads.
	DisksFull bool `json:",omitempty"`
	// Absent lists the gateways that seem to have no clients. It is only a hint, for netconf.Homes.Pick.
	Absent []int `json:",omitempty"`
	// Silent lists the gateways that seem to be down, if the others' quotas fall short of the capacity. Each lends them a quota.
	Silent []int `json:",omitempty"`
	// Slow lists the gateways on slow machines. They send their clients to the others.
	Slow []int `json:",omitempty"`
}

// ErrOneZone means that an upload could not be stored in two zones.
var ErrOneZone = errors.New("the workers that can hold uploads are not in two zones")

// Zoning returns the edition by whose zones a round's new copies are kept apart. A worker counts in the zone that it
// is in now, even if the edition that says so has not begun. If that leaves one zone, because the workers of the others
// do not serve yet, the round's own edition counts, or no round could run until they do.
func Zoning(n *netconf.Network, round uint64) *netconf.Edition {
	if e := n.Located(round); e.SpansZones(e.Serving(1, netconf.Worker)) {
		return e
	}
	return n.At(round)
}

// NewAssignment gives each log to two of the workers, in different zones. A shard's first log goes to the
// shard's worker and its backup worker. A shard's logs have as few zones and workers in common as
// possible. So if the workers are in three zones or more, one of the logs outlasts the loss of any zone.
func NewAssignment(e *netconf.Edition, workers []IntakeReplica) (Assignment, error) {
	first, err := NewReserve(e, workers)
	if err != nil {
		return Assignment{}, err
	}
	a := Assignment{Logs: slices.Repeat(first, netconf.LogsPerShard)}

	s := spreader{workers: workers, zones: map[int]string{}, spares: [2]map[int]int{{}, {}}}
	for _, id := range IDs(workers) {
		s.zones[id.Index] = e.Zone(id)
	}
	for shard, pair := range first {
		chosen := pair[:]
		logs := a.LogsOf(shard)
		for _, log := range logs[1:] {
			chosen = append(chosen, s.next(chosen))
			chosen = append(chosen, s.next(chosen))
			a.Logs[log] = [2]IntakeReplica(chosen[len(chosen)-2:])
		}
	}
	return a, nil
}

// A spreader chooses the workers of each shard's later logs. Its maps are by a worker's index.
type spreader struct {
	workers []IntakeReplica
	zones   map[int]string
	spares  [2]map[int]int // of how many later logs each is the head, and the tail
}

// next returns a shard's next head or tail, given the heads and tails that it has so far, in turn.
func (s spreader) next(chosen []IntakeReplica) IntakeReplica {
	end := len(chosen) % 2
	candidates := slices.Clone(s.workers)
	if isTail := end == 1; isTail {
		head := chosen[len(chosen)-1]
		candidates = slices.DeleteFunc(candidates, func(w IntakeReplica) bool { return s.zones[w.Worker] == s.zones[head.Worker] })
	}

	byZone := map[string]int{}
	byWorker := map[int]int{}
	atThisEnd := map[int]int{}
	for k, w := range chosen {
		byZone[s.zones[w.Worker]]++
		byWorker[w.Worker]++
		if k%2 == end {
			atThisEnd[w.Worker]++
		}
	}

	best := slices.MinFunc(candidates, func(x, y IntakeReplica) int {
		a, b := x.Worker, y.Worker
		return cmp.Or(byZone[s.zones[a]]-byZone[s.zones[b]], byWorker[a]-byWorker[b], atThisEnd[a]-atThisEnd[b], s.spares[end][a]-s.spares[end][b])
	})
	s.spares[end][best.Worker]++
	return best
}

// IDs names the workers that some intake replicas are runs of.
func IDs(workers []IntakeReplica) (ids []netconf.ID) {
	for _, w := range workers {
		ids = append(ids, Workers(w.Worker)...)
	}
	return ids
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

// NewReserve gives one log for each shard to two of the workers, in different zones. They must all serve in the edition.
func NewReserve(e *netconf.Edition, workers []IntakeReplica) (Reserve, error) {
	ids := IDs(workers)
	if !e.SpansZones(ids) {
		return nil, ErrOneZone
	}

	var reserve Reserve
	for _, pair := range e.Pairs(1, e.Positions[0].Shards, ids) {
		reserve = append(reserve, [2]IntakeReplica{workers[slices.Index(ids, pair[0])], workers[slices.Index(ids, pair[1])]})
	}
	return reserve, nil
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

// A ShardKey chose the shard of each onion, in a round from before version 6.
type ShardKey [16]byte

// ShardOf returns the shard that the key chose for an ID.
func (k ShardKey) ShardOf(id onion.ID, shards int) int {
	block, err := aes.NewCipher(k[:])
	if err != nil {
		panic(err) // the key's length is fixed
	}
	block.Encrypt(id[:], id[:])
	shard, _ := bits.Mul64(binary.BigEndian.Uint64(id[:]), uint64(shards))
	return int(shard)
}

// Orders gives the order in which position 1's workers are asked for each shard's pieces. The two that hold its first log
// come first, if they are among the working ones. If the head is not, the shard goes to the worker that has the fewest.
func (a Assignment) Orders(e *netconf.Edition, working []netconf.ID) []netconf.Order {
	pairs := make([][2]netconf.ID, a.Shards())
	load := map[netconf.ID]int{}
	for shard := range pairs {
		pairs[shard] = [2]netconf.ID(IDs(a.Logs[shard][:]))
		load[pairs[shard][0]]++
	}

	for shard, pair := range pairs {
		head, tail := pair[0], pair[1]
		if len(working) == 0 || slices.Contains(working, head) {
			continue
		}
		heir := slices.MinFunc(working, func(a, b netconf.ID) int { return load[a] - load[b] })
		if slices.Contains(working, tail) && load[tail] == load[heir] { // it has the log
			heir = tail
		}
		pairs[shard][0] = heir
		load[heir]++
	}
	return e.OrdersFrom(1, pairs, working)
}
