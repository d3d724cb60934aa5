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
)

const (
	reasonLate   = 1
	reasonClosed = 4

	statusReplied     = 1
	statusAborted     = 2
	statusNotIncluded = 3

	noShard = 0xffff
)

var gatewayLengths = map[byte]int{typeAnnounce: 334, typeAccepted: 10, typeRefused: 17, typeOutcome: 153, typeWaiting: 9, typeLeaf: 11, typeEdition: 1034}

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

func claimFrame(round uint64, id []byte, shard uint16) frame {
	return frame{typeClaim, join(u64(round), id, u16(shard))}
}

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
	if !known || length != int(binary.BigEndian.Uint16(head[1:])) {
		return frame{}, fmt.Errorf("no gateway may send a frame that starts %x", head)
	}
	f := frame{head[0], make([]byte, length)}
	if _, err := io.ReadFull(r, f.fields); err != nil {
		return frame{}, fmt.Errorf("%w: %v", errMissed, err)
	}
	return f, nil
}

type connection struct{ *tls.Conn }

// dial connects to a gateway. Every wait on the connection ends by until.
func (n *network) dial(gateway int, until time.Time) (connection, error) {
	roots := x509.NewCertPool()
	roots.AddCert(n.roots[0])
	c, err := tls.DialWithDialer(&net.Dialer{Deadline: until}, "tcp", n.Position[0].Gateway[gateway].Address, &tls.Config{
		MinVersion: tls.VersionTLS13,
		NextProtos: []string{"deaddrop/2"},
		ServerName: fmt.Sprintf("gateway%d.p1.deaddrop.invalid", gateway),
		RootCAs:    roots,
	})
	if _, bad := errors.AsType[*tls.CertificateVerificationError](err); bad {
		return connection{}, err
	} else if err != nil {
		return connection{}, fmt.Errorf("%w: %v", errMissed, err)
	}
	if c.ConnectionState().NegotiatedProtocol != "deaddrop/2" {
		c.Close()
		return connection{}, errors.New("the gateway did not select deaddrop/2")
	}
	c.SetDeadline(until)
	return connection{c}, nil
}

// await skips to the round's next frame of one of these kinds.
func (c connection) await(round uint64, kinds ...byte) (frame, error) {
	for {
		f, err := readFrame(c)
		switch {
		case err != nil:
			return f, err
		case f.kind == typeRefused && f.round() == 0:
			return f, fmt.Errorf("the gateway hung up, for reason %d", f.code())
		case f.round() == round && slices.Contains(kinds, f.kind):
			return f, nil
		}
	}
}

// An answer is the Outcome or Refused that ends an Upload or a Claim.
type answer struct {
	frame
	shard uint16 // from Accepted, or noShard
}

func (c connection) ask(request frame) (a answer, err error) {
	a.shard = noShard
	if _, err := c.Write(request.encode()); err != nil {
		return a, fmt.Errorf("%w: %v", errMissed, err)
	}
	for {
		a.frame, err = c.await(request.round(), typeAccepted, typeRefused, typeOutcome)
		if err != nil || a.kind != typeAccepted {
			return a, err
		}
		a.shard = binary.BigEndian.Uint16(a.fields[8:])
	}
}

// askAnew makes one request on a connection of its own.
func (n *network) askAnew(gateway int, request frame) (answer, error) {
	c, err := n.dial(gateway, time.Now().Add(3*n.Period))
	if err != nil {
		return answer{}, err
	}
	defer c.Close()
	return c.ask(request)
}
