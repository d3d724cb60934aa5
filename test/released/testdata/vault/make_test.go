// This made 358ee502-vault.tar.zst. It runs among that release's own tests, on their network and fake clock:
//
//	git worktree add /tmp/released 358ee502
//	cp test/released/testdata/vault/make_test.go /tmp/released/messenger
//	mkdir /tmp/new && STORAGE=/tmp/new go -C /tmp/released test ./messenger -run TestMakeAReadersStorage
//	(cd /tmp/new && tar -c --owner 0 --group 0 --numeric-owner -- *) | zstd -19 >358ee502-vault.tar.zst
//
// Do not make the archive again to get a test to pass: it stands for files that users already have.
package messenger

import (
	"os"
	"path/filepath"
	"testing"
	"time"
)

func TestMakeAReadersStorage(t *testing.T) {
	const words = "cafe\u0301 \ufb01nch harbor lantern"
	write := func(name string, data []byte) {
		check(os.WriteFile(filepath.Join(os.Getenv("STORAGE"), name), data, 0o600))
	}

	withPhone(t, func(p *phone) {
		visit := func() {
			p.kill()
			p.rounds(issueRounds + 4)
			p.visit()
			p.until("a read", func() bool { return p.reader.Status().Reads > 0 })
		}
		unlock := func() {
			p.Vault = must(CreateVault(p.reader.Handover(), words))
			p.reader.Attach(p.Vault)
		}

		unlock()
		p.tip("The accounts were altered.", true)
		p.untilSaved("The accounts were altered. (posted)")
		source := p.accept("The accounts were altered.")
		must(p.desk.Send(source, "Which year?"))
		visit()
		unlock()
		p.untilSaved("The accounts were altered. (delivered)", "Which year? (received)")

		// The second answer is read while the vault is locked, and so is only in the record "issue".
		p.kill()
		must(p.desk.Send(source, "This answer has waited."))
		p.visit()
		unlock()
		p.tip("2026, en el año pasado. 港", false)
		p.rounds(3)
		p.until("it is saved", func() bool { return p.view().Saved })
		for range 4 {
			visit()
			p.Vault = must(OpenVault(p.reader.Handover(), words))
			if len(p.shown()) == 4 {
				break
			}
			p.reader.Attach(p.Vault) // it is the other conversation's turn
			p.rounds(3)
		}
		if len(p.shown()) != 4 {
			t.Fatalf("it shows %q", p.shown())
		}
		write("view.json", p.View())
		p.kill()

		for name, data := range p.profile.copy() {
			write(name, data)
		}
		write("network.toml", p.Net.Text())
		write("stopped.txt", []byte(time.Now().UTC().Format(time.RFC3339)+"\n"))
	})
}
