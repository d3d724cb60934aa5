package table

import (
	"crypto/ed25519"
	"crypto/tls"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"slices"
)

const (
	// ALPNPrefix is what the names of all versions of the protocol begin with.
	ALPNPrefix = "deaddrop-table/"
	// ALPN names the protocol between clients and table servers.
	ALPN = ALPNPrefix + "1"

	// MaxWrite is the most that a client may put in one TLS record. It keeps a server's buffers small.
	MaxWrite = 2000
	// MaxRequest is the longest body of a request, which is that for an upload.
	MaxRequest = ed25519.SignatureSize + fixedHeadSize + MaxBlockRows/rowsPerBucket*2
)

// Secure returns a copy of either side's TLS configuration that allows only the table's protocol
// and a hybrid key exchange. Whoever could decrypt all three shares of a read would know its row.
func Secure(config *tls.Config) *tls.Config {
	config = config.Clone()
	config.NextProtos = []string{ALPN}
	config.CurvePreferences = []tls.CurveID{tls.X25519MLKEM768}
	config.DynamicRecordSizingDisabled = true // no message is of use until it is whole, and each record costs a system call
	return config
}

// A Kind is the first byte of a message.
type Kind byte

// An answer has the kind of its request, or is a Refusal.
const (
	KindManifest Kind = 1 // an issue; the answer is a permit, then the manifest
	KindHeads    Kind = 2 // nothing; the answer is the heads of that manifest's blocks
	KindShare    Kind = 3 // a share for that manifest; the answer is a row
	KindUpload   Kind = 4 // see SignUpload; after an empty answer comes the block, and then another
)

// A Refusal is the kind of an answer that has no body, and ends the connection.
type Refusal Kind

// The refusals.
const (
	ErrNotReady  Refusal = 128
	ErrNotListed Refusal = 129
	ErrUntimely  Refusal = 130
	ErrInvalid   Refusal = 131
)

func (r Refusal) Error() string {
	switch r {
	case ErrNotReady:
		return "the table server is not ready, or this machine's clock is wrong"
	case ErrNotListed:
		return "the network does not list this desk with that many rows"
	case ErrUntimely:
		return "it is not the time to upload a block for that issue"
	case ErrInvalid:
		return "the table server calls the request invalid"
	}
	return fmt.Sprintf("the table server sent a message of the unknown kind %d", byte(r))
}

// WriteMessage writes u32(length) ‖ kind ‖ body.
func WriteMessage(w io.Writer, kind Kind, body []byte) error {
	b := binary.BigEndian.AppendUint32(make([]byte, 0, 5+len(body)), uint32(1+len(body)))
	_, err := w.Write(append(append(b, byte(kind)), body...))
	return err
}

// ReadMessage refuses a body of more than limit bytes before it reads any of it.
func ReadMessage(r io.Reader, limit int) (Kind, []byte, error) {
	var header [5]byte
	if _, err := io.ReadFull(r, header[:]); err != nil {
		return 0, nil, err
	}
	length := int64(binary.BigEndian.Uint32(header[:])) - 1
	if length < 0 || length > int64(limit) {
		return 0, nil, errors.New("a message of the table's protocol has an impossible length")
	}
	body := make([]byte, length)
	_, err := io.ReadFull(r, body)
	return Kind(header[4]), body, err
}

// ReadAnswer reads the answer to a request of the given kind.
func ReadAnswer(r io.Reader, request Kind, limit int) ([]byte, error) {
	kind, body, err := ReadMessage(r, limit)
	if err == nil && kind != request {
		return nil, Refusal(kind)
	}
	return body, err
}

func uploadStatement(network Hash, session tls.ConnectionState) ([]byte, error) {
	exported, err := session.ExportKeyingMaterial("EXPORTER-deaddrop-table-upload", nil, 32)
	return statement("upload", network, exported), err
}

// SignUpload returns a request to upload: a signature that is good for one TLS session only, and the block's head.
func SignUpload(identity ed25519.PrivateKey, head Head, network Hash, session tls.ConnectionState) ([]byte, error) {
	message, err := uploadStatement(network, session)
	if err != nil {
		return nil, err
	}
	return slices.Concat(ed25519.Sign(identity, message), head.Encode()), nil
}

// VerifyUpload returns the head in a request, if that head's desk has made the request.
func VerifyUpload(request []byte, network Hash, session tls.ConnectionState) (Head, bool) {
	var signature [ed25519.SignatureSize]byte
	head, rest, err := cutHead(request[copy(signature[:], request):])
	if err != nil || len(rest) > 0 {
		return Head{}, false
	}
	message, err := uploadStatement(network, session)
	return head, err == nil && ed25519.Verify(head.Desk[:], message, signature[:])
}
