package convo

import (
	"encoding/hex"
	"strings"
	"testing"
)

// The keys are those of low order, on the curve and on its twist, with their other encodings and their neighbours.
func TestUsableAgreesWithX25519(t *testing.T) {
	ones := strings.Repeat("ff", 30)
	low := 0
	for _, text := range []string{
		strings.Repeat("00", 32), "01" + strings.Repeat("00", 31), "ec" + ones + "7f", "ed" + ones + "7f", "ee" + ones + "7f",
		"e0eb7a7c3b41b8ae1656e3faf19fc46ada098deb9c32b1fd866205165f49b800",
		"5f9c95bca3508c24b1d0b1559c83ef5b04445cc4581c8e86d8224eddd09f1157",
	} {
		for _, flip := range []int{-1, 0, 1, 100, 254, 255} {
			key := [32]byte(must(hex.DecodeString(text)))
			if flip >= 0 {
				key[flip/8] ^= 1 << (flip % 8)
			}
			_, err := shared([32]byte{1}, key)
			if usable(key) != (err == nil) {
				t.Errorf("%x is usable: %v; X25519 gives %v", key, usable(key), err)
			}
			if err != nil {
				low++
			}
		}
	}
	if low < 14 {
		t.Errorf("only %d of the keys have low order", low)
	}
}
