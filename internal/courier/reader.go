package courier

import (
	"context"
	"errors"
	"net"

	"github.com/harborline/deaddrop/internal/network"
)

// ErrExpired is a board that the network no longer keeps.
var ErrExpired = errors.New("the board of that round is no longer kept")

// A Reader fetches boards.
type Reader struct{}

// NewReader connects to nothing until Read.
func NewReader(n *network.Network, dial func(ctx context.Context, network, address string) (net.Conn, error)) *Reader {
	return &Reader{}
}

// Read returns a round's boxes.
func (r *Reader) Read(ctx context.Context, round uint64) ([]byte, error) {
	return nil, errors.New("this network's gateways give out no boards")
}
