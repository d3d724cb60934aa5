package wire

import (
	"crypto/hpke"
	"crypto/mlkem"
	"crypto/sha256"
	"slices"

	"github.com/harborline/deaddrop/internal/protocol/netconf"
	"github.com/harborline/deaddrop/internal/protocol/onion"
	"github.com/harborline/deaddrop/internal/protocol/ticket"
)

// The handshake by datagram has the pattern of Oblivious HTTP (RFC 9458): HPKE to a published key,
// and a response under an exported secret. The KEM is MLKEM768-X25519.
//
//	KeyQuery, twice → a KeyHalf each, with a cookie     the epoch's Statement and its public key
//	Hello           → Welcome
//
// No response is longer than its request, or has the length of any request, so two
// gateways cannot be made to answer each other.
const (
	publicKeySize = mlkem.EncapsulationKeySize768 + onion.KeySize
	encSize       = mlkem.CiphertextSize768 + onion.KeySize
	cookieSize    = len(ticket.Cookie{})
	halfSize      = (statementSize + publicKeySize) / 2
	welcomeFields = answerFields + 8 + statementSize

	KeyHalfSize  = nonceSize + 2 + cookieSize + halfSize
	KeyQuerySize = KeyHalfSize + 1
	HelloSize    = cookieSize + 1 + encSize + 4 + tagSize
	WelcomeSize  = nonceSize + welcomeFields + tagSize
)

// A SignedKey is an epoch's Statement followed by its public handshake key, in two halves.
type SignedKey [2][halfSize]byte

// NewSignedKey joins a statement and the key that it names.
func NewSignedKey(s *Statement, key hpke.PublicKey) *SignedKey {
	b := append(s.appendTo(nil), key.Bytes()...)
	return &SignedKey{[halfSize]byte(b), [halfSize]byte(b[halfSize:])}
}

// A HandshakeKey is a SignedKey whose signature has been verified.
type HandshakeKey struct {
	Statement Statement
	network   [32]byte
	public    hpke.PublicKey
}

// Verify checks that position 1 signed the key. Whether its epoch is too old is for the caller to judge.
func (k *SignedKey) Verify(n *netconf.Network) (*HandshakeKey, error) {
	b := slices.Concat(k[0][:], k[1][:])
	s := parseStatement(b)
	if sha256.Sum256(b[statementSize:]) != s.KeyHash || !s.Verify(n) {
		return nil, ErrInvalid
	}
	public, err := hpke.MLKEM768X25519().NewPublicKey(b[statementSize:])
	if err != nil {
		return nil, ErrInvalid
	}
	return &HandshakeKey{s, n.ID, public}, nil
}

// A KeyQuery asks for one half of the newest SignedKey. Zeros pad it.
type KeyQuery struct {
	Nonce Nonce // the response repeats it, so that only someone on the path can forge one
	Half  uint8 // 0 or 1
}

// Append adds the query to dst.
func (q KeyQuery) Append(dst []byte) []byte {
	dst = append(append(dst, q.Nonce[:]...), q.Half)
	return append(dst, make([]byte, KeyQuerySize-nonceSize-1)...)
}

// ParseKeyQuery reverses KeyQuery.Append.
func ParseKeyQuery(b []byte) (KeyQuery, error) {
	if len(b) != KeyQuerySize || b[nonceSize] > 1 {
		return KeyQuery{}, ErrInvalid
	}
	return KeyQuery{Nonce(b), b[nonceSize]}, nil
}

// A KeyHalf is the response to a KeyQuery. Nothing authenticates it until both halves are together.
type KeyHalf struct {
	KeyQuery
	Epoch  uint8 // the low byte of its number
	Cookie ticket.Cookie
	Bytes  *[halfSize]byte // after ParseKeyHalf, it points into the parsed bytes
}

// Append adds the response to dst.
func (h KeyHalf) Append(dst []byte) []byte {
	dst = append(append(dst, h.Nonce[:]...), h.Half, h.Epoch)
	return append(append(dst, h.Cookie[:]...), h.Bytes[:]...)
}

