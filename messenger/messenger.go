// Package messenger is contacts and messages over a deaddrop network.
package messenger

import (
	"context"
	"errors"
	"net"
	"time"

	"github.com/harborline/deaddrop/client"
)

// Limits.
const (
	MaxMessage = 4000 // bytes of UTF-8
	MaxLines   = 1000
	MaxName    = 100 // bytes
)

// Errors that a caller may want to tell apart, with errors.Is. Like all of this
// package's errors, they are fit to show a user.
var (
	ErrPassphrase = errors.New("that passphrase is wrong")
	ErrDamaged    = errors.New("the store is damaged")
	ErrLocked     = errors.New("the store is in use by another process")
	ErrNoStore    = errors.New("there is no store here")
	ErrExists     = errors.New("there is a store here already")
	ErrNoContact  = errors.New("there is no such contact")
	ErrNoLine     = errors.New("every line is taken")
	ErrClosed     = errors.New("the messenger is closed")
)

// Options are a new store's settings.
type Options struct {
	Network []byte // the text of the network's description
	Lines   int    // 1 if zero
	Desk    string // a desk's name, or empty
}

// A Dial reaches a gateway, for instance through Tor.
type Dial = func(ctx context.Context, network, address string) (net.Conn, error)

// A Messenger is an open store.
type Messenger struct{}

var errSoon = errors.ErrUnsupported

func Create(dir string, passphrase []byte, o Options) error   { return errSoon }
func Exists(dir string) bool                                  { return false }
func Open(dir string, passphrase []byte) (*Messenger, error)  { return nil, errSoon }
func Wipe(dir string) error                                   { return errSoon }
func (m *Messenger) Run(ctx context.Context, dial Dial) error { return errSoon }
func (m *Messenger) Close() error                             { return errSoon }
func (m *Messenger) Wipe() error                              { return errSoon }
func (m *Messenger) Network() *client.Network                 { return nil }
func (m *Messenger) Invite(name string) (ID, error)           { return "", errSoon }
func (m *Messenger) Join(name, invitation string) (ID, error) { return "", errSoon }
func (m *Messenger) Knock(name, card string) (ID, error)      { return "", errSoon }
func (m *Messenger) KnockAgain(id ID) error                   { return errSoon }
func (m *Messenger) Card() (string, error)                    { return "", errSoon }
func (m *Messenger) Accept(id ID, name string) error          { return errSoon }
func (m *Messenger) Decline(id ID) error                      { return errSoon }
func (m *Messenger) Send(id ID, text string) (uint64, error)  { return 0, errSoon }
func (m *Messenger) MarkRead(id ID) error                     { return errSoon }
func (m *Messenger) Rename(id ID, name string) error          { return errSoon }
func (m *Messenger) Remove(id ID) error                       { return errSoon }
func (m *Messenger) Park(id ID) error                         { return errSoon }
func (m *Messenger) Resume(id ID) error                       { return errSoon }
func (m *Messenger) SetVerified(id ID, verified bool) error   { return errSoon }
func (m *Messenger) SetExpiry(id ID, d time.Duration) error   { return errSoon }
func (m *Messenger) SetLines(n int) error                     { return errSoon }
func (m *Messenger) Contact(id ID) (Contact, error)           { return Contact{}, errSoon }
func (m *Messenger) Contacts() []Contact                      { return nil }
func (m *Messenger) Messages(id ID) []Message                 { return nil }
func (m *Messenger) Status() Status                           { return Status{} }
func (m *Messenger) Changed() <-chan struct{}                 { return nil }
