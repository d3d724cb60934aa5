package operator

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"slices"
	"time"

	"github.com/harborline/deaddrop/internal/protocol/netconf"
	"github.com/harborline/deaddrop/internal/protocol/onion"
	"github.com/harborline/deaddrop/internal/server/config"
)

// Terms are a draft's network-wide settings. In a later edition, a zero field keeps its previous value.
type Terms struct {
	Name   string        // first edition only
	Period time.Duration // likewise

	Noise, Capacity int
	Retention       time.Duration
	TableRounds     int
	Begin           time.Time // when its first round opens
	From            uint64    // in a later edition, that round itself
	Expires         time.Time // if zero, a year from now, in a later edition too
	Edition         int       // if zero, the first number that this operator has not signed

	// Desks are listed, or get another number of rows. One with no rows is removed.
	Desks []netconf.Desk
}

// Draft is an unsigned configuration: the next edition, or the first if none is
// accepted. It holds the operator's own part, and those of the others that are given.
func (o *Operator) Draft(t Terms, parts []Part, now time.Time) (d netconf.Configuration, err error) {
	switch n, err := o.Network(); {
	case errors.Is(err, ErrNoNetwork):
		if t.Name == "" || t.Noise == 0 || t.Capacity == 0 || t.From != 0 {
			return d, errors.New("a first edition needs --name, --period, --noise, --capacity and --begin, and takes no --from")
		}
		d = netconf.Configuration{Name: t.Name, Genesis: t.Begin.UTC(), Period: t.Period, Edition: 1, From: 1, Positions: make([]netconf.Position, onion.Positions)}
	case err != nil:
		return d, err
	case t.Name != "" || t.Period != 0:
		return d, errors.New("a network's name and period never change; leave them out")
	default:
		d = n.Newest().Next(cmp.Or(t.From, n.RoundAt(t.Begin)+1), now)
	}
	d.Noise = cmp.Or(t.Noise, d.Noise)
	d.Capacity = cmp.Or(t.Capacity, d.Capacity)
	d.Retention = cmp.Or(t.Retention, d.Retention)
	if d.Retention == netconf.DefaultRetention {
		d.Retention = 0
	}
	d.TableRounds = cmp.Or(t.TableRounds, d.TableRounds)
	if d.TableRounds == netconf.DefaultTableRounds {
		d.TableRounds = 0
	}
	if err := changeDesks(&d, t.Desks); err != nil {
		return d, err
	}
	d.Expires = t.Expires.UTC()
	if t.Expires.IsZero() {
		d.Expires = now.Add(netconf.ConfigurationLife).Truncate(time.Second).UTC()
	}

	own, err := o.Part(now)
	if err != nil {
		return d, err
	}
	given := map[int]bool{}
	for _, p := range append(slices.Clip(parts), own) {
		if given[p.Number] && p.Number != o.Position {
			return d, fmt.Errorf("two parts claim position %d; agree on who runs which", p.Number)
		}
		d.Positions[p.Number-1] = p.Position
		given[p.Number] = true
	}
	if i := slices.IndexFunc(d.Positions, func(p netconf.Position) bool { return p.CA == nil }); i >= 0 {
		return d, fmt.Errorf("the part of position %d is missing; ask its operator for %s", i+1, PartFile(i+1))
	}
	signed, err := o.signed(d.ID())
	if err != nil {
		return d, err
	}
	for _, s := range signed {
		d.Edition = max(d.Edition, s.Edition+1)
	}
	d.Edition = cmp.Or(t.Edition, d.Edition)
	_, err = o.Review(d, now) // spare the others a draft that its own author would refuse
	return d, err
}

// ReadDraft reads one or more copies of a draft, with the signatures of them all.
func ReadDraft(paths ...string) (d netconf.Configuration, err error) {
	signatures := make([]netconf.Bytes, onion.Positions)
	for i, path := range paths {
		var next netconf.Configuration
		err := decode(path, func(text []byte) (err error) {
			next, err = netconf.Decode(text)
			return err
		})
		if err != nil {
			return d, err
		}
		if err := next.Check(); err != nil {
			return d, fmt.Errorf("%s: %s", path, sanitize(err.Error()))
		}
		if i > 0 && next.Hash() != d.Hash() {
			return d, fmt.Errorf("%s and %s are different drafts; all three must sign the same one", paths[0], path)
		}
		for p, signature := range next.Signatures {
			if len(signature) == 0 {
				continue
			}
			if !next.SignedBy(p + 1) {
				return d, fmt.Errorf("%s: the signature of position %d is wrong: the file was changed after that, so ask for it again", path, p+1)
			}
			signatures[p] = signature
		}
		d = next
	}
	d.Signatures = signatures
	return d, nil
}

// WriteDraft saves a draft. It replaces no file but a copy of the same draft.
func WriteDraft(path string, d netconf.Configuration) error {
	text, err := d.Marshal()
	if err != nil {
		return err
	}
	if old, err := ReadDraft(path); err == nil && old.Hash() == d.Hash() {
		return replaceFile(path, text)
	}
	return createFile(path, text)
}

// Accept stores a fully signed configuration as the operator's newest. It tells no node,
// so it is for the first edition, and for one that another operator has published.
func (o *Operator) Accept(d netconf.Configuration, now time.Time) (*netconf.Network, error) {
	n, err := o.acceptable(d)
	if err != nil {
		return nil, err
	}
	if err := o.write(NetworkFile, n.Text()); err != nil {
		return nil, err
	}
	if _, err := os.Stat(o.path(NodeFile)); err != nil {
		if _, err := o.issue(o.self(), o.Dir, now, netconf.NodeLife); err != nil {
			return nil, err
		}
		return n, writeNodeFile(o.Dir, withKeys(config.File{}))
	}
	return n, nil
}

func (o *Operator) acceptable(d netconf.Configuration) (*netconf.Network, error) {
	n, err := d.Verify()
	if err != nil {
		return nil, err
	}
	if !slices.Equal(d.Positions[o.Position-1].CA, o.CA) {
		return nil, errNotOurs
	}
	switch old, err := o.Network(); {
	case errors.Is(err, ErrNoNetwork):
	case err != nil:
		return nil, err
	case old.ID != n.ID:
		return nil, errNotOurs
	case d.Edition <= old.Newest().Edition && d.Hash() != old.Newest().Hash():
		return nil, fmt.Errorf("it is edition %d, and you already have edition %d", d.Edition, old.Newest().Edition)
	}
	return n, nil
}

var errNotOurs = errors.New("it belongs to another network; check the file, and --dir")
