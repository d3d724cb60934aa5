package tap

import (
	"bytes"
	"cmp"
	"encoding/json"
	"fmt"
	"math"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/harborline/deaddrop/internal/lab/oracle"
	"github.com/harborline/deaddrop/internal/protocol/netconf"
	"github.com/harborline/deaddrop/internal/protocol/onion"
)

// These are the violations that are visible between positions.
const (
	SecondOutput = "second output"    // two versions of an output shard, a reply shard or a board part
	RoundReused  = "round used twice" // two offers, or signatures, for one round
	ShortOfNoise = "short of noise"   // a complete output with less than the minimum noise
)

// A Finding is a violation, and the piece in which it was seen.
type Finding struct {
	Violation string
	Piece
}

// A Result is the result of checking the recorded transfers.
type Result struct {
	Pieces       int `json:"pieces"`
	Repeats      int `json:"repeats"`       // further transfers, each compared with the first
	WholeOutputs int `json:"whole_outputs"` // complete outputs, each checked for its noise

	Findings []Finding `json:"-"`
}

// Check reads the records that Recorders left in some folders. valid returns the
// number of distinct, well-formed onions that were certainly in a round's input. An
// output must contain those, plus the minimum noise of every position so far.
func Check(n *netconf.Network, dirs []string, valid func(round uint64) int) (*Result, error) {
	var transfers []Transfer
	for _, dir := range dirs {
		some, err := read(dir)
		if err != nil {
			return nil, err
		}
		transfers = append(transfers, some...)
	}

	v := new(Result)
	known := map[Piece]Transfer{}
	for _, s := range transfers {
		first, again := known[s.Piece]
		if !again {
			known[s.Piece] = s
			continue
		}
		v.Repeats++
		if s.Len != first.Len || differ(s.Head, first.Head) || differ(s.Digest, first.Digest) {
			violation := SecondOutput
			if s.Kind == Offer || s.Kind == Signature {
				violation = RoundReused
			}
			v.Findings = append(v.Findings, Finding{violation, s.Piece})
		}
		first.Head = cmp.Or(first.Head, s.Head)
		first.Digest = cmp.Or(first.Digest, s.Digest)
		known[s.Piece] = first
	}

	v.Pieces = len(known)
	for p := range known {
		if p.Kind == Output && p.Index == 0 && p.Position < onion.Positions {
			v.count(n, known, p, valid(p.Round))
		}
	}

	slices.SortFunc(v.Findings, func(a, b Finding) int {
		return cmp.Or(cmp.Compare(a.Round, b.Round), a.Position-b.Position, cmp.Compare(a.Kind, b.Kind), a.Index-b.Index, cmp.Compare(a.Violation, b.Violation))
	})
	v.Findings = slices.Compact(v.Findings)
	return v, nil
}

func differ(a, b string) bool { return a != "" && b != "" && a != b }

// count checks an output's noise. It uses the announced lengths, which an observer
// learns even from a transfer that is cut short.
func (v *Result) count(n *netconf.Network, known map[Piece]Transfer, first Piece, valid int) {
	onions := 0
	for p := first; p.Index < n.At(first.Round).Positions[p.Position].Shards; p.Index++ {
		s, seen := known[p]
		if !seen {
			return
		}
		onions += int(s.Len) / onion.SizeAt(p.Position+1)
	}
	v.WholeOutputs++

	// Hostile clients' uploads are not all recorded, so the input has no upper bound.
	in := oracle.Input{Least: valid, Most: math.MaxInt}
	if oracle.Noise(n.At(first.Round).Distribution, n.At(first.Round).Noise, first.Position, in, onions) != nil {
		v.Findings = append(v.Findings, Finding{ShortOfNoise, first})
	}
}

func read(dir string) (all []Transfer, err error) {
	entries, err := os.ReadDir(dir)
	for _, e := range entries {
		if !strings.HasPrefix(e.Name(), filePrefix) {
			continue
		}
		text, err := os.ReadFile(filepath.Join(dir, e.Name()))
		if err != nil {
			return nil, err
		}
		for line := range bytes.Lines(text) {
			if !bytes.HasSuffix(line, []byte("}\n")) {
				continue // the recorder's host crashed here
			}
			var s Transfer
			if err := json.Unmarshal(line, &s); err != nil || s.Position < 1 {
				return nil, fmt.Errorf("%s has a line that is no transfer: %q", e.Name(), line)
			}
			all = append(all, s)
		}
	}
	return all, err
}
