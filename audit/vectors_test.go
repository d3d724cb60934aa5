package main

import (
	"bufio"
	"bytes"
	"crypto/hpke"
	"encoding/base32"
	"encoding/hex"
	"encoding/json"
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
	Name, TOML, Result string
	Fingerprint        string
	Valid, First, TLS  bool
	Time               time.Time
	Open               int
	Gateway            int
	Fields             []string

	Canonical, Key, Frame, Secret, Payload, Core, Onion, Reply, Box, Ticket, Datagram, Padding hexBytes

	RequestID  hexBytes   `json:"request_id"`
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
	return must(vectorNetwork().keySet(must(readFrame(bytes.NewReader(readVectors(t, "announcements.json")[0].Frame)))))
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

func TestEditionVectors(t *testing.T) {
	eachVector(t, "editions.json", func(t *testing.T, v vector) bool {
		old := vectorNetwork()
		c := &crowd{rec: new(recorder)}
		c.known.Store(old)
		_, _ = c.read(&conn{r: bufio.NewReader(bytes.NewReader(v.Frame))}) // it fails after the last slice
		if c.known.Load() == old {
			return false
		}
		same(t, "the encoding", c.known.Load().canonical(), v.Canonical)
		return true
	})
}

func TestScheduleVectors(t *testing.T) {
	d := vectorNetwork()
	eachVector(t, "schedule.json", func(_ *testing.T, v vector) bool { return d.open(v.Time) == v.Open })
}

// open is the round that takes uploads at a time.
func (d *description) open(t time.Time) int { return int(max(0, t.Sub(d.Genesis)/d.Period)) + 1 }

func TestSummaryVectors(t *testing.T) {
	eachVector(t, "summaries.json", func(_ *testing.T, v vector) bool {
		f := must(readFrame(bytes.NewReader(v.Frame)))
		entries := v.Frame[len(f.bytes()):]
		return vectorNetwork().signedBoard(f, entries) && matchesEntries(entries, v.Box)
	})
}

func TestRoundKeyVectors(t *testing.T) {
	eachVector(t, "round_keys.json", func(_ *testing.T, v vector) bool { return primeOrder(v.Key) })
}

func TestFrameVectors(t *testing.T) {
	eachVector(t, "frames.json", func(t *testing.T, v vector) bool {
		integer := func(i int) int { return int(must(strconv.ParseUint(v.Fields[i], 10, 64))) }
		raw := func(i int) []byte { return must(hex.DecodeString(v.Fields[i])) }
		f, err := readFrame(bytes.NewReader(v.Frame))
		if !v.Valid {
			return err == nil
		}

		switch kind := v.Frame[0]; kind {
		case upload, claim:
			f = frame{kind, integer(0), raw(1)}
		case poll:
			f = frame{poll, integer(0), nil}
		case fetch:
			f = fetchFrame(integer(0), integer(1), integer(2))
		default:
			if err != nil {
				return false
			}
		}
		same(t, "the frame", f.bytes(), v.Frame)

		switch f.kind {
		case refused, outcome, waiting, leaf:
			same(t, "the code", u64(int(f.fields[0])), u64(integer(1)))
		case newTicket:
			ticket := parseTicket(f, 0, 0)
			same(t, "the first round", f.fields[:8], u64(integer(1)))
			same(t, "the key", ticket.key, raw(2))
			same(t, "the ticket", ticket.opaque, raw(3))
		case sealed:
			return bytes.Equal(f.fields, raw(0))
		}
		return f.round == integer(0)
	})
}

// The test opens a request as a gateway would. Sealing a valid one again must give the same bytes.
func TestRequestVectors(t *testing.T) {
	eachVector(t, "requests.json", func(t *testing.T, v vector) bool {
		nonce := v.Datagram[ticketSize:][:24]
		associated := join([]byte("deaddrop/5 request"), u16(v.Gateway), v.Datagram[:ticketSize])
		padded, err := must(chacha20poly1305.NewX(v.Key)).Open(nil, nonce, v.Datagram[ticketSize+24:], associated)
		if err != nil || len(v.Datagram) > 1200 {
			return false
		}

		frameSize, known := map[byte]int{upload: 3 + 264, claim: 3 + 24, poll: 3 + 8}[padded[0]]
		least := datagramSizes[padded[0]]
		if padded[0] == claim {
			least = hedgeSize
		}
		if !known || len(padded) < frameSize || (!v.TLS && len(v.Datagram) < least) {
			return false
		}
		if v.Valid {
			ticket := &ticket{key: v.Key, opaque: v.Ticket}
			same(t, "the id", nonce[:idSize], v.RequestID)
			same(t, "the request", ticket.sealPadded(v.Gateway, nonce, join(v.Frame, v.Padding)), v.Datagram)
		}
		return true
	})
}

func TestResponseVectors(t *testing.T) {
	eachVector(t, "responses.json", func(t *testing.T, v vector) bool {
		frames, err := (&ticket{key: v.Key}).openResponse(v.Gateway, v.Datagram)
		var joined []byte
		for _, f := range frames {
			joined = join(joined, f.bytes())
		}
		same(t, "the frames", joined, v.Frame)
		return err == nil
	})
}

func TestAnnouncementVectors(t *testing.T) {
	d := vectorNetwork()
	eachVector(t, "announcements.json", func(t *testing.T, v vector) bool {
		set, err := d.keySet(must(readFrame(bytes.NewReader(v.Frame))))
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
		same(t, "the id", (&onion{bytes: v.Onion}).claim().fields, v.OnionID)

		ours, replyKeys := set.wrap(set.drop(v.Secret, v.First, v.Payload))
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
		if (err != nil) != (v.Result == "garbled") || (payload != nil) != (v.Result == "delivered") {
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
