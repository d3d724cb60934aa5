// Package vectors holds our code to the data files beside it.
package vectors

import (
	"bytes"
	"encoding/hex"
	"encoding/json"
	"flag"
	"fmt"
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
	Frame       hexBytes  `json:"frame,omitzero"`
	Fields      []string  `json:"fields,omitzero"`
	SetHash     hexBytes  `json:"set_hash,omitzero"`

	Secret     hexBytes   `json:"secret,omitzero"`
	First      *bool      `json:"first,omitzero"`
	Payload    hexBytes   `json:"payload,omitzero"`
	ReceiveKey hexBytes   `json:"receive_key,omitzero"`
	Core       hexBytes   `json:"core,omitzero"`
	Layers     []layer    `json:"layers,omitzero"`
	Onion      hexBytes   `json:"onion,omitzero"`
	OnionID    hexBytes   `json:"onion_id,omitzero"`
	ReplyKeys  []hexBytes `json:"reply_keys,omitzero"`
	Reply      hexBytes   `json:"reply,omitzero"`
	Result     string     `json:"result,omitzero"`

	Ephemeral hexBytes `json:"ephemeral_private_key,omitzero"`
	Box       hexBytes `json:"box,omitzero"`

	Gateway   int      `json:"gateway,omitzero"`
	TLS       bool     `json:"tls,omitzero"`
	Padding   hexBytes `json:"padding,omitzero"`
	Ticket    hexBytes `json:"ticket,omitzero"`
	RequestID hexBytes `json:"request_id,omitzero"`
	Datagram  hexBytes `json:"datagram,omitzero"`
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
	set := nt.Must(wire.Read(bytes.NewReader(read("announcements")[0].Frame))).(wire.Announce).Keys
	for file, work := range map[string]func(vector) vector{
		"descriptions":  workDescription,
		"editions":      workEdition,
		"schedule":      func(v vector) vector { return vector{Valid: true, Time: v.Time, Open: n.RoundAt(v.Time)} },
		"round_keys":    func(v vector) vector { return vector{Valid: onion.PublicKey(v.Key).Validate() == nil, Key: v.Key} },
		"frames":        workFrame,
		"announcements": func(v vector) vector { return workAnnouncement(n, v) },
		"summaries":     func(v vector) vector { return workSummary(n, v) },
		"onions":        func(v vector) vector { return workOnion(set, v) },
		"replies":       workReply,
		"requests":      workRequest,
		"responses":     workResponse,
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
	var packed []byte
	for r := bytes.NewReader(v.Frame); r.Len() > 0; {
		f := nt.Must(wire.Read(r)).(wire.Edition)
		packed = append(packed, f.Slice[:]...)
	}
	n := nt.Must(netconf.Load("network.toml"))
	if text, err := wire.Unpack(packed); err == nil {
		if newer, _ := n.Adopt(text); newer {
			return vector{Valid: true, Frame: v.Frame, Canonical: n.Newest().Canonical()}
		}
	}
	return vector{Frame: v.Frame}
}

func workFrame(v vector) vector {
	f, err := wire.Read(bytes.NewReader(v.Frame))
	if err != nil {
		return vector{Frame: v.Frame}
	}
	var fields []any
	switch f := f.(type) {
	case wire.Upload:
		fields = []any{f.Round, f.Onion}
	case wire.Claim:
		fields = []any{f.Round, f.ID}
	case wire.Announce:
		fields = []any{f.Keys.Round, f.Keys.Network}
		for i, o := range f.Keys.Offers {
			fields = append(fields, o.Key, o.Shards, f.Signatures[i])
		}
		fields = append(fields, f.Keys.Noise)
	case wire.Accepted:
		fields = []any{f.Round, f.AskAfterMillis}
	case wire.Refused:
		fields = []any{f.Round, f.Reason, f.Open, f.RetryMillis}
	case wire.Outcome:
		fields = []any{f.Round, f.Status, f.Reply}
	case wire.Waiting:
		fields = []any{f.Round, f.State}
	case wire.Fetch:
		fields = []any{f.Round, f.Page, f.Box}
	case wire.Summary:
		fields = []any{f.Round, f.Pages, f.Signature}
	case wire.Leaf:
		fields = []any{f.Round, f.Status, f.Boxes}
	case wire.Edition:
		fields = []any{f.Number, f.Left, f.Slice}
	case wire.Ticket:
		fields = []any{f.Edition, f.From, [32]byte(f.Key), f.Ticket}
	case wire.Poll:
		fields = []any{f.Round}
	case wire.Sealed:
		fields = []any{[]byte(f)}
	}
	got := vector{Valid: true, Frame: wire.Append(nil, f)}
	for _, field := range fields {
		format := "%d"
		if kind := reflect.TypeOf(field).Kind(); kind == reflect.Array || kind == reflect.Slice {
			format = "%x"
		}
		got.Fields = append(got.Fields, fmt.Sprintf(format, field))
	}
	return got
}

func workSummary(n *netconf.Network, v vector) vector {
	frame, entries, _ := wire.Parse(v.Frame)
	header := frame.(wire.Summary)
	s := board.Summary{Round: header.Round, Signature: header.Signature, Entries: entries}
	valid := s.Verify(n) == nil

	boxes := bytes.NewBuffer(v.Box)
	for page := range s.Pages() {
		valid = valid && s.Matches(page, boxes.Next(int(s.Boxes(page))*onion.BoxSize))
	}
	return vector{Valid: valid, Frame: v.Frame, Box: v.Box}
}

func workAnnouncement(n *netconf.Network, v vector) vector {
	a := nt.Must(wire.Read(bytes.NewReader(v.Frame))).(wire.Announce)
	if _, err := n.Route(a.Announcement); err != nil {
		return vector{Frame: v.Frame}
	}
	return vector{Valid: true, Frame: v.Frame, SetHash: new(a.Keys.Hash())[:]}
}

func workOnion(set onion.KeySet, v vector) vector {
	route := nt.Must(onion.NewRoute(set))
	drop := route.Drop((*[32]byte)(v.Secret), *v.First)
	core := drop.Seal((*onion.Payload)(v.Payload))
	var ephemeral bytes.Buffer
	for _, l := range v.Layers {
		ephemeral.Write(l.Ephemeral)
	}
	o, keys, err := route.Wrap(&core, &ephemeral)
	got := vector{
		Valid: err == nil, Secret: v.Secret, First: v.First, Payload: v.Payload,
		ReceiveKey: new(drop.Incoming())[:], Core: core[:], Onion: o[:], OnionID: new(o.ID())[:],
	}
	sealed := o[:]
	for i, l := range v.Layers {
		inside := make([]byte, onion.SizeAt(i+2))
		key, ok := nt.Must(route.Opener(i+1, (*onion.PrivateKey)(l.RoundKey))).Open(inside, sealed)
		got.Valid, sealed = got.Valid && ok && key == keys[i], inside
		got.Layers = append(got.Layers, layer{l.RoundKey, l.Ephemeral, set.Info(i + 1), inside, key[:]})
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
	if payload, met := onion.BodyKey(v.ReceiveKey).Open(body); met {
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
