package web

// Someone who is not sure that a command worked runs it again. So a command sets Request.Once, and
// is refused if its effect is there already. The page needs no such check: it empties its fields.

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/harborline/deaddrop/internal/protocol/convo"
	"github.com/harborline/deaddrop/internal/protocol/plaintext"
	"github.com/harborline/deaddrop/messenger"
)

// repeatWindow is how long a delivered message that has no answer still counts as just sent.
const repeatWindow = 10 * time.Minute

var errSameName = errors.New("you already have a contact with that name, so no invitation was made; choose another name, or add --again")

func (a *api) send(r Request) (any, error) {
	if r.Once {
		a.once.Lock()
		defer a.once.Unlock()
		if number := repeated(a.as(r).Messages(r.id), hasText(r.Text), time.Now()); number > 0 {
			return nil, fmt.Errorf("you have already sent this text, as message %d; to send it a second time, add --again", number)
		}
	}

	number, err := a.as(r).Send(r.id, r.Text)
	if err == nil && r.Draft {
		a.drafts.markSent(draftKey{r.journalist, r.id}, r)
	}
	return map[string]uint64{"number": number}, err
}

func hasText(text string) func(messenger.Message) bool {
	text, _ = plaintext.Strip(text)
	return func(m messenger.Message) bool { return m.File == nil && m.Text == text }
}

// repeated returns the number of a message of ours that is the same, and is on its way or was just sent.
// It returns zero if there is none.
func repeated(messages []messenger.Message, same func(messenger.Message) bool, now time.Time) uint64 {
	for i, m := range slices.Backward(messages) {
		ended := m.State == messenger.Failed || m.State == messenger.Cancelled || m.MayBeMissing
		justSent := i == len(messages)-1 && now.Sub(m.At) < repeatWindow
		if m.Mine && !ended && (m.State != messenger.Delivered || justSent) && same(m) {
			return m.Number
		}
	}
	return 0
}

// invite answers a repeat with the invitation that is still open.
func (a *api) invite(r Request) (any, error) {
	if r.Once {
		a.once.Lock()
		defer a.once.Unlock()
		named := slices.DeleteFunc(a.as(r).Contacts(), func(c messenger.Contact) bool {
			return c.State == messenger.Expired || !slices.Equal(strings.Fields(c.Name), strings.Fields(convo.CleanName(r.Name)))
		})
		if len(named) == 1 && named[0].Invitation != "" {
			return named[0], nil
		} else if len(named) > 0 {
			return nil, errSameName
		}
	}
	return a.made(a.as(r).Invite(r.Name))
}
