package main

import (
	"bytes"
	"crypto/hpke"
	"encoding/base32"
	"encoding/hex"
	"encoding/json"
	"fmt"
	"maps"
	"os"
	"os/exec"
	"regexp"
	"strconv"
	"strings"
	"testing"
	"time"

	"golang.org/x/crypto/chacha20poly1305"
)

const vectorFolder = "../docs/vectors/"

type hexBytes []byte

func (b *hexBytes) UnmarshalText(text []byte) (err error) {
	*b, err = hex.DecodeString(string(text))
	return err
}

// A vector has the fields of every file's cases.
type vector struct {
	Name, TOML, Result                       string
	Fingerprint                              string
	Valid, First                             bool
	Over                                     string
	Time                                     time.Time
	Open                                     int
	Gateway, Round, Shard, Byte, Nanoseconds int
	Fields                                   map[string]string
	Halves                                   []hexBytes

	Canonical, Key, Keys, Summary, Secret, Payload, Core, Onion, Reply, Box, Nonce, Message, Serial hexBytes

	NetworkID  hexBytes   `json:"network_id"`
	SetHash    hexBytes   `json:"set_hash"`
	OnionID    hexBytes   `json:"onion_id"`
	ReceiveKey hexBytes   `json:"receive_key"`
	ReplyKeys  []hexBytes `json:"reply_keys"`
	Layers     []struct {
		Info, Inside hexBytes
		PrivateKey   hexBytes `json:"round_private_key"`
		ReplyKey     hexBytes `json:"reply_key"`
	}
}

func readVectors(t *testing.T, file string) (cases []vector) {
	if err := json.Unmarshal(must(os.ReadFile(vectorFolder+file)), &cases); err != nil || len(cases) == 0 {
		t.Fatalf("%s has %d cases: %v", file, len(cases), err)
	}
	return cases
}

// eachVector checks that f accepts the valid cases of a file, and no others.
func eachVector(t *testing.T, file string, f func(*testing.T, vector) bool) {
	for _, v := range readVectors(t, file) {
		t.Run(v.Name, func(t *testing.T) {
			if got := f(t, v); got != v.Valid {
				t.Errorf("accepted is %v, want %v", got, v.Valid)
			}
		})
	}
}

func same(t *testing.T, what string, got, want []byte) {
	t.Helper()
	if !bytes.Equal(got, want) {
		t.Errorf("%s is %x, want %x", what, got, want)
	}
}

func vectorNetwork() *description {
	return must(parseDescription(must(os.ReadFile(vectorFolder + "network.toml"))))
}

// vectorKeys are those of the first announcement.
func vectorKeys(t *testing.T) *keySet {
	v := readVectors(t, "announcements.json")[0]
	return must(vectorNetwork().keySet(v.Round, v.Keys))
}

func TestImportsNothingOfTheProduct(t *testing.T) {
	out, err := exec.Command("go", "list", "-deps", "-test", "-tags", "cluster", ".").Output()
	if err != nil || !strings.Contains(string(out), "crypto/hpke") {
		t.Fatalf("go list printed %q: %v", out, err)
	}
	for path := range strings.Lines(string(out)) {
		if rest, ours := strings.CutPrefix(path, "github.com/harborline/deaddrop"); ours && !strings.HasPrefix(rest, "/audit") {
			t.Errorf("the audit depends on %s; write what it needs from docs/protocol.md", path)
		}
	}
}

func TestDescriptionVectors(t *testing.T) {
	eachVector(t, "descriptions.json", func(t *testing.T, v vector) bool {
		d, err := parseDescription([]byte(v.TOML))
		if err != nil {
			return false
		}
		same(t, "the encoding", d.canonical(), v.Canonical)
		same(t, "the id", d.id(), v.NetworkID)

		letters := strings.ToLower(base32.StdEncoding.EncodeToString(d.id()))
		fingerprint := strings.Join(regexp.MustCompile(".{5}").FindAllString(letters, 6), "-")
		same(t, "the fingerprint", []byte(fingerprint), []byte(v.Fingerprint))
		return true
	})
}

func TestScheduleVectors(t *testing.T) {
	d := vectorNetwork()
	eachVector(t, "schedule.json", func(_ *testing.T, v vector) bool { return d.open(v.Time) == v.Open })
}

// open is the round that takes uploads at a time.
func (d *description) open(t time.Time) int { return int(max(0, t.Sub(d.Genesis)/d.Period)) + 1 }

func TestRoundKeyVectors(t *testing.T) {
	eachVector(t, "round_keys.json", func(_ *testing.T, v vector) bool { return primeOrder(v.Key) })
}

