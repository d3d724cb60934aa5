package operator

import (
	"bytes"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/harborline/deaddrop/internal/protocol/netconf"
	"github.com/harborline/deaddrop/internal/protocol/onion"
)

const (
	// maxSkip keeps a draft from using up the numbers of all later editions.
	maxSkip = 100
	// maxAhead limits how far off a draft may begin, so that it cannot delay an urgent change or take effect long after it was reviewed.
	maxAhead = 90 * 24 * time.Hour
	// maxLife limits how long a signature can keep clients trusting a signing key, even if the draft is abandoned.
	maxLife = 2 * netconf.ConfigurationLife
	maxName = 64
)

// Review returns what the operator must see before it signs a draft, or why it must not sign.
func (o *Operator) Review(d netconf.Configuration, now time.Time) (*Review, error) {
	if err := errors.Join(d.Check(), checkPrintable(d)); err != nil {
		return nil, errors.New(sanitize(err.Error()))
	}
	if err := o.checkOwnPart(d, now); err != nil {
		return nil, err
	}
	if d.Noise < o.Floor {
		return nil, fmt.Errorf("its noise, %d, is under your floor of %d; ask for a draft with more", d.Noise, o.Floor)
	}
	held, err := o.checkHistory(d, now)
	if err != nil {
		return nil, err
	}
	if err := checkLayouts(d); err != nil {
		return nil, err
	}
	if err := checkShards(d); err != nil {
		return nil, err
	}
	if err := checkRows(d); err != nil {
		return nil, err
	}
	if !d.Expires.After(begins(d)) || d.Expires.After(now.Add(maxLife)) {
		return nil, fmt.Errorf("it expires at %s, which is not between its beginning and two years from now; draft it again with another --expires", formatTime(d.Expires))
	}
	signed, err := o.signed(d.ID())
	if err != nil {
		return nil, err
	}
	r := Describe(d)
	if last := len(d.Earlier) - 1; last >= 0 && d.Earlier[last].Edition < held {
		r.Changes = append(r.Changes, fmt.Sprintf("edition %d, which you accepted, is cancelled before it begins", held))
	}
	if last := len(d.Earlier) - 1; last >= 0 && r.Begins.After(d.Earlier[last].Expires) {
		r.Changes = append(r.Changes, fmt.Sprintf("clients send no messages from %s, when edition %d expires, until this one begins",
			formatTime(d.Earlier[last].Expires), d.Earlier[last].Edition))
	}
	for _, s := range signed {
		switch {
		case s.Hash() == d.Hash():
		case s.Edition >= d.Edition:
			return nil, fmt.Errorf("you have signed another draft as edition %d; ask for this one again with a higher --edition", s.Edition)
		case s.Edition > held:
			r.Abandons = append(r.Abandons, s.Edition)
		}
	}
	return r, nil
}

// checkPrintable refuses a draft that could not be displayed faithfully, or is too large for later editions to include.
func checkPrintable(d netconf.Configuration) error {
	if d.Name == "" || len(d.Name) > maxName || strings.ContainsFunc(d.Name, unprintable) {
		return fmt.Errorf("the name must be 1 to %d printable ASCII characters", maxName)
	}
	if len(d.Canonical()) > netconf.MaxEditionSize {
		return fmt.Errorf("one edition may take %d bytes at most", netconf.MaxEditionSize)
	}
	return nil
}

// checkOwnPart makes sure that the draft has the operator's part unchanged, and that no other part lists its addresses.
func (o *Operator) checkOwnPart(d netconf.Configuration, now time.Time) error {
	part, err := o.Part(now)
	if err != nil {
		return err
	}
	own := part.Position
	drafted := d.Positions[o.Position-1]
	if !bytes.Equal(drafted.CA, own.CA) {
		return fmt.Errorf("position %d has another's root in it: %w", o.Position, errNotOurs)
	}
	if slices.Equal(own.Workers, drafted.Workers) && o.leavesShardsAsTheyAre(drafted) {
		own.Shards = drafted.Shards
	}
	if wrong := differences(partFacts(o.Position, own), partFacts(o.Position, drafted)); len(wrong) > 0 {
		return fmt.Errorf("your part is not as you wrote it (%s); run deaddrop-server operator part, and send %s to whoever drafts", wrong[0], PartFile(o.Position))
	}
	ours := addresses(own)
	for i, p := range d.Positions {
		// Their peers and all clients would be sent to our machine.
		for _, address := range addresses(p) {
			if i+1 != o.Position && slices.Contains(ours, address) {
				return fmt.Errorf("position %d lists %s, which is yours", i+1, address)
			}
		}
	}
	return nil
}

