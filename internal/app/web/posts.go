package web

// A post spends the knock budget. So the page or a command first asks for its cost, and then names the most
// knocks that the user has agreed to.

import "github.com/harborline/deaddrop/messenger"

func (a *api) postCost(r Request) (any, error) {
	switch {
	case r.Renew:
		return a.m.RenewCost(r.id)
	case r.Text != "":
		return a.m.PostCostOf(r.id, r.Text)
	}
	return a.m.PostCost(r.id, r.Number)
}

func (a *api) post(r Request) (any, error) {
	var agreed messenger.PostCost
	agreed.MostKnocks = r.Knocks
	if r.Renew {
		return nil, a.m.Renew(r.id, agreed)
	}
	return nil, a.m.Post(r.id, r.Number, agreed)
}

func (a *api) reconnect(r Request) (any, error) {
	return a.made(a.m.Reconnect(r.id, messenger.BareCard(r.Card)))
}
