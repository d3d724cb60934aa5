package fleet

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"syscall"
	"time"

	"github.com/harborline/deaddrop/internal/lab/bench"
	"github.com/harborline/deaddrop/internal/lab/cluster"
	"github.com/harborline/deaddrop/internal/lab/proc"
	"github.com/harborline/deaddrop/internal/lab/readers"
	"github.com/harborline/deaddrop/internal/protocol/netconf"
	"github.com/harborline/deaddrop/internal/server/health"
)

// The event log is what a host reports to Judge, one line of JSON at a time, across all of its
// restarts.
const eventLogFile = "events.jsonl"

// An entry has one of the groups of fields after Host.
type entry struct {
	At      time.Time
	Network string // the run's name
	Host    string

	Started  bool           `json:",omitempty"`
	Finished bool           `json:",omitempty"` // the load has written its whole record
	Bytes    int64          `json:",omitempty"` // and that is its size
	Reads    readers.Record `json:",omitzero"`  // and these were its reads of the table
	Died     string         `json:",omitempty"` // how a node exited unexpectedly

	// What the host's nodes used in the period of one round.
	Round    uint64          `json:",omitempty"`
	CPU      time.Duration   `json:",omitempty"`
	Traffic  cluster.Traffic `json:",omitzero"`
	PeakRSS  int64           `json:",omitempty"`
	Gateways proc.Usage      `json:",omitzero"` // their part of CPU and PeakRSS
	Tables   proc.Usage      `json:",omitzero"` // which those leave out

	// Steps is the nodes' latest reports of that round, and of the one before, which may have been slow.
	Steps map[netconf.ID][]health.Round `json:",omitempty"`

	Launch time.Duration `json:",omitempty"` // the processor time of the host's gateways while the clients started

	Clock  *offset       `json:",omitempty"` // a load host's clock, during the intake of Round
	Output *bench.Output `json:",omitempty"` // the input that the host's position logged
	Commit *bench.Commit `json:",omitempty"` // by the clock of a host of position 1
}

// openEventLog also locks the file, so that a host never runs twice at once.
func openEventLog(dir string) (*os.File, error) {
	f, err := os.OpenFile(filepath.Join(dir, eventLogFile), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return nil, err
	}
	if err := syscall.Flock(int(f.Fd()), syscall.LOCK_EX|syscall.LOCK_NB); err != nil {
		f.Close()
		return nil, fmt.Errorf("%s is locked (%w); is this host running already?", f.Name(), err)
	}
	return f, nil
}

func (h *host) note(e entry) error {
	e.At, e.Network, e.Host = time.Now(), runName(h.net.ID), h.name
	line, err := json.Marshal(e)
	if err == nil {
		// The newline comes first, to end any line that a power cut tore.
		_, err = h.eventLog.Write(append([]byte("\n"), line...))
	}
	return errors.Join(err, h.eventLog.Sync())
}

func runName(id [32]byte) string { return fmt.Sprintf("%x", id[:8]) }

func readEventLog(dir string, id [32]byte) (entries []entry, err error) {
	text, err := os.ReadFile(filepath.Join(dir, eventLogFile))
	for line := range bytes.Lines(text) {
		var e entry
		if json.Unmarshal(line, &e) != nil {
			continue
		}
		if e.Network != runName(id) {
			return nil, fmt.Errorf("%s is from another plan; give each run folders of its own", dir)
		}
		entries = append(entries, e)
	}
	return entries, err
}
