package messenger

// A card file is a desk's card followed by the network's configuration, so that a source's
// first run needs one download:
//
//	DEADDROP-CARD:…  +DEADDROP-NETWORK:  base32(DEFLATE(the configuration's text))
//
// Each part carries its own signatures, and the card's signature covers the network's ID.

import (
	"bytes"
	"cmp"
	"compress/flate"
	"encoding/base32"
	"errors"
	"fmt"
	"io"

	"github.com/harborline/deaddrop/client"
	"github.com/harborline/deaddrop/internal/protocol/convo"
	"github.com/harborline/deaddrop/internal/protocol/netconf"
)

// MaxCardFile is the size limit of a card file, in bytes.
const MaxCardFile = convo.MaxPasted

const networkMarker = "+DEADDROP-NETWORK:"

var (
	networkLetters = base32.StdEncoding.WithPadding(base32.NoPadding)

	errNoNetworkInCard = errors.New("this card does not include the network's configuration; download the newsroom's whole card file")
	errCardFileDamaged = errors.New("this card file is damaged or incomplete; download it again")
)

// CardFile is Card with the network's configuration attached. It can be used wherever a card can.
func (m *Messenger) CardFile() (string, error) {
	card, err := m.Card()
	if err != nil {
		return "", err
	}

	var packed bytes.Buffer
	w, _ := flate.NewWriter(&packed, flate.BestCompression) // the level is valid, and a buffer cannot fail
	w.Write(m.net.Text())
	w.Close()
	return card + networkMarker + networkLetters.EncodeToString(packed.Bytes()), nil
}

// BareCard returns the card inside a card file or any other text, or the text itself if it finds none.
func BareCard(text string) string {
	card, _ := convo.FindCard(text)
	return cmp.Or(card, text)
}

// ReadCardFile checks a card file's signatures. It returns what the card claims, and the
// configuration for Options.Network. Anybody can make both, so show the user the desk's and the
// network's fingerprints.
//
// Use the configuration only for a new store. A running messenger that changed gateways on
// reading a card would show the network when it did so.
func ReadCardFile(text string) (claim Claim, network []byte, err error) {
	card, err := convo.FindCard(text)
	if err != nil {
		return Claim{}, nil, err
	}
	if network, err = attachedNetwork(text); err != nil {
		return Claim{}, nil, err
	}

	n, err := client.ParseNetwork(network)
	if err != nil {
		return Claim{}, nil, fmt.Errorf("the network's configuration cannot be used: %w", err)
	}
	desk, err := convo.ParseCard(n, card)
	if err != nil {
		return Claim{}, nil, err
	}
	return Claim{Name: desk.Name, Fingerprint: desk.Fingerprint}, network, nil
}

// attachedNetwork returns the longest text that follows a marker, since the words around a card may look like one.
func attachedNetwork(text string) (longest []byte, err error) {
	attached := convo.After(networkMarker, text)
	if attached == nil {
		return nil, errNoNetworkInCard
	}
	room := netconf.MaxFile
	for _, run := range attached {
		packed := convo.DecodeRun(run) // DEFLATE marks its own end
		network, err := io.ReadAll(io.LimitReader(flate.NewReader(bytes.NewReader(packed)), int64(room)+1))
		if room -= len(network); room < 0 {
			return nil, errCardFileDamaged
		}
		if err == nil && len(network) > len(longest) {
			longest = network
		}
	}
	if longest == nil {
		return nil, errCardFileDamaged
	}
	return longest, nil
}
