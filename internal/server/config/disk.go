package config

import (
	"cmp"
	"io/fs"
	"maps"
	"os"
	"slices"

	"github.com/harborline/deaddrop/internal/protocol/board"
	"github.com/harborline/deaddrop/internal/protocol/netconf"
	"github.com/harborline/deaddrop/internal/protocol/onion"
	"github.com/harborline/deaddrop/internal/protocol/table"
)

// Nothing but boards that are over a day old is deleted to make room (ArchiveReserve). Admission bounds every round, so a disk
// is sized for a flood that lasts for the whole retention, or a gateway's for a day (DiskNeeded). If it fills all the same, the
// operator is warned (DiskReserve), and then uploads are refused until enough old rounds have lapsed (UploadReserve).

const (
	// minDiskReserve is ten times the usual size of a ledger, which a replica may have to copy.
	minDiskReserve = 256 << 20
	// warningRounds is how many flooded rounds lie between the warning and the refusal of uploads.
	warningRounds = 60
	// roundsInFlight allows for the two rounds that may have been admitted when a disk is found to be full, each with
	// twice the node's usual share, because other workers may have been left out.
	roundsInFlight = 4
	// reserveDivisor keeps the reserve of a small disk to a quarter of it.
	reserveDivisor = 4
	// roundOverhead allows for checksums and partly filled blocks, in a network of any size.
	roundOverhead = 1 << 20
	// blockSize is what even the smallest file takes.
	blockSize = 4096
	// defaultBoardMiB holds a calm week's boards.
	defaultBoardMiB = 4096
	// tablesKept counts a table server's blocks of the last issue, the present one and the next.
	tablesKept = 3

	replyRowSize = len(onion.ID{}) + onion.ReplySize
)

// LedgerSpace is etcd's quota, and as much for a copy of it. A replica needs it besides DiskNeeded.
const LedgerSpace = 2 << 30

// StoresRounds reports whether the node keeps replies or boards.
func (n *Node) StoresRounds() bool {
	return n.ID.Position == 1 && n.ID.Role != netconf.Replica && n.ID.Role != netconf.Table
}

// ExtraBoardRoom is the most bytes that a gateway uses for boards whose home is another gateway.
func (n *Node) ExtraBoardRoom() int64 { return int64(cmp.Or(n.BoardMiB, defaultBoardMiB)) << 20 }

// DiskNeeded is the room, in bytes, with which the node keeps its whole reserve even if every round is flooded with knocks.
func (n *Node) DiskNeeded() int64 { return n.diskNeeded(n.Net.Newest(), n.Net.Current()) }

// DiskNeededIn is DiskNeeded and ArchiveNeeded for a node that is only planned, and has the default settings.
func DiskNeededIn(e *netconf.Edition, id netconf.ID) int64 {
	n := &Node{ID: id}
	return n.diskNeeded(e, e) + n.ArchiveNeeded(e)
}

// ArchiveNeeded is the further room with which a gateway keeps every board for a week, even if one day of that is flooded.
func (n *Node) ArchiveNeeded(e *netconf.Edition) int64 {
	if n.ID.Role != netconf.Gateway {
		return 0
	}
	rounds := int64((netconf.BoardsArchived - netconf.BoardsKept) / e.Period)
	return rounds*n.keptPerRound(e, 0) + n.fullArchiveReserve(e) - n.diskReserve(e)
}

func (n *Node) diskNeeded(e, current *netconf.Edition) int64 {
	kept := n.roundsKept(e) * n.keptPerRound(e, e.MaxUploads())
	if n.ID.Role == netconf.Gateway {
		kept += n.ExtraBoardRoom()
	}
	if n.ID.Role == netconf.Table {
		kept += tablesKept * table.MaxRows * table.RowSize
	}
	return max(kept+n.diskReserve(current), reserveDivisor*n.fullUploadReserve(e))
}

// DiskReserve is the free space, in bytes, below which the node's disk counts as nearly full.
// It depends on what the node writes, and not on the size of the disk.
func (n *Node) DiskReserve() int64 { return n.diskReserve(n.Net.Current()) }

func (n *Node) diskReserve(e *netconf.Edition) int64 {
	return max(minDiskReserve, n.fullUploadReserve(e)+warningRounds*n.keptPerRound(e, e.MaxUploads()))
}

// UploadReserve is the free space below which the node wants no more uploads. Only commits make old rounds lapse, so
// it leaves room for the rounds that were already admitted, and then for empty rounds through the whole retention.
//
// room is all the space that the node could use. The reserve is at most a quarter of that, so that a disk which is far
// too small for a flood still serves a calm network.
func (n *Node) UploadReserve(room int64) int64 {
	return min(n.fullUploadReserve(n.Net.Current()), room/reserveDivisor)
}

func (n *Node) fullUploadReserve(e *netconf.Edition) int64 {
	return roundsInFlight*n.writtenPerRound(e, e.MaxUploads()) + n.roundsKept(e)*n.keptPerRound(e, 0)
}

