package messenger

import "cmp"

// vaultDraftsRecord holds what the user has typed and not sent.
const vaultDraftsRecord = "drafts"

// KeepDrafts replaces the text that Drafts returns, which is the app's own encoding of what its user has yet to send.
// It is saved like any other change, and never sent. If it does not fit, the earlier text stays.
func (v *Vault) KeepDrafts(text string) error {
	return v.change(func() error {
		earlier := v.records.Get(vaultDraftsRecord)
		if err := v.records.PutPadded(vaultDraftsRecord, []byte(text), 0); err != nil {
			return err
		}
		if v.records.free() == 0 && len(text) > len(earlier) { // the room for answers is not the user's
			return cmp.Or(v.records.PutPadded(vaultDraftsRecord, earlier, 0), ErrVaultFull)
		}
		return nil
	})
}

// Drafts returns what KeepDrafts was last given, or nothing.
func (v *Vault) Drafts() string { return string(v.records.Get(vaultDraftsRecord)) }
