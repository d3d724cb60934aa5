package api

import (
	"crypto/sha256"
	"errors"

	"github.com/harborline/deaddrop/internal/protocol/board"
	"github.com/harborline/deaddrop/internal/protocol/mix"
	"github.com/harborline/deaddrop/internal/protocol/netconf"
	"github.com/harborline/deaddrop/internal/protocol/onion"
	"github.com/harborline/deaddrop/internal/protocol/record"
	"github.com/harborline/deaddrop/internal/protocol/table"
	"github.com/harborline/deaddrop/internal/server/entry/intake"
	"github.com/harborline/deaddrop/internal/server/rpc"
)

var (
	replicas  = Caller{netconf.Replica, Own}
	workers   = Caller{netconf.Worker, Own}
	gateways  = Caller{netconf.Gateway, Own}
	tables    = Caller{netconf.Table, Own}
	operators = Caller{netconf.Operator, Own}
)

// MayHaveReplies takes the result of a Lookup, and reports false only if the worker has said that it has no copy.
func MayHaveReplies(err error) bool {
	return !errors.Is(err, rpc.ErrGone) && !errors.Is(err, rpc.ErrMissing)
}

// MaxExclusions is the most IDs in one call of Exclusions.
const MaxExclusions = 512

// Each definition gives the path, the longest body, the longest answer and the callers.

// Served by position 1's workers, in package entry: uploads on their way in.
var (
	Boot   = define[None]("/boot", 0, 9, replicas)
	Append = define[LogArgs]("/append/{round}/{log}", intake.MaxBatch*onion.Size, 4, gateways)
	Copy   = define[CopyArgs]("/copy/{round}/{log}/{offset}", intake.MaxBacklog*onion.Size, 0, workers)
	Prefix = define[LogArgs]("/prefix/{round}/{log}", 0, 512, replicas)
	Freeze = define[LogArgs]("/freeze/{round}/{log}", 0, 512, replicas, workers)
	Onions = define[OnionsArgs]("/onions/{round}/{log}/{count}", 0, Varies, workers)
	Rest   = define[CopyArgs]("/rest/{round}/{log}/{offset}", 0, Varies, workers)
)

// BootDiskFull is the last byte of Boot's answer if the worker's disk has room only for empty rounds.
const BootDiskFull = 1

// Served by workers, in package worker: the mixing. A call between positions carries the
// hash of the round's key set.
var (
	Received  = define[ShardArgs]("/received/{round}/{shard}", 0, 512, replicas)
	Cell      = define[CellArgs]("/cell/{round}/{shard}/{bucket}", 0, Varies, workers)
	EarlyCell = define[CellArgs]("/earlycell/{round}/{shard}/{bucket}", 0, Varies, workers)
	Output    = define[BucketArgs]("/output/{round}/{bucket}", sha256.Size, Varies, Caller{netconf.Worker, Next})
	Board     = define[BucketArgs]("/board/{round}/{bucket}", sha256.Size, Varies, Caller{netconf.Worker, First})
	Back      = define[CellArgs]("/back/{round}/{shard}/{bucket}", 0, Varies, workers)
	Reply     = define[ShardArgs]("/reply/{round}/{shard}", sha256.Size, Varies, Caller{netconf.Worker, Previous})
)

// Filler is as many zero bytes as its argument says, up to MaxFiller. Workers serve it, so that their
// neighbours can take a new connection through TCP's slow start before they need it.
var Filler = define[int]("/filler/{bytes}", 0, Varies, Caller{netconf.Worker, Next}, Caller{netconf.Worker, Previous})

// MaxFiller is more than a link of 1 Gbit/s holds in flight, with a round trip of 100 ms.
const MaxFiller = 16 << 20

