package tabletest

import (
	"bytes"
	"fmt"

	"github.com/harborline/deaddrop/internal/protocol/netconf"
	nt "github.com/harborline/deaddrop/internal/protocol/netconf/netconftest"
	"github.com/harborline/deaddrop/internal/protocol/table"
)

// Contact is the ID of one of the contacts in a Block.
func Contact(number int) []byte { return fmt.Append(nil, "contact ", number) }

// Block builds a full block of the least size, for the desk that has netconftest.DeskKey(desk).
func Block(n *netconf.Network, desk int, issue uint64, text string) *table.Block {
	ids := make([][]byte, table.Capacity(table.RowStep))
	for i := range ids {
		ids[i] = Contact(i)
	}
	_, key := nt.DeskKey(desk)
	fill := func(i int, _ table.Salt, cell *table.Cell) { copy(cell[:], fmt.Sprintf("%s for %d\n", text, i)) }
	return nt.Must(table.Build(n.ID, key, issue, table.RowStep, ids, fill, nil))
}

// Text returns "TEXT for NUMBER", from the cell that a Block has for a Contact.
func Text(cell *table.Cell) string {
	text, _, _ := bytes.Cut(cell[:], []byte("\n"))
	return string(text)
}
