package netconf

// This file has the part of an edition that describes the table, in which desks' answers wait
// for their readers: its servers, how long an issue lasts, and the desks that may publish.

import (
	"bytes"
	"cmp"
	"encoding/hex"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strconv"
)

// These are the limits of an edition's table.
const (
	MaxDesks = 32
	// A desk has a multiple of RowStep rows, up to MaxDeskRows. All desks together have up to MaxTableRows.
	RowStep      = 256
	MaxDeskRows  = 4096
	MaxTableRows = 16384

	MinTableRounds     = 4
	DefaultTableRounds = 120
	MaxTableRounds     = 2880

	// These count the table servers of one position that are not drained.
	MinTableServers = 2
	MaxTableServers = 64
)

// A Desk is a newsroom that may publish a block of rows in the table.
type Desk struct {
	Key  Bytes // the Ed25519 identity key on the desk's cards
	Rows int
}

// String returns the desk's listing, which a newsroom sends to the operators: its key in
// hexadecimal, a colon, and its rows.
func (desk Desk) String() string { return fmt.Sprintf("%x:%d", desk.Key, desk.Rows) }

var listingForm = regexp.MustCompile(`^([0-9a-fA-F]{64}):([0-9]{1,9})$`)

// ParseDesks reverses Desk.String. It also accepts 0 rows, which asks for a desk's removal.
func ParseDesks(listings ...string) (desks []Desk, err error) {
	for _, listing := range listings {
		m := listingForm.FindStringSubmatch(listing)
		if m == nil {
			return nil, fmt.Errorf("%+.80q is not a desk's listing; give the line that deaddrop listing prints, which is KEY:ROWS", listing)
		}
		key, _ := hex.DecodeString(m[1]) // the pattern has checked both parts
		rows, _ := strconv.Atoi(m[2])
		if err := (Desk{key, cmp.Or(rows, RowStep)}).Check(); err != nil {
			return nil, fmt.Errorf("listing %s: %w", listing, err)
		}
		desks = append(desks, Desk{key, rows})
	}
	return desks, nil
}

// HasTable reports whether the edition has table servers. Either every position has them, or none.
func (d *Configuration) HasTable() bool {
	return slices.ContainsFunc(d.Positions, func(p Position) bool { return slices.ContainsFunc(p.Tables, Node.Serves) })
}

// HasTableSince reports whether a round's edition, or a later one, has table servers.
func (n *Network) HasTableSince(round uint64) bool {
	return slices.ContainsFunc(n.Since(round), func(e *Edition) bool { return e.HasTable() })
}

// NextListing returns a desk's rows in the first edition that lists it, from that of a round on, and that
// edition's first round. The rows are zero if there is no such edition.
func (n *Network) NextListing(round uint64, key []byte) (rows int, from uint64) {
	for _, e := range n.Since(round) {
		if desk, listed := e.Desk(key); listed {
			return desk.Rows, e.From
		}
	}
	return 0, 0
}

// IssueRounds is how many rounds one issue of the table lasts.
func (d *Configuration) IssueRounds() uint64 {
	return uint64(cmp.Or(d.TableRounds, DefaultTableRounds))
}

// Desk looks up a listed desk by its identity key.
func (d *Configuration) Desk(key []byte) (Desk, bool) {
	for _, desk := range d.Desks {
		if bytes.Equal(desk.Key, key) {
			return desk, true
		}
	}
	return Desk{}, false
}

// TableRows is the number of rows of all listed desks.
func (d *Configuration) TableRows() (rows int) {
	for _, desk := range d.Desks {
		rows += desk.Rows
	}
	return rows
}

// Check validates one desk by itself.
func (desk Desk) Check() error {
	switch {
	case !validKey(desk.Key):
		return errors.New("its key is not an Ed25519 public key")
	case desk.Rows < RowStep || desk.Rows > MaxDeskRows || desk.Rows%RowStep != 0:
		return fmt.Errorf("rows must be a multiple of %d, from %d to %d", RowStep, RowStep, MaxDeskRows)
	}
	return nil
}

func (d Configuration) checkTable() error {
	switch {
	case d.TableRounds != 0 && (d.TableRounds < MinTableRounds || d.TableRounds > MaxTableRounds):
		return fmt.Errorf("table_rounds %d is not between %d and %d", d.TableRounds, MinTableRounds, MaxTableRounds)
	case len(d.Desks) > MaxDesks:
		return fmt.Errorf("it has more than %d desks", MaxDesks)
	case len(d.Desks) > 0 && !d.HasTable():
		return errors.New("it lists a desk, but no table servers; every position must add them first")
	}

	for i, p := range d.Positions {
		if d.HasTable() && len(serving(p.Tables)) == 0 {
			return fmt.Errorf("position %d has no table servers; either every position has them, or none", i+1)
		}
	}

	listed := map[string]bool{}
	for i, desk := range d.Desks {
		if err := desk.Check(); err != nil {
			return fmt.Errorf("desk %d: %w", i+1, err)
		}
		if listed[string(desk.Key)] {
			return fmt.Errorf("desk %d is listed twice", i+1)
		}
		listed[string(desk.Key)] = true
	}
	if d.TableRows() > MaxTableRows {
		return fmt.Errorf("its desks have %d rows, and the table has room for %d", d.TableRows(), MaxTableRows)
	}
	return nil
}

// checkTableServers accepts a position in which none serves, or in which some outlast the loss of any zone.
func (p Position) checkTableServers() error {
	places := serving(p.Tables)
	switch {
	case len(places) == 0:
		return nil
	case len(places) < MinTableServers || len(places) > MaxTableServers:
		return fmt.Errorf("it needs %d to %d table servers that are not drained, or none", MinTableServers, MaxTableServers)
	}

	zone := p.Tables[places[0]].Zone
	if zone != "" && !slices.ContainsFunc(places, func(i int) bool { return p.Tables[i].Zone != zone }) {
		return fmt.Errorf("all its table servers are in zone %s; they need at least two zones", zone)
	}
	return nil
}

// Issues are named by multiples of their length, so servers that disagreed about it would log different ones.
var errIssueRounds = errors.New("it changes table_rounds, which is fixed while the network has table servers")

func (d Configuration) sameIssues(other Configuration) bool {
	return !d.HasTable() || !other.HasTable() || d.IssueRounds() == other.IssueRounds()
}

// lastWithTable returns the latest of the earlier editions that has table servers, or else d itself.
func (d Configuration) lastWithTable() Configuration {
	for _, e := range slices.Backward(d.Earlier) {
		if e.HasTable() {
			return e
		}
	}
	return d
}
