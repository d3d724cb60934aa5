package wire

import (
	"bytes"
	"compress/zlib"
	"errors"
	"io"
	"strconv"

	inflate "github.com/klauspost/compress/zlib"

	"github.com/harborline/deaddrop/internal/protocol/board"
	"github.com/harborline/deaddrop/internal/protocol/netconf"
	"github.com/harborline/deaddrop/internal/protocol/onion"
)

// A gateway serves public files by plain HTTP/1.1 on its TCP port. Anyone on the path can forge
// a response, so a client believes only what is signed. Package fetch states a client's rules.
//
//	/edition        200  the newest edition, compressed with zlib
//	                204  the network still has its first edition, which every client has
//	/leases         200  the leases of the three signing keys; see netconf.Network.ParseLeases
//	/revoked        200  the list of revoked gateways, whose hash is in the newest Statement
//	/boards/ROUND   200  the number of pages (2 bytes), the signed summary, and the pages in order
//	                206  the part of that file which a Range header asked for
//	                202  the round has not ended, or its board is on its way here; ask again
//	                404  another gateway will have it sooner
//	                410  it will never be here; the body is an Expiry, if one covers the round
//	                425  the round has not opened
//	                503  this gateway cannot serve boards now
const (
	EditionPath = "/edition"
	LeasesPath  = "/leases"
	RevokedPath = "/revoked"
	BoardsPath  = "/boards/"

	// EditionHeader is in every response. It is the number of the gateway's newest edition.
	EditionHeader = "Edition"
	// DiskFullHeader is for the operator's tools. A gateway that refuses uploads for lack of room adds it to a 425.
	DiskFullHeader = "Disk-Full"
	// BadFilesHeader is added in the same way by a gateway that cannot reload its keys or the network's configuration.
	BadFilesHeader = "Bad-Files"

	// FilesALPN selects the same files inside TLS, for a client that needs a gateway's own word.
	FilesALPN = "http/1.1"

	// MaxFile is the length of the longest file that is not a board.
	MaxFile        = 256 << 10
	maxEditionText = 1 << 20
)

// BoardPath names a round's board.
func BoardPath(round uint64) string { return BoardsPath + strconv.FormatUint(round, 10) }

// BoardHead returns what precedes the pages in a board's file.
func BoardHead(s board.Summary) []byte {
	return append(be.AppendUint16(nil, uint16(s.Pages())), s.Encode()...)
}

// BoardHeadSize is the length of BoardHead.
func BoardHeadSize(s board.Summary) int { return 2 + len(s.Signature) + len(s.Entries) }

// ReadBoardHead reverses BoardHead, and verifies the result.
func ReadBoardHead(r io.Reader, n *netconf.Network, round uint64) (board.Summary, error) {
	var count [2]byte
	if _, err := io.ReadFull(r, count[:]); err != nil {
		return board.Summary{}, err
	}
	pages := int(be.Uint16(count[:]))
	if pages > onion.MaxShards {
		return board.Summary{}, ErrInvalid
	}

	encoded := make([]byte, len(netconf.Signature{})+pages*board.EntrySize)
	if _, err := io.ReadFull(r, encoded); err != nil {
		return board.Summary{}, err
	}
	return board.ParseSummary(n, round, encoded)
}

// ExpirySize is the length of an Expiry's file.
const ExpirySize = 8 + len(netconf.Signature{})

// File returns the form in which an Expiry is served.
func (e Expiry) File() []byte { return append(be.AppendUint64(nil, e.Before), e.Signature[:]...) }

// ProvesExpiry reports whether a file is an Expiry that position 1 signed, and that covers a round.
func ProvesExpiry(file []byte, n *netconf.Network, round uint64) bool {
	if len(file) != ExpirySize {
		return false
	}
	e := Expiry{be.Uint64(file), netconf.Signature(file[8:])}
	return round < e.Before && e.Verify(n)
}

// PackEdition returns the file that carries an edition's text.
func PackEdition(text []byte) ([]byte, error) {
	var packed bytes.Buffer
	w := must(zlib.NewWriterLevel(&packed, zlib.BestCompression))
	w.Write(text) // to memory
	w.Close()
	if packed.Len() > MaxFile || len(text) > maxEditionText {
		return nil, errors.New("the edition is too long to send to clients")
	}
	return packed.Bytes(), nil
}

// UnpackEdition reverses PackEdition. Nobody has vouched for the result.
func UnpackEdition(file []byte) ([]byte, error) {
	// This decoder reuses its Huffman tables. The standard library's makes new ones for
	// each block, and a hostile stream of 256 KiB makes it allocate 260 MB.
	r, err := inflate.NewReader(bytes.NewReader(file))
	if err != nil {
		return nil, err
	}
	text, err := io.ReadAll(io.LimitReader(r, maxEditionText+1))
	if len(text) > maxEditionText {
		return nil, errors.New("the edition is too long")
	}
	return text, err
}
