package reader

// Each copy of the vault is its state and a CRC-32 of that. The two are the same unless a kill fell between their
// writes, so two that are damaged in different places can be made into a whole one.

import (
	"encoding/binary"
	"hash/crc32"
	"slices"

	"github.com/harborline/deaddrop/internal/device/vault"
)

const (
	copySize = vault.Size + crc32.Size

	// minAgreement is how many bytes in a row must be the same to end a difference. Fewer can be so by chance.
	minAgreement = 8
	// maxDifferences keeps the chance that a wrong mixture passes the checksum to one in 65,536.
	maxDifferences = 16

	// blockSize is what a disk loses at once. The copies' losses can meet at the end of a block, and look like one difference.
	blockSize = 4096
	// maxDifferencesToSplit keeps to the same chance, although each block's end is tried.
	maxDifferencesToSplit = 9
)

func encodeCopy(s *vault.State) []byte {
	return binary.BigEndian.AppendUint32(s[:], crc32.ChecksumIEEE(s[:]))
}

// decodeCopy returns nil unless the copy is whole.
func decodeCopy(data []byte) *vault.State {
	if len(data) != copySize || syndrome(data) != 0 {
		return nil
	}
	return (*vault.State)(data)
}

// syndrome is zero for a whole copy. A change to some bytes alters it by an amount that does not depend on the others.
func syndrome(data []byte) uint32 {
	return binary.BigEndian.Uint32(data[vault.Size:]) ^ crc32.ChecksumIEEE(data[:vault.Size])
}

// mend looks for a whole copy that has a's or b's bytes in each place where they differ. It returns nil if there is none.
func mend(a, b []byte) *vault.State {
	a, b = resized(a), resized(b)
	places := differences(a, b)
	if len(places) > maxDifferences {
		return nil
	}
	if s := wholeMixture(a, b, places); s != nil || len(places) > maxDifferencesToSplit {
		return s
	}

	for i, p := range places {
		for end := (p.from/blockSize + 1) * blockSize; end < p.to; end += blockSize {
			split := slices.Replace(slices.Clone(places), i, i+1, span{p.from, end}, span{end, p.to})
			if s := wholeMixture(a, b, split); s != nil {
				return s
			}
		}
	}
	return nil
}

// wholeMixture tries every way of taking each place from a or from b. It returns nil if none is whole.
func wholeMixture(a, b []byte, places []span) *vault.State {
	mix := func(fromB int) []byte { // it has a bit for each place
		mixed := slices.Clone(a)
		for i, p := range places {
			if fromB>>i&1 == 1 {
				copy(mixed[p.from:p.to], b[p.from:p.to])
			}
		}
		return mixed
	}

	syndromes := []uint32{syndrome(a)} // of each mixture
	for i := range places {
		effect := syndrome(mix(1<<i)) ^ syndromes[0]
		for _, s := range syndromes {
			syndromes = append(syndromes, s^effect)
		}
	}
	whole := slices.Index(syndromes, 0)
	if whole < 0 {
		return nil
	}
	return decodeCopy(mix(whole))
}

// resized cuts a copy to its right size, or pads it with zeros.
func resized(data []byte) []byte {
	sized := make([]byte, copySize)
	copy(sized, data)
	return sized
}

type span struct{ from, to int }

func differences(a, b []byte) (places []span) {
	for i := range a {
		last := len(places) - 1
		switch {
		case a[i] == b[i]:
		case last >= 0 && i-places[last].to < minAgreement:
			places[last].to = i + 1
		default:
			places = append(places, span{i, i + 1})
		}
	}
	return places
}
