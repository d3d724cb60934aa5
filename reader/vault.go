package reader

// A Reader stores a vault, and calls one, whether or not anybody uses it. In each round:
//
//	compose   ask for a knock; the answer brings the vault's state, in which that knock is counted
//	build     store the newest state, then the line's record; only then is the onion sent
//	          tell the vault what is stored
//	result    tell the vault; the state in its answer is stored in the next round
//
// While the line is in trouble it may take none of these steps, so keepVault then calls and stores the vault.
//
// Nothing but the compose step waits for an answer, and that has a time limit. So a vault that is slow or
// gone costs its own knocks, and moves no packet and no write.

import (
	"sync"
	"time"

	"github.com/harborline/deaddrop/client"
	"github.com/harborline/deaddrop/internal/device/quiet"
	"github.com/harborline/deaddrop/internal/device/vault"
	"github.com/harborline/deaddrop/internal/host/sleep"
)

// A Vault is a *messenger.Vault, or whatever carries bytes to one and back.
type Vault interface {
	// Exchange is called about three times a round, one call at a time. It may block, and returns nil if the vault is gone.
	Exchange(call []byte) []byte
}

// standIn takes the calls while no vault is attached.
type standIn struct{}

func (standIn) Exchange([]byte) []byte { return vault.NoAnswer() }

// maxWaiting is how many calls may wait for a vault. Later ones are dropped, which it takes as lost results.
const maxWaiting = 16

// An attachment passes calls to one Vault, in order.
type attachment struct {
	vault Vault

	mu      sync.Mutex
	waiting int
	last    <-chan struct{} // closed once the latest call has returned
}

// Handover returns what messenger.OpenVault and CreateVault need. It serves once: take it after the last
// vault has been detached. It copies about 200 KB, and neither sends nor stores anything.
func (r *Reader) Handover() []byte {
	var call vault.Call
	call.State = r.describe(&call)[:]
	return call.Encode()
}

// Attach lets an open vault use the Reader's line and reads, in place of any other. Nil detaches it.
// It may be called at any time. Run the vault on another processor, such as in a Worker of its own.
func (r *Reader) Attach(v Vault) {
	if v == nil {
		v = standIn{}
	}
	r.attached.Store(&attachment{vault: v})
}

// describe fills in what every call has, and returns the state that it names as held.
func (r *Reader) describe(call *vault.Call) *vault.State {
	held, stored := r.records.vault.state()
	call.Held = held.Version()
	call.Stored = stored
	call.Damaged = r.records.vault.isDamaged()
	call.Network = r.net.Text()
	call.Desks = r.cfg.Desks
	call.Noise = r.net.AnnouncedNoise()
	call.Read = r.records.sealedRead()

	line := r.lineStatus()
	call.Signed = line.Signed
	call.ClockWrong = line.ClockWrong
	call.Crowd = vault.Crowd(line.Crowd)
	return held
}

// call begins a call once the earlier ones have returned, and the gate is shut. The channel gets the
// knock, or nil, once the state that counts it is held. It gets nothing if the call is dropped.
func (r *Reader) call(slots quiet.Slots, call vault.Call) <-chan *client.Knock {
	a := r.attached.Load()
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.waiting == maxWaiting {
		return nil
	}
	a.waiting++
	earlier := a.last
	returned := make(chan struct{})
	a.last = returned

	knock := make(chan *client.Knock, 1)
	go func() {
		defer close(returned)
		if earlier != nil {
			<-earlier
		}
		slots.Await(r.life)
		call.Slot = slots.Began()
		knock <- r.exchange(a, &call)

		a.mu.Lock()
		defer a.mu.Unlock()
		a.waiting--
	}()
	return knock
}

func (r *Reader) exchange(a *attachment, call *vault.Call) *client.Knock {
	if r.life.Err() != nil || r.attached.Load() != a {
		return nil
	}
	r.describe(call)
	state, knock := vault.ParseAnswer(a.vault.Exchange(call.Encode()))
	if state == nil || r.attached.Load() != a || !r.records.vault.replace(call.Held, state) {
		return nil
	}
	return knock
}

// answerTime is how long a vault may take over a call, if its answer is to count in this round.
func (r *Reader) answerTime() time.Duration { return r.net.Period() / 20 }

func (r *Reader) compose(slots quiet.Slots, round uint64) *client.Message {
	select {
	case k := <-r.call(slots, vault.Call{Compose: round}):
		if k != nil {
			return &client.Message{Knock: k}
		}
	case <-time.After(r.answerTime()):
	case <-r.life.Done():
	}
	return nil
}

// A lineStore stores the vault with the line's record, and so at fixed times and before each onion is sent.
type lineStore struct {
	*Reader
	slots quiet.Slots
}

func (s lineStore) Load() ([]byte, error) { return s.records.line.Load() }

func (s lineStore) Save(data []byte) error {
	s.lineSaved.Store(new(time.Now()))
	defer s.call(s.slots, vault.Call{})
	if err := s.records.vault.save(); err != nil {
		return err
	}
	return s.records.line.Save(data)
}

// keepVault calls and stores the vault once a period, unless the line is doing so. That depends only on the
// network and the clock.
func (r *Reader) keepVault(slots quiet.Slots) {
	for began := time.Now(); sleep.For(r.life, r.net.Period()-time.Since(began)); {
		began = time.Now()
		if r.lineKeepsVault() {
			continue
		}

		r.call(slots, vault.Call{})
		if sleep.For(r.life, r.answerTime()) {
			r.records.vault.save() // a failure shows in Status
			r.call(slots, vault.Call{})
		}
	}
}

// lineKeepsVault reports whether the line builds an onion in each round. Being connected is not enough, since a
// line waits after a restart, and after its clock has been set back.
func (r *Reader) lineKeepsVault() bool {
	saved := r.lineSaved.Load()
	return r.lineStatus().State == client.Connected && saved != nil && time.Since(*saved) <= r.net.Period()+r.answerTime()
}
