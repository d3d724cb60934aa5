package released

import (
	"slices"
	"strings"
	"testing"

	"github.com/harborline/deaddrop/client"
	"github.com/harborline/deaddrop/internal/device/store"
	"github.com/harborline/deaddrop/internal/lab/effort"
	"github.com/harborline/deaddrop/internal/protocol/convo"
	nt "github.com/harborline/deaddrop/internal/protocol/netconf/netconftest"
	"github.com/harborline/deaddrop/internal/protocol/table"
)

func activeConversations(t *testing.T, backup []byte) map[convo.ID]*convo.Conversation {
	found := map[convo.ID]*convo.Conversation{}
	for name, data := range nt.Must(store.OpenBackup(store.Passphrase([]byte(passphrase)), backup)) {
		if !strings.HasPrefix(name, "contact/") {
			continue
		}
		if c := decode[struct{ Talk *convo.Conversation }](t, data).Talk; c != nil && c.State() == convo.Active {
			found[c.ID()] = c
		}
	}
	return found
}

func TestAReleasedConversationJoinsTheTable(t *testing.T) {
	effort.SkipUnlessFull(t)
	f := first.unpack(t)
	var source, desk *convo.Conversation
	atDesk := activeConversations(t, f.bytes("desk.backup"))
	for id, c := range activeConversations(t, f.bytes("source.backup")) {
		if atDesk[id] != nil {
			source, desk = c, atDesk[id]
		}
	}
	if source == nil {
		t.Fatal("the two stores share no conversation")
	}
	wantText := func(events convo.Events, text string) {
		t.Helper()
		if !slices.ContainsFunc(events.Arrived, func(it convo.Item) bool { return it.Text == text }) || events.Restored != 0 {
			t.Fatalf("got %+v, want %q", events, text)
		}
	}

	round := max(source.Erased(), desk.Erased()) + 100
	answer := nt.Must(desk.Say("Are you still there?"))
	desk.Prepare(round - 1)
	var cell table.Cell
	desk.Cell(convo.Build{Issue: round, Searched: round - 1}, &cell)
	wantText(source.HandleCell(round, table.Salt{}, &cell), "Are you still there?")

	check(t, source.StartPost(convo.Post{Item: nt.Must(source.Say("Yes."))}, round))
	var pieces []convo.PostPiece
	for range 5 {
		round++
		r := client.Result{Round: round, Outcome: client.Idle}
		if m := source.ComposePost(round); m != nil {
			r = client.Result{Round: round, Outcome: client.Posted, Talked: true}
			pieces = append(pieces, desk.FindPieces(convo.NewTipBoard(round, []client.BoxContent{*m.Knock.Content}))...)
		}
		source.HandleResult(r)
	}
	events := desk.HandlePost(pieces, round, convo.Offers{})
	if wantText(events, "Yes."); !slices.Contains(events.Delivered, answer) {
		t.Errorf("the post delivers %v, want %d", events.Delivered, answer)
	}
}
