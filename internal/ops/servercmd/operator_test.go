package servercmd

import (
	"bytes"
	"context"
	"fmt"
	"os"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"github.com/harborline/deaddrop/internal/host/cli"
	"github.com/harborline/deaddrop/internal/lab/bubble"
	"github.com/harborline/deaddrop/internal/ops/operator"
	nt "github.com/harborline/deaddrop/internal/protocol/netconf/netconftest"
)

func newFolder(t *testing.T) folderFlags {
	inventory := "[nodes]\nworker0 = { address = 'w0:1' }\nworker1 = { address = 'w1:1' }\n"
	for i := range 3 {
		inventory += fmt.Sprintf("replica%d = { address = 'r%[1]d:1', ledger = 'r%[1]d:2' }\n", i)
	}
	dir := filepath.Join(t.TempDir(), "office")
	nt.Must(operator.Init(dir, operator.Settings{Position: 2, Floor: 300, RootKey: dir + ".pem"}, []byte(inventory), time.Now()))
	return folderFlags{Dir: dir}
}

// Each command reads a file, and later writes it back, as renew does with a certificate that revoke removes.
func TestCommandsInOneFolderTakeTurns(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		f := newFolder(t)
		counter := filepath.Join(f.Dir, "counter")
		var commands sync.WaitGroup
		for range 2 {
			commands.Go(func() {
				err := f.use(t.Context(), func(o *operator.Operator) (cli.Answer, error) {
					if !bytes.Equal(o.SigningKey, nt.Must(operator.Open(f.Dir)).SigningKey) {
						t.Error("a command has the settings from before its turn")
					}
					before, _ := os.ReadFile(counter)
					time.Sleep(time.Second)
					if err := o.NewSigningKey(); err != nil {
						return cli.Answer{}, err
					}
					return cli.Answer{}, os.WriteFile(counter, append(before, 1), 0o600)
				})
				if err != nil {
					t.Error(err)
				}
			})
			time.Sleep(time.Second / 2)
		}
		commands.Wait()

		if len(nt.Must(os.ReadFile(counter))) != 2 {
			t.Error("both commands succeeded, and one's update is lost")
		}
	})
}

func TestACommandDoesNotWaitForItsTurnForEver(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		f := newFolder(t)
		interrupted, cancel := context.WithCancel(t.Context())
		cancel()
		f.use(t.Context(), func(*operator.Operator) (cli.Answer, error) {
			for _, ctx := range []context.Context{t.Context(), interrupted} {
				if f.use(ctx, func(*operator.Operator) (cli.Answer, error) { return cli.Answer{}, nil }) == nil {
					t.Error("a command ran beside another")
				}
			}
			return cli.Answer{}, nil
		})
	})
}