// Served by position 1's workers, in package entry: replies and boards on their way out.
var (
	Keep     = define[ShardArgs]("/keep/{round}/{shard}", 0, board.EntrySize, replicas)
	Table    = define[ShardArgs]("/table/{round}/{shard}", 0, Varies, workers)
	Lookup   = define[ShardArgs]("/lookup/{round}/{shard}", intake.MaxLookup*intake.IDSize, Varies, gateways, replicas)
	Prefetch = define[ShardArgs]("/prefetch/{round}/{shard}", intake.MaxLookup*intake.IDSize, Varies, gateways)
	Leaf     = define[LeafArgs]("/leaf/{round}/{page}/{leaf}", 0, board.LeafSize, gateways)

	StoredTable = define[ShardArgs]("/kept/{round}/{shard}", 0, Varies, workers)
	StoredPage  = define[ShardArgs]("/page/{round}/{shard}", 0, Varies, workers)
)

// MaxSecretShare is the length of one replica's share of a round's secret, where there are five replicas.
const MaxSecretShare = 6 * len(mix.Secret{})

// maxCommits holds a day's round numbers twice in JSON, at the shortest period.
const maxCommits = 2 << 20

// maxProbe holds the names of all of a position's replicas and workers in JSON.
const maxProbe = 32 * netconf.MaxNodes

// Served by replicas. Other positions learn only an offer and a signature, and gateways
// learn nothing about the secret.
var (
	Poll       = define[None]("/poll", 0, 384+MaxBulletin*3/2+record.MaxEpochs*TicketKeySize*4/3+64, replicas, workers, gateways, tables, operators)
	Offer      = define[uint64]("/offer/{round}", 0, 512, Caller{netconf.Replica, Any})
	Signature  = define[uint64]("/signature/{round}", 0, 512, Caller{netconf.Replica, First})
	Secret     = define[uint64]("/secret/{round}", 0, len(mix.Secret{}), replicas, workers)
	Share      = define[uint64]("/share/{round}", len(mix.Digest{})+MaxSecretShare, MaxSecretShare, replicas)
	EpochShare = define[uint64]("/epochshare/{round}", len(mix.Digest{})+8+MaxSecretShare, MaxSecretShare, replicas)
	Commits    = define[uint64]("/commits/{round}", 0, maxCommits, workers, gateways)
	Summary    = define[uint64]("/summary/{round}", 0, board.MaxSummary, gateways)
	Expiry     = define[None]("/expiry", 0, 512, gateways)
	Exclusions = define[ShardArgs]("/exclusions/{round}/{shard}", MaxExclusions*intake.IDSize, MaxExclusions*len(netconf.Signature{}), gateways)
	Loss       = define[ShardArgs]("/loss/{round}/{shard}", 0, 8+len(netconf.Signature{}), gateways)
	Accepted   = define[uint64]("/accepted/{round}", record.MaxSize, 0, gateways)
	Reached    = define[uint64]("/reached/{round}", netconf.MaxNodes, 0, gateways)
	LeftOut    = define[uint64]("/leftout/{round}", 4, 0, gateways)
	Rejoin     = define[None]("/rejoin", 64<<10, 64<<10, replicas)
	Probe      = define[None]("/probe", maxProbe, maxProbe, replicas, workers, gateways)
	PingBack   = define[None]("/pingback", 0, 1, Caller{netconf.Replica, Any}, Caller{netconf.Worker, Any}) // workers serve it too
	Leader     = define[None]("/leader", 0, 0, operators)

	// The longest message holds a configuration, all revocations in under 600 kB, and a
	// position's renewed certificates in under 1.6 MB.
	ConfigSync = define[None]("/config", 256, 5*netconf.MaxFile, Caller{netconf.Replica, Any}, workers, gateways, tables, operators)
	Leases     = define[None]("/leases", 0, netconf.MaxLeaseFile, Caller{netconf.Replica, First}, gateways)
	Publish    = define[None]("/publish", 5*netconf.MaxFile, 0, operators)

	records = map[string]Endpoint[uint64]{
		string(record.Plan):         define[uint64]("/plan/{round}", 0, record.MaxSize, workers),
		string(record.Keys):         define[uint64]("/keys/{round}", 0, record.MaxSize, workers),
		string(record.Announcement): define[uint64]("/announcement/{round}", 0, record.MaxSize, gateways),
		string(record.Intake):       define[uint64]("/intake/{round}", 0, record.MaxSize, workers, gateways),
		string(record.Reassignment): define[uint64]("/reassignment/{round}", 0, record.MaxSize, workers, gateways),
		string(record.Roster):       define[uint64]("/roster/{round}", 0, record.MaxSize, workers),
		string(record.Early):        define[uint64]("/early/{round}", 0, record.MaxSize, workers),
		string(record.Input):        define[uint64]("/input/{round}", 0, record.MaxSize, workers),
		string(record.Replies):      define[uint64]("/replies/{round}", record.MaxSize, record.MaxSize, workers),
		string(record.Outcome):      define[uint64]("/outcome/{round}", 0, record.MaxSize, workers, gateways, operators),
	}
)

