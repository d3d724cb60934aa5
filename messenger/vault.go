package messenger

// A vault is a messenger whose line, reads and disk are a reader's. This file opens one, and answers the
// reader's calls; vaultactions.go has what its user does, vaultreads.go its reads, and vaultrecords.go its records.

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"slices"
	"sync"

	"github.com/harborline/deaddrop/client"
	"github.com/harborline/deaddrop/internal/device/clock"
	"github.com/harborline/deaddrop/internal/device/contact"
	"github.com/harborline/deaddrop/internal/device/quiet"
	"github.com/harborline/deaddrop/internal/device/records"
	"github.com/harborline/deaddrop/internal/device/store"
	"github.com/harborline/deaddrop/internal/device/vault"
)

// Errors of a Vault, beside those of a Messenger.
var (
	ErrVaultFull    = errors.New("the vault is full; remove a conversation, and try again")
	ErrVaultBusy    = errors.New("another conversation is still sending; try again when it has finished")
	ErrVaultStale   = errors.New("the vault has been changed elsewhere since it was opened; open it again")
	ErrVaultDamaged = errors.New("what this device had stored is damaged, so no passphrase opens it; if you had a conversation, send a new tip and tell the newsroom")
	ErrVaultNetwork = errors.New("this vault was made for another network, and cannot be used with this one")
	ErrNotListed    = errors.New("the network does not list this desk, so its answers could not reach you here")
)

// vaultNetworkRecord holds the network's ID. The reader stores the configuration itself.
const vaultNetworkRecord = "network"

// maxUnconfirmed limits the versions that wait for the reader's storage, while that fails.
const maxUnconfirmed = 1000

// A Vault is a source's conversations with listed desks, for a device that runs a reader (package reader). It has no
// network and no disk: the reader sends its knocks, reads its rows, and stores it in every round, as it would
// an unused one. So a change is safe from a crash only about a round later, when View says that it is saved.
// Nothing is sent before the state that counts it is stored.
//
// Its conversations stay parked, and move only while it is open and attached. Its methods pass only strings,
// bytes and numbers, and are safe for concurrent use.
type Vault struct {
	m       *Messenger
	line    *line
	records *vaultRecords
	key     *vault.Key
	desks   string // as in reader.Config

	paying     sync.WaitGroup
	mu         sync.Mutex // held across each call of the reader, and each change
	stopPaying context.CancelFunc
	ended      error // why it can no longer be used

	held, offered vault.Version          // the reader's state, and the one in our last answer
	current       map[vault.Version]bool // those with all that the user has been shown; nil once one is stored
	unreported    []uint64               // the rounds that may have taken a knock, and have had no result

	pointer    vault.Pointer   // for the next state
	readKeys   []vault.ReadKey // the stored one is last; the others open reads that were under way when it was drawn
	sealedRead []byte          // the last that was handled
	lastRead   vault.Read      // the last that could be opened
}

// OpenVault opens the vault in a reader's Handover. It changes nothing if it fails. An unused vault gives
// ErrPassphrase too, since nothing tells the two apart. A damaged one gives ErrVaultDamaged, whether or not it was used.
func OpenVault(handover []byte, passphrase string) (*Vault, error) {
	return unlockVault(handover, []byte(passphrase), false)
}

// CreateVault opens the vault if this is its passphrase. Otherwise it makes an empty one, which once attached
// destroys any that was there. Nobody can tell whether there is one, so warn every user.
func CreateVault(handover []byte, passphrase string) (*Vault, error) {
	if err := CheckNewPassphrase([]byte(passphrase)); err != nil {
		return nil, err
	}
	return unlockVault(handover, []byte(passphrase), true)
}

func unlockVault(handover, passphrase []byte, create bool) (*Vault, error) {
	v, err := openVault(handover, store.Passphrase(passphrase), create)
	if err != nil {
		return nil, explainWrong(passphrase, err)
	}
	v.m.passphrases.add(passphrase)
	return v, nil
}

func openVault(handover []byte, secret store.Secret, create bool) (*Vault, error) {
	call, err := vault.ParseCall(handover)
	if err != nil || call.State == nil {
		return nil, vault.ErrCall
	}
	if call.Damaged && !create {
		return nil, ErrVaultDamaged
	}
	state := (*vault.State)(call.State)
	v := &Vault{
		key:     vault.NewKey(state.Salt(), secret(state.Salt(), store.Normalised)),
		pointer: state.Pointer(),
		desks:   call.Desks, held: call.Held, offered: call.Held, current: map[vault.Version]bool{}, stopPaying: func() {},
	}

	contents, opened := v.key.Open(state)
	defer clear(contents)
	if !opened && !create {
		return nil, ErrPassphrase
	}
	if v.records, err = parseVaultRecords(contents); err != nil {
		return nil, err
	}
	if opened {
		v.current[call.Held] = true
	} else if err := v.found(call.Network); err != nil {
		return nil, err
	}

	if err := v.load(call.Network); err != nil {
		return nil, err
	}
	if err := v.loadReadKey(secret); err != nil {
		return nil, err
	}
	v.m.clock.Start()
	v.hear(call)
	v.aim()
	return v, nil
}

