// Package vectors holds our code to the data files beside it.
package vectors

import (
	"bytes"
	"encoding/hex"
	"encoding/json"
	"flag"
	"os"
	"reflect"
	"testing"
	"time"

	"github.com/harborline/deaddrop/internal/protocol/board"
	"github.com/harborline/deaddrop/internal/protocol/netconf"
	nt "github.com/harborline/deaddrop/internal/protocol/netconf/netconftest"
	"github.com/harborline/deaddrop/internal/protocol/onion"
	"github.com/harborline/deaddrop/internal/protocol/wire"
)

var update = flag.Bool("update", false, "write the vectors anew")

type hexBytes []byte

func (h hexBytes) MarshalText() ([]byte, error) { return hex.AppendEncode(nil, h), nil }

func (h *hexBytes) UnmarshalText(text []byte) (err error) {
	*h, err = hex.AppendDecode(nil, text)
	return err
}

// A vector has the fields that its file needs.
type vector struct {
	Name  string `json:"name"`
	Valid bool   `json:"valid"`

	TOML        string    `json:"toml,omitzero"`
	Canonical   hexBytes  `json:"canonical,omitzero"`
	NetworkID   hexBytes  `json:"network_id,omitzero"`
	Fingerprint string    `json:"fingerprint,omitzero"`
	Time        time.Time `json:"time,omitzero"`
	Open        uint64    `json:"open,omitzero"`
	Key         hexBytes  `json:"key,omitzero"`
	Round       uint64    `json:"round,omitzero"`
	Keys        hexBytes  `json:"keys,omitzero"`
	Summary     hexBytes  `json:"summary,omitzero"`
	SetHash     hexBytes  `json:"set_hash,omitzero"`

	Secret     hexBytes   `json:"secret,omitzero"`
	First      *bool      `json:"first,omitzero"`
	Payload    hexBytes   `json:"payload,omitzero"`
	ReceiveKey hexBytes   `json:"receive_key,omitzero"`
	Core       hexBytes   `json:"core,omitzero"`
	Layers     []layer    `json:"layers,omitzero"`
	Onion      hexBytes   `json:"onion,omitzero"`
	Shard      uint16     `json:"shard,omitzero"`
	OnionID    hexBytes   `json:"onion_id,omitzero"`
	ReplyKeys  []hexBytes `json:"reply_keys,omitzero"`
	Reply      hexBytes   `json:"reply,omitzero"`
	Result     string     `json:"result,omitzero"`

	Ephemeral hexBytes `json:"ephemeral_private_key,omitzero"`
	Box       hexBytes `json:"box,omitzero"`

	Gateway  uint16     `json:"gateway,omitzero"`
	Over     string     `json:"over,omitzero"`
	Nonce    hexBytes   `json:"nonce,omitzero"`
	Message  hexBytes   `json:"message,omitzero"`
	Halves   []hexBytes `json:"halves,omitzero"`
	Fields   fields     `json:"fields,omitzero"`
	Serial   hexBytes   `json:"serial,omitzero"`
	Byte     *uint8     `json:"byte,omitzero"`
	Duration int64      `json:"nanoseconds,omitzero"`
}

type layer struct {
	RoundKey  hexBytes `json:"round_private_key"`
	Ephemeral hexBytes `json:"ephemeral_private_key"`
	Info      hexBytes `json:"info,omitzero"`
	Inside    hexBytes `json:"inside,omitzero"`
	ReplyKey  hexBytes `json:"reply_key,omitzero"`
}

// TestVectors works each case out from its inputs alone, and compares.
func TestVectors(t *testing.T) {
	if *update {
		writeInputs(t)
	}
	n := nt.Must(netconf.Load("network.toml"))
	set := announcement(n, read("announcements")[0]).Keys
	for file, work := range map[string]func(vector) vector{
		"descriptions":  workDescription,
		"editions":      workEdition,
		"schedule":      func(v vector) vector { return vector{Valid: true, Time: v.Time, Open: n.RoundAt(v.Time)} },
		"round_keys":    func(v vector) vector { return vector{Valid: onion.PublicKey(v.Key).Validate() == nil, Key: v.Key} },
		"handshakes":    func(v vector) vector { return workHandshake(n, v) },
		"spans":         func(v vector) vector { return workSpan(n, v) },
		"draws":         workDraw,
		"announcements": func(v vector) vector { return workAnnouncement(n, v) },
		"summaries":     func(v vector) vector { return workSummary(n, v) },
		"onions":        func(v vector) vector { return workOnion(set, v) },
		"replies":       workReply,
		"requests":      workRequest,
		"responses":     func(v vector) vector { return workResponse(n, v) },
		"knocks":        func(v vector) vector { return workKnock(set, v) },
	} {
		vectors := read(file)
		for i, want := range vectors {
			got := work(want)
			// Validity is stated by hand, so not even -update can change it.
			if got.Name = want.Name; got.Valid != want.Valid || !*update && !reflect.DeepEqual(got, want) {
				t.Errorf("%s, %s: got %s", file, want.Name, nt.Must(json.Marshal(got)))
			} else {
				vectors[i] = got
			}
		}
		if *update {
			write(file, vectors)
		}
	}
}

