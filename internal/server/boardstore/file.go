package boardstore

import (
	"encoding/binary"
	"fmt"
	"io"
	"slices"

	"github.com/harborline/deaddrop/internal/host/durable"
	"github.com/harborline/deaddrop/internal/protocol/onion"
)

// PageFile is the kind of the store's files. Each holds one or more pages of one board, is
// written atomically, and is named after its lowest page. The numbers are big-endian.
//
//	uint16       formatVersion
//	uint16       how many pages the board has; 0 if its round aborted
//	int32 each   for each page of the board, how many boxes it has, or absent
//	the rest     the boxes of the pages that are not absent, in order
//
// That is the content of a checked file (durable.WithSums), so checksums follow it.
//
// An attacker who seizes the files gets what any reader can get, and the pages of a round
// that has not yet ended, which already include all their noise.
//
// A new format needs a new kind, because only its name tells an old file from a damaged one.
const PageFile = "pages3"

// CheckFormat returns an error if a folder holds boards of commit 4cd39cd. A Store would
// neither serve those files nor ever remove them.
func CheckFormat(folder durable.Folder) error {
	names, err := folder.List()
	for _, name := range names {
		if _, isOld := durable.RoundOf(name, "pages"); isOld {
			return fmt.Errorf("%s holds a board in format 2, but this program reads only format %d; delete the files whose names begin with pages-, and start the node again", name, formatVersion)
		}
	}
	return err
}

const (
	formatVersion = 3
	absent        = -1
)

// A header is the number of boxes in each page of a board, or absent.
type header []int32

func (h header) has(page int) bool { return page < len(h) && h[page] != absent }

// offset is where a page begins in the file. The offset of page len(h) is the file's size.
func (h header) offset(page int) int64 {
	offset := 4 + 4*int64(len(h))
	for _, boxes := range h[:page] {
		offset += int64(max(boxes, 0)) * onion.BoxSize
	}
	return offset
}

func (h header) pageSize(page int) int64 { return int64(h[page]) * onion.BoxSize }

func (h header) fileName(round uint64) string {
	lowest := slices.IndexFunc(h, func(boxes int32) bool { return boxes != absent })
	return durable.Name(PageFile, round, max(lowest, 0))
}

func encodeFile(total int, pages map[int][]byte) (header, []byte) {
	h := slices.Repeat(header{absent}, total)
	for page, boxes := range pages {
		h[page] = int32(len(boxes) / onion.BoxSize)
	}

	data := make([]byte, 0, h.offset(total))
	data = binary.BigEndian.AppendUint16(data, formatVersion)
	data = binary.BigEndian.AppendUint16(data, uint16(total))
	for _, boxes := range h {
		data = binary.BigEndian.AppendUint32(data, uint32(boxes))
	}
	for page := range total {
		data = append(data, pages[page]...)
	}
	return h, data
}

// readHeader takes a file's checked content. It also checks that it is as long as its header says.
func readHeader(f durable.File) (header, error) {
	if f.Size() < 4 {
		return nil, durable.ErrDamaged
	}
	in := io.NewSectionReader(f, 0, f.Size())
	start := make([]uint16, 2)
	if err := binary.Read(in, binary.BigEndian, start); err != nil {
		return nil, err
	}

	h := make(header, start[1])
	if start[0] != formatVersion || f.Size() < h.offset(0) {
		return nil, durable.ErrDamaged
	}
	if err := binary.Read(in, binary.BigEndian, []int32(h)); err != nil {
		return nil, err
	}
	if f.Size() != h.offset(len(h)) || slices.ContainsFunc(h, func(boxes int32) bool { return boxes < absent }) {
		return nil, durable.ErrDamaged
	}
	return h, nil
}
