package table

import (
	"bufio"
	"crypto/ed25519"
	"crypto/sha256"
	"errors"
	"io"

	"github.com/harborline/deaddrop/internal/crypto/xorscan"
)

// ErrForged means that a block's signature or root is wrong.
var ErrForged = errors.New("the block is not what its desk signed")

// A Block is one desk's rows for one issue. Its signature is valid, and every path was computed
// here from the cells, so every row passes Check. It must not be changed.
type Block struct {
	Head
	signature []byte
	rows      xorscan.Matrix
}

// BlockSize is the length of an encoded block.
func BlockSize(rows int) int { return headSize(rows) + ed25519.SignatureSize + rows*CellSize }

func (h Head) statement(network Hash) []byte {
	hash := h.Hash()
	return statement("block", network, hash[:])
}

// ReadBlock reads and verifies a block. Before it reads a cell or makes room for one, it checks
// the signature, and passes the head to admit, which may refuse it. admit may be nil.
func ReadBlock(r io.Reader, network Hash, admit func(Head) error) (*Block, error) {
	start := make([]byte, fixedHeadSize, headSize(MaxBlockRows)+ed25519.SignatureSize)
	if _, err := io.ReadFull(r, start); err != nil {
		return nil, err
	}
	rows, err := rowsOf(start)
	if err != nil {
		return nil, err
	}
	start = start[:headSize(rows)+ed25519.SignatureSize]
	if _, err := io.ReadFull(r, start[fixedHeadSize:]); err != nil {
		return nil, err
	}

	b := new(Block)
	b.Head, b.signature, err = cutHead(start)
	if err != nil {
		return nil, err
	}
	if !ed25519.Verify(b.Desk[:], b.statement(network), b.signature) {
		return nil, ErrForged
	}
	if admit != nil {
		if err := admit(b.Head); err != nil {
			return nil, err
		}
	}

	cell := new(Cell)
	root, err := b.load(func(int) (*Cell, error) {
		_, err := io.ReadFull(r, cell[:])
		return cell, err
	}, func() {})
	if err != nil {
		return nil, err
	}
	if root != b.Root {
		return nil, ErrForged
	}
	return b, nil
}

// load stores each cell and its path, and returns the root.
func (b *Block) load(next func(i int) (*Cell, error), pace func()) (Hash, error) {
	b.rows = xorscan.NewMatrix(b.Rows)
	level := make([]Hash, MaxBlockRows)
	for i := range b.Rows {
		pace()
		cell, err := next(i)
		if err != nil {
			return Hash{}, err
		}
		level[i] = leaf(i, cell)
		b.rows.Put(i, 0, cell[:])
	}

	for height := range depth {
		pace()
		for i := range b.Rows {
			b.rows.Put(i, CellSize+height*sha256.Size, level[(i>>height)^1][:])
		}
		for i := range len(level) / 2 {
			level[i] = parent(level[2*i], level[2*i+1])
		}
		level = level[:len(level)/2]
	}
	return level[0], nil
}

// Row returns a copy of one row.
func (b *Block) Row(index int) *Row {
	row := new(Row)
	b.rows.Get(index, row)
	return row
}

// Encode writes the BlockSize bytes that ReadBlock reads.
func (b *Block) Encode(w io.Writer) error {
	buffered := bufio.NewWriterSize(w, 64<<10)
	buffered.Write(b.Head.Encode())
	buffered.Write(b.signature)
	row := new(Row)
	for i := range b.Rows {
		b.rows.Get(i, row)
		buffered.Write(row[:CellSize])
	}
	return buffered.Flush()
}
