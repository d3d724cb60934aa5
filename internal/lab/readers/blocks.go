package readers

import (
	"bytes"
	"crypto/ed25519"
	"crypto/sha256"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"

	"github.com/harborline/deaddrop/internal/lab/workload"
	"github.com/harborline/deaddrop/internal/protocol/netconf"
	"github.com/harborline/deaddrop/internal/protocol/table"
	server "github.com/harborline/deaddrop/internal/server/table"
)

// Everything in the table follows from the workload's seed, so every host builds the
// same blocks, and a reader knows what each cell should hold without having any block.

func stream(seed uint64, label string, numbers ...int) *rand.ChaCha8 {
	return rand.NewChaCha8(sha256.Sum256(fmt.Append(nil, seed, label, numbers)))
}

func deskKey(seed uint64, desk int) ed25519.PrivateKey {
	secret := make([]byte, ed25519.SeedSize)
	stream(seed, "desk", desk).Read(secret)
	return ed25519.NewKeyFromSeed(secret)
}

func contactID(contact int) []byte { return fmt.Append(nil, "contact ", contact) }

func writeCell(seed uint64, desk, contact int, cell *table.Cell) {
	stream(seed, "cell", desk, contact).Read(cell[:])
}

// Desks divides a workload's rows among as many desks as possible, which makes a read longest.
func Desks(w workload.Workload) []netconf.Desk {
	steps := w.TableRows() / table.RowStep
	var desks []netconf.Desk
	for i := range min(steps, netconf.MaxDesks) {
		desks = append(desks, netconf.Desk{Key: netconf.Bytes(deskKey(w.Seed, i).Public().(ed25519.PublicKey))})
	}
	for i := range steps {
		desks[i%len(desks)].Rows += table.RowStep
	}
	return desks
}

// Install puts a full block of each desk into the data folders of table servers that have not
// started. An issue lasts an hour, so a run could not wait for the desks to upload them.
func Install(w workload.Workload, n *netconf.Network, folders ...string) error {
	for desk, listed := range Desks(w) {
		ids := make([][]byte, table.Capacity(listed.Rows))
		for i := range ids {
			ids[i] = contactID(i)
		}
		fill := func(contact int, _ table.Salt, cell *table.Cell) { writeCell(w.Seed, desk, contact, cell) }
		b, err := table.BuildFrom(stream(w.Seed, "block", desk), n.ID, deskKey(w.Seed, desk), 0, listed.Rows, ids, fill, nil)
		if err != nil {
			return err
		}
		var encoded bytes.Buffer
		b.Encode(&encoded)
		name := server.FileName(b.Hash())
		first := filepath.Join(folders[0], name)
		err = os.WriteFile(first, encoded.Bytes(), 0o600)
		for _, folder := range folders[1:] {
			err = errors.Join(err, os.Link(first, filepath.Join(folder, name)))
		}
		if err != nil {
			return err
		}
	}
	return nil
}
