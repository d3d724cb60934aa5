package configsync

import (
	"context"
	"crypto/x509"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"sync/atomic"
	"time"

	"github.com/harborline/deaddrop/internal/protocol/netconf"
	"github.com/harborline/deaddrop/internal/server/api"
	"github.com/harborline/deaddrop/internal/server/config"
	"github.com/harborline/deaddrop/internal/server/rpc"
)

const publishTimeout = 10 * time.Second

// A TooFewError is the error of a Learn function that heard neither from every replica, nor from a
// majority that has caught up. A stale replica may have lost its disk, and with it what was published.
type TooFewError struct {
	Silent []netconf.ID // the replicas that gave no answer, not even a stale one
	causes error
}

func (e *TooFewError) Error() string {
	return fmt.Sprint("too few replicas answered; it takes all of them, or a majority that has caught up: ", e.causes)
}

func (e *TooFewError) Unwrap() error { return e.causes }

// An Update is any of a signed network configuration, revocations and renewed certificates.
type Update struct {
	Configuration []byte // the file's text
	Revocations   []netconf.Revocation
	Renewals      []netconf.Bytes // each is a node's certificate and its issuer's, in DER
}

// Publish sends an update to a position's replicas, as its operator. When it returns
// nil, a majority has applied it and stored it, and every node will receive it.
func Publish(ctx context.Context, client *rpc.Client, n *netconf.Network, position int, update Update) error {
	_, err := PublishAndList(ctx, client, n, position, update)
	return err
}

// PublishAndList is like Publish, but also returns the replicas that have stored the update.
func PublishAndList(ctx context.Context, client *rpc.Client, n *netconf.Network, position int, update Update) (stored []netconf.ID, err error) {
	if len(update.Renewals) > config.MaxRenewals {
		return nil, fmt.Errorf("a position can renew at most %d nodes; revoke those that you no longer use", config.MaxRenewals)
	}
	body := syncResponse{Update: update}.encode()
	ctx, cancel := context.WithTimeout(ctx, publishTimeout)
	defer cancel()
	replicas := n.All(position, netconf.Replica)
	_, errs := client.BroadcastAll(ctx, api.Publish.Call(api.None{}, body).Each(replicas))

	for i, err := range errs {
		if err == nil {
			stored = append(stored, replicas[i])
		}
	}
	if len(stored) < n.Majority(position) {
		return stored, fmt.Errorf("%d of %d replicas took it, which is too few to be sure; see their logs and publish again: %w", len(stored), n.Replicas(position), joinPrintable(errs))
	}
	return stored, nil
}

// Learn gives a node that runs no Follower the revocations that its replicas hold, and the
// renewal of its own certificate. It returns once a majority has answered, since any majority
// has all that was published. It returns with what it has if too few answer or ctx ends.
func Learn(ctx context.Context, client *rpc.Client, node *config.Node) {
	ask(ctx, client, node.Net, node.ID.Position, syncRequest{Edition: math.MaxInt32}, func(chain []byte) {
		node.AdoptRenewal(chain) // a bad one leaves the certificate that it has
	})
}

// LearnRevocations applies the revocations that a position's replicas hold to n. It returns an
// error if some may be missing. If n is not the client's own Network, replicas that are revoked
// are asked too.
func LearnRevocations(ctx context.Context, client *rpc.Client, n *netconf.Network, position int) error {
	ctx, cancel := context.WithTimeout(ctx, publishTimeout)
	defer cancel()
	return ask(ctx, client, n, position, syncRequest{Edition: math.MaxInt32}, func([]byte) {})
}

// LearnEdition is like LearnRevocations, but also gives n the replicas' newest edition.
func LearnEdition(ctx context.Context, client *rpc.Client, n *netconf.Network, position int) error {
	ctx, cancel := context.WithTimeout(ctx, publishTimeout)
	defer cancel()
	return ask(ctx, client, n, position, syncRequest{Edition: n.Newest().Edition}, func([]byte) {})
}

// LearnRenewal is like LearnRevocations, but also returns a valid renewal of a node, if a replica holds one.
// Only an operator may call it.
func LearnRenewal(ctx context.Context, client *rpc.Client, n *netconf.Network, id netconf.ID) ([]*x509.Certificate, error) {
	ctx, cancel := context.WithTimeout(ctx, publishTimeout)
	defer cancel()
	var found atomic.Pointer[[]*x509.Certificate]
	found.Store(new([]*x509.Certificate))
	err := ask(ctx, client, n, id.Position, syncRequest{Edition: math.MaxInt32, Of: id.String()}, func(der []byte) {
		chain, _ := x509.ParseCertificates(der)
		if named, err := n.Identify(chain...); err == nil && named == id {
			found.Store(&chain)
		}
	})
	return *found.Load(), err
}

// ask applies the replicas' revocations to n, with any edition later than the request's, and passes on
// the renewals that it asks for. It returns an error unless it has heard from a majority that is not stale,
// or from every replica.
func ask(ctx context.Context, client *rpc.Client, n *netconf.Network, position int, request syncRequest, renewal func([]byte)) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	request.Version = version
	held := n.RevocationDigest() // a replica that has the same list does not send it
	request.Digest = held[:]
	body, _ := json.Marshal(request)

	var answered, current atomic.Int32
	call := api.ConfigSync.Call(api.None{}, body)
	call.Check = func(b []byte) error {
		var a syncResponse
		if err := a.decode(b); err != nil {
			return err
		}
		if n.Revoke(a.Revocations...) != nil {
			return errors.New("the answer is malformed")
		}
		if len(a.Configuration) > 0 && request.Edition < math.MaxInt32 {
			if _, err := n.Adopt(a.Configuration); err != nil {
				return err
			}
		}
		answered.Add(1)
		if a.Stale {
			return nil
		}

		for _, chain := range a.Renewals {
			renewal(chain)
		}
		if int(current.Add(1)) >= n.Majority(position) {
			cancel()
		}
		return nil
	}
	replicas := n.All(position, netconf.Replica)
	_, errs := client.BroadcastAll(ctx, call.Each(replicas))
	if int(current.Load()) >= n.Majority(position) || int(answered.Load()) == n.Replicas(position) {
		return nil
	}

	tooFew := &TooFewError{causes: joinPrintable(errs)}
	for i, id := range replicas {
		if errs[i] != nil {
			tooFew.Silent = append(tooFew.Silent, id)
		}
	}
	return tooFew
}

// joinPrintable is errors.Join for errors that an operator's command prints. They may quote a
// stranger, such as the names in its certificate.
func joinPrintable(errs []error) (all error) {
	for _, err := range errs {
		all = errors.Join(all, rpc.Printable(err))
	}
	return all
}
