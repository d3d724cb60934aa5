package gateway_test

import (
	"crypto/sha256"
	"slices"
	"testing"
	"time"

	"github.com/harborline/deaddrop/internal/protocol/record"
	"github.com/harborline/deaddrop/internal/server/gateway"
)

func paced(perSecond int) func(*gateway.Config) {
	return func(cfg *gateway.Config) { cfg.Datagrams = perSecond }
}

// The home needs four seconds for its outcomes, and the backup two. Together they need a third of four.
func TestSecondCopiesRelieveASlowGateway(t *testing.T) {
	const count, perSecond = 1024, 256
	withFixture(t, 2, 10_000, func(f *fixture) {
		home := f.start(0, paced(perSecond))
		backup := f.start(1, paced(2*perSecond))
		uploads := uploadAll(home, 1, f.newClients(count, 0, count))
		for c, u := range uploads {
			c.send(backup, claimOf(u))
		}

		f.sleepUntil(1, commitTime+1600*time.Millisecond)
		copies := 0
		for c, u := range uploads {
			n := f.replies(c.receive(home), u) + f.replies(c.receive(backup), u)
			if n == 0 {
				f.Fatal("a client has had no copy")
			}
			copies += n
		}

		f.sleepUntil(1, commitTime+5*time.Second)
		for c, u := range uploads {
			copies += f.replies(c.receive(home), u) + f.replies(c.receive(backup), u)
		}
		if copies != 2*count {
			f.Errorf("%d clients got %d copies", count, copies)
		}
	})
}

// A client whose only copy is lost waits until E before it claims, so E must not include the second copies.
func TestOutcomesAreExpectedWhenTheFirstCopiesHaveLeft(t *testing.T) {
	const count, perSecond = 400, 200
	withFixture(t, 2, 1000, func(f *fixture) {
		s := f.start(0, paced(perSecond))
		c := s.newClient(0)
		c.expectedIn(s, 1)
		for _, other := range s.newClients(count, 1, count) {
			other.send(s, claimOf(upload(1)))
		}
		if wait, _ := c.expectedIn(s, 2); !near(wait, commitTime) {
			f.Errorf("the first copy left after %v, and the next is expected after %v", commitTime, wait)
		}
	})
}

// Another gateway's clients claim here while this one sends its own outcomes, which takes four seconds.
// They are many times what one shard's lane can set aside.
func TestClaimsThatWaitForTheFirstCopiesAreKept(t *testing.T) {
	const shards, count, perSecond, claims = 512, 800, 200, 200
	withShards(t, 2, shards, 200_000, func(f *fixture) {
		f.override = func(endpoint string, round uint64) ([]byte, bool) {
			if endpoint != "outcome" {
				return nil, false
			}
			f.sleepUntil(round, commitTime)
			storedBy := slices.Repeat([][2]int{{0, 1}}, shards)
			return record.Outcome.Encode(record.Ended{Committed: true, ReplyReplicas: storedBy, PageDigests: make([]byte, shards*sha256.Size)}), true
		}
		s := f.start(0, paced(perSecond))
		other := f.start(1)
		theirs := crowd{}
		for _, c := range f.newClients(claims, count, claims) {
			theirs[c] = upload(1)
			c.send(other, theirs[c])
		}
		uploadAll(s, 1, f.newClients(count, 0, count))

		f.sleepUntil(1, commitTime+100*time.Millisecond)
		for c, u := range theirs {
			c.receive(other) // its next ticket shows that it has uploaded
			c.send(s, claimOf(u))
			time.Sleep(10 * time.Millisecond)
		}

		f.sleepUntil(1, commitTime+8*time.Second)
		answered := 0
		for c, u := range theirs {
			answered += f.replies(c.receive(s), u)
		}
		if answered != claims {
			f.Errorf("%d of %d claims were answered", answered, claims)
		}
	})
}

// The race detector checks this test. The claims are repeated at the moment when the table is put into parcels.
func TestClaimsMayBeRepeatedWhileTheirRowsAreSorted(t *testing.T) {
	withFixture(t, 1, 1000, func(f *fixture) {
		s := f.start(0)
		uploads := uploadAll(s, 1, f.newClients(200, 0, 200))
		time.Sleep(time.Until(f.net.Freeze(1)))
		for c, u := range uploads {
			c.send(s, claimOf(u))
		}

		f.sleepUntil(1, commitTime+time.Second)
		for c, u := range uploads {
			if n := f.replies(c.receive(s), u); n != 1 {
				f.Fatalf("a client got %d replies", n)
			}
		}
	})
}

// Bug 665. A client that has changed its address claims when its outcome is due, which can be just before the commit.
// The second copies take four seconds, and its place among those would be random.
func TestAClaimJustBeforeTheCommitGoesBeforeTheSecondCopies(t *testing.T) {
	const moved, hedged, perSecond = 20, 800, 200
	withFixture(t, 2, 10_000, func(f *fixture) {
		f.slower = 3 * time.Second
		home, other := f.start(0), f.start(1, paced(perSecond))
		uploads := uploadAll(home, 1, f.newClients(moved, 0, moved))
		for c, u := range uploadAll(home, 1, f.newClients(hedged, moved, hedged)) {
			c.send(other, claimOf(u))
		}

		f.sleepUntil(1, commitTime+f.slower-time.Second/2)
		for c, u := range uploads {
			c.send(other, claimOf(u))
		}
		f.sleepUntil(1, commitTime+f.slower+time.Second)
		for c, u := range uploads {
			if f.replies(c.receive(other), u) != 1 {
				f.Fatal("a claim waited for the second copies")
			}
		}
	})
}