func TestEditionVectors(t *testing.T) {
	old := vectorNetwork()
	eachVector(t, "editions.json", func(t *testing.T, v vector) bool {
		d, err := parseDescription([]byte(v.TOML))
		if err != nil || d.Edition <= old.Edition || !bytes.Equal(d.id(), old.id()) {
			return false
		}
		same(t, "the encoding", d.canonical(), v.Canonical)
		return true
	})
}

func TestSummaryVectors(t *testing.T) {
	eachVector(t, "summaries.json", func(_ *testing.T, v vector) bool {
		signature, entries, boxes := splitBoard(join(u16((len(v.Summary)-64)/36), v.Summary, v.Box))
		return vectorNetwork().signedBoard(v.Round, signature, entries) && matchesEntries(entries, boxes)
	})
}

func TestSpanAndDrawVectors(t *testing.T) {
	period := float64(vectorNetwork().Period)
	eachVector(t, "spans.json", func(_ *testing.T, v vector) bool { return int(span(byte(v.Byte))*period) == v.Nanoseconds })
	eachVector(t, "draws.json", func(_ *testing.T, v vector) bool { return draw(v.Serial, v.Round) == v.Byte })
}

func (v vector) integer(name string) int { return must(strconv.Atoi(v.Fields[name])) }
func (v vector) raw(name string) []byte  { return must(hex.DecodeString(v.Fields[name])) }

// The test opens a request as a gateway would. Sealing a valid one's fields must give the same bytes.
func TestRequestVectors(t *testing.T) {
	eachVector(t, "requests.json", func(t *testing.T, v vector) bool {
		size := map[string]map[int]int{"ipv4": {130: 83, 552: 323, 572: 323}, "ipv6": {130: 83, 572: 323}, "tls": {83: 83, 323: 323}}[v.Over][len(v.Message)]
		if size == 0 {
			return false
		}
		fields, err := must(chacha20poly1305.New(v.Key)).Open(nil, v.Message[32:44], v.Message[44:size], join([]byte("deaddrop/7 ask"), u16(v.Gateway)))
		if err != nil || size != map[byte]int{upload: 323, keys: 323, claim: 83}[fields[0]] {
			return false
		}

		q := keysOf(v.integer("round"))
		if v.integer("kind") != keys {
			q = question{v.integer("kind"), q.round, v.integer("shard"), join(v.raw("onion"), v.raw("id"))}
		}
		same(t, "the request", padded(sealing{v.Key, v.raw("nonce"), v.Gateway}.request(v.raw("ticket"), q), len(v.Message)), v.Message)
		return true
	})
}

// fieldsOf writes a response as the vectors do.
func fieldsOf(r response, v vector) map[string]string {
	all := map[string]any{"status": r.status, "share": r.share}
	switch {
	case r.reply != nil:
		all["reply"] = r.reply
	case r.isOutcome:
		maps.Copy(all, map[string]any{"renew_in": r.renewIn, "proved": vectorNetwork().proves(r, question{claim, v.Round, v.Shard, v.OnionID}, v.Round)})
	case r.ticket != nil:
		maps.Copy(all, map[string]any{"ticket": r.ticket.opaque, "key": r.ticket.key})
	default:
		maps.Copy(all, map[string]any{"open": r.open, "renew_in": r.renewIn})
	}
	if !r.isOutcome {
		maps.Copy(all, map[string]any{"congested": r.congested, "expected": r.expected, "spread": r.spread, "edition": r.edition, "crowd": r.crowd})
	}
	if r.keys != nil {
		maps.Copy(all, map[string]any{"keys": r.keys, "shard": r.shard})
	}

	fields := map[string]string{}
	for name, value := range all {
		fields[name] = fmt.Sprint(value)
		if b, ok := value.([]byte); ok {
			fields[name] = hex.EncodeToString(b)
		}
	}
	return fields
}

func TestResponseVectors(t *testing.T) {
	eachVector(t, "responses.json", func(t *testing.T, v vector) bool {
		r, err := sealing{v.Key, v.Nonce, v.Gateway}.read(v.Message, v.ReplyKeys[0])
		if got := fieldsOf(r, v); err == nil && !maps.Equal(got, v.Fields) {
			t.Errorf("got %v, want %v", got, v.Fields)
		}
		return err == nil
	})
}

