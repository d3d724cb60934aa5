package replica

import (
	"bytes"
	"cmp"
	"context"
	"crypto/hkdf"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync"
	"time"

	"github.com/harborline/deaddrop/internal/host/durable"
	"github.com/harborline/deaddrop/internal/protocol/netconf"
	"github.com/harborline/deaddrop/internal/protocol/record"
	"github.com/harborline/deaddrop/internal/server/api"
	"github.com/harborline/deaddrop/internal/server/replicaclient"
)

// The keys that seal clients' tickets derive from a random salt and position 1's signing
// key. Only the salt is stored, so the data folder alone does not give a key away, and
// erasing the file erases the key. Any replica may draw a salt, and the others copy it.
// So neither a restart of the whole position nor a lost disk forces clients into handshakes.

const (
	ticketKeyFile = "ticketkey"

	// See copyFirst.
	firstSaltsWait = 50 * time.Millisecond
	saltsWait      = 3 * replicaclient.PollInterval
	staleSaltsWait = 15 * time.Second
	newNetwork     = 30 * time.Second
)

// A ticketSalt is what replicas store of a key, and send one another.
type ticketSalt struct {
	Round   uint64 // as in record.TicketKey
	Revoked int64
	Salt    [32]byte
}

type saltedKey struct {
	salt ticketSalt
	key  record.TicketKey
	// signer is the public half of the signing key from which key derives. It is read first, so it is never the newer.
	signer   []byte
	unstored bool // it has been derived again, and its file still has the earlier key's name
	given    bool // a gateway has had it
}

// A ticketKeyStore is safe for concurrent use.
type ticketKeyStore struct {
	replica *Replica
	copied  chan copiedSalts // from the poll to run, so that a slow disk cannot hold up the poll

	mu   sync.Mutex
	keys []saltedKey // oldest first
	// superseded holds the keys that gateways had before followEdition replaced them. Tickets may be sealed with those.
	superseded []record.TicketKey
}

// copiedSalts is one answer from another replica.
type copiedSalts struct {
	salts   []ticketSalt // none if that replica is stale
	revoked int64        // the revocation level before the poll, which therefore does not count that replica's own
}

func newTicketKeyStore(r *Replica) *ticketKeyStore {
	return &ticketKeyStore{replica: r, copied: make(chan copiedSalts, r.Net.Replicas(1))}
}

// run keeps a current key, copies those of the other replicas, and erases old ones, until ctx ends.
func (s *ticketKeyStore) run(ctx context.Context) {
	r := s.replica
	if r.clock.Agreed(ctx) != nil {
		return
	}
	s.load()
	swept := r.Net.RoundAt(r.clock.Now())
	s.eraseExpired(swept)
	s.copyFirst(ctx)

	for ctx.Err() == nil {
		open := r.Net.RoundAt(r.clock.Now())
		revoked := r.Net.RevocationLevel(1)
		if swept != open {
			swept = open
			s.eraseExpired(open)
		}

		for _, k := range s.takeUnstored() {
			s.write(k.salt, k.key)
		}
		if !s.hasCurrent(open, revoked) {
			salt := ticketSalt{Round: open, Revoked: revoked}
			if _, err := io.ReadFull(r.Random, salt.Salt[:]); err == nil {
				s.store(salt)
			}
		}

		select {
		case answer := <-s.copied:
			s.adopt(answer.salts, answer.revoked)
		case <-time.After(time.Second):
		case <-ctx.Done():
		}
	}
}

func (s *ticketKeyStore) eraseExpired(open uint64) {
	r := s.replica
	expired := func(round uint64) bool { return r.Net.TicketKeyExpired(round, open) }
	s.mu.Lock()
	s.keys = slices.DeleteFunc(s.keys, func(k saltedKey) bool { return expired(k.key.Round) })
	s.superseded = slices.DeleteFunc(s.superseded, func(k record.TicketKey) bool { return expired(k.Round) })
	s.mu.Unlock()

	// The disk may also have keys that could not be loaded, or erased at the first try.
	if err := durable.Sweep(r.Disk, ticketKeyFile, expired, r.Disk.Erase); err != nil {
		r.Log.Error("could not erase an old ticket key", "err", err)
	}
}

// hasCurrent reports whether no new key is needed. The revocation level falls when an issuer expires. A key of the
// higher level then needs a successor, since adopt refuses it. Gateways trust that only if it is from a later round.
func (s *ticketKeyStore) hasCurrent(open uint64, revoked int64) bool {
	keys := s.list()
	current := func(k record.TicketKey) bool {
		if k.Revoked > revoked {
			return k.Round >= open
		}
		return k.Revoked == revoked && !replaced(k, keys) && !s.replica.Net.TicketKeyDue(k.Round, open)
	}
	return slices.ContainsFunc(keys, current)
}

