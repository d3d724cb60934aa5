package vectors

import (
	"bytes"
	"encoding/json"
	"math/rand/v2"
	"os"
	"testing"

	"github.com/harborline/deaddrop/internal/protocol/netconf"
	nt "github.com/harborline/deaddrop/internal/protocol/netconf/netconftest"
	"github.com/harborline/deaddrop/internal/protocol/table"
)

// A tableRead is what a client of the table checks.
type tableRead struct {
	Name      string   `json:"name"`
	Valid     bool     `json:"valid"`
	Issue     uint64   `json:"issue"`
	ServerKey hexBytes `json:"server_key_hash"`
	Manifest  hexBytes `json:"permit_and_manifest"`
	Head      hexBytes `json:"head"`
	ID        hexBytes `json:"id"`
	Index     int      `json:"index"`
	CellByte  byte     `json:"cell_byte"`
	Path      hexBytes `json:"path"`
}

func writeTableReads(n *netconf.Network) {
	_, founders := nt.Found()
	_, key := nt.DeskKey(0)
	ids := [][]byte{[]byte("first"), []byte("second")}
	fill := func(i int, _ table.Salt, cell *table.Cell) { copy(cell[:], bytes.Repeat([]byte{byte(i)}, len(cell))) }
	b := nt.Must(table.BuildFrom(rand.NewChaCha8([32]byte{}), n.ID, key, 120, 256, ids, fill, nil))
	m := table.Manifest{Issue: 240, Blocks: []table.Entry{b.Entry()}}
	server := nt.Seed("table server")
	permit := m.Permit(founders.SigningKeys[0], n.ID, server)

	read := func(name string, asked, given int) tableRead {
		return tableRead{
			name, asked == given, m.Issue, server[:], append(permit[:], m.Encode()...), b.Head.Encode(),
			ids[asked], b.Index(ids[asked]), byte(given), b.Row(b.Index(ids[given]))[table.CellSize:],
		}
	}
	spoiled := func(name string, change func(*tableRead)) tableRead {
		v := read(name, 1, 1)
		v.Valid = false
		change(&v)
		return v
	}
	cases := []tableRead{
		read("a contact's row", 1, 1),
		read("another contact's row", 0, 1),
		spoiled("another cell", func(v *tableRead) { v.CellByte++ }),
		spoiled("another issue", func(v *tableRead) { v.Issue += 120 }),
		spoiled("another server's permit", func(v *tableRead) { v.ServerKey = make([]byte, 32) }),
	}
	os.WriteFile("table.json", append(nt.Must(json.MarshalIndent(cases, "", " ")), '\n'), 0o644)
}

func TestTableVectors(t *testing.T) {
	n := nt.Must(netconf.Load("network.toml"))
	if *update {
		writeTableReads(n)
	}
	var cases []tableRead
	if err := json.Unmarshal(nt.Must(os.ReadFile("table.json")), &cases); err != nil || len(cases) == 0 {
		t.Fatal(err)
	}
	for _, v := range cases {
		head := nt.Must(table.ParseHeads(v.Head))[0]
		row := table.Row(append(bytes.Repeat([]byte{v.CellByte}, table.CellSize), v.Path...))
		m, err := table.VerifyManifest(v.Manifest, n, 1, table.Hash(v.ServerKey), v.Issue)
		if err == nil {
			_, err = head.Check(v.Index, &row)
		}
		if (err == nil) != v.Valid || head.Index(v.ID) != v.Index || (v.Valid && m.Blocks[0] != head.Entry()) {
			t.Errorf("%s: index %d: %v", v.Name, head.Index(v.ID), err)
		}
	}
}
