package rpc

import (
	"context"
	"errors"
	"testing"

	"github.com/harborline/deaddrop/internal/protocol/netconf"
)

func TestAShortcutSkipsNoCheck(t *testing.T) {
	self, c := netconf.ID{Position: 1, Role: netconf.Worker}, NewClient(nil)
	m := NewMux(1)
	echo := func(_ context.Context, req Request) ([]byte, error) { return req.Body, nil }
	m.Handle("/ours", 4, echo, Group{1, netconf.Worker})
	m.Handle("/theirs", 4, echo, Group{2, netconf.Worker})
	c.Shortcut(self, m)

	if got, err := c.Do(t.Context(), Call{To: self, Path: "/ours", Body: []byte("hi"), Limit: 2}); err != nil || string(got) != "hi" {
		t.Errorf("got %q, %v", got, err)
	}
	for name, call := range map[string]Call{
		"another group's endpoint": {Path: "/theirs"},
		"a long request":           {Path: "/ours", Body: []byte("hello"), Limit: 5},
		"a long answer":            {Path: "/ours", Body: []byte("hi"), Limit: 1},
		"a rejected answer":        {Path: "/ours", Check: func([]byte) error { return errors.New("no") }},
	} {
		call.To = self
		if _, err := c.Do(t.Context(), call); err == nil {
			t.Errorf("%s passed", name)
		}
	}
}
