package convo

// A knock keeps only the keys for the days around the one on which it was written, by a clock that
// may have been weeks ahead. This file lets it choose again once the network has shown the date.

import "crypto/mlkem"

// CardKeys are all of a card's public keys. They are too large to be part of a Conversation, and
// are stored as JSON beside it. They hold no secret, and are never changed.
type CardKeys struct {
	Daily  datedKeys
	Weekly []byte
}

// SpareKeys returns the card's keys if a knock that is written in this round leaves out some
// earlier days, and otherwise nil.
func (c *Card) SpareKeys(round uint64) *CardKeys {
	if round/c.keys.Span <= c.keys.First+earlierDays {
		return nil
	}
	return &CardKeys{Daily: c.keys, Weekly: c.kemKeys}
}

func (k *CardKeys) valid() bool {
	return k.Daily.Span > 0 && len(k.Weekly) == cardWeeks*mlkem.EncapsulationKeySize768 && len(k.Daily.Keys) == cardKeys*32
}

// Redate makes a knock that is TooEarly as if it had been written in this round, from the keys of
// the same card. The round before must have a Confirmed outcome. Redate does nothing once a knock
// is on a board, since pieces of the tip may then have left. It changes c.
func (c *Conversation) Redate(keys *CardKeys, round uint64) {
	m := c.s.Meeting
	if !c.TooEarly(round) || m.Posted || keys == nil || !keys.valid() {
		return
	}
	desk := &Card{keys: keys.Daily, kemKeys: keys.Weekly}
	if _, err := desk.keys.at(round); err != nil {
		return
	}

	m.Desk = desk.keysToKeep(round)
	for _, r := range c.s.Out.Queue {
		if r.Number == TipItem && m.Tip.sending() {
			_, packed := cutLength(r.Body)
			m.Tip.encrypt(desk, packed, round)
		}
	}
}