// The body of Reached has one of these bytes for each index of a worker, up to the highest that is listed.
const (
	// WorkerUnknown is for an index that is not listed, and for a silence that may be the gateway's own fault.
	WorkerUnknown byte = iota
	WorkerAnswered
	WorkerSilent
	// WorkerAnsweredIdle replaces WorkerAnswered if the gateway has had no upload lately. Clients may be unable to reach it.
	WorkerAnsweredIdle
)

// Record returns the endpoint at which replicas serve one kind of ledger record.
func Record[T any](kind record.Kind[T]) Endpoint[uint64] { return records[string(kind)] }

// Permit is served by replicas, in package permits. Its round is an issue of the table of answers.
var Permit = define[uint64]("/permit/{round}", sha256.Size+table.MaxManifestSize, table.MaxPermittedSize, tables)

// Served by table servers, which copy desks' blocks from each other.
var (
	Heads = define[None]("/heads", 0, 32*table.MaxHeadsSize, Caller{netconf.Table, Any})
	Block = define[None]("/block", sha256.Size, Varies, Caller{netconf.Table, Any})
)

// Served by replicas, workers and table servers.
var (
	Status = define[None]("/status", 0, 1<<20, operators)
	Stats  = define[None]("/stats", 0, 4<<10, operators)
)

type (
	// None is the arguments of an endpoint that has none.
	None struct{}
	// ShardArgs names an input shard.
	ShardArgs struct {
		Round uint64
		Shard int
	}
	// BucketArgs names an output bucket.
	BucketArgs struct {
		Round  uint64
		Bucket int
	}
	// CellArgs names what passes between one shard and one bucket.
	CellArgs struct {
		Round         uint64
		Shard, Bucket int
	}
	// LogArgs names an intake log.
	LogArgs struct {
		Round uint64
		Log   int
	}
	// CopyArgs names a place in an intake log, counted in onions.
	CopyArgs struct {
		Round       uint64
		Log, Offset int
	}
	// OnionsArgs names the first onions of an intake log.
	OnionsArgs struct {
		Round      uint64
		Log, Count int
	}
	// LeafArgs names a leaf of a board.
	LeafArgs struct {
		Round      uint64
		Page, Leaf int
	}
)

// A PollAnswer is a replica's answer to Poll, in JSON. It is always short, because the caller
// sets its clock by the round trip. So it carries only a digest of the configuration.
type PollAnswer struct {
	UnixNano int64 // the replica's own clock
	// Agreed is the time that the replicas have agreed, or zero. See clock.Clock.Vote.
	Agreed  int64 `json:",omitempty"`
	Healthy bool  // its ledger is in contact with a majority

	Config []byte `json:",omitempty"` // a digest of all that ConfigSync could give this caller
	Stale  bool   `json:",omitempty"` // the replica may have missed an edition or a revocation

	// Bulletin is only for gateways, and is left out unless it says that a worker cannot work.
	Bulletin Bulletin `json:",omitempty"`

	// Shed is only for gateways. It is wire.Everybody less the position's share.
	Shed uint8 `json:",omitempty"`
	// Mixed is only for gateways. It is about the latest round that says something about the workers' load.
	Mixed Mixed `json:",omitzero"`

	// Reserved is only for gateways. It is the open round, if that has reserve logs.
	Reserved uint64 `json:",omitempty"`

	// RoomIn is only for gateways. It is the open round, if the disks that its intake record calls full now have room.
	RoomIn uint64 `json:",omitempty"`

	// TicketKeys is secret, and only for gateways; see EncodeTicketKeys. A stale replica sends none.
	TicketKeys []byte `json:",omitempty"`
}
