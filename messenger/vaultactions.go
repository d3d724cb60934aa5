package messenger

import (
	"cmp"
	"errors"

	"github.com/harborline/deaddrop/internal/device/contact"
	"github.com/harborline/deaddrop/internal/device/history"
	"github.com/harborline/deaddrop/internal/device/records"
	"github.com/harborline/deaddrop/internal/device/vault"
)

// A VaultView is a vault at one moment.
type VaultView struct {
	// Saved says that all of this would survive a crash. Until then, ask the user to stay.
	Saved bool `json:"saved"`
	// Closed says that the vault must be opened again, and Warnings says why.
	Closed   bool     `json:"closed,omitempty"`
	Warnings []string `json:"warnings,omitempty"`
	// Crowd is as in Status. Show it before the user sends, with a warning if it is small.
	Crowd         Crowd               `json:"crowd,omitzero"`
	KnocksUsed    int                 `json:"knocksUsed"`
	FreeBytes     int                 `json:"freeBytes"`
	Conversations []VaultConversation `json:"conversations"`
}

// A VaultConversation is a contact with its messages.
type VaultConversation struct {
	Contact
	Messages []Message `json:"messages"`
	// AwaitsTurn says that several conversations take turns at the reads, and that the last read was not this one's.
	// So its desk may have confirmed or answered it although nothing here shows that.
	AwaitsTurn bool `json:"awaitsTurn,omitempty"`
}

// View returns the JSON of a VaultView. That can change with each Exchange, and each of the user's actions.
func (v *Vault) View() []byte {
	v.mu.Lock()
	defer v.mu.Unlock()
	view := VaultView{Saved: v.current == nil, Conversations: []VaultConversation{}}
	if v.ended != nil {
		view.Closed = true
		view.Warnings = []string{v.ended.Error()}
		return records.Encode(view)
	}

	status := v.m.Status()
	view.Crowd = status.Crowd
	view.KnocksUsed = status.KnocksUsed
	view.FreeBytes = v.records.free()
	waiting := v.awaitingTurns()
	for _, c := range v.m.Contacts() {
		view.Conversations = append(view.Conversations, VaultConversation{c, v.m.Messages(c.ID), waiting[c.ID]})
	}
	return records.Encode(view)
}

// change runs one of the user's actions.
func (v *Vault) change(action func() error) error {
	v.mu.Lock()
	defer v.mu.Unlock()
	if v.ended != nil {
		return v.ended
	}
	err := action()
	if err == nil {
		v.changed()
	}
	if errors.Is(err, ErrVaultFull) {
		return ErrVaultFull // without the advice about disks
	}
	return err
}

// send is change for an action that needs room, and the line for a conversation.
func (v *Vault) send(id string, action func() error) error {
	return v.change(func() error {
		if v.records.free() == 0 {
			return ErrVaultFull
		}
		if !v.line.free() && v.line.contact().ID() != ID(id) {
			return ErrVaultBusy
		}
		return action()
	})
}

func kindOfTip(brief bool) tipKind {
	if brief {
		return briefTip
	}
	return ordinaryTip
}

// TipCost returns the JSON of what Messenger.TipCost or BriefTipCost does. Show it before calling Tip.
func (v *Vault) TipCost(text string, brief bool) ([]byte, error) {
	cost, err := v.m.costOfTip(kindOfTip(brief), text)
	if err != nil {
		return nil, err
	}
	return records.Encode(cost), nil
}

// Tip begins a conversation with a listed desk, as KnockOnce or KnockWithBriefTip does, and returns its ID.
func (v *Vault) Tip(card, text string, brief bool) (string, error) {
	if _, err := v.TipCost(text, brief); err != nil { // or an empty text would be taken for a bare knock
		return "", err
	}
	desk, err := v.m.Inspect(card)
	if err != nil {
		return "", err
	}

	var id ID
	err = v.send("", func() (err error) {
		if !v.m.listed(desk.Fingerprint) || !vault.Offers(v.desks, desk.Fingerprint) {
			return ErrNotListed
		}
		id, err = v.m.knockOnce(kindOfTip(brief), "", card, text)
		if err == nil && v.records.free() == 0 { // no answer would fit, and nothing has been sent
			return cmp.Or(v.m.Remove(id), ErrVaultFull)
		}
		return err
	})
	if err != nil {
		return "", err
	}
	return string(id), nil
}

func (v *Vault) postCost(id string, number int, text string) (PostCost, error) {
	if text != "" {
		return v.m.PostCostOf(ID(id), text)
	}
	return v.m.PostCost(ID(id), uint64(number))
}

// PostCost returns the JSON of a PostCost. Show it before calling Post with the same arguments.
func (v *Vault) PostCost(id string, number int, text string) ([]byte, error) {
	cost, err := v.postCost(id, number, text)
	if err != nil {
		return nil, err
	}
	return records.Encode(cost), nil
}

// Post writes a text to the desk, as Messenger.Post does. Without a text it posts the queued message that has the
// number, or with the number zero only confirms the answers. It fails if that could take more than mostKnocks.
func (v *Vault) Post(id string, number int, text string, mostKnocks int) error {
	return v.send(id, func() error {
		cost, err := v.postCost(id, number, text)
		if err != nil {
			return err
		}
		if cost.MostKnocks > mostKnocks {
			return ErrCostChanged
		}
		if text == "" {
			return v.m.Post(ID(id), uint64(number), cost)
		}

		queued, err := v.queue(ID(id), text)
		if err != nil {
			return err
		}
		v.changed() // if the post fails, the text stays queued, and can be posted by its number
		return v.m.Post(ID(id), queued, cost)
	})
}

// queue is Send, but leaves the conversation parked.
func (v *Vault) queue(id ID, text string) (number uint64, err error) {
	if v.m.passphrases.occurIn(text) {
		return 0, ErrHasPassphrase
	}
	clean, packed, err := v.m.prepare(text)
	if err != nil {
		return 0, err
	}
	err = v.m.with(id, func(c *contact.Contact) (err error) {
		number, err = c.Send(history.Entry{Text: clean, Stripped: Stripped(text)}, packed)
		return err
	})
	return number, err
}

// KnockAgain is Messenger.KnockAgain.
func (v *Vault) KnockAgain(id string) error {
	return v.send(id, func() error { return v.m.KnockAgain(ID(id)) })
}

// MarkRead is Messenger.MarkRead.
func (v *Vault) MarkRead(id string) error {
	if c, err := v.m.Contact(ID(id)); err != nil || c.Unread == 0 {
		return err
	}
	return v.change(func() error { return v.m.MarkRead(ID(id)) })
}

// Remove is Messenger.Remove. Once that is saved, nothing in the reader's storage has the conversation's locator or ID.
func (v *Vault) Remove(id string) error {
	return v.change(func() error {
		if err := v.m.Remove(ID(id)); err != nil {
			return err
		}
		v.applyRead() // an answer that had no room may now fit, and the stored read is about to be erased
		return v.replaceReadKey()
	})
}
