package messenger

import (
	"time"

	"github.com/harborline/deaddrop/client"
)

// An ID names a contact within one store.
type ID string

// A State is how far a contact has come.
type State string

// The states of a contact.
const (
	Invited  State = "invited"  // we made an invitation, and nobody has used it yet
	Joining  State = "joining"  // we took an invitation, and have not met its maker yet
	Knocking State = "knocking" // our knock is not on a board yet
	Waiting  State = "waiting"  // it is, and the desk has not answered
	Request  State = "request"  // at a desk: a source has knocked; Accept or Decline
	Active   State = "active"
	Expired  State = "expired" // the invitation or the card ran out first
)

// A Contact is one conversation, as of one moment.
type Contact struct {
	ID       ID     `json:"id"`
	Name     string `json:"name"`
	State    State  `json:"state"`
	Parked   bool   `json:"parked"` // it has no line, so nothing comes or goes
	Verified bool   `json:"verified"`
	// Invitation is the text to hand over, while the state is Invited.
	Invitation   string `json:"invitation,omitempty"`
	SafetyNumber string `json:"safetyNumber,omitempty"`
	Unread       int    `json:"unread"`
	Knocks       int    `json:"knocks"` // how many we have sent to it
	// Added is when the contact was made, or when its knock was posted.
	Added     time.Time `json:"added"`
	LastHeard time.Time `json:"lastHeard,omitzero"`
	// Present says that it was heard in the last few rounds. Messages move
	// only while both ends are online.
	Present bool `json:"present"`
	// Expiry is how long messages are kept; zero is for ever.
	Expiry time.Duration `json:"expiry"`
	Last   *Message      `json:"last,omitempty"`
	// Problem is a sentence about something that the user should know or mend.
	Problem string `json:"problem,omitempty"`
}

// A MessageState is how far a message has come.
type MessageState string

// The states of a message.
const (
	Queued    MessageState = "queued"    // saved here, and waiting its turn or for the partner
	Sending   MessageState = "sending"   // on its way
	Delivered MessageState = "delivered" // saved on the partner's disk
	Received  MessageState = "received"  // the partner's
)

// A Message is one message, as of one moment. Text is valid UTF-8 without
// control characters other than newline; it may hold markup, so escape it.
type Message struct {
	// Number counts the messages of one contact, both ways, from 1.
	Number uint64       `json:"number"`
	Mine   bool         `json:"mine"`
	Text   string       `json:"text"`
	At     time.Time    `json:"at"`
	State  MessageState `json:"state"`
	// Sent of Total bytes have been acknowledged. Left is how long the rest
	// takes if both ends stay online. All are zero for a received message.
	Sent  int           `json:"sent"`
	Total int           `json:"total"`
	Left  time.Duration `json:"left"`
	// Expires is when it disappears, if that is settled.
	Expires time.Time `json:"expires,omitzero"`
}

// A Status is the messenger's state at one moment.
type Status struct {
	// Running says that Run is. Otherwise State is Offline.
	Running    bool         `json:"running"`
	State      client.State `json:"state"` // that of most lines
	ClockWrong bool         `json:"clockWrong"`
	Err        string       `json:"err,omitempty"` // why there is no connection
	// Warnings are sentences about damage, a full disk, or an overflowing inbox.
	Warnings  []string `json:"warnings,omitempty"`
	Lines     int      `json:"lines"`
	FreeLines int      `json:"freeLines"`
	Desk      string   `json:"desk,omitempty"`
	// BoardsBehind is how many ended rounds' boards a desk has yet to read.
	BoardsBehind int       `json:"boardsBehind,omitempty"`
	Round        uint64    `json:"round"` // the one that is taking onions
	NextDeadline time.Time `json:"nextDeadline"`
	LastOutcome  string    `json:"lastOutcome,omitempty"` // a client.Outcome, in words
	// RoundsUsed and KnocksUsed are what has been spent of the privacy budgets.
	RoundsUsed uint64 `json:"roundsUsed"`
	KnocksUsed int    `json:"knocksUsed"`
}
