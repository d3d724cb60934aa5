package released

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"os"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/harborline/deaddrop/internal/device/store"
	"github.com/harborline/deaddrop/internal/device/vault"
	nt "github.com/harborline/deaddrop/internal/protocol/netconf/netconftest"
	"github.com/harborline/deaddrop/messenger"
	"github.com/harborline/deaddrop/reader"
)

// usedVault is a reader's storage, which testdata/vault/make_test.go made. It has two conversations, and an answer
// that was read while the vault was locked. view.json is what that release showed on unlocking.
const usedVault release = "358ee502-vault"

// A readerFolder is a reader.Storage.
type readerFolder struct{ folder }

func (f readerFolder) Load(name string) ([]byte, error) {
	data, err := os.ReadFile(f.path(name))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	return data, err
}

func (f readerFolder) Save(name string, data []byte) error {
	return os.WriteFile(f.path(name), data, 0o600)
}

type noNetwork struct{}

func (noNetwork) DialContext(context.Context, string, string) (net.Conn, error) {
	return nil, errors.New("the network is unreachable")
}

// visit opens the vault and stays until it is saved. It returns the last view.
func (f readerFolder) visit(t *testing.T) []byte {
	r := nt.Must(reader.New(&reader.Config{Network: f.bytes("network.toml"), Storage: f, Dialer: noNetwork{}}))
	var running sync.WaitGroup
	running.Go(func() { r.Run() })
	defer running.Wait()
	defer r.Stop()

	v, err := messenger.OpenVault(r.Handover(), passphrase)
	check(t, err)
	defer v.Close()
	r.Attach(v)

	time.Sleep(2 * r.Network().Period())
	if !parseView(t, v.View()).Saved {
		t.Error("it is not saved")
	}
	return v.View()
}

func parseView(t *testing.T, data []byte) (view messenger.VaultView) {
	check(t, json.Unmarshal(data, &view))
	return view
}

// contentsOf lists what a view has of the user's data.
func contentsOf(t *testing.T, data []byte) []string {
	view := parseView(t, data)
	list := []string{fmt.Sprint(view.KnocksUsed, " knocks")}
	for _, c := range view.Conversations {
		list = append(list, fmt.Sprintln(c.ID, c.Name, c.State, c.Fingerprint, c.SafetyNumber, c.Unread, c.Parked))
		for _, m := range c.Messages {
			list = append(list, fmt.Sprintln(m.Number, m.Mine, m.Text, m.State))
		}
	}
	return list
}

func TestAReleasedVaultOpensWhole(t *testing.T) {
	f := readerFolder{usedVault.unpack(t)}
	f.after(t, time.Minute, func(t *testing.T) {
		want := contentsOf(t, f.bytes("view.json"))
		for _, visit := range []string{"first", "second"} {
			if got := contentsOf(t, f.visit(t)); !slices.Equal(got, want) {
				t.Errorf("the %s visit shows %q, and not %q", visit, got, want)
			}
		}
	})
}

// That release sealed its reads to a key that the passphrase alone gives, so a read could outlast its conversation.
func TestThePassphraseAloneNoLongerOpensAReleasedVaultsRead(t *testing.T) {
	f := readerFolder{usedVault.unpack(t)}
	opens := func() bool {
		salt := (*vault.State)(f.bytes("vault.1")).Salt()
		key := vault.NewKey(salt, store.Passphrase([]byte(passphrase))(salt, store.Normalised))
		return key.DerivedReadKey().Open(f.bytes("issue")[32+8:]) != nil
	}
	if !opens() {
		t.Fatal("it does not open the released read")
	}
	f.after(t, time.Minute, func(t *testing.T) { f.visit(t) })
	if opens() {
		t.Error("it still opens the read")
	}
}
