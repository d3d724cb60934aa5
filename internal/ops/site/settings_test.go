//go:build unix

package site

import (
	"encoding/hex"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/harborline/deaddrop/internal/lab/cluster"
	"github.com/harborline/deaddrop/internal/lab/effort"
	"github.com/harborline/deaddrop/internal/lab/testnet"
	"github.com/harborline/deaddrop/internal/protocol/netconf"
	nt "github.com/harborline/deaddrop/internal/protocol/netconf/netconftest"
	"github.com/harborline/deaddrop/messenger"
)

func newDesk(t *testing.T, network []byte, name string) (card string, listing netconf.Desk) {
	dir := filepath.Join(t.TempDir(), "desk")
	passphrase := []byte("correct horse battery staple")
	if err := messenger.Create(dir, passphrase, messenger.Options{Network: network, Desk: name}); err != nil {
		t.Fatal(err)
	}
	desk := nt.Must(messenger.Open(dir, passphrase))
	defer desk.Close()
	l := nt.Must(desk.Listing())
	return nt.Must(desk.CardFile()), netconf.Desk{Key: nt.Must(hex.DecodeString(l.Key)), Rows: l.WantedRows}
}

func TestOnlyUsableCardsAndNetworksMakeASite(t *testing.T) {
	effort.SkipUnlessFull(t)
	newNetwork := func(webSockets bool) (network []byte, card string) {
		c := testnet.Files(t, cluster.Config{
			Period: 30 * time.Second, Noise: 600, Clients: 10, Tables: netconf.MinTableServers, WebSockets: webSockets,
			NewDesk: func(network []byte) (listing netconf.Desk, _ error) {
				card, listing = newDesk(t, network, "Listed")
				return listing, nil
			},
		})
		return c.Net.Text(), card
	}
	network, card := newNetwork(true)
	plain, foreign := newNetwork(false)
	unlisted, _ := newDesk(t, network, "Unlisted")

	if _, desks, err := makeSettings(network, []Card{{"good", card}}); err != nil || len(desks) != 1 || desks[0].Name != "Listed" || time.Until(desks[0].Until) < 24*time.Hour {
		t.Errorf("a listed desk's card gave %v, %v", desks, err)
	}
	for want, c := range map[string]Inputs{
		"read the network":       {Network: []byte(card), Cards: []Card{{"good", card}}},
		"lists no WebSockets":    {Network: plain, Cards: []Card{{"foreign", foreign}}},
		"foreign: this card":     {Network: network, Cards: []Card{{"foreign", foreign}}},
		"cut: this card":         {Network: network, Cards: []Card{{"cut", card[:500]}}},
		`not list "Unlisted"`:    {Network: network, Cards: []Card{{"good", card}, {"unlisted", unlisted}}},
		"again: another card is": {Network: network, Cards: []Card{{"good", card}, {"again", card}}},
	} {
		if _, _, err := makeSettings(c.Network, c.Cards); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want %q", err, want)
		}
	}
}
