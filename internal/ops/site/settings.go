package site

// This file makes the only part of a site that differs between newsrooms: its network and its desks.

import (
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/harborline/deaddrop/internal/protocol/convo"
	"github.com/harborline/deaddrop/internal/protocol/netconf"
)

// A Card is the text of a card or a card file, and a name for it in errors.
type Card struct{ File, Text string }

// A Desk is one to which the site's visitors can write.
type Desk struct {
	Name        string `json:"name"`
	Fingerprint string `json:"fingerprint"`
	// Until is when its card ends. The site must be built again before then.
	Until time.Time `json:"until"`
}

// settings is read by page/app.js.
type settings struct {
	Network string        `json:"network"`
	Period  time.Duration `json:"period"`
	Desks   []offer       `json:"desks"`
}

type offer struct {
	Desk
	Card string `json:"card"`
}

func makeSettings(network []byte, cards []Card) (text []byte, desks []Desk, err error) {
	n, err := netconf.Parse(network)
	if err != nil {
		return nil, nil, fmt.Errorf("read the network's configuration: %w", err)
	}
	if err := n.CheckExpiry(time.Now()); err != nil {
		return nil, nil, err
	}
	if !n.Newest().HasWebSockets() {
		return nil, nil, errors.New("this network lists no WebSockets, so no browser can reach it; its operators must add them, as docs/operating.md#websockets describes")
	}

	s := settings{Network: string(n.Text()), Period: n.Period}
	for _, card := range cards {
		o, err := checkCard(n, card.Text)
		if err != nil {
			return nil, nil, fmt.Errorf("%s: %w", card.File, err)
		}
		if slices.ContainsFunc(desks, func(d Desk) bool { return d.Fingerprint == o.Fingerprint || d.Name == o.Name }) {
			return nil, nil, fmt.Errorf("%s: another card is also for a desk called %q; give each desk once", card.File, o.Name)
		}
		s.Desks = append(s.Desks, o)
		desks = append(desks, o.Desk)
	}
	text, err = json.Marshal(s)
	return text, desks, err
}

func checkCard(n *netconf.Network, text string) (offer, error) {
	bare, err := convo.FindCard(text)
	if err != nil {
		return offer{}, err
	}
	card, err := convo.ParseCard(identity{n}, bare)
	if err != nil {
		return offer{}, err
	}
	if n.RoundAt(time.Now()) > card.Until {
		return offer{}, errors.New("the card has expired; get a new one from the desk with deaddrop card")
	}
	if !slices.ContainsFunc(n.Newest().Desks, func(d netconf.Desk) bool { return convo.Fingerprint(d.Key) == card.Fingerprint }) {
		return offer{}, fmt.Errorf("the network does not list %q, so its answers could not wait for a visitor; have it listed, and use the edition that lists it", card.Name)
	}
	return offer{Desk{card.Name, card.Fingerprint, n.Deadline(card.Until).UTC()}, bare}, nil
}

// identity is a convo.Network.
type identity struct{ n *netconf.Network }

func (i identity) ID() [32]byte          { return i.n.ID }
func (i identity) Period() time.Duration { return i.n.Period }