func read(file string) (vectors []vector) {
	nt.Must(0, json.Unmarshal(nt.Must(os.ReadFile(file+".json")), &vectors))
	return vectors
}

func write(file string, vectors []vector) {
	nt.Must(0, os.WriteFile(file+".json", append(nt.Must(json.MarshalIndent(vectors, "", " ")), '\n'), 0o644))
}

func workDescription(v vector) vector {
	n, err := netconf.Parse([]byte(v.TOML))
	if err != nil {
		return vector{TOML: v.TOML}
	}
	return vector{Valid: true, TOML: v.TOML, Canonical: n.Newest().Canonical(), NetworkID: n.ID[:], Fingerprint: netconf.Fingerprint(n.ID)}
}

func workEdition(v vector) vector {
	n := nt.Must(netconf.Load("network.toml"))
	if newer, _ := n.Adopt([]byte(v.TOML)); !newer {
		return vector{TOML: v.TOML}
	}
	return vector{Valid: true, TOML: v.TOML, Canonical: n.Newest().Canonical()}
}

func workSummary(n *netconf.Network, v vector) vector {
	s, err := board.ParseSummary(n, v.Round, v.Summary)
	valid := err == nil

	boxes := bytes.NewBuffer(v.Box)
	for page := range s.Pages() {
		valid = valid && s.Matches(page, boxes.Next(int(s.Boxes(page))*onion.BoxSize))
	}
	return vector{Valid: valid, Round: v.Round, Summary: v.Summary, Box: v.Box}
}

func announcement(n *netconf.Network, v vector) netconf.Announcement {
	return (*wire.PackedKeys)(v.Keys).Announcement(n.ID, v.Round)
}

func workAnnouncement(n *netconf.Network, v vector) vector {
	a := announcement(n, v)
	if _, err := n.Route(a); err != nil {
		return vector{Round: v.Round, Keys: v.Keys}
	}
	return vector{Valid: true, Round: v.Round, Keys: v.Keys, SetHash: new(a.Keys.Hash())[:]}
}

func workOnion(set onion.KeySet, v vector) vector {
	route := nt.Must(onion.NewRoute(set))
	drop := route.Drop((*[32]byte)(v.Secret), *v.First)
	core := drop.Seal((*onion.Payload)(v.Payload))
	var ephemeral bytes.Buffer
	for _, l := range v.Layers {
		ephemeral.Write(l.Ephemeral)
	}
	o, keys, err := route.Wrap(&core, v.Shard, &ephemeral)
	got := vector{
		Valid: err == nil, Secret: v.Secret, First: v.First, Payload: v.Payload,
		ReceiveKey: new(drop.Incoming())[:], Core: core[:], Onion: o[:], Shard: v.Shard, OnionID: new(o.ID(v.Shard))[:],
	}
	sealed := o[:]
	for i, l := range v.Layers {
		inside := make([]byte, onion.SizeAt(i+2))
		key, ok := nt.Must(route.To(v.Shard).Opener(i+1, (*onion.PrivateKey)(l.RoundKey))).Open(inside, sealed)
		got.Valid, sealed = got.Valid && ok && key == keys[i], inside
		got.Layers = append(got.Layers, layer{l.RoundKey, l.Ephemeral, set.Info(i+1, v.Shard), inside, key[:]})
	}
	return got
}

func workReply(v vector) vector {
	var keys onion.ReplyKeys
	for i := range keys {
		keys[i] = onion.ReplyKey(v.ReplyKeys[i])
	}
	body, genuine := keys.Open(onion.Reply(v.Reply))
	got := vector{Valid: genuine, ReplyKeys: v.ReplyKeys, ReceiveKey: v.ReceiveKey, Reply: v.Reply, Result: "garbled"}
	if !keys[0].Sealed((*onion.Reply)(v.Reply)) {
		got.Result = "ignored"
	} else if payload, met := onion.BodyKey(v.ReceiveKey).Open(body); met {
		got.Result, got.Payload = "delivered", payload[:]
	} else if genuine {
		got.Result = "absent"
	}
	return got
}

func workKnock(set onion.KeySet, v vector) vector {
	desk := (*onion.PrivateKey)(v.Secret)
	got := vector{Secret: v.Secret, Key: new(desk.Public())[:], Ephemeral: v.Ephemeral, Box: v.Box}
	if v.Ephemeral != nil {
		core := nt.Must(nt.Must(onion.NewRoute(set)).SealKnock(desk.Public(), (*onion.Note)(v.Payload), v.Ephemeral))
		got.Core, got.Box = core[:], core[onion.MailboxSize:]
	}
	for _, note := range onion.OpenKnocks(set.Network, set.Round, desk, got.Box) {
		got.Valid, got.Payload = true, note[:]
	}
	return got
}
