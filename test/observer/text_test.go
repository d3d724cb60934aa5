package observer

import (
	"math/rand/v2"
	"testing"

	"github.com/harborline/deaddrop/internal/protocol/convo"
)

// randomText returns printable ASCII that hardly compresses, so that its length decides how many
// rounds it takes. A given length always gives the same text. It never starts like a flag.
func randomText(length int) string {
	random := rand.New(rand.NewPCG(uint64(length), 0))
	text := make([]byte, length)
	for i := range text {
		text[i] = '!' + byte(random.IntN('~'-'!'+1))
	}
	copy(text, "x")
	return string(text)
}

// Otherwise the tests of 280 characters in four rounds would pass with less than four rounds' worth.
func TestRandomTextNeedsFourPieces(t *testing.T) {
	if packed := len(convo.Pack(randomText(280))); packed <= 3*convo.PieceSize {
		t.Errorf("280 characters became %d bytes", packed)
	}
}
