package conformance

import (
	"crypto/tls"
	"crypto/x509"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net"
	"slices"
	"time"
)

const (
	typeUpload = iota + 1
	typeClaim
	typeAnnounce
	typeAccepted
	typeRefused
	typeOutcome
	typeWaiting
	typeFetch
	typeLeaf
	typeEdition
	typeTicket
	typePoll
	typeSealed
)

const (
	reasonLate      = 1
	reasonSecond    = 3
	reasonClosed    = 4
	reasonMalformed = 5

	statusReplied     = 1
	statusAborted     = 2
	statusNotIncluded = 3
)

var gatewayLengths = map[byte]int{typeAnnounce: 334, typeAccepted: 12, typeRefused: 21, typeOutcome: 153, typeWaiting: 9, typeLeaf: 11, typeEdition: 1034, typeTicket: 172}

// errMissed marks what the protocol allows to go wrong in a round. Any other
// error means that the page and the network disagree.
var errMissed = errors.New("missed the round")

type frame struct {
	kind   byte
	fields []byte
}

func uploadFrame(round uint64, onion []byte) frame {
	return frame{typeUpload, join(u64(round), onion)}
}

func claimFrame(round uint64, id []byte) frame {
	return frame{typeClaim, join(u64(round), id)}
}

func pollFrame(round uint64) frame { return frame{typePoll, u64(round)} }

func fetchFrame(round uint64, page uint16, box uint32) frame {
	return frame{typeFetch, binary.BigEndian.AppendUint32(join(u64(round), u16(page)), box)}
}

func (f frame) round() uint64 { return binary.BigEndian.Uint64(f.fields) }

// code is the reason of a Refused, or the status of an Outcome.
func (f frame) code() byte { return f.fields[8] }

func (f frame) encode() []byte { return join([]byte{f.kind}, u16(uint16(len(f.fields))), f.fields) }

func readFrame(r io.Reader) (frame, error) {
	var head [3]byte
	if _, err := io.ReadFull(r, head[:]); err != nil {
		return frame{}, fmt.Errorf("%w: %v", errMissed, err)
	}
	length, known := gatewayLengths[head[0]]
	stated := int(binary.BigEndian.Uint16(head[1:]))
	if head[0] == typeSealed {
		length = stated
		known = stated >= 1 && stated <= maxSealed
	}
	if !known || length != stated {
		return frame{}, fmt.Errorf("no gateway may send a frame that starts %x", head)
	}
	f := frame{head[0], make([]byte, length)}
	if _, err := io.ReadFull(r, f.fields); err != nil {
		return frame{}, fmt.Errorf("%w: %v", errMissed, err)
	}
	return f, nil
}

// A transport carries frames to and from one gateway.
type transport interface {
	send(frame) error
	next() (frame, error)
	Close() error
}

// A connection is the TLS transport.
type connection struct {
	*tls.Conn
	sealer
}

// write sends a frame as it is.
func (c *connection) write(f frame) error {
	if _, err := c.Write(f.encode()); err != nil {
		return fmt.Errorf("%w: %v", errMissed, err)
	}
	return nil
}

func (c *connection) send(f frame) error {
	if f.kind == typeFetch {
		return c.write(f)
	}
	return c.write(frame{typeSealed, c.seal(f, 0)})
}

func (c *connection) next() (frame, error) {
	if len(c.unread) == 0 {
		f, err := readFrame(c)
		switch {
		case err != nil:
			return f, err
		case f.kind == typeAccepted, f.kind == typeOutcome, f.kind == typeTicket:
			return f, fmt.Errorf("a frame of type %d came after the greeting, and was not sealed", f.kind)
		case f.kind != typeSealed:
			return f, nil
		}
		if err := c.open(f.fields); err != nil {
			return frame{}, err
		}
	}
	return c.pop(), nil
}

// readGreeting reads as far as the Ticket.
func (c *connection) readGreeting() error {
	for {
		f, err := readFrame(c)
		switch {
		case err != nil:
			return err
		case f.kind == typeTicket:
			c.newest = f
			return nil
		case f.kind != typeEdition:
			return fmt.Errorf("the greeting has a frame of type %d before its Ticket", f.kind)
		}
	}
}

// dial connects to a gateway, and takes the greeting's Ticket. Every wait on the connection ends by until.
func (n *network) dial(gateway int, until time.Time) (*connection, error) {
	roots := x509.NewCertPool()
	roots.AddCert(n.roots[0])
	c, err := tls.DialWithDialer(&net.Dialer{Deadline: until}, "tcp", n.Position[0].Gateway[gateway].Address, &tls.Config{
		MinVersion: tls.VersionTLS13,
		NextProtos: []string{"deaddrop/3"},
		ServerName: fmt.Sprintf("gateway%d.p1.deaddrop.invalid", gateway),
		RootCAs:    roots,
	})
	if _, bad := errors.AsType[*tls.CertificateVerificationError](err); bad {
		return nil, err
	} else if err != nil {
		return nil, fmt.Errorf("%w: %v", errMissed, err)
	}
	if c.ConnectionState().NegotiatedProtocol != "deaddrop/3" {
		c.Close()
		return nil, errors.New("the gateway did not select deaddrop/3")
	}
	c.SetDeadline(until)

	greeted := &connection{Conn: c, sealer: newSealer(gateway, frame{})}
	if err := greeted.readGreeting(); err != nil {
		c.Close()
		return nil, err
	}
	return greeted, nil
}

// await skips to the round's next frame of one of these kinds. A Ticket names no round.
func await(c transport, round uint64, kinds ...byte) (frame, error) {
	for {
		f, err := c.next()
		switch {
		case err != nil:
			return f, err
		case f.kind == typeRefused && f.round() == 0:
			return f, fmt.Errorf("the gateway hung up, for reason %d", f.code())
		case slices.Contains(kinds, f.kind) && (f.kind == typeTicket || f.round() == round):
			return f, nil
		}
	}
}

// exchange sends a request, and waits for a frame of one of these kinds.
func exchange(c transport, request frame, kinds ...byte) (frame, error) {
	if err := c.send(request); err != nil {
		return frame{}, err
	}
	return await(c, request.round(), kinds...)
}

// An answer is the Outcome or Refused that ends an Upload or a Claim.
type answer struct {
	frame
	accepted bool // an Accepted came first
}

func ask(c transport, request frame) (a answer, err error) {
	a.frame, err = exchange(c, request, typeAccepted, typeRefused, typeOutcome)
	if err == nil && a.kind == typeAccepted {
		a.accepted = true
		a.frame, err = await(c, request.round(), typeRefused, typeOutcome)
	}
	return a, err
}

// handshake gets a new client its first ticket.
func (n *network) handshake(gateway int, until time.Time) (frame, error) {
	c, err := n.dial(gateway, until)
	if err != nil {
		return frame{}, err
	}
	defer c.Close()
	return c.newest, nil
}

// connect starts a new client. One that uses datagrams gets its ticket from gateway 0,
// whichever gateway it then sends to.
func (n *network) connect(datagrams bool, gateway int, until time.Time) (transport, error) {
	if !datagrams {
		return n.dial(gateway, until)
	}
	ticket, err := n.handshake(0, until)
	if err != nil {
		return nil, err
	}
	return n.dialUDP(gateway, ticket, until)
}

// askAnew makes one request as a new client.
func (n *network) askAnew(datagrams bool, gateway int, request frame) (answer, error) {
	c, err := n.connect(datagrams, gateway, time.Now().Add(3*n.Period))
	if err != nil {
		return answer{}, err
	}
	defer c.Close()
	return ask(c, request)
}
