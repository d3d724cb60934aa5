//go:build cluster && linux

package site

import (
	"encoding/base64"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/harborline/deaddrop/internal/lab/cluster"
	"github.com/harborline/deaddrop/internal/protocol/netconf"
	"github.com/harborline/deaddrop/messenger"
)

func (p *tab) knockAgain() {
	p.t.Helper()
	p.press("Knock again…")
	p.sees("#purpose", "posts your tip once more")
	p.until("(e => e && (e.click(), true))(" + shown("#agree", "Knock again") + ")")
}

func TestAFailedOrDeclinedTipIsSentAgain(t *testing.T) {
	n := newNewsroom(t, 2*time.Second, shortIssues)
	n.start()
	h := n.serve()
	p := n.visitor(h.URL).start().open(h.URL)
	p.sees("#part", "in the crowd for")
	p.createVault()
	p.writeBriefTip(tip)

	workers := slices.DeleteFunc(n.nodes.Position(2), func(node *cluster.Node) bool { return node.ID.Role != netconf.Worker })
	for _, worker := range workers {
		worker.Kill()
	}
	p.press("Send")
	p.sees(".mine .meta", "Not posted in full")
	p.sees(".stage", "Nothing more is sent until you knock again")
	for _, worker := range workers {
		must(t, worker.Start())
	}
	posted := func() bool { return n.shows(tip)() && p.holds(shown(".stage", "Your tip is posted")) }
	p.knockAgain()
	p.persistUntil("the tip", posted)

	must(t, n.desk.DeclineAll())
	p.knockAgain()
	p.persistUntil("the declined tip", posted)

	n.reply(tip, answer)
	p.sees(".theirs .text", "")
	noise := make([]byte, messenger.MaxMessage*3/4-3)
	rand.NewChaCha8([32]byte{}).Read(noise)
	p.fill("article textarea", base64.StdEncoding.EncodeToString(noise))
	p.until("(e => e && (e.click(), true))(" + shown("[value=post]", "") + ")")
	p.sees("article .error", "nothing was sent")
	if refusal := p.eval(shown("article .error", "") + ".textContent"); strings.Contains(refusal, "line") {
		t.Errorf("the site has no lines, and says %q", refusal)
	}
}
