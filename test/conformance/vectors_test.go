package conformance

import (
	"bytes"
	"crypto/ecdh"
	"crypto/hpke"
	"encoding/hex"
	"encoding/json"
	"os"
	"strconv"
	"testing"
	"time"

	"golang.org/x/crypto/chacha20poly1305"
)

const vectorFolder = "../../docs/vectors/"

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
	Open               uint64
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

func vectorNetwork() *network {
	return must(readDescription(string(must(os.ReadFile(vectorFolder + "network.toml")))))
}

func TestDescriptionVectors(t *testing.T) {
	eachVector(t, "descriptions.json", func(t *testing.T, v vector) bool {
		n, err := readDescription(v.TOML)
		if err == nil {
			same(t, "the encoding", n.canonical(), v.Canonical)
			same(t, "the id", n.id, v.NetworkID)
			same(t, "the fingerprint", []byte(n.fingerprint()), []byte(v.Fingerprint))
		}
		return err == nil
	})
	eachVector(t, "editions.json", func(t *testing.T, v vector) bool {
		old := vectorNetwork()
		n, err := unpack(bytes.NewReader(v.Frame))
		if err != nil || !bytes.Equal(n.id, old.id) || n.Edition <= old.Edition {
			return false
		}
		same(t, "the encoding", n.canonical(), v.Canonical)
		return true
	})
}

func TestScheduleVectors(t *testing.T) {
	n := vectorNetwork()
	eachVector(t, "schedule.json", func(_ *testing.T, v vector) bool { return n.open(v.Time) == v.Open })
}

func TestRoundKeyVectors(t *testing.T) {
	eachVector(t, "round_keys.json", func(_ *testing.T, v vector) bool { return primeOrder(v.Key) })
}

func TestFrameVectors(t *testing.T) {
	eachVector(t, "frames.json", func(t *testing.T, v vector) bool {
		number := func(i int) uint64 { return must(strconv.ParseUint(v.Fields[i], 10, 64)) }
		raw := func(i int) []byte { return must(hex.DecodeString(v.Fields[i])) }
		f, err := readFrame(bytes.NewReader(v.Frame))
		switch {
		case v.Valid && v.Frame[0] == typeUpload:
			f = uploadFrame(number(0), raw(1))
		case v.Valid && v.Frame[0] == typeClaim:
			f = claimFrame(number(0), raw(1))
		case v.Valid && v.Frame[0] == typePoll:
			f = pollFrame(number(0))
		case v.Valid && v.Frame[0] == typeFetch:
			f = fetchFrame(number(0), uint16(number(1)), uint32(number(2)))
		case err != nil || !v.Valid:
			return err == nil
		}
		same(t, "the frame", f.encode(), v.Frame)
		switch f.kind {
		case typeRefused, typeOutcome, typeWaiting, typeLeaf:
			same(t, "the code", u64(uint64(f.code())), u64(number(1)))
		case typeTicket:
			same(t, "the fields", f.fields[8:], join(u64(number(1)), raw(2), raw(3)))
		case typeSealed:
			return bytes.Equal(f.fields, raw(0))
		}
		return f.round() == number(0)
	})
}

// Sealing a valid request's frame and padding again must give the same bytes.
func TestRequestVectors(t *testing.T) {
	eachVector(t, "requests.json", func(t *testing.T, v vector) bool {
		ticket := v.Datagram[:ticketSize]
		nonce := v.Datagram[ticketSize:][:24]
		padded, err := must(chacha20poly1305.NewX(v.Key)).Open(nil, nonce, v.Datagram[ticketSize+24:], requestData(v.Gateway, ticket))
		if err != nil || len(v.Datagram) > maxSealed {
			return false
		}

		frameSize, known := map[byte]int{typeUpload: 3 + 264, typeClaim: 3 + 24, typePoll: 3 + 8}[padded[0]]
		least := map[byte]int{typeUpload: 920, typeClaim: hedgeSize, typePoll: 560}[padded[0]]
		if !known || len(padded) < frameSize || (!v.TLS && len(v.Datagram) < least) {
			return false
		}
		if v.Valid {
			same(t, "the id", nonce[:8], v.RequestID)
			same(t, "the request", sealRequest(v.Key, v.Ticket, nonce, v.Gateway, join(v.Frame, v.Padding)), v.Datagram)
		}
		return true
	})
}