// ParseKeyHalf reverses KeyHalf.Append.
func ParseKeyHalf(b []byte) (KeyHalf, error) {
	if len(b) != KeyHalfSize || b[nonceSize] > 1 {
		return KeyHalf{}, ErrInvalid
	}
	q := KeyQuery{Nonce(b), b[nonceSize]}
	b = b[nonceSize+1:]
	return KeyHalf{q, b[0], ticket.Cookie(b[1:]), (*[halfSize]byte)(b[1+cookieSize:])}, nil
}

func helloInfo(network [32]byte, epoch uint64, gateway uint16) []byte {
	return be.AppendUint16(be.AppendUint64(append([]byte("deaddrop/7 hello"), network[:]...), epoch), gateway)
}

// exported returns the exchange in which a Hello is answered.
func exported(context interface {
	Export(string, int) ([]byte, error)
}, gateway uint16) Exchange {
	x := Exchange{Gateway: gateway}
	b := must(context.Export("deaddrop/7 welcome", len(x.Key)+len(x.Nonce)))
	defer clear(b)
	copy(x.Nonce[:], b[copy(x.Key[:], b):])
	return x
}

// Hello makes the request for a new chain of tickets, and for the keys of a round. It is the cookie, the low
// byte of the epoch, HPKE's encapsulated key and the sealed round. Sending the same bytes again is harmless.
func (k *HandshakeKey) Hello(cookie ticket.Cookie, gateway uint16, round uint64) ([]byte, Exchange, error) {
	enc, sender, err := hpke.NewSender(k.public, hpke.HKDFSHA256(), hpke.ChaCha20Poly1305(), helloInfo(k.network, k.Statement.Epoch, gateway))
	if err != nil {
		return nil, Exchange{}, err
	}
	sealed := must(sender.Seal(nil, be.AppendUint32(nil, uint32(round))))
	return slices.Concat(cookie[:], []byte{uint8(k.Statement.Epoch)}, enc, sealed), exported(sender, gateway), nil
}

// A Hello is that request as a gateway receives it.
type Hello [HelloSize]byte

// Cookie must be checked before any other work.
func (h *Hello) Cookie() ticket.Cookie { return ticket.Cookie(h[:]) }

// Epoch is the low byte of the number of the epoch whose key and cookie the client used.
func (h *Hello) Epoch() uint8 { return h[cookieSize] }

// Open returns the round whose keys the client asks for, and the exchange in which to send its Welcome.
func (h *Hello) Open(e *ticket.Epoch, network [32]byte, gateway uint16) (round uint64, x Exchange, err error) {
	b := h[cookieSize+1:]
	recipient, err := hpke.NewRecipient(b[:encSize], e.Handshake, hpke.HKDFSHA256(), hpke.ChaCha20Poly1305(), helloInfo(network, e.Number, gateway))
	if err != nil {
		return 0, Exchange{}, ErrInvalid
	}
	fields, err := recipient.Open(nil, b[encSize:])
	if err != nil {
		return 0, Exchange{}, ErrInvalid
	}
	return uint64(be.Uint32(fields)), exported(recipient, gateway), nil
}

// A Welcome begins a chain of tickets. Its Answer is as for a request of kind Keys, but always brings a ticket.
type Welcome struct {
	Answer
	Serial    ticket.Serial
	Statement Statement // of the ticket's epoch; nobody has verified it yet
}

func (w *Welcome) put(b []byte) {
	w.Answer.put(b)
	w.Statement.appendTo(be.AppendUint64(b[:answerFields], uint64(w.Serial)))
}

func parseWelcome(b []byte) (Welcome, error) {
	a, err := parseAnswer(b)
	if err != nil || !a.Status.BringsTicket() {
		return Welcome{}, ErrInvalid
	}
	return Welcome{a, ticket.Serial(be.Uint64(b[answerFields:])), parseStatement(b[answerFields+8:])}, nil
}

// Welcome makes the response to a Hello.
func (s *Sealer) Welcome(buffer []byte, x *Exchange, w *Welcome) []byte {
	b := buffer[:WelcomeSize]
	w.put(s.response(b, x))
	return b
}

// OpenWelcome returns the Welcome in a response, if it is this exchange's.
func (x *Exchange) OpenWelcome(response []byte) (Welcome, error) {
	b, err := x.open(response, WelcomeSize)
	if err != nil {
		return Welcome{}, err
	}
	return parseWelcome(b)
}
