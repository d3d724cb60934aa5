package client

import (
	"context"
	"strings"
	"testing"
	"time"

	gw "github.com/harborline/deaddrop/internal/device/session/gatewaytest"
	"github.com/harborline/deaddrop/internal/lab/bubble"
	"github.com/harborline/deaddrop/internal/protocol/netconf"
	nt "github.com/harborline/deaddrop/internal/protocol/netconf/netconftest"
)

func TestAnEditionIsKeptAcrossRuns(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		w, kept := gw.New(t, 1), new(memoryStore)
		first := w.Net.Text()
		n := nt.Must(ParseNetwork(first))
		ctx, stop := context.WithTimeout(t.Context(), 2*gw.Period) // it comes with the first upload's answer
		defer stop()
		go nt.Must(New(Config{Network: n, Store: new(memoryStore), Dial: w.Dial})).Run(ctx)
		time.AfterFunc(time.Second, func() { w.Publish(9, func(*netconf.Configuration) {}) })
		n.Keep(ctx, kept)

		n = nt.Must(ParseNetwork(first))
		if err := n.Restore(kept); err != nil || n.Edition() != w.Net.Newest().Edition {
			t.Errorf("edition %d: %v", n.Edition(), err)
		}
		if err := n.Require(strings.ToUpper(strings.ReplaceAll(n.Fingerprint(), "-", " "))); err != nil {
			t.Error(err)
		}
		other, _ := nt.Found()
		if n.Require(n.Fingerprint()[:11]) == nil || n.Require("") == nil || (&Network{other}).Restore(kept) == nil {
			t.Error("it took part of a fingerprint, or another network's store")
		}
	})
}