// replaced reports whether another key shows that a revocation followed this one. Gateways apply the same rule.
func replaced(key record.TicketKey, all []record.TicketKey) bool {
	return slices.ContainsFunc(all, func(other record.TicketKey) bool {
		return other.Round >= key.Round && other.Revoked > key.Revoked
	})
}

// copyFirst gives a replica that has lost its disk time to copy a current key. If each such start drew a new
// one, the list would fill up, and the others could not copy the newest. It waits for a few polls, because the
// others may have restarted too, and for longer while one of them is stale. In a network that is new,
// nobody may have a key yet, so it takes only the salts from the polls that agreed the clock.
func (s *ticketKeyStore) copyFirst(ctx context.Context) {
	r := s.replica
	began := time.Now()
	isNew := r.clock.Now().Sub(r.Net.Genesis) < newNetwork
	limit := began.Add(saltsWait)
	if isNew {
		limit = began.Add(firstSaltsWait)
	}

	for time.Since(began) < staleSaltsWait && !s.hasCurrent(r.Net.RoundAt(r.clock.Now()), r.Net.RevocationLevel(1)) {
		select {
		case answer := <-s.copied:
			if len(answer.salts) > 0 && limit.Before(began.Add(saltsWait)) {
				limit = began.Add(saltsWait) // if they are refused, a revocation may have yet to arrive
			} else if len(answer.salts) == 0 && !isNew {
				limit = time.Now().Add(saltsWait)
			}
			s.adopt(answer.salts, answer.revoked)
		case <-time.After(time.Until(limit)):
			return
		case <-ctx.Done():
			return
		}
	}
}

// receive is the replicaclient.Subscriber that copies the other replicas' salts.
func (s *ticketKeyStore) receive(_ context.Context, peer netconf.ID) replicaclient.PollHandler {
	revoked := s.replica.Net.RevocationLevel(1)
	return func(answer api.PollAnswer, _ error) bool {
		salts := make([]ticketSalt, len(answer.Salts)/binary.Size(ticketSalt{}))
		if peer == s.replica.Self || (len(salts) == 0 && !answer.Stale) {
			return false
		}

		binary.Decode(answer.Salts, binary.BigEndian, salts) // it fails only if the input is too short
		select {
		case s.copied <- copiedSalts{salts, revoked}:
		default:
			clear(salts) // the next poll brings them again
		}
		return false
	}
}

// adopt stores another replica's salts. A stolen replica must not plant a key that would pass
// for one made after its revocation.
func (s *ticketKeyStore) adopt(salts []ticketSalt, revoked int64) {
	defer clear(salts)
	r := s.replica
	open := r.Net.RoundAt(r.clock.Now())
	for _, salt := range salts {
		possible := salt.Round <= open && salt.Revoked <= revoked
		unrevoked := slices.DeleteFunc(s.list(), func(k record.TicketKey) bool { return k.Revoked < revoked })
		hasRoom := len(s.list()) < record.MaxTicketKeys || (salt.Revoked == revoked && len(unrevoked) < record.MaxTicketKeys)
		if possible && hasRoom && !r.Net.TicketKeyExpired(salt.Round, open) {
			s.store(salt)
		}
	}
}

// encodeSalts returns the salts to give to other replicas. It leaves out a key from before a revocation that
// has expired: they would refuse its replacement, and nothing else shows that a revoked node may have it.
func (s *ticketKeyStore) encodeSalts() (b []byte) {
	latest := s.latest()
	keys := s.list()
	revoked := s.replica.Net.RevocationLevel(1)
	for _, k := range latest {
		if k.key.Revoked >= revoked && replaced(k.key, keys) {
			continue
		}
		b, _ = binary.Append(b, binary.BigEndian, k.salt) // it fails only for a type of no fixed size
	}
	return b
}

// give returns the keys for a gateway. Superseded ones come first, since a gateway seals with the last.
func (s *ticketKeyStore) give() []record.TicketKey {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.followEdition()

	keys := slices.Clone(s.superseded)
	for i := range s.keys {
		s.keys[i].given = true
		keys = append(keys, s.keys[i].key)
	}
	return keys[max(0, len(keys)-record.MaxTicketKeys):]
}

