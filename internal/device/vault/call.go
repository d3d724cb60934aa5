package vault

import (
	"encoding/binary"
	"encoding/json"
	"errors"
	"time"

	"github.com/harborline/deaddrop/internal/protocol/exchange"
)

// A Call is all that a reader tells a vault. Nothing in it is secret from the reader's storage or its gateway,
// except whether a round took the vault's knock.
type Call struct {
	Compose uint64           `json:",omitzero"` // the round for which a knock is wanted, if any
	Result  *exchange.Result `json:",omitzero"`

	// Held is the newest State that the reader has, and Stored the newest that would survive a power cut.
	Held, Stored Version
	State        []byte `json:",omitzero"` // the one that is held; only in a handover
	Damaged      bool   `json:",omitzero"` // the stored one could not be loaded, so an unused one is held

	Network    []byte // the newest configuration
	Desks      string // as in reader.Config
	Noise      int    // as client.Network.AnnouncedNoise
	Signed     uint64 // this and the next two are as in client.Status
	ClockWrong bool
	Crowd      Crowd
	Read       []byte    // see SealRead
	Slot       time.Time // when one of the traffic gate's slots began
}

// Crowd is client.Crowd.
type Crowd struct {
	Clients int
	Small   bool
}

// Encode returns the Call's bytes.
func (c *Call) Encode() []byte {
	data, _ := json.Marshal(c) // it has no value that can fail
	return data
}

// ErrCall is the error for bytes that no reader made.
var ErrCall = errors.New("the reader's data for the vault is damaged, or from another version")

// ParseCall reverses Encode.
func ParseCall(data []byte) (*Call, error) {
	c := new(Call)
	if json.Unmarshal(data, c) != nil || (c.State != nil && len(c.State) != Size) {
		return nil, ErrCall
	}
	return c, nil
}

// answerHead comes before the State in an answer. A vault only ever knocks, and so visits no mailbox.
type answerHead struct {
	Open, Knocks, HasContent, Paid bool

	To        [32]byte
	Note      [exchange.NoteSize]byte
	Content   exchange.BoxContent
	Ephemeral [32]byte
}

// Answer returns a vault's answer to a Call. The knock may be nil.
func Answer(s *State, k *exchange.Knock) []byte {
	head := answerHead{Open: true}
	if k != nil {
		head = answerHead{Open: true, Knocks: true, HasContent: k.Content != nil, Paid: k.Ephemeral != nil, To: k.To, Note: k.Note}
	}
	if head.HasContent {
		head.Content = *k.Content
	}
	if head.Paid {
		head.Ephemeral = *k.Ephemeral
	}
	data, _ := binary.Append(nil, binary.BigEndian, &head) // it has a fixed size
	return append(data, s[:]...)
}

// NoAnswer has the length of an Answer, and says that no vault is open.
func NoAnswer() []byte { return make([]byte, binary.Size(answerHead{})+Size) }

// ParseAnswer returns no State unless a vault is open. It does the same work either way.
func ParseAnswer(data []byte) (*State, *exchange.Knock) {
	var head answerHead
	n, err := binary.Decode(data, binary.BigEndian, &head)
	if err != nil || len(data) != n+Size {
		return nil, nil
	}

	s := new(State(data[n:]))
	k := &exchange.Knock{To: head.To, Note: head.Note}
	if head.HasContent {
		k.Content = &head.Content
	}
	if head.Paid {
		k.Ephemeral = &head.Ephemeral
	}
	switch {
	case !head.Open:
		return nil, nil
	case !head.Knocks:
		return s, nil
	}
	return s, k
}
