//go:build cluster

package released

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	nt "github.com/harborline/deaddrop/internal/protocol/netconf/netconftest"
	"github.com/harborline/deaddrop/messenger"
)

// The steps are those of CHANGELOG.md. The archive was made at the point where all the released programs have stopped.
func TestAnUpgradeLosesNothing(t *testing.T) {
	programs := buildWithSettableClock(t)

	forEachRelease(t, func(t *testing.T, r release) {
		t.Run("ten minutes later", func(t *testing.T) {
			n := startNetwork(t, r.unpack(t, ""), programs, 10*time.Minute)
			n.everyOperator("status")
			n.everyOperator("operator", "renew")
			n.wantBoards()
			n.wantUnclaimedReplies()
			if r != first {
				n.wantWaitingAnswer()
			}
			n.wantTipsAndMessages(r)
			if r.hasFiles() {
				n.wantHalfSentFile()
			}
		})

		// Only the commit records say which workers have a board. The oldest are those of the replaced ledger.
		t.Run("without the gateways' copies of boards", func(t *testing.T) {
			f := r.unpack(t, "")
			for _, file := range nt.Must(filepath.Glob(f.path("p1/gateway?/data/*"))) {
				check(t, os.Remove(file))
			}
			n := startNetwork(t, f, programs, 10*time.Minute)
			n.everyOperator("status")
			n.wantBoards()
		})

		t.Run("after every certificate has expired", func(t *testing.T) {
			n := startNetwork(t, r.unpack(t, ""), programs, 30*24*time.Hour)
			n.everyOperator("operator", "renew")
			n.everyOperator("status")
			n.wantLinesToTalk()
		})
	})
}

// Position 3 replaces its signing key, and no edition follows. Its servers go on signing with the old key, as a thief could.
func TestAWithdrawnSigningKeyLapsesWithoutAnEdition(t *testing.T) {
	const day = 24 * time.Hour
	programs := buildWithSettableClock(t)
	f := fourth.unpack(t, "")

	t.Run("on the day", func(t *testing.T) {
		n := startNetwork(t, f, programs, 10*day)
		n.everyOperator("operator", "renew")
		n.until("rekey", func([]byte) bool { return true }, "deaddrop-server", "operator", "rekey", "--dir", "office3")
		n.everyOperator("operator", "renew")
		n.wantLinesToTalk()
	})

	t.Run("eight days later", func(t *testing.T) {
		n := startNetwork(t, f, programs, 18*day)
		n.everyOperator("operator", "renew")
		n.everyOperator("status")
		for office, due := range map[string]bool{"office1": false, "office2": false, "office3": true} {
			n.await(func() error {
				cmd := n.command("deaddrop-server", "status")
				cmd.Dir = n.path(office)
				if output, err := cmd.CombinedOutput(); err != nil || bytes.Contains(output, []byte("due for renewal: replica0")) != due {
					return fmt.Errorf("status in %s: %v\n%s", office, err, output)
				}
				return nil
			})
		}
		n.startMessengers("source")
		n.await(func() error {
			status, _ := n.command("deaddrop", "status", "--store", "source", "--json").Output()
			if !bytes.Contains(status, []byte("confirmation of its signing key has not arrived")) || !bytes.Contains(status, []byte(`"connected"`)) {
				return fmt.Errorf("the messenger says %s", status)
			}
			if !strings.Contains(n.text("p1/gateway0.log"), "the signing key of position 3 has no lease") {
				return errors.New("the gateway does not name the position")
			}
			return nil
		})
	})
}

// wantLinesToTalk needs leases, if the network is over a week old.
func (n *network) wantLinesToTalk() {
	dir := n.t.TempDir()
	n.start("talk.log", "lines", "claim", "office1/network.toml", dir)
	n.await(func() error {
		if !strings.Contains(n.text("talk.log"), "from left in round") {
			return errors.New("no line got a message")
		}
		return nil
	})
}

func (n *network) wantBoards() {
	same := func(output []byte) bool { return string(output) == string(n.bytes("boards.txt")) }
	n.until("the boards that the released gateways served", same, "boards", "office1/network.toml", n.text("unclaimed-round.txt"))
}

func (n *network) wantUnclaimedReplies() {
	n.start("lines.log", "lines", "claim", "office1/network.toml", "lines")
	for _, sender := range []string{"left", "right"} {
		payload := "from " + sender + " in round " + n.text("unclaimed-round.txt")
		n.await(func() error {
			if !slices.Contains(strings.Split(n.text("lines.log"), "\n"), payload) {
				return fmt.Errorf("no line got %q", payload)
			}
			return nil
		})
	}
}

func (n *network) startMessengers(stores ...string) {
	for _, store := range stores {
		n.start(store+".log", "deaddrop", "chat", "--store", store)
		n.await(func() error {
			if !strings.Contains(n.text(store+".log"), "http://") {
				return fmt.Errorf("the %s has not started", store)
			}
			return nil
		})
	}
}

// wantWaitingAnswer must come before the desk starts, so that only the table servers' disks have the answer.
func (n *network) wantWaitingAnswer() {
	n.startMessengers("reader")
	n.until("the answer that the released table servers stored", func(output []byte) bool {
		return slices.Equal(decode[inbox](n.t, output).texts(messenger.Received), []string{"This answer has waited."})
	}, "deaddrop", "inbox", "--store", "reader", "--json")
}

func (n *network) wantTipsAndMessages(r release) {
	n.startMessengers("desk", "source")

	want := []string{
		"The accounts were altered.", "2026, en el año pasado. 港", "This one lasts a week.",
		"Nobody has read this tip yet.", "This tip was half posted.", n.text("long.txt"),
	}
	if r != first {
		want = append(want, "I hold no line.")
	}
	slices.Sort(want)
	n.until("the desk to show each text once", func(output []byte) bool {
		return slices.Equal(decode[inbox](n.t, output).texts(messenger.Received), want)
	}, "deaddrop", "inbox", "--store", "desk", "--json")
	n.until("the source to learn of the delivery", func(output []byte) bool {
		return slices.Contains(decode[inbox](n.t, output).texts(messenger.Delivered), n.text("long.txt"))
	}, "deaddrop", "inbox", "--store", "source", "--json")
}

func (n *network) wantHalfSentFile() {
	n.startMessengers("unlisted", "filer")
	n.until("the rest of the file", func([]byte) bool {
		return bytes.Equal(n.bytes("saved.bin"), n.bytes("half.bin"))
	}, "deaddrop", "save", "--store", "unlisted", "Filer", "3", "saved.bin")
}

// texts returns those of the messages in a state, sorted.
func (in inbox) texts(state messenger.MessageState) (texts []string) {
	for _, c := range in.Contacts {
		for _, m := range c.Messages {
			if m.State == state {
				texts = append(texts, m.Text)
			}
		}
	}
	slices.Sort(texts)
	return texts
}
