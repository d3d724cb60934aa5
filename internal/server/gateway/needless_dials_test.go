package gateway_test

import (
	"testing"
	"time"

	nt "github.com/harborline/deaddrop/internal/protocol/netconf/netconftest"
	"github.com/harborline/deaddrop/internal/protocol/record"
	"github.com/harborline/deaddrop/internal/protocol/wire"
)

// Only a full gateway says it, and only just after a confirmation: one that is cut off from its logs must let its clients leave.
func TestAConnectionIsToldThatALateUploadIsPending(t *testing.T) {
	const full, roomy = 1000, 1_000_000 // datagrams a second
	for _, c := range []struct {
		ceiling      int
		delay, after time.Duration // of the logs, and from the first upload until the second
		want         int
	}{
		{full, 2 * time.Second, 3 * time.Second, 1},
		{full, 2 * time.Second, 5 * time.Second, 0},
		{full, time.Hour, 3 * time.Second, 0},
		{full, 0, time.Second, 0},
		{roomy, 2 * time.Second, 3 * time.Second, 0},
	} {
		withFixture(t, 1, 1000, func(f *fixture) {
			s := (&slowLogs{delay: c.delay}).start(f, paced(c.ceiling))
			f.sleepUntil(1, -period/2)
			s.newClient(1).send(s, upload(1))
			time.Sleep(c.after)

			u := upload(1)
			conn := s.connect(u)
			datagram := s.newClient(2)
			datagram.send(s, upload(1))
			if got := listen(conn, 200*time.Millisecond); got.count(wire.Pending) != c.want || len(datagram.receive(s)) > 0 {
				f.Errorf("%+v: the connection got %v", c, got)
			}
			if got := listen(conn, period); c.want > 0 && (got.count(wire.Accepted) != 1 || f.replies(got, u) != 1) {
				f.Errorf("%+v: it then got %v", c, got)
			}
		})
	}
}

func TestASlowGatewayKeepsAFewConnections(t *testing.T) {
	const quota, kept = 80, 10
	withFixture(t, 1, quota, func(f *fixture) {
		intake := nt.Must(record.NewAssignment(nt.Zoned("..", f.shards), []record.IntakeReplica{{Worker: 0}, {Worker: 1}}))
		intake.Slow = []int{0}
		f.override = func(endpoint string, _ uint64) ([]byte, bool) {
			return record.Intake.Encode(intake), endpoint == "intake"
		}
		s := f.start(0)
		f.sleepUntil(1, -period/2)

		if got := s.newClient(0).ask(s, upload(1)); got.only() != wire.Elsewhere {
			f.Errorf("a datagram got %v", got)
		}
		for k := range kept + 1 {
			want := wire.Accepted
			if k == kept {
				want = wire.Elsewhere
			}
			conn := s.connectFrom(1 + k)
			conn.request(keysOf(1), upload(1))
			if got := listen(conn, time.Second); got.count(wire.Ready) != 1 || got.count(want) != 1 {
				f.Errorf("connection %d got %v", k, got)
			}
		}
	})
}

// The client has come from a gateway that failed, and its outcome waits for those of this gateway's own clients.
func TestAClaimBehindFirstCopiesIsPending(t *testing.T) {
	const count, perSecond = 1024, 256
	withFixture(t, 2, 10_000, func(f *fixture) {
		failed, s := f.start(0), f.start(1, paced(perSecond))
		u := upload(1)
		failed.newClient(0).ask(failed, u)
		failed.kill()
		uploadSteadily(s, 1, count)

		f.sleepUntil(1, commitTime+100*time.Millisecond)
		conn := s.connect(claimOf(u))
		if got := listen(conn, time.Second); got.only() != wire.Pending {
			f.Errorf("the claim was answered with %v", got)
		}
		if f.replies(listen(conn, period/2), u) != 1 {
			f.Error("the reply did not follow")
		}
	})
}
