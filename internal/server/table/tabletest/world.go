package tabletest

import (
	"encoding/hex"
	"testing"
	"time"

	gw "github.com/harborline/deaddrop/internal/device/session/gatewaytest"
	nt "github.com/harborline/deaddrop/internal/protocol/netconf/netconftest"
)

// NewWorld returns a world with one scripted gateway, whose Dial also reaches two table servers in each position.
// An issue lasts the given number of rounds.
func NewWorld(t *testing.T, rounds int) (*gw.World, *Servers) {
	d := gw.Describe(1, time.Now())
	nt.Tables(2, rounds)(&d)
	w := gw.NewDescribed(t, d)
	s := Start(w.Net, w.Founders())
	t.Cleanup(s.Close)
	w.DialOther = s.Dial
	return w, s
}

// List publishes an edition that lists the desk with a key, which is in hexadecimal.
func List(w *gw.World, key string, rows int) {
	w.Publish(w.Net.RoundAt(time.Now())+4, nt.Listed(nt.Must(hex.DecodeString(key)), rows))
}