// list returns the keys of the latest salts.
func (s *ticketKeyStore) list() (keys []record.TicketKey) {
	for _, k := range s.latest() {
		keys = append(keys, k.key)
	}
	return keys
}

func (s *ticketKeyStore) latest() []saltedKey {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.followEdition()
	return slices.Clone(s.keys[max(0, len(s.keys)-record.MaxTicketKeys):])
}

// followEdition derives a key again if a newer edition names another signing key for its round. A replica
// that has lost its disk can get a salt before that edition. If it lacks the signing key, it drops the
// ticket key. The caller holds s.mu.
func (s *ticketKeyStore) followEdition() {
	for i, k := range slices.Backward(s.keys) {
		signer := s.signer(k.salt)
		if bytes.Equal(signer, k.signer) {
			continue
		}
		if k.given {
			s.superseded = append(s.superseded, k.key)
		}
		if key, err := s.derive(k.salt); err == nil {
			s.keys[i] = saltedKey{salt: k.salt, key: key, signer: signer, unstored: true}
		} else {
			s.keys = slices.Delete(s.keys, i, i+1)
		}
	}
}

func (s *ticketKeyStore) takeUnstored() (keys []saltedKey) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.followEdition()
	for i, k := range s.keys {
		if k.unstored {
			keys = append(keys, k)
			s.keys[i].unstored = false
		}
	}
	return keys
}

// store adds a salt's key, and writes the salt to the disk if it is new.
func (s *ticketKeyStore) store(salt ticketSalt) {
	if key, added := s.add(salt); added {
		s.write(salt, key)
	}
}

func (s *ticketKeyStore) write(salt ticketSalt, key record.TicketKey) {
	// The key works from memory too, and the other replicas will have it.
	if err := writeSecret(s.replica.Disk, ticketKeyName(key), salt.Salt[:]); err != nil {
		s.replica.Log.Warn("could not store a ticket key", "err", err)
	}
}

func ticketKeyName(key record.TicketKey) string {
	return durable.Name(ticketKeyFile, key.Round, fmt.Sprintf("%d-%x", key.Revoked, key.ID[:]))
}

// load adds the stored keys. It leaves out any that it cannot read, or that is damaged, and so
// copies those from the other replicas. A file's name has its key's ID, which serves as a checksum.
func (s *ticketKeyStore) load() {
	disk := s.replica.Disk
	names, _ := disk.List()
	for _, name := range names {
		var salt ticketSalt
		var id uint32
		if _, err := fmt.Sscanf(name, ticketKeyFile+"-%d-%d-%x\n", &salt.Round, &salt.Revoked, &id); err != nil {
			continue // another kind of file, or a temporary one
		}
		stored, err := durable.Read(disk, name)
		if err == nil && len(stored) == len(salt.Salt) {
			copy(salt.Salt[:], stored)
			if key, err := s.derive(salt); err == nil && ticketKeyName(key) == name {
				s.add(salt)
			}
		}
		clear(stored)
	}
}

// add reports false if the key is known already, or cannot be derived.
func (s *ticketKeyStore) add(salt ticketSalt) (record.TicketKey, bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if slices.ContainsFunc(s.keys, func(k saltedKey) bool { return k.salt == salt }) {
		return record.TicketKey{}, false
	}
	signer := s.signer(salt)
	key, err := s.derive(salt)
	if err != nil {
		return record.TicketKey{}, false
	}

	s.keys = append(s.keys, saltedKey{salt: salt, key: key, signer: signer})
	slices.SortStableFunc(s.keys, func(a, b saltedKey) int { return cmp.Compare(a.key.Round, b.key.Round) })
	return key, true
}

func (s *ticketKeyStore) signer(salt ticketSalt) []byte {
	return s.replica.Net.At(salt.Round).Positions[0].SigningKey
}

func (s *ticketKeyStore) derive(salt ticketSalt) (record.TicketKey, error) {
	signing := s.replica.Signing(s.signer(salt))
	if signing == nil {
		return record.TicketKey{}, errors.New("signing_key lacks the key of that round's edition")
	}

	key := record.TicketKey{Round: salt.Round, Revoked: salt.Revoked}
	label := fmt.Sprintf("deaddrop ticket key %d %d", salt.Round, salt.Revoked)
	derived, err := hkdf.Key(sha256.New, signing.Seed(), salt.Salt[:], label, len(key.ID)+len(key.Secret))
	if err != nil {
		return record.TicketKey{}, err
	}
	defer clear(derived)
	copy(key.Secret[:], derived[copy(key.ID[:], derived):])
	return key, nil
}
