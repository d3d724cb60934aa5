package privacy

import (
	"crypto/subtle"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/harborline/deaddrop/internal/protocol/mix"
	nt "github.com/harborline/deaddrop/internal/protocol/netconf/netconftest"
	"github.com/harborline/deaddrop/internal/protocol/noise"
	"github.com/harborline/deaddrop/internal/protocol/onion"
)

// A profile counts how many mailboxes of one kind show each trait.
type profile struct {
	mailboxes int
	traits    map[trait][]int
}

// A trait is a numbered family of yes-or-no questions about one field.
type trait struct{ field, question string }

func (p *profile) note(field, question string, answers ...bool) {
	key := trait{field, question}
	if p.traits[key] == nil {
		p.traits[key] = make([]int, len(answers))
	}
	for k, yes := range answers {
		if yes {
			p.traits[key][k]++
		}
	}
}

func (p *profile) noteBytes(field string, b []byte) {
	bits, values, ones := make([]bool, 8*len(b)), make([]bool, 256), 0
	for k := range bits {
		if bits[k] = b[k/8]>>(k%8)&1 == 1; bits[k] {
			ones++
		}
	}
	for _, v := range b {
		values[v] = true
	}
	p.note(field, "has a one at bit", bits...)
	p.note(field, "holds the byte", values...)
	p.note(field, "has odd parity; has more ones than zeros", ones%2 == 1, ones > 4*len(b))
}

// add records everything that the later positions see of one mailbox's onions.
func (p *profile) add(mailbox []sighting, total int, random *rand.ChaCha8) {
	p.mailboxes++
	for k, s := range mailbox {
		who := fmt.Sprintf("onion %d, ", k+1)
		for depth, layer := range s.layers[:len(s.layers)-1] {
			field := fmt.Sprintf("%slayer %d, ", who, depth+1)
			p.noteBytes(field+"key", layer[:onion.KeySize])
			p.noteBytes(field+"ciphertext", layer[onion.KeySize:])
			// Random bytes are a canonical point of prime order one time in 32.
			p.note(field+"key", "is canonical and of prime order", onion.PublicKey(layer).Validate() == nil)
		}
		core := s.core()
		p.noteBytes(who+"mailbox", core[:onion.MailboxSize])
		p.noteBytes(who+"body", core[onion.MailboxSize:])
		p.note(who+"place", "is in tenth", tenth(fraction(s.place, total, random))...)
		p.note(who+"place", "is in shard", s.shard == 0, s.shard == 1, s.shard == 2)
	}
	if len(mailbox) == 2 {
		a, b := mailbox[0], mailbox[1]
		for depth := range a.layers {
			xor := make([]byte, len(a.layers[depth]))
			subtle.XORBytes(xor, a.layers[depth], b.layers[depth])
			p.noteBytes(fmt.Sprintf("XOR of the two at depth %d", depth+1), xor)
		}
		p.note("distance", "is in tenth", tenth(fraction(b.place-a.place, total, random))...)
		p.note("distance", "is within one shard; is one", a.shard == b.shard, b.place == a.place+1)
	}
}

func tenth(x float64) []bool {
	answers := make([]bool, 10)
	answers[int(10*x)] = true
	return answers
}

// differences asks of each trait whether the clients' mailboxes could be a
// random subset of both kinds together.
func differences(fake, genuine *profile) (failures []string, checks int) {
	for key, counts := range genuine.traits {
		for k, hits := range counts {
			pooled := float64(hits+fake.traits[key][k]) / float64(genuine.mailboxes+fake.mailboxes)
			if checks++; unlikely(hits, genuine.mailboxes, pooled) {
				failures = append(failures, fmt.Sprintf("%s %s (%d): %d of %d from clients, %d of %d from noise",
					key.field, key.question, k, hits, genuine.mailboxes, fake.traits[key][k], fake.mailboxes))
			}
		}
	}
	slices.Sort(failures)
	return failures, checks
}

// blocks finds any 16 bytes that come twice, in one round or in two, apart from
// a pair's mailbox. By chance that happens with probability under 2^-88.
type blocks map[[16]byte]bool

func (seen blocks) repeated(mailbox []sighting) bool {
	for k, s := range mailbox {
		all := slices.Concat(s.layers...)
		for at := 0; at < len(all); at += 16 {
			block := [16]byte(all[at:])
			if seen[block] && (k == 0 || at != len(all)-onion.CoreSize) {
				return true
			}
			seen[block] = true
		}
	}
	return false
}

// Promise: no later position can tell noise from clients' onions, nor a noise
// pair from two people who talk, even if it knows what they say.
func TestNoiseLooksLikeClients(t *testing.T) {
	takesManySamples(t)
	eachHonest(t, 2, func(t *testing.T, honest int) {
		type kind struct {
			accesses int
			genuine  bool
		}
		distribution, random, seen := nt.Must(noise.ForMean(600)), seeded(t.Name()), blocks{}
		profiles, repeats := map[kind]*profile{}, 0
		for range samples(10) {
			tr := newTrial(honest, 3, distribution, nt.Must(mix.NewSecret(distribution, random)))
			cores := crowd{idle: 200, pairs: 100}.cores(tr.route, random)
			output := tr.output(tr.deal(cores, random))
			for _, mailbox := range tr.unwrap(output) {
				if tr.onBoard(mailbox[0]) {
					continue // TestFakeKnocksLookLikeRealOnes has these
				}
				k := kind{len(mailbox), slices.Contains(cores, mailbox[0].core())}
				if profiles[k] == nil {
					profiles[k] = &profile{traits: map[trait][]int{}}
				}
				profiles[k].add(mailbox[:min(len(mailbox), 2)], len(output), random)
				if seen.repeated(mailbox) {
					repeats++
				}
			}
		}
		if repeats > 0 {
			t.Errorf("%d mailboxes hold 16 bytes that were seen before", repeats)
		}
		for accesses := 1; accesses <= 2; accesses++ {
			fake, genuine := profiles[kind{accesses, false}], profiles[kind{accesses, true}]
			if len(profiles) != 4 || fake == nil || genuine == nil {
				t.Fatalf("want singles and pairs of both origins, and no more; got %v", slices.Collect(maps.Keys(profiles)))
			}
			failures, checks := differences(fake, genuine)
			report(t, failures, checks)
		}
	})
}
