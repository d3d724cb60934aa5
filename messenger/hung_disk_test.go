package messenger

import (
	"strings"
	"testing"
	"time"
)

func TestAHungDiskIsReported(t *testing.T) {
	withFixture(t, func(b fixture) {
		alice := b.create(Options{})
		id, err := alice.Invite("Bob")
		check(err)
		warned := func() bool { return strings.Contains(strings.Join(alice.Status().Warnings, ""), "has not finished") }

		back := make(chan struct{})
		alice.disk.set(func(int64) error {
			<-back
			return nil
		})
		sent := make(chan error)
		go func() { sent <- errorOf(alice.Send(id, "hello")) }()
		time.Sleep(50 * time.Second) // less than a command waits
		if !warned() {
			b.Error("a message is being saved, and nothing shows it")
		}

		close(back)
		if check(<-sent); warned() || len(alice.Messages(id)) != 1 {
			b.Errorf("afterwards the warnings are %q", alice.Status().Warnings)
		}
	})
}
