package wire

import (
	"bytes"
	"encoding/hex"
	"errors"
	"io"
	"reflect"
	"slices"
	"strings"
	"testing"
	"testing/iotest"

	"github.com/harborline/deaddrop/internal/protocol/onion"
)

const round, roundHex = 0x0102030405060708, "0102030405060708"

// padded is n bytes in hex, the first of them given.
func padded(first string, n int) string { return first + strings.Repeat("00", n-1) }

func announce() (f Announce) {
	f.Keys = onion.KeySet{Network: [32]byte{0xaa}, Round: round, Noise: 0x0d0e}
	for i := range byte(onion.Positions) {
		f.Keys.Offers[i] = onion.Offer{Key: onion.PublicKey{0xb0 + i}, Shards: 0x100 + uint16(i)}
		f.Signatures[i][0] = 0xc0 + i
	}
	return f
}

// vectors pin the wire format, which other people's clients depend on.
var vectors = []struct {
	frame Frame
	hex   string
}{
	{Upload{round, onion.Onion{0xaa}}, "010108" + roundHex + padded("aa", 256)},
	{Claim{round, onion.ID{0xaa}}, "020018" + roundHex + padded("aa", 16)},
	{announce(), "030152" + roundHex + padded("aa", 32) +
		padded("b0", 32) + "0100" + padded("c0", 64) +
		padded("b1", 32) + "0101" + padded("c1", 64) +
		padded("b2", 32) + "0102" + padded("c2", 64) + "00000d0e"},
	{Accepted{round, 0x0b0c}, "04000c" + roundHex + "00000b0c"},
	{Refused{round, Full, 0x0b0c, 0x0d0e}, "050015" + roundHex + "07" + "0000000000000b0c" + "00000d0e"},
	{Outcome{round, NotIncluded, onion.Reply{0xaa}}, "060099" + roundHex + "03" + padded("aa", 144)},
	{Waiting{round, Stalled}, "070009" + roundHex + "02"},
	{Fetch{round, 0x0b0c, 0x0d0e0f10}, "08000e" + roundHex + "0b0c" + "0d0e0f10"},
	{Leaf{round, Replied, 0x0b0c}, "09000b" + roundHex + "01" + "0b0c"},
	{Edition{round, 0x0b0c, [SliceSize]byte{0xaa}}, "0a040a" + roundHex + "0b0c" + padded("aa", 1024)},
	{Ticket{round, 0x0a, [32]byte{0xaa}, [124]byte{0xbb}}, "0b00ac" + roundHex + "000000000000000a" + padded("aa", 32) + padded("bb", 124)},
	{Poll{round}, "0c0008" + roundHex},
	{Sealed{0xaa, 0xbb}, "0d0002aabb"},
	{Summary{round, 0x0b0c, [64]byte{0xaa}}, "0e004a" + roundHex + "0b0c" + padded("aa", 64)},
}

func TestVectors(t *testing.T) {
	var stream []byte
	for _, v := range vectors {
		if got := hex.EncodeToString(Append(nil, v.frame)); got != v.hex {
			t.Errorf("%T is %s, want %s", v.frame, got, v.hex)
		}
		stream = Append(stream, v.frame)
	}
	r := iotest.OneByteReader(bytes.NewReader(stream))
	for _, v := range vectors {
		if got, err := Read(r); err != nil || !reflect.DeepEqual(got, v.frame) {
			t.Errorf("read %v, %v; want %v", got, err, v.frame)
		}
	}
	if _, err := Read(r); err != io.EOF {
		t.Errorf("at the end: %v", err)
	}
}

func TestACutFrameIsNotACleanEnd(t *testing.T) {
	for _, v := range vectors {
		whole := Append(nil, v.frame)
		for n := 1; n < len(whole); n++ {
			if _, err := Read(bytes.NewReader(whole[:n])); err != io.ErrUnexpectedEOF {
				t.Errorf("%T cut at %d: %v", v.frame, n, err)
			}
		}
	}
}

func TestABadHeaderIsJudgedAlone(t *testing.T) {
	for _, header := range []string{"000000", "ff0008", "010107", "010109", "01ffff", "010000", "160301"} {
		b, _ := hex.DecodeString(header)
		r := bytes.NewReader(slices.Concat(b, make([]byte, 1000)))
		if _, err := Read(r); !errors.Is(err, ErrMalformed) || r.Len() != 1000 {
			t.Errorf("%s: %v, with %d bytes left", header, err, r.Len())
		}
	}
}

func TestNames(t *testing.T) {
	got := []string{Late.String(), Flooding.String(), Expired.String(), CutOff.String(), Status(0).String(), State(200).String()}
	if !slices.Equal(got, []string{"late", "flooding", "expired", "cut off", "unknown (0)", "unknown (200)"}) {
		t.Error(got)
	}
}

func FuzzWhatParsesEncodesTheSame(f *testing.F) {
	for _, v := range vectors {
		f.Add(Append(nil, v.frame))
	}
	f.Fuzz(func(t *testing.T, b []byte) {
		r := bytes.NewReader(b)
		if got, err := Read(r); err == nil && !bytes.Equal(Append(nil, got), b[:len(b)-r.Len()]) {
			t.Fatalf("%x came back as %x", b, Append(nil, got))
		}
	})
}

// Parse, which reads datagrams, agrees with Read on everything.
func FuzzParse(f *testing.F) {
	for _, v := range vectors {
		f.Add(Append(nil, v.frame))
	}
	f.Fuzz(func(t *testing.T, b []byte) {
		parsed, rest, err := Parse(b)
		read, readErr := Read(bytes.NewReader(b))
		if !reflect.DeepEqual(parsed, read) || (err == nil) != (readErr == nil) {
			t.Fatalf("Parse gives %v, %v, and Read gives %v, %v", parsed, err, read, readErr)
		}
		if err == nil && !bytes.Equal(append(Append(nil, parsed), rest...), b) {
			t.Fatalf("%v does not encode to the same bytes", parsed)
		}
	})
}