// ArchiveReserve is the free space below which a gateway removes boards that are over a day old. It is above its other
// reserves and those of a worker on the same disk, so those boards cause no refusal and, on a large enough disk, no warning.
func (n *Node) ArchiveReserve(room int64) int64 {
	return min(n.fullArchiveReserve(n.Net.Current()), 2*room/reserveDivisor)
}

func (n *Node) fullArchiveReserve(e *netconf.Edition) int64 {
	worker := &Node{ID: netconf.ID{Position: 1, Role: netconf.Worker}}
	return max(n.diskReserve(e), worker.diskReserve(e)) + roundsInFlight*n.writtenPerRound(e, e.MaxUploads())
}

// roundsKept is how many rounds the node keeps, however full its disk is.
func (n *Node) roundsKept(e *netconf.Edition) int64 {
	if n.ID.Role == netconf.Gateway {
		return int64(netconf.Configuration{Period: e.Period}.CommitsKept())
	}
	return int64(e.CommitsKept())
}

// HasRoomForARound reports whether so much free space is enough for a round at the network's capacity. It
// judges only position 1's workers, whose test write is far smaller than a round.
func (n *Node) HasRoomForARound(free int64) bool {
	e := n.Net.Current()
	return n.ID.Role != netconf.Worker || n.ID.Position != 1 || free >= n.writtenPerRound(e, e.Capacity)+roundOverhead
}

// RoomForAnIssue is the free space that a table server needs for a new block from every listed desk.
// A disk of the size of DiskNeeded always has it.
func (n *Node) RoomForAnIssue() int64 {
	return min(int64(n.Net.Current().TableRows())*table.RowSize+roundOverhead, n.DiskReserve())
}

// DiskUsed adds up the files in the node's data folder.
func (n *Node) DiskUsed() (bytes int64) {
	fs.WalkDir(os.DirFS(n.Data), ".", func(_ string, entry fs.DirEntry, err error) error {
		if err == nil { // files come and go under a running node
			if info, err := entry.Info(); err == nil {
				bytes += info.Size()
			}
		}
		return nil
	})
	return bytes
}

// keptPerRound is the most bytes that the node keeps until a round with so many uploads lapses.
func (n *Node) keptPerRound(e *netconf.Edition, uploads int) int64 {
	switch {
	case !n.StoresRounds():
		return 0
	case n.ID.Role == netconf.Gateway: // every gateway keeps a board's summary
		return gatewaysShare(e, n.ID, boardSize(e, uploads)) + blockSize
	default:
		tables := int64(uploads)*int64(replyRowSize) + int64(e.Positions[0].Shards)*blockSize
		return workersShare(e, tables+boardSize(e, uploads), 3)
	}
}

// writtenPerRound also counts what the node keeps only briefly: intake logs, or a new board whose home is elsewhere.
func (n *Node) writtenPerRound(e *netconf.Edition, uploads int) int64 {
	switch {
	case !n.StoresRounds():
		return 0
	case n.ID.Role == netconf.Gateway:
		return boardSize(e, uploads)
	default:
		return n.keptPerRound(e, uploads) + workersShare(e, int64(uploads)*onion.Size, 2)
	}
}

// boardSize is the size of a board if every upload is a knock, and each position adds the most noise.
func boardSize(e *netconf.Edition, uploads int) int64 {
	return int64(uploads+onion.Positions*e.Distribution.K)*onion.BoxSize + int64(e.Positions[0].Shards)*blockSize
}

// gatewaysShare is how much of a board one gateway keeps on average, as one of its two homes or as their deputy.
func gatewaysShare(e *netconf.Edition, id netconf.ID, bytes int64) int64 {
	gateways := len(e.Serving(1, netconf.Gateway))
	kept := 2 * bytes
	for round := range uint64(gateways) {
		if deputies := board.Deputies(e, round); slices.Contains(deputies, id) {
			kept += bytes / int64(len(deputies))
		}
	}
	return kept / int64(max(gateways, 2))
}

// workersShare is how much of some data one of position 1's workers has. A spare stores only third copies. Each copy is in
// another zone, as far as there are zones. So all but one of the copies are outside the largest zone, and so on.
func workersShare(e *netconf.Edition, bytes int64, copies int) int64 {
	workers := e.Serving(1, netconf.Worker)
	inZone := map[string]int{}
	for _, id := range workers {
		inZone[e.Zone(id)]++
	}
	sizes := slices.Sorted(maps.Values(inZone))
	copies = min(copies, max(len(sizes), 2))

	shards := max(e.Positions[0].Shards, 2)
	own := (shards + len(workers) - 1) / len(workers)
	share := 2*bytes*int64(own)/int64(shards) + int64(copies-2)*bytes/int64(len(workers))
	outside := len(workers)
	for _, size := range slices.Backward(sizes) {
		share = max(share, int64(copies)*bytes/int64(outside))
		copies--
		outside -= size
	}
	return share
}