func TestResponseVectors(t *testing.T) {
	eachVector(t, "responses.json", func(t *testing.T, v vector) bool {
		frames, err := openResponse(v.Key, v.Gateway, v.Datagram)
		var joined []byte
		for _, f := range frames {
			joined = join(joined, f.encode())
		}
		same(t, "the frames", joined, v.Frame)
		return err == nil
	})
}

func TestAnnouncementVectors(t *testing.T) {
	n := vectorNetwork()
	eachVector(t, "announcements.json", func(t *testing.T, v vector) bool {
		set, err := n.readAnnouncement(must(readFrame(bytes.NewReader(v.Frame))).fields)
		if err == nil {
			same(t, "the hash", set.hash, v.SetHash)
		}
		return err == nil
	})
}

// crypto/hpke takes no ephemeral key, so the vector's onion and ours are both opened instead.
func TestOnionVectors(t *testing.T) {
	set := must(vectorNetwork().readAnnouncement(readVectors(t, "announcements.json")[0].Frame[3:]))
	eachVector(t, "onions.json", func(t *testing.T, v vector) bool {
		o := set.build(v.Secret, v.First, v.Payload)
		same(t, "the receive key", o.receiveKey, v.ReceiveKey)
		same(t, "the id", (&onion{bytes: v.Onion}).id(), v.OnionID)
		ours, theirs := o.bytes, []byte(v.Onion)
		for i, layer := range v.Layers {
			peel := func(x, replyKey []byte) []byte {
				key := must(hpke.DHKEM(ecdh.X25519()).NewPrivateKey(layer.PrivateKey))
				context := must(hpke.NewRecipient(x[:32], key, hpke.HKDFSHA256(), hpke.ChaCha20Poly1305(), layer.Info))
				same(t, "the reply key", must(context.Export("deaddrop reply", 32)), replyKey)
				return must(context.Open(nil, x[32:]))
			}
			same(t, "the info", set.info(i+1), layer.Info)
			ours, theirs = peel(ours, o.replyKeys[i]), peel(theirs, layer.ReplyKey)
			same(t, "the inside", theirs, layer.Inside)
		}
		same(t, "the core", ours, v.Core)
		return true
	})
}

func TestReplyVectors(t *testing.T) {
	eachVector(t, "replies.json", func(t *testing.T, v vector) bool {
		o := onion{receiveKey: v.ReceiveKey, replyKeys: [3][]byte{v.ReplyKeys[0], v.ReplyKeys[1], v.ReplyKeys[2]}}
		_, payload, err := o.openReply(v.Reply)
		same(t, "the payload", payload, v.Payload)
		if (err != nil) != (v.Result == "garbled") || (payload != nil) != (v.Result == "delivered") {
			t.Errorf("got %x and the error %v, want %s", payload, err, v.Result)
		}
		return err == nil
	})
}

func TestKnockVectors(t *testing.T) {
	set := must(vectorNetwork().readAnnouncement(readVectors(t, "announcements.json")[0].Frame[3:]))
	eachVector(t, "knocks.json", func(t *testing.T, v vector) bool {
		key, info := must(hpke.DHKEM(ecdh.X25519()).NewPrivateKey(v.Secret)), join([]byte("deaddrop knock"), set.networkID, u64(set.round))
		note, err := hpke.Open(key, hpke.HKDFSHA256(), hpke.ChaCha20Poly1305(), info, v.Box)
		if err == nil {
			same(t, "the note", note, v.Payload)
			same(t, "the core", join(hash([]byte("deaddrop board"), set.hash)[:16], v.Box), v.Core)
		}
		return err == nil
	})
}
