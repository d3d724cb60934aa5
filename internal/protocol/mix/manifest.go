package mix

import (
	"bytes"
	"encoding/binary"
	"encoding/json"
	"errors"
	"math"
)

// A Manifest identifies several shards, or the parts of one. The early record and the replies record are Manifests.
type Manifest []Source

// appendBinary gives each source as a varint. That is zero for an empty shard, as most intake logs
// are. Otherwise it is the length plus one, and the digest follows.
func (m Manifest) appendBinary(b []byte) []byte {
	empty := SourceOf(nil, 1)
	for _, source := range m {
		if source == empty {
			b = append(b, 0)
		} else {
			b = append(binary.AppendUvarint(b, uint64(source.Len)+1), source.Digest[:]...)
		}
	}
	return b
}

// MarshalJSON gives the binary form, in base 64. Every worker waits for a record that names every shard.
func (m Manifest) MarshalJSON() ([]byte, error) { return json.Marshal(m.appendBinary(nil)) }

// UnmarshalJSON also reads the lists that the first release logged.
func (m *Manifest) UnmarshalJSON(text []byte) error {
	var b []byte
	if bytes.HasPrefix(text, []byte("[")) {
		var list []Source
		if err := json.Unmarshal(text, &list); err != nil {
			return err
		}
		b = Manifest(list).appendBinary(nil)
	} else if err := json.Unmarshal(text, &b); err != nil {
		return err
	}

	*m = nil
	for len(b) > 0 {
		length, n := binary.Uvarint(b)
		switch {
		case n > 0 && length == 0:
			*m = append(*m, SourceOf(nil, 1))
			b = b[n:]
		case n > 0 && length <= math.MaxInt32 && len(b) >= n+len(Digest{}):
			*m = append(*m, Source{int(length - 1), Digest(b[n:])})
			b = b[n+len(Digest{}):]
		default:
			return errors.New("malformed list of shards")
		}
	}
	return nil
}