// leavesShardsAsTheyAre reports whether the inventory names no number of shards, and a part has the newest edition's
// workers and shards. That edition's number may be another than today's default.
func (o *Operator) leavesShardsAsTheyAre(p netconf.Position) bool {
	inv, err := o.Inventory()
	n, failed := o.Network()
	if err != nil || failed != nil || inv.Shards != 0 {
		return false
	}
	last := n.Newest().Positions[o.Position-1]
	return p.Shards == last.Shards && slices.Equal(p.Workers, last.Workers)
}

// checkHistory returns the number of the edition that d follows.
func (o *Operator) checkHistory(d netconf.Configuration, now time.Time) (held int, err error) {
	switch n, err := o.Network(); {
	case errors.Is(err, ErrNoNetwork):
		if len(d.Earlier) > 0 || d.From != 1 {
			return 0, errors.New("it is not a first edition, and you have accepted none; accept the one before it")
		}
		if now.After(d.Genesis) {
			return 0, fmt.Errorf("it began at %s, which is too soon; draft it again with a later --begin", formatTime(d.Genesis))
		}
	case err != nil:
		return 0, err
	default:
		held = n.Newest().Edition
		if last := len(d.Earlier) - 1; last >= 0 && d.ID() == n.ID && d.Earlier[last].Edition > held {
			return 0, fmt.Errorf("it follows edition %d, and you have only %d; if that one was published, accept it first", d.Earlier[last].Edition, held)
		}
		if err := d.Follows(n.Newest().Configuration, now); err != nil {
			return 0, err
		}
	}
	if d.Edition <= held || d.Edition > held+maxSkip {
		return 0, fmt.Errorf("its number, %d, is not between %d and %d", d.Edition, held+1, held+maxSkip)
	}
	if begins(d).After(now.Add(maxAhead)) {
		return 0, fmt.Errorf("it begins more than %d days from now; draft it again with an earlier round", maxAhead/(24*time.Hour))
	}
	return held, nil
}

// Sign adds the operator's signature to a draft that passes Review. If the draft skips
// an edition that was signed here and never accepted, abandon must be true.
func (o *Operator) Sign(d netconf.Configuration, abandon bool, now time.Time) (netconf.Configuration, error) {
	r, err := o.Review(d, now)
	if err != nil {
		return d, err
	}
	if len(r.Abandons) > 0 && !abandon {
		return d, fmt.Errorf("it leaves out edition %d, which you signed: if that was published, accept it and refuse this; if not, give --abandon", r.Abandons[0])
	}
	root, err := o.Root()
	if err != nil {
		return d, err
	}
	signatures := make([]netconf.Bytes, onion.Positions)
	copy(signatures, d.Signatures)
	signatures[o.Position-1] = root.Sign(d)
	d.Signatures = signatures
	text, err := d.Marshal()
	// The record is synced before the signature can leave.
	if err == nil {
		err = replaceFile(o.path(signedDir, fmt.Sprintf("%s.%d.toml", netconf.Fingerprint(d.ID()), d.Edition)), text)
	}
	if err != nil {
		return netconf.Configuration{}, err
	}
	return d, nil
}

// signed lists the drafts of one network that the operator has signed.
func (o *Operator) signed(id [32]byte) (drafts []netconf.Configuration, err error) {
	paths, err := o.list(signedDir, ".toml")
	for _, path := range paths {
		if strings.HasPrefix(filepath.Base(path), netconf.Fingerprint(id)) {
			d, err := ReadDraft(path)
			if err == nil && !d.SignedBy(o.Position) {
				err = fmt.Errorf("%s is not as you signed it", path)
			}
			if err != nil {
				return nil, fmt.Errorf("%w; restore it from the folder's backup", err)
			}
			drafts = append(drafts, d)
		}
	}
	return drafts, err
}
