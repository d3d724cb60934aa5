package messenger

import "testing"

func TestAPassphraseIsNotChangedToItself(t *testing.T) {
	withFixtureOver(t, false, func(b fixture) {
		same := []byte(SuggestPassphrase())
		b.want(b.create(Options{}).ChangePassphrase(same, same), errSamePassphrase)
	})
}
