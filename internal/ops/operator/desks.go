package operator

import (
	"bytes"
	"fmt"
	"slices"

	"github.com/harborline/deaddrop/internal/protocol/convo"
	"github.com/harborline/deaddrop/internal/protocol/netconf"
)

// changeDesks applies the Desks of a draft's Terms.
func changeDesks(d *netconf.Configuration, changes []netconf.Desk) error {
	for k, change := range changes {
		same := func(desk netconf.Desk) bool { return bytes.Equal(desk.Key, change.Key) }
		switch i := slices.IndexFunc(d.Desks, same); {
		case slices.ContainsFunc(changes[:k], same):
			return fmt.Errorf("the desk %x is given twice", change.Key)
		case i < 0 && change.Rows == 0:
			return fmt.Errorf("the desk %x is not listed, so it cannot be removed; deaddrop-server operator show lists the desks", change.Key)
		case i < 0:
			d.Desks = append(d.Desks, change)
		case change.Rows == 0:
			d.Desks = slices.Delete(d.Desks, i, i+1)
		default:
			d.Desks[i] = change
		}
	}
	return nil
}

// checkRows refuses a draft that gives a desk fewer rows. The table servers would drop its block, with its published answers.
func checkRows(d netconf.Configuration) error {
	if len(d.Earlier) == 0 {
		return nil
	}
	for _, desk := range d.Desks {
		if before, _ := d.Earlier[len(d.Earlier)-1].Desk(desk.Key); desk.Rows < before.Rows {
			return fmt.Errorf("the desk %x has %d rows, and with %d its published answers would be lost; give it at least as many, or 0 to remove it",
				desk.Key, before.Rows, desk.Rows)
		}
	}
	return nil
}

// tableFacts name each desk by the fingerprint on its cards, which is what an operator can check.
func tableFacts(d netconf.Configuration) (facts []Fact) {
	if d.HasTable() || d.TableRounds != 0 {
		facts = append(facts, fact("table rounds", d.IssueRounds()))
	}
	for _, desk := range d.Desks {
		facts = append(facts, fact("desk "+convo.Fingerprint(desk.Key[:]), fmt.Sprintf("%d rows, key %x", desk.Rows, desk.Key)))
	}
	return facts
}
