// Package fetch gets a network's public files from its gateways: boards, the newest edition, and the list of
// revoked gateways. wire/files.go lists them. They travel by plain HTTP, so anyone on the path can read
// a request and forge a response. A client follows these rules:
//
//   - It believes a board or an abort only under position 1's signed summary, an edition only under the three
//     roots' signatures, and a list of revoked gateways only under the hash in a signed Statement.
//   - It skips a board that is a week old on position 1's signed Expiry. Otherwise it asks again inside TLS, and needs
//     the word of several gateways (Reader), which counts only once its lines have the list of revoked ones.
//     Any other response only sends it to another gateway.
//   - A request has a path and perhaps an offset, and nothing else. The client reads every board in full, and
//     every edition too, whichever it has. A reader asks for the edition first on each connection, and
//     makes a new connection when a response names a later edition than that connection has brought.
//   - After attempts that brought nothing it also tries TLS, which is all that some firewalls pass.
//   - Every length and every wait has a limit.
//   - It connects only through the Dial that it is given, and follows no redirect.
package fetch

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"net/http"
	"time"

	"github.com/harborline/deaddrop/internal/host/plainhttp"
	"github.com/harborline/deaddrop/internal/protocol/netconf"
	"github.com/harborline/deaddrop/internal/protocol/wire"
)

// readTimeout is for a file that is not a board, or for one leaf of a board. A dial gets at least as long.
const readTimeout = 20 * time.Second

// Edition gets one gateway's newest edition, and adopts it if it is newer than n's. It returns the number
// of that edition, whose signatures it has verified. It hangs up first, so the gateway sees no reaction.
func Edition(ctx context.Context, n *netconf.Network, dial Dial, gateway int) (number int, err error) {
	status, file, err := get(ctx, dial, gateway, wire.EditionPath)
	if err == nil {
		number, _, err = adopt(n, status, file)
	}
	if err != nil {
		return 0, fmt.Errorf("get the newest edition from gateway %d: %w", gateway, err)
	}
	return number, nil
}

// EditionAndLeases is like Edition, and gets the leases of the signing keys too, on the same connection. The number is zero
// if no edition came. leased says that the leases last from one round to another. It depends only
// on the two files, and not on what n held, so a client may let a gateway see that result.
func EditionAndLeases(ctx context.Context, n *netconf.Network, dial Dial, gateway int, from, to uint64) (number int, leased bool) {
	var status int
	var edition, file []byte
	use(ctx, dial, gateway, func(c *plainhttp.Conn) (err error) {
		if status, edition, err = c.Get(wire.EditionPath, wire.MaxFile); err == nil {
			_, file, err = c.Get(wire.LeasesPath, netconf.MaxLeaseFile)
		}
		return err
	})

	number, theirs, err := adopt(n, status, edition)
	if err != nil {
		number = 0
	}
	leases := n.ParseLeases(file)
	n.TakeLeases(leases)
	return number, leases.Lacking(n.Schedule, theirs, from) == 0 && leases.Lacking(n.Schedule, theirs, to) == 0
}

// adopt also returns the network as the file describes it, which is nil for the first edition.
func adopt(n *netconf.Network, status int, file []byte) (number int, theirs *netconf.Network, err error) {
	switch status {
	case http.StatusNoContent:
		return 1, nil, nil
	case http.StatusOK:
	default:
		return 0, nil, statusError(status)
	}

	text, err := wire.UnpackEdition(file)
	if err != nil {
		return 0, nil, err
	}
	theirs, err = netconf.Parse(text)
	if err != nil {
		return 0, nil, errors.New("it is not an edition that the three roots have signed") // the cause could quote a stranger
	}
	_, err = n.AdoptParsed(theirs)
	return theirs.Newest().Edition, theirs, err
}

// Revoked gets one gateway's list of revoked gateways, and returns it only if it has the given hash,
// which must be that of a verified Statement.
func Revoked(ctx context.Context, dial Dial, gateway int, hash [sha256.Size]byte) ([]byte, error) {
	status, list, err := get(ctx, dial, gateway, wire.RevokedPath)
	switch {
	case err != nil:
	case status != http.StatusOK:
		err = statusError(status)
	case sha256.Sum256(list) != hash:
		err = errors.New("it is not the list that position 1 signed for this epoch")
	default:
		return list, nil
	}
	return nil, fmt.Errorf("get the list of revoked gateways from gateway %d: %w", gateway, err)
}

// get makes one request, on a connection of its own.
func get(ctx context.Context, dial Dial, gateway int, path string) (status int, file []byte, err error) {
	err = use(ctx, dial, gateway, func(c *plainhttp.Conn) (err error) {
		status, file, err = c.Get(path, wire.MaxFile)
		return err
	})
	return status, file, err
}

// use opens a connection for some requests, and closes it after them.
func use(ctx context.Context, dial Dial, gateway int, requests func(*plainhttp.Conn) error) error {
	ctx, cancel := context.WithTimeout(ctx, 2*readTimeout)
	defer cancel()
	conn, err := dial(ctx, gateway)
	if err != nil {
		return err
	}
	defer CloseSocket(conn)
	defer context.AfterFunc(ctx, func() { CloseSocket(conn) })()

	return requests(plainhttp.New(conn))
}

// A statusError is a response that brought no file.
type statusError int

func (status statusError) Error() string {
	switch status {
	case http.StatusAccepted:
		return "the round has no outcome yet; the network may be stalled"
	case http.StatusNotFound:
		return "the gateway does not have it yet"
	case http.StatusTooEarly:
		return "the gateway says that the round has not begun; is this machine's clock right?"
	case http.StatusServiceUnavailable:
		return "the gateway is cut off from its position, or cannot store boards"
	}
	return fmt.Sprintf("the response has HTTP status %d", int(status))
}
