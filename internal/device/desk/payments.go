package desk

// A request is paid once any knock of its source is: the first, a repeated one, or that of an addition. A later payment
// stays in the log until the request's own record holds it.

import "github.com/harborline/deaddrop/internal/protocol/convo"

// isUnpaid reports whether the desk holds a request, shown or waiting, that has not paid.
func (d *Desk) isUnpaid(id string) bool {
	k, logged := d.Knocks.Get(id) // first, because a knock leaves the log only for the inbox
	if c := d.Inbox.Contact(id); c != nil {
		return c.Now().Unpaid
	}
	_, isAddition := convo.AdditionTo(k.Note)
	return logged && !k.Paid && !isAddition
}

// showPayments moves the requests that have paid since their first knock ahead of the unpaid ones.
func (d *Desk) showPayments(pace func()) {
	paid := d.Knocks.Payments()
	added := d.shownAdditions()
	for _, k := range d.Knocks.Additions() {
		if k.Paid && added[k.ID] == "" {
			pace()
			name, _ := convo.AdditionTo(k.Note)
			paid = append(paid, d.find(name))
		}
	}

	for _, id := range paid {
		pace()
		d.Knocks.Promote(id)
		if c := d.Inbox.Contact(id); c != nil {
			c.ShowPaid()
		}
	}
}

// prunePayments erases from the log's memory the payments whose requests have been saved since, or removed.
func (d *Desk) prunePayments() {
	for _, id := range d.Knocks.Payments() {
		needed := d.Knocks.Has(id)
		if c := d.Inbox.Contact(id); c != nil {
			s := c.Now()
			needed = s.Unpaid || s.Unsaved
		}
		if !needed || d.Inbox.Standing(id).Removed {
			d.Knocks.ErasePayment(id)
		}
	}
}
