package reader

import (
	"errors"
	"time"

	"github.com/harborline/deaddrop/client"
	"github.com/harborline/deaddrop/internal/device/fetch"
)

// A Status is a Reader's state at one moment.
type Status struct {
	// Network is the network's fingerprint, and Edition the number of its newest known configuration.
	Network string `json:"network"`
	Edition int    `json:"edition"`
	// State and Transport have the values of client.State and client.Transport.
	State     string `json:"state"`
	Transport string `json:"transport,omitempty"`
	// Rounds counts those of this run that committed with the Reader's onion, and Reads its good reads of the table.
	Rounds int64 `json:"rounds"`
	Reads  int64 `json:"reads"`
	// Crowd is left out until a gateway has told it. Show it to a source before it writes.
	Crowd client.Crowd `json:"crowd,omitzero"`
	// VaultDamaged says that both copies of the vault are damaged, whether or not anybody used it. They are kept until a new one is created.
	VaultDamaged bool `json:"vaultDamaged,omitempty"`
	// Warning is a sentence for the user about the most serious trouble, if there is any.
	Warning string `json:"warning,omitempty"`
	// Trouble names it for a program: "storage", "clock", "expired", "outdated", "offline", "unconfirmed" or "table".
	Trouble string `json:"trouble,omitempty"`
}

// failuresBeforeWarning leaves a read's quick retries time to succeed.
const failuresBeforeWarning = 4

// Status returns the present state. It may be called at any time, and sends nothing.
func (r *Reader) Status() *Status {
	line := r.lineStatus()
	trouble, warning := r.warning(line)
	return &Status{
		Network: r.net.Fingerprint(), Edition: r.net.Edition(),
		State: string(line.State), Transport: string(line.Transport),
		Rounds: r.rounds.Load(), Reads: r.reads.Load(), Crowd: line.Crowd,
		VaultDamaged: r.records.vault.isDamaged(), Warning: warning, Trouble: trouble,
	}
}

func (r *Reader) lineStatus() client.Status {
	if l := r.line.Load(); l != nil {
		return l.Status()
	}
	return client.Status{State: client.Connecting}
}

func (r *Reader) warning(line client.Status) (trouble, sentence string) {
	if err := r.records.failure(r.net.Period()); err != nil {
		return "storage", "The storage is full or failing, so rounds may be missed: " + err.Error() + "."
	}
	switch expiry := r.net.CheckExpiry(time.Now()); {
	case line.ClockWrong, line.DatesDisagree:
		return "clock", "This device's clock seems to be wrong. Check its date and time."
	case expiry == client.ErrConfigurationExpired:
		return "expired", "The network's configuration has expired. A newer one arrives by itself, unless all the gateways have moved."
	case errors.Is(line.Err, fetch.ErrOtherVersion):
		return "outdated", "This program and the network are of different versions: " + line.Err.Error() + "."
	case line.State == client.Offline && line.Err != nil:
		return "offline", "No gateway can be reached: " + line.Err.Error() + "."
	case expiry == client.ErrKeyUnconfirmed:
		return "unconfirmed", "An operator's recent confirmation of its key has not arrived. Messages wait until it does."
	case r.readFailures.Load() >= failuresBeforeWarning:
		return "table", "The servers that hold newsrooms' answers cannot be read. Check that this device can make TCP connections."
	}
	return "", ""
}
