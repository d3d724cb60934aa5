// Package wycheprooftest reads Project Wycheproof's test vectors. Only tests may
// import it, because the vectors' module embeds over 100 MB.
package wycheprooftest

import (
	"encoding/hex"
	"encoding/json"
	"io/fs"
	"testing"

	"github.com/c2sp/wycheproof"
)

// Hex is bytes that a file holds in hexadecimal.
type Hex []byte

// UnmarshalText implements encoding.TextUnmarshaler.
func (h *Hex) UnmarshalText(text []byte) (err error) {
	*h, err = hex.AppendDecode(nil, text)
	return err
}

// A Vector has the fields of every algorithm that we test.
type Vector struct {
	ID     int    `json:"tcId"`
	Result string // "valid", "acceptable" or "invalid"

	Public, Private, Shared    Hex // X25519
	Key, IV, AAD, Msg, CT, Tag Hex // ChaCha20-Poly1305 and HMAC
	IKM, Salt, Info, OKM       Hex // HKDF
}

// Valid reports whether the vector's output is the right one for its input.
func (v Vector) Valid() bool { return v.Result != "invalid" }

// Load returns all the vectors of one algorithm, such as "x25519".
func Load(t testing.TB, algorithm string) (vectors []Vector) {
	t.Helper()
	text, err := fs.ReadFile(wycheproof.TestVectors, algorithm+"_test.json")
	if err != nil {
		t.Fatal(err)
	}

	var file struct {
		NumberOfTests int
		TestGroups    []struct{ Tests []Vector }
	}
	if err := json.Unmarshal(text, &file); err != nil {
		t.Fatal(err)
	}
	for _, group := range file.TestGroups {
		vectors = append(vectors, group.Tests...)
	}
	if len(vectors) == 0 || len(vectors) != file.NumberOfTests {
		t.Fatalf("read %d of the %d vectors for %s", len(vectors), file.NumberOfTests, algorithm)
	}
	return vectors
}
