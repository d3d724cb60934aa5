package workload

import (
	"cmp"
	"errors"
	"fmt"

	"github.com/harborline/deaddrop/internal/protocol/netconf"
)

// Table is the table of waiting answers, which the clients read. The methods below choose what a file leaves out.
type Table struct {
	Servers *int `toml:"servers"` // a position
	Rows    int  `toml:"rows"`
	Readers int  `toml:"readers"` // whose scheduled reads are made, where that is not to be Clients
	Starts  *int `toml:"starts"`  // clients that read at once in the warm-up, as at a cold start
	Flood   int  `toml:"flood"`   // hostile readers, which read without a pause
}

// The defaults of a Table. A small run gets a small table, since each server holds all of it.
const (
	tableServers     = 3
	fullTableClients = 100_000
	smallTableRows   = 1024
	tableStarts      = 2000
	maxTableFlood    = 100_000
)

// WithTable gives a workload table servers, unless it says how many. The commands call it, and most tests do not.
func (w Workload) WithTable() Workload {
	if w.Table.Servers == nil && !w.Direct {
		w.Table.Servers = new(tableServers)
	}
	return w
}

// TableServers is the number of table servers in each position.
func (w Workload) TableServers() int {
	if w.Table.Servers == nil {
		return 0
	}
	return *w.Table.Servers
}

// TableRows is the size of the table.
func (w Workload) TableRows() int {
	switch {
	case w.TableServers() == 0:
		return 0
	case w.Table.Rows > 0:
		return w.Table.Rows
	case w.Clients >= fullTableClients:
		return netconf.MaxTableRows
	}
	return smallTableRows
}

// TableReaders is how many clients read on the schedule.
func (w Workload) TableReaders() int { return cmp.Or(w.Table.Readers, w.Clients) }

// TableStarts is how many clients make the read of a cold start. By default it is a sample.
func (w Workload) TableStarts() int {
	switch {
	case w.Warmup == 0:
		return 0
	case w.Table.Starts == nil:
		return min((w.Clients-1)/50+1, tableStarts)
	}
	return *w.Table.Starts
}

func (w Workload) validateTable() error {
	switch t, servers := w.Table, w.TableServers(); {
	case servers != 0 && (servers < netconf.MinTableServers || servers > netconf.MaxTableServers):
		return fmt.Errorf("table.servers must be 0, or between %d and %d", netconf.MinTableServers, netconf.MaxTableServers)
	case t.Rows < 0 || t.Rows > netconf.MaxTableRows || t.Rows%netconf.RowStep != 0:
		return fmt.Errorf("table.rows must be a multiple of %d, up to %d", netconf.RowStep, netconf.MaxTableRows)
	case t.Starts != nil && (*t.Starts < 0 || *t.Starts > w.TableReaders()):
		return errors.New("table.starts must be between 0 and the number of readers")
	case t.Flood < 0 || t.Flood > maxTableFlood:
		return fmt.Errorf("table.flood must be between 0 and %d", maxTableFlood)
	case t.Readers < 0 || t.Readers > netconf.MaxCapacity/2:
		return fmt.Errorf("table.readers must be between 0 and %d", netconf.MaxCapacity/2)
	}
	return nil
}
