package convo

// A renewal is a turn without a line. The desk's offer is in every row, and the source's answer is a post.

import (
	"crypto/hpke"
	"crypto/sha256"
	"crypto/subtle"
	"fmt"
	"io"
	"slices"
)

const (
	offerTagSize = 4
	renewalSize  = offerTagSize + answerSize

	// offerLife is for how long after an issue begins a source answers its offer.
	offerLife = day
	// maxOffers is reached only if the desk's search is days behind.
	maxOffers = 8
)

// Offers are a desk's private keys for renewals, one for each day, which serve all of its contacts. They are stored
// as JSON, and never changed. The zero value has none.
type Offers struct {
	Keys []offerKey `json:",omitzero"` // oldest first
}

type offerKey struct {
	Day     uint64
	Private []byte
	Public  []byte
}

// Format keeps secrets out of logs.
func (Offers) Format(f fmt.State, _ rune) { io.WriteString(f, "[redacted]") }

// After returns the offers without every key that only posts up to the round searched could have answered.
func (o Offers) After(searched uint64) (next Offers, changed bool) {
	keys := slices.DeleteFunc(slices.Clone(o.Keys), func(k offerKey) bool { return (k.Day+1)*day+offerLife+postLife <= searched })
	return Offers{keys}, len(keys) != len(o.Keys)
}

// For is After, with a key for building an issue's block. Save the offers first if they have changed.
func (o Offers) For(issue, searched uint64) (next Offers, changed bool) {
	next, changed = o.After(searched)
	keys := next.Keys
	if len(keys) == 0 || keys[len(keys)-1].Day < issue/day {
		private, public := newOffer()
		keys = append(keys, offerKey{Day: issue / day, Private: private, Public: public})
		changed = true
	}
	return Offers{keys[max(len(keys)-maxOffers, 0):]}, changed
}

func (o Offers) newest() (offer [offerSize]byte) {
	if len(o.Keys) > 0 {
		copy(offer[:], o.Keys[len(o.Keys)-1].Public)
	}
	return offer
}

func newOffer() (private, public []byte) {
	key := must(hpke.MLKEM768X25519().GenerateKey())
	return must(key.Bytes()), key.PublicKey().Bytes()
}

// encapsulate returns nothing if the offer is unusable.
func encapsulate(offer, info []byte) (secret, ciphertext []byte) {
	key, err := hpke.MLKEM768X25519().NewPublicKey(offer)
	if err != nil {
		return nil, nil
	}
	ciphertext, sender, err := hpke.NewSender(key, hpke.HKDFSHA256(), hpke.ExportOnly(), info)
	if err != nil {
		return nil, nil
	}
	return must(sender.Export("", 32)), ciphertext
}

// decapsulate returns nothing if the ciphertext or our stored key is unusable.
func decapsulate(private, ciphertext, info []byte) (secret []byte) {
	key, err := hpke.MLKEM768X25519().NewPrivateKey(private)
	if err != nil {
		return nil
	}
	recipient, err := hpke.NewRecipient(ciphertext, key, hpke.HKDFSHA256(), hpke.ExportOnly(), info)
	if err != nil {
		return nil
	}
	return must(recipient.Export("", 32))
}

func offerTag(offer []byte) []byte {
	sum := sha256.Sum256(offer)
	return sum[:offerTagSize]
}

func (s *saved) renewalInfo() []byte { return []byte(labelPrefix + "table turn" + string(s.ID)) }

func (g *generation) confirm(secret []byte) []byte {
	mac := derive(secret, g.Chain[:], "confirm")
	return mac[:confirmSize]
}

// mayRenew reports whether a source has a recent offer, no renewal outstanding, and room for one.
func (s *saved) mayRenew(round uint64) bool {
	outstanding := slices.ContainsFunc(s.Generations, func(g generation) bool { return g.Until != 0 })
	return s.Row.Offer != nil && round < s.Row.Issue+offerLife && !outstanding && s.Generations.hasRoom(round)
}

// RenewalDue reports whether a post that begins in a round should renew the keys. It should if they are a week old,
// or do not resist a quantum computer.
func (c *Conversation) RenewalDue(round uint64) bool {
	g := c.s.Generations.sending()
	return g != nil && c.s.mayRenew(round) && (g.weak() || round/day >= g.Day+daysPerWeek)
}

// Weak reports whether a source's next post would rest on X25519 alone.
func (c *Conversation) Weak() bool {
	g := c.s.Generations.posting()
	return g != nil && g.weak()
}

// answerOffer returns the content of a source's renewal and the generation that it leads to, or nil if the offer is unusable.
func (s *saved) answerOffer(g *generation, round uint64) (renewal []byte, next generation) {
	secret, ciphertext := encapsulate(s.Row.Offer, s.renewalInfo())
	defer clear(secret)
	if secret == nil {
		return nil, next
	}
	return slices.Concat(offerTag(s.Row.Offer), ciphertext, g.confirm(secret)), g.renewed(secret, round)
}

// acceptRenewal takes a renewal that came under g. A desk accepts only one of the generation in which
// it is sending, so a turn on the line wins over a renewal that crosses it.
func (s *saved) acceptRenewal(g *generation, renewal []byte, offers Offers, round uint64) {
	tag, answer := renewal[:offerTagSize], renewal[offerTagSize:]
	i := slices.IndexFunc(offers.Keys, func(k offerKey) bool { return slices.Equal(offerTag(k.Public), tag) })
	if i < 0 || g != s.Generations.sending() {
		return
	}

	secret := decapsulate(offers.Keys[i].Private, answer[:ciphertextSize], s.renewalInfo())
	defer clear(secret)
	if secret == nil || subtle.ConstantTimeCompare(g.confirm(secret), answer[ciphertextSize:]) != 1 {
		return
	}
	next := g.renewed(secret, round)
	next.Shared = true
	s.addRenewal(next)
}

func (s *saved) addRenewal(g generation) {
	s.RenewedBefore = max(s.RenewedBefore, g.Epoch+1)
	s.Generations.add(g)
}
