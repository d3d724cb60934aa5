package convo

// A knock keeps only the keys for the days around the one on which it was written, by a clock that
// may have been weeks wrong. This file lets it choose again once the network has shown the date.

import (
	"crypto/mlkem"
	"errors"
)

// CardKeys are all of a card's public keys. They are too large to be part of a Conversation, and
// are stored as JSON beside it. They hold no secret, and are never changed.
type CardKeys struct {
	Daily    datedKeys
	Weekly   []byte
	Identity []byte `json:",omitzero"` // the first release did not store it
}

// Keys returns the card's keys, for AddToTip and Redate.
func (c *Card) Keys() *CardKeys {
	return &CardKeys{Daily: c.keys, Weekly: c.kemKeys, Identity: c.identity}
}

func (k *CardKeys) card() *Card { return &Card{identity: k.Identity, keys: k.Daily, kemKeys: k.Weekly} }

// SpareKeys returns the card's keys if a knock that is written in this round leaves out some
// earlier days, and otherwise nil.
func (c *Card) SpareKeys(round uint64) *CardKeys {
	if round/c.keys.Span <= c.keys.First+earlierDays {
		return nil
	}
	return c.Keys()
}

func (k *CardKeys) valid() bool {
	return k.Daily.Span > 0 && len(k.Weekly) == cardWeeks*mlkem.EncapsulationKeySize768 && len(k.Daily.Keys) == cardKeys*32
}

// tooLate reports whether a tip's time is over in a round although nothing of it has left. Its clock may have been behind.
func (s *saved) tooLate(round uint64) bool {
	m := s.Meeting
	return m != nil && m.Tip.sending() && round > m.Tip.Until && s.Tries == MaxTries && m.Tip.spent() == 0 && !m.Tip.Restored
}

// outlivedKeys reports whether a round is after all the keys of a knock that has never left. Its clock may have been behind.
func (s *saved) outlivedKeys(round uint64) bool {
	m := s.Meeting
	if m == nil || m.Desk == nil || s.Tries == 0 || s.Knocks > 0 || s.tipHeld() {
		return false
	}
	_, err := m.Desk.at(round)
	return errors.Is(err, ErrCardExpired)
}

// Redate makes a knock or a tip that is too early or too late as if it had been written in this round, from the keys of
// the same card. The round before must have a Confirmed outcome. Redate does nothing once a knock
// is on a board, since pieces of the tip may then have left. It changes c.
func (c *Conversation) Redate(keys *CardKeys, round uint64) {
	m := c.s.Meeting
	if !(c.TooEarly(round) || c.s.tooLate(round) || c.s.outlivedKeys(round)) || m.Posted || keys == nil || !keys.valid() {
		return
	}
	desk := keys.card()
	if _, err := desk.keys.at(round); err != nil {
		return
	}

	m.Desk = desk.keysToKeep(round)
	for _, r := range c.s.Out.Queue {
		switch {
		case !m.Tip.sending():
		case r.Number == m.Tip.Item:
			m.Tip.encrypt(desk, c.s.additionOf(&r), round)
		case r.Number == TipItem && m.Tip.Item == 0:
			_, packed := cutLength(r.Body)
			m.TipSecret = m.Tip.encrypt(desk, tipPlain{packed: packed, trailer: m.TipTrailer, brief: IsBrief(m.Tip.Pieces)}, round)
		}
	}
}
