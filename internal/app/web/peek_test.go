//go:build cluster

package web

import (
	"testing"
	"time"

	"github.com/harborline/deaddrop/messenger"
)

func TestOnlyPeekingLeavesAFilesLifetimeUnstarted(t *testing.T) {
	_, network := runningNetwork(t)
	open := func() caller {
		return caller{t, serve(t, Config{Network: network, Passphrase: []byte(passphrase)}).URL()}
	}
	reader, sender := open(), open()
	var from, to messenger.Contact
	reader.post("invite", Request{Name: "Maya"}, &from)
	sender.post("join", Request{Invitation: from.Invitation}, &to)
	sender.post("contacts/"+string(to.ID)+"/expiry", Request{Seconds: 3600}, nil)
	sender.post("contacts/"+string(to.ID)+"/sendfile", Request{Name: "a.txt", Type: "text/plain", Data: []byte("a")}, nil)
	if !edgeWithin(5*time.Minute, func() bool { return len(reader.state(from.ID).Messages) == 1 }) {
		t.Fatal("the file never arrived")
	}

	for _, verb := range []string{"peek", "file"} {
		reader.post("contacts/"+string(from.ID)+"/"+verb, Request{Number: 1}, nil)
		if expires := reader.state(from.ID).Messages[0].Expires; expires.IsZero() != (verb == "peek") {
			t.Errorf("after %s, the file expires at %v", verb, expires)
		}
	}
}