// found writes a new vault's records.
func (v *Vault) found(network []byte) error {
	set, err := firstRecords(Options{Network: network})
	if err != nil {
		return err
	}
	first, _ := originOf(set)
	n, _ := client.ParseNetwork(network) // firstRecords has checked it
	set[vaultNetworkRecord] = []byte(n.Fingerprint())
	first.Network = nil
	for _, name := range originRecords {
		set[name] = records.Encode(first)
	}

	for name, data := range set {
		err = cmp.Or(err, v.records.PutPadded(name, data, 0))
	}
	return err
}

// load builds the messenger, on the reader's configuration of the network.
func (v *Vault) load(network []byte) error {
	set := v.records.all()
	first, _ := originOf(set)
	first.Network = network
	set[originRecords[0]] = records.Encode(first)

	v.m = newMessenger(v.records, rand.Reader)
	if err := v.m.load(store.Contents{Records: set}, clock.System{}); err != nil {
		return err
	}
	if string(set[vaultNetworkRecord]) != v.m.net.Fingerprint() {
		return ErrVaultNetwork
	}
	v.line = v.m.lines[0]
	records.Set{"": v.line.state}.Decode("", &v.unreported)
	return nil
}

// Exchange answers a call of the reader; see reader.Vault. It returns nil once the vault is closed.
func (v *Vault) Exchange(data []byte) []byte {
	v.mu.Lock()
	defer v.mu.Unlock()
	call, err := vault.ParseCall(data)
	if err != nil || v.ended != nil {
		return nil
	}
	if call.Held != v.held && call.Held != v.offered {
		v.end(ErrVaultStale) // going on would undo what another opening has saved and sent
		return nil
	}
	v.held = call.Held

	v.hear(call)
	if call.Result != nil {
		v.report(*call.Result)
	}
	var knock *client.Knock
	if call.Compose != 0 {
		knock = v.compose(call.Compose)
	}
	v.pay(quiet.SlotsFrom(call.Slot, v.m.net.Period()))
	return vault.Answer(v.seal(), knock)
}

// hear does a running messenger's upkeep. A write that fails is repeated in the next call.
func (v *Vault) hear(call *vault.Call) {
	m := v.m
	if v.current[call.Stored] {
		v.current = nil
	}

	if !slices.Equal(call.Network, m.net.Text()) {
		m.net.Adopt(call.Network) // the reader has verified it
	}
	m.networkState.Edition = m.net.Edition() // so keepNetwork leaves the text out
	m.noteNoise(int64(call.Noise))
	m.keepNetwork()
	m.noteCrowd(client.Crowd(call.Crowd))

	now, _ := m.clock.Tick(clock.Evidence{Signed: call.Signed, Disputed: call.ClockWrong})
	m.saveClock(now)
	for _, c := range m.all() {
		c.CleanUp(m.clock.ConfirmedTime())
		if c.Now().State() == Active { // the card is most of its size, and has served its purpose
			v.records.Delete(contact.CardRecordName(c.ID()))
		}
	}

	// A desk could recognise a removed conversation's ID. A vault needs none, since it takes no invitation or knock, and is saved whole.
	if len(m.settings.Removed) > 0 {
		m.configure(func(s *settings) { clear(s.Removed) })
	}

	if !slices.Equal(call.Read, v.sealedRead) {
		v.openRead(call.Read)
	}
}

// changed notes that no state so far has all that the user will be shown.
func (v *Vault) changed() { v.current = map[vault.Version]bool{} }

// compose returns a knock only once it is counted.
func (v *Vault) compose(round uint64) (knock *client.Knock) {
	if m := v.line.compose(round); m != nil && m.Knock != nil {
		knock = m.Knock
		v.unreported = append(v.unreported[max(0, len(v.unreported)-client.Backlog):], round)
	}
	if v.line.Save(records.Encode(v.unreported)) != nil {
		return nil
	}
	return knock
}

// report also tells the conversation of the knocks whose results were lost, as when the last visit ended.
func (v *Vault) report(r client.Result) {
	var later []uint64
	for _, round := range v.unreported {
		if round < r.Round {
			r.Dropped++
		} else if round > r.Round {
			later = append(later, round)
		}
	}
	if len(later) < len(v.unreported) {
		v.changed()
	}

	v.unreported = later
	v.line.report(r)
	v.line.Save(records.Encode(later)) // if this fails, those knocks cost their tries again
}

// pay restarts the proofs of work, so that they keep in step with the reader's gate.
func (v *Vault) pay(slots quiet.Slots) {
	v.stopPaying()
	r := &run{slots: slots}
	r.ctx, v.stopPaying = context.WithCancel(v.m.life)
	v.paying.Go(func() { v.m.payLoop(r) })
}

// seal returns the present state.
func (v *Vault) seal() *vault.State {
	v.aim()
	contents := v.records.encode()
	defer clear(contents)
	s := v.key.Seal(contents, v.pointer)

	v.offered = s.Version()
	if len(v.current) == maxUnconfirmed {
		v.changed()
	}
	if v.current != nil {
		v.current[v.offered] = true
	}
	return s
}

// Close drops the vault's keys and messages, with any change that has yet to reach the reader. Memory that the
// program has freed may keep them, so end the process or Worker too.
func (v *Vault) Close() {
	v.mu.Lock()
	defer v.mu.Unlock()
	v.end(ErrClosed)
}

func (v *Vault) end(why error) {
	if v.ended != nil {
		return
	}
	v.ended = why
	v.m.halt()
	v.paying.Wait()
	v.m.forget()
	v.records.forget()
	v.key = nil
	clear(v.readKeys)
	v.lastRead = vault.Read{}
}
