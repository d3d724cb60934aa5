package messenger

import (
	"crypto/rand"
	"errors"
	"testing"
)

func TestAVaultKeepsDraftsAndNotInTheRoomForAnswers(t *testing.T) {
	withPhone(t, func(p *phone) {
		p.unlock(true)
		p.untilSaved()
		check(p.KeepDrafts("I work for"))
		if p.view().Saved {
			p.Error("a draft is called saved before it is stored")
		}
		p.untilSaved()

		tooLong := make([]byte, p.view().FreeBytes+1000)
		rand.Read(tooLong)
		if err := p.KeepDrafts(string(tooLong)); !errors.Is(err, ErrVaultFull) {
			p.Error("a draft that leaves no room for answers:", err)
		}
		p.untilSaved()
		p.comeBack()
		if got := p.Drafts(); got != "I work for" {
			p.Errorf("the next visit has the draft %.30q", got)
		}
	})
}
