package price

import (
	"crypto/ecdh"
	"crypto/rand"
	"testing"

	"golang.org/x/crypto/curve25519"
)

func newKey(t testing.TB) [32]byte {
	key, err := ecdh.X25519().GenerateKey(rand.Reader)
	if err != nil {
		t.Fatal(err)
	}
	return [32]byte(key.PublicKey().Bytes())
}

func pay(b Bill, to [32]byte) [32]byte {
	for {
		if key, found := b.Try(to); found {
			return key
		}
	}
}

// Each reuse succeeds by chance once in 4,096 times, so 8 of 100 have a chance below 10⁻¹⁷.
func TestAPaymentIsGoodForOneNoteOneKeyAndOneRound(t *testing.T) {
	const payments = 100
	accepted := map[string]int{}
	for range payments {
		bill, desk := Bill{Price: 4096, Round: 7}, newKey(t)
		rand.Read(bill.Note[:])
		ephemeral := pay(bill, desk)

		offer := func(what string, b Bill, to [32]byte) {
			shared, err := curve25519.X25519(ephemeral[:], to[:])
			if err != nil {
				t.Fatal(err)
			}
			if b.PaidBy((*[32]byte)(shared)) {
				accepted[what]++
			}
		}
		offer("the same", bill, desk)
		offer("key", bill, newKey(t))
		offer("round", Bill{Price: bill.Price, Round: 8, Note: bill.Note}, desk)
		offer("note", Bill{Price: bill.Price, Round: 7}, desk)
	}

	if accepted["the same"] != payments || max(accepted["key"], accepted["round"], accepted["note"]) >= 8 {
		t.Errorf("of %d payments, so many were good for the same knock, and with one thing changed: %v", payments, accepted)
	}
}

func TestEveryLargeNetworkHasTheSamePrice(t *testing.T) {
	if For(2_500_000) != Full || For(200_000_000) != Full || For(1) < 1 {
		t.Errorf("the prices are %d, %d and %d", For(2_500_000), For(200_000_000), For(1))
	}
}

func BenchmarkTry(b *testing.B) {
	bill, desk := Bill{Price: 1 << 60}, newKey(b)
	for b.Loop() {
		bill.Try(desk)
	}
	b.ReportMetric(b.Elapsed().Seconds()/float64(b.N)*float64(Full/Step), "s/knock")
}

func BenchmarkPaidBy(b *testing.B) {
	bill, shared := Bill{Price: Full}, newKey(b)
	for b.Loop() {
		bill.PaidBy(&shared)
	}
}
