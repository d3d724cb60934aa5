package messenger

// A reader reads the row that its stored state points to, and seals what it finds for the vault. This file takes
// those reads, and points the state to each conversation in turn.

import (
	"runtime"
	"slices"

	"github.com/harborline/deaddrop/internal/device/contact"
	"github.com/harborline/deaddrop/internal/device/records"
	"github.com/harborline/deaddrop/internal/device/store"
	"github.com/harborline/deaddrop/internal/device/vault"
	"github.com/harborline/deaddrop/internal/protocol/convo"
	"github.com/harborline/deaddrop/internal/protocol/netconf"
	"github.com/harborline/deaddrop/internal/protocol/table"
)

const readKeyRecord = "read key" // holds a vault.ReadKey

// loadReadKey gives a vault its first key for reads, unless it has one.
//
// 358ee502 derived that key from the passphrase and the salt, and the stored read may be sealed to it, even
// if this vault is new and replaces another. Only a new salt erases such a key.
func (v *Vault) loadReadKey(secret store.Secret) error {
	if key := v.records.Get(readKeyRecord); len(key) == len(vault.ReadKey{}) {
		v.readKeys = []vault.ReadKey{vault.ReadKey(key)}
		return nil
	}
	v.readKeys = []vault.ReadKey{v.key.DerivedReadKey()}

	runtime.GC() // so that Argon2id uses the same memory again
	salt := vault.NewSalt()
	v.key = vault.NewKey(salt, secret(salt, store.Normalised))
	return v.replaceReadKey()
}

// replaceReadKey erases the stored read, whose locator names a conversation. The reader cannot be asked
// to, since that write would show a vault's use.
func (v *Vault) replaceReadKey() error {
	key := vault.NewReadKey()
	if err := v.records.PutPadded(readKeyRecord, key[:], 0); err != nil {
		return err
	}
	v.readKeys = append(v.readKeys, key)
	return nil
}

// openRead takes a read that this opening has not seen.
func (v *Vault) openRead(sealed []byte) {
	v.sealedRead = sealed
	for _, key := range v.readKeys {
		if r := key.Open(sealed); r != nil {
			v.lastRead = *r
			v.noteServed()
			v.applyRead()
		}
	}
}

// noteServed stores which blocks the last read found, since the read itself may be erased.
func (v *Vault) noteServed() {
	var heads []table.Head
	for _, desk := range v.lastRead.Served {
		if desk != (table.Desk{}) {
			heads = append(heads, table.Head{Desk: desk})
		}
	}
	state := &reads{Served: fingerprints(heads)}
	v.m.reads.Store(state)
	v.records.PutPadded(readsRecord, records.Encode(state), 0) // if the vault is full, the next read says it again
}

// applyRead hands the last read to its conversation, which is harmless if that has been done before.
func (v *Vault) applyRead() {
	r := &v.lastRead
	for _, c := range v.m.readers() {
		if !v.wasRead(c) || r.Desk == (table.Desk{}) {
			continue
		}
		before := c.Now().Talk.Row().Issue
		c.HandleCell(table.Head{Desk: r.Desk, Issue: r.Issue, Salt: r.Salt}, &r.Cell) // if this fails, the contact says so
		if c.Now().Talk.Row().Issue != before {
			v.changed()
		}
	}
}

// wasRead reports whether the last read was a conversation's turn. One that found no block counts, or a desk that is
// off, or a position that withholds its block, would get every turn. One of another desk's block does not: an edition
// that lists a desk can make the stored pointer select it.
func (v *Vault) wasRead(c *contact.Contact) bool {
	r := &v.lastRead
	return locatorOf(c) == r.Locator && (r.Desk == table.Desk{} || convo.Fingerprint(r.Desk[:]) == c.Now().Fingerprint)
}

func locatorOf(c *contact.Contact) table.Locator { return table.LocatorOf([]byte(c.Now().Talk.ID())) }

// aim decides what the reader reads next. The turn is stored nowhere but in the pointer, so until
// a new one is stored, the vault is not saved.
func (v *Vault) aim() {
	if next := v.nextPointer(); next != v.pointer {
		v.pointer = next
		v.changed()
	}
}

// nextPointer stays with a conversation until that has been read, and then moves on to the next.
func (v *Vault) nextPointer() vault.Pointer {
	turns := v.m.readers()
	first := slices.IndexFunc(turns, func(c *contact.Contact) bool { return locatorOf(c) == v.pointer.Locator() })
	if first < 0 || v.wasRead(turns[first]) {
		first++
	}

	key := v.readKeys[len(v.readKeys)-1]
	listed := vault.Choices(v.m.net.Configuration(), v.m.clock.Round(), v.desks)
	for _, c := range slices.Concat(turns[first:], turns[:first]) {
		desk := slices.IndexFunc(listed, func(d netconf.Desk) bool { return convo.Fingerprint(d.Key) == c.Now().Fingerprint })
		if desk >= 0 {
			return v.key.PointTo(listed, desk, locatorOf(c), key)
		}
	}
	return v.key.PointNowhere(key)
}

// awaitingTurns has the conversations that VaultConversation.AwaitsTurn describes.
func (v *Vault) awaitingTurns() map[ID]bool {
	waiting := map[ID]bool{}
	turns := v.m.readers()
	for _, c := range turns {
		waiting[c.ID()] = len(turns) > 1 && !v.wasRead(c)
	}
	return waiting
}
