package client

import (
	"crypto/sha256"
	"encoding/binary"
	"testing"
	"time"

	"golang.org/x/crypto/chacha20poly1305"

	gw "github.com/harborline/deaddrop/internal/device/session/gatewaytest"
	"github.com/harborline/deaddrop/internal/lab/bubble"
	nt "github.com/harborline/deaddrop/internal/protocol/netconf/netconftest"
	"github.com/harborline/deaddrop/internal/protocol/onion"
	"github.com/harborline/deaddrop/internal/protocol/wire"
)

// test/released does the same with a real line and real servers of that release.
func TestAnOnionOfVersion5GetsItsReply(t *testing.T) {
	onBothTransports(t, func(t *testing.T, datagrams bool) {
		bubble.Test(t, func(t *testing.T) {
			w := gw.New(t, 3)
			route := nt.Must(w.Net.Route(w.Announce(1)))
			payload := onion.Payload{1, 2, 3}
			e := entry{Round: 1, Kind: talkKind, Onion: onion.Onion{9}, ReplyKeys: onion.ReplyKeys{{1}, {2}, {3}}}
			e.BodyKey = new(route.Drop(new([32]byte), true)).Incoming()

			// Version 5 sealed a reply three times, and stored no shard.
			partner := new(route.Drop(new([32]byte), false)).Seal(&payload)
			reply := partner[onion.MailboxSize:]
			for k := range e.ReplyKeys {
				reply = nt.Must(chacha20poly1305.New(e.ReplyKeys[2-k][:])).Seal(nil, make([]byte, 12), reply, nil)
			}
			old := nt.Must(binary.Append(nil, binary.BigEndian, header{Version: 2, Network: w.Net.ID, Spent: 1}))
			old = nt.Must(binary.Append(old, binary.BigEndian, e))
			old = old[:len(old)-2]
			sum := sha256.Sum256(old)

			id := sha256.Sum256(e.Onion[:])
			w.Script = func(c *gw.Conn) bool {
				found := c.Kind == wire.Claim && c.Shard == onion.ShardByID && c.ID == onion.ID(id[:])
				if found {
					c.Send(wire.Outcome{Status: wire.Replied, Reply: onion.ShortenVersion5(reply)})
				}
				return found
			}
			time.Sleep(time.Until(w.Net.Deadline(1).Add(-time.Nanosecond))) // a line skips the round in which it starts
			u := newUser(t, w, nil)
			u.datagrams = datagrams
			u.store.data = append(old, sum[:]...)
			u.must(u.run(2, 10))
			if u.want(1, Delivered, Idle); u.results[0].Payload != payload {
				t.Errorf("got %x", u.results[0].Payload)
			}
		})
	})
}
