package keyring

import (
	"testing"
	"time"

	"github.com/harborline/deaddrop/internal/lab/bubble"
	"github.com/harborline/deaddrop/internal/protocol/netconf"
	nt "github.com/harborline/deaddrop/internal/protocol/netconf/netconftest"
	"github.com/harborline/deaddrop/internal/server/api"
	"github.com/harborline/deaddrop/internal/server/gateway/keyring/keyringtest"
)

type wallClock struct{}

func (wallClock) Now() time.Time  { return time.Now() }
func (wallClock) HasAgreed() bool { return true }

// A fixture is a gateway's ring in round 1. Its replicas may know more revocations than it does.
type fixture struct {
	*Ring
	t        *testing.T
	replicas *netconf.Network
	founders *nt.Founders
}

func withRing(t *testing.T, test func(*fixture)) {
	bubble.Test(t, func(t *testing.T) {
		n, founders := nt.Found(func(d *netconf.Configuration) {
			d.Genesis = time.Now()
			d.Period = 30 * time.Second
		})
		test(&fixture{New(n, wallClock{}), t, nt.Must(netconf.Parse(n.Text())), founders})
	})
}

func (f *fixture) key(number, firstRound, replacedIn uint64) api.TicketKey {
	key := keyringtest.Key(f.replicas, f.founders, number, firstRound)
	key.ReplacedIn = replacedIn
	return key
}

// ask begins a poll, and returns the function that answers it.
func (f *fixture) ask() func(...api.TicketKey) {
	handle := f.Receive(f.t.Context(), netconf.ID{})
	return func(keys ...api.TicketKey) { handle(api.PollAnswer{TicketKeys: api.EncodeTicketKeys(keys...)}, nil) }
}

// revoke tells the replicas of a revocation, and returns the function that tells the gateway.
func (f *fixture) revoke() func() {
	root := f.founders.Authorities[0]
	cert := nt.Must(nt.Issue(root, netconf.ID{Position: 1, Role: netconf.Replica}, time.Now(), time.Hour))
	revocation := root.Revoke(cert.Leaf, time.Now())
	nt.Must(0, f.replicas.Revoke(revocation))
	return func() { nt.Must(0, f.net.Revoke(revocation)) }
}

// want checks the newest epoch, or that there is none, and each key's ReplacedIn.
func (f *fixture) want(newest uint64, replacedIn map[uint8]uint64) {
	f.t.Helper()
	if key := f.Newest(); (key == nil) != (newest == 0) || (key != nil && key.Number != newest) {
		f.t.Errorf("the newest key is %v, want epoch %d", key, newest)
	}
	for lowByte := range 256 {
		want, wanted := replacedIn[uint8(lowByte)]
		if key := f.Find(uint8(lowByte)); (key != nil) != wanted || (key != nil && key.ReplacedIn != want) {
			f.t.Errorf("key %d is %+v; want it known: %v, and replaced in round %d", lowByte, key, wanted, want)
		}
	}
}

func TestKeysOutlastALaggingReplicaAndExpireAfter12Hours(t *testing.T) {
	withRing(t, func(f *fixture) {
		time.Sleep(6 * time.Hour)
		f.ask()(f.key(1, 1, 0), f.key(2, 721, 0))
		f.ask()(f.key(1, 1, 0))
		f.want(2, map[uint8]uint64{1: 0, 2: 0})
		if _, err := f.Newest().Signed.Verify(f.net); err != nil {
			t.Error("a client would refuse the handshake key:", err)
		}

		time.Sleep(6 * time.Hour)
		f.ask()()
		f.want(2, map[uint8]uint64{2: 0})
	})
}

func TestAKeyThatIsNotTheSignedOneOrIsFromTheFutureIsRefused(t *testing.T) {
	withRing(t, func(f *fixture) {
		otherSecret, unsigned := f.key(1, 1, 0), f.key(2, 1, 0)
		otherSecret.Secret[9] ^= 1
		unsigned.Statement.Signature[9] ^= 1
		f.ask()(otherSecret, unsigned, f.key(3, 1000, 0))
		f.want(0, nil)
	})
}

func TestARevocationEndsTheTrustInEveryKeyWithoutAnyReplica(t *testing.T) {
	withRing(t, func(f *fixture) {
		f.ask()(f.key(1, 1, 0))
		time.Sleep(time.Minute)
		f.revoke()()
		f.ask()()
		time.Sleep(time.Minute)
		f.ask()()
		f.want(0, map[uint8]uint64{1: 3})
	})
}

// The replicas have made a new key, but this gateway has not heard of the revocation itself.
func TestAGatewayThatMissedARevocationTakesOnlyTheBadNews(t *testing.T) {
	withRing(t, func(f *fixture) {
		stolen := f.key(1, 1, 0)
		f.ask()(stolen)
		hear := f.revoke()
		f.ask()(f.key(1, 1, 1), f.key(2, 1, 0))
		f.ask()(stolen) // from a replica that lags
		f.want(0, map[uint8]uint64{1: 1})

		hear()
		f.ask()(f.key(1, 1, 1), f.key(2, 1, 0))
		f.want(2, map[uint8]uint64{1: 1, 2: 0})
	})
}

// A stolen replica knows of its revocation before the gateway does. It lists keys with high numbers, one with the low byte of
// the next real key, and answers one more poll after the gateway has heard.
func TestAPlantedKeyDoesNotSurviveARevocation(t *testing.T) {
	withRing(t, func(f *fixture) {
		f.ask()(f.key(1, 1, 0), f.key(100, 1, 0), f.key(256+2, 1, 0))
		hear := f.revoke()
		f.ask()(f.key(101, 1, 0))
		held := f.ask()
		time.Sleep(time.Minute)
		hear()
		held(f.key(100, 1, 0), f.key(102, 1, 0))
		f.want(0, map[uint8]uint64{1: 3, 100: 3, 2: 3})

		f.ask()(f.key(1, 1, 1), f.key(2, 1, 0))
		f.want(2, map[uint8]uint64{1: 1, 100: 3, 2: 0})
	})
}

func TestAStolenReplicaCannotFillTheRing(t *testing.T) {
	withRing(t, func(f *fixture) {
		for number := range uint64(2 * maxKeys) {
			f.ask()(f.key(2+number, 1, 0))
			f.ask()(f.key(1, 1, 0))
		}
		if len(f.keys) > maxKeys || f.Find(1) == nil {
			t.Errorf("it holds %d keys, or has lost the real one", len(f.keys))
		}
	})
}