// crypto/hpke takes no ephemeral key, so the vector's Hello and ours are both opened instead.
func TestHandshakeVectors(t *testing.T) {
	d := vectorNetwork()
	eachVector(t, "handshakes.json", func(t *testing.T, v vector) bool {
		statement, key, err := handshakeKey([2][]byte{v.Halves[0], v.Halves[1]})
		if err != nil || !d.signedStatement(statement) {
			return false
		}

		ours, ourSealing := hello(d.id(), statement, key, v.Halves[0][14:30], v.Gateway, v.integer("round"))
		same(t, "the cookie and the epoch", ours[:17], v.Message[:17])
		private := must(hpke.MLKEM768X25519().NewPrivateKey(v.raw("private_key")))
		for exported, message := range map[string][]byte{string(join(ourSealing.key, ourSealing.nonce)): ours, string(join(v.Key, v.Nonce)): v.Message} {
			context := must(hpke.NewRecipient(message[17:1137], private, hpke.HKDFSHA256(), hpke.ChaCha20Poly1305(), helloInfo(d.id(), statement, v.Gateway)))
			same(t, "the round", must(context.Open(nil, message[1137:])), u32(v.integer("round")))
			same(t, "the exported secret", must(context.Export("deaddrop/7 welcome", 44)), []byte(exported))
		}

		welcome := must(sealing{v.Key, v.Nonce, v.Gateway}.read(v.Reply, nil))
		same(t, "the serial", welcome.ticket.serial, v.raw("serial"))
		same(t, "the statement", welcome.statement, statement)
		same(t, "the ticket", welcome.ticket.opaque, v.raw("ticket"))
		return true
	})
}

func TestAnnouncementVectors(t *testing.T) {
	d := vectorNetwork()
	eachVector(t, "announcements.json", func(t *testing.T, v vector) bool {
		set, err := d.keySet(v.Round, v.Keys)
		if err == nil {
			same(t, "the hash", set.hash, v.SetHash)
		}
		return err == nil
	})
}

// crypto/hpke takes no ephemeral key, so the vector's onion and ours are both opened instead.
// Ours opens only if it was made with the vector's info.
func TestOnionVectors(t *testing.T) {
	set := vectorKeys(t)
	eachVector(t, "onions.json", func(t *testing.T, v vector) bool {
		_, _, receiveKey := set.dropKeys(v.Secret, v.First)
		same(t, "the receive key", receiveKey, v.ReceiveKey)
		same(t, "the id", (&onion{bytes: v.Onion, shard: v.Shard}).claim().body, v.OnionID)

		ours, replyKeys := set.wrap(set.drop(v.Secret, v.First, v.Payload), v.Shard)
		theirs := []byte(v.Onion)
		for i, layer := range v.Layers {
			peel := func(x, replyKey []byte) []byte {
				key := must(kem.NewPrivateKey(layer.PrivateKey))
				context := must(hpke.NewRecipient(x[:32], key, hpke.HKDFSHA256(), hpke.ChaCha20Poly1305(), layer.Info))
				same(t, "the reply key", must(context.Export("deaddrop reply", 32)), replyKey)
				return must(context.Open(nil, x[32:]))
			}
			ours = peel(ours, replyKeys[i])
			theirs = peel(theirs, layer.ReplyKey)
			same(t, "the inside", theirs, layer.Inside)
		}
		same(t, "the core", ours, v.Core)
		return true
	})
}

func TestReplyVectors(t *testing.T) {
	eachVector(t, "replies.json", func(t *testing.T, v vector) bool {
		body, err := replyBody([3][]byte{v.ReplyKeys[0], v.ReplyKeys[1], v.ReplyKeys[2]}, v.Reply)
		payload, _ := decrypt(v.ReceiveKey, body)
		same(t, "the payload", payload, v.Payload)
		_, forged := decrypt(v.ReplyKeys[0], v.Reply)
		if (forged != nil) != (v.Result == "ignored") || (err != nil && forged == nil) != (v.Result == "garbled") || (payload != nil) != (v.Result == "delivered") {
			t.Errorf("got %x and the error %v, want %s", payload, err, v.Result)
		}
		return err == nil
	})
}

func TestKnockVectors(t *testing.T) {
	set := vectorKeys(t)
	eachVector(t, "knocks.json", func(t *testing.T, v vector) bool {
		key := must(kem.NewPrivateKey(v.Secret))
		note, err := hpke.Open(key, hpke.HKDFSHA256(), hpke.ChaCha20Poly1305(), knockInfo(set.id, set.round), v.Box)
		if err == nil {
			same(t, "the note", note, v.Payload)
			same(t, "the core", join(set.knock(key.PublicKey(), note)[:16], v.Box), v.Core)
		}
		return err == nil
	})
}
