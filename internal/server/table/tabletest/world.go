package tabletest

import (
	"bytes"
	"encoding/hex"
	"io"
	"runtime"
	"strings"
	"testing"
	"time"

	gw "github.com/harborline/deaddrop/internal/device/session/gatewaytest"
	"github.com/harborline/deaddrop/internal/protocol/netconf"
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

// List publishes an edition that lists the desks with some keys, which are in hexadecimal.
func List(w *gw.World, rows int, keys ...string) {
	w.Publish(w.Net.RoundAt(time.Now())+4, func(d *netconf.Configuration) {
		for _, key := range keys {
			nt.Listed(nt.Must(hex.DecodeString(key)), rows)(d)
		}
	})
}

// SameSchedule is a source of randomness under which all clients read at the same times, and choose the same
// servers. Every other draw comes from its Reader.
type SameSchedule struct{ io.Reader }

func (s SameSchedule) Read(b []byte) (int, error) {
	var callers [6]uintptr
	frames := runtime.CallersFrames(callers[:runtime.Callers(2, callers[:])])
	for more := true; more; {
		var frame runtime.Frame
		if frame, more = frames.Next(); strings.HasSuffix(frame.Function, "/lookup.New") {
			return copy(b, bytes.Repeat([]byte{1}, len(b))), nil
		}
	}
	return s.Reader.Read(b)
}
