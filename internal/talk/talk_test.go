package talk

import (
	"encoding/json"
	"fmt"
	"slices"
	"strings"
	"testing"

	"pgregory.net/rapid"

	"github.com/harborline/deaddrop/client"
)

type side struct {
	*Conversation
	said, shown []string
	delivered   int
	late        []client.Result // not yet reported
}

func (s *side) catchUp() {
	for _, r := range s.late {
		lines, n := s.Hear(r)
		s.shown, s.delivered = append(s.shown, lines...), s.delivered+n
	}
	s.late = nil
}

func exchange(round uint64, sides [2]*side, arrives [2]bool) {
	sent := [2]*client.Message{sides[0].Compose(round), sides[1].Compose(round)}
	for i, s := range sides {
		r := client.Result{Round: round, Outcome: client.Aborted}
		if arrives[i] {
			r.Outcome, r.Payload = client.Delivered, sent[1-i].Payload
		}
		s.late = append(s.late, r)
	}
}

func TestLinesAreShownOnceAndInOrder(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		sides := [2]*side{{Conversation: New()}, {Conversation: new(Conversation)}}
		var round uint64
		who := rapid.SampledFrom(sides[:])
		t.Repeat(map[string]func(*rapid.T){
			"say": func(t *rapid.T) {
				s := who.Draw(t, "who")
				line := fmt.Sprint(len(s.said), strings.Repeat("é", rapid.IntRange(0, 100).Draw(t, "length")))
				if s.Say(line) == nil {
					s.said = append(s.said, line)
				}
			},
			"round": func(t *rapid.T) {
				round++
				exchange(round, sides, [2]bool{rapid.Bool().Draw(t, "a"), rapid.Bool().Draw(t, "b")})
			},
			"report": func(t *rapid.T) { who.Draw(t, "who").catchUp() },
			"report twice": func(t *rapid.T) {
				s := who.Draw(t, "who")
				s.late = append(s.late, s.late...)
				s.catchUp()
			},
			"restart": func(t *rapid.T) {
				s := who.Draw(t, "who")
				stored, _ := json.Marshal(s.Conversation)
				s.Conversation = new(Conversation)
				if err := json.Unmarshal(stored, s.Conversation); err != nil {
					t.Fatal(err)
				}
			},
			"": func(t *rapid.T) {
				if sides[0].delivered > len(sides[1].shown) || sides[1].delivered > len(sides[0].shown) {
					t.Fatal("a line was called delivered before it was shown")
				}
			},
		})
		for range 4 + max(len(sides[0].Outbox), len(sides[1].Outbox))/pieceSize*2 {
			round++
			exchange(round, sides, [2]bool{true, true})
			sides[0].catchUp()
			sides[1].catchUp()
		}
		for i, s := range sides {
			if !slices.Equal(s.said, sides[1-i].shown) || s.delivered != len(s.said) {
				t.Fatalf("said %q, %d delivered, shown %q", s.said, s.delivered, sides[1-i].shown)
			}
		}
	})
}

func TestOnePieceARound(t *testing.T) {
	sides := [2]*side{{Conversation: New()}, {Conversation: new(Conversation)}}
	sides[0].Say(strings.Repeat("x", 280))
	for round := range uint64(4) {
		exchange(round+1, sides, [2]bool{true, true})
		sides[0].catchUp()
		sides[1].catchUp()
	}
	if len(sides[1].shown) != 1 {
		t.Fatal("280 bytes took over 4 rounds")
	}
}

func TestHostilePayloads(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		c := New()
		c.Say(strings.Repeat("x", 200))
		for round := range uint64(20) {
			c.Compose(round)
			r := client.Result{Round: round, Outcome: client.Delivered}
			copy(r.Payload[:], rapid.SliceOfN(rapid.Byte(), 80, 80).Draw(t, "payload"))
			if rapid.Bool().Draw(t, "plausible") {
				clear(r.Payload[0:3])
				clear(r.Payload[4:7])
			}
			c.Hear(r)
		}
	})
}

func TestAnEndlessLineIsCut(t *testing.T) {
	sides := [2]*side{{Conversation: New()}, {Conversation: new(Conversation)}}
	sides[0].Outbox = []byte(strings.Repeat("x", 2*MaxLine))
	for round := range uint64(200) {
		exchange(round, sides, [2]bool{true, true})
		sides[0].catchUp()
		sides[1].catchUp()
	}
	if got := len(sides[1].Partial); got != MaxLine {
		t.Fatalf("holding %d bytes", got)
	}
}

func TestPrintable(t *testing.T) {
	got := printable([]byte("a\x1b[2J\r\b\x07\x7f\u009b\u202e\u2028b\tc\x9b 👩\u200d💻é"))
	if want := "a[2Jb c\uFFFD 👩\u200d💻é"; got != want {
		t.Fatalf("got %q, want %q", got, want)
	}
}

func TestInvitation(t *testing.T) {
	host, network := New(), [32]byte{1}
	text := host.Invitation(network)
	guest, err := Join(" "+strings.ToUpper(text)+"\n", network)
	if err != nil || guest.Secret != host.Secret || guest.First == host.First {
		t.Fatalf("joining: %v", err)
	}
	for _, bad := range []string{"", "!", text[1:], text + "a", text[8:16] + text[:8] + text[16:], host.Invitation([32]byte{2})} {
		if _, err := Join(bad, network); err == nil {
			t.Errorf("joined %q", bad)
		}
	}
}
