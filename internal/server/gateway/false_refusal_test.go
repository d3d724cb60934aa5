package gateway_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/harborline/deaddrop/internal/lab/knownbug"
	nt "github.com/harborline/deaddrop/internal/protocol/netconf/netconftest"
	"github.com/harborline/deaddrop/internal/protocol/record"
	"github.com/harborline/deaddrop/internal/protocol/wire"
	"github.com/harborline/deaddrop/internal/server/gateway"
)

// refusedAsFull has some clients upload, and repeat that after the last draw. It returns an error if any is told Full.
func refusedAsFull(s *server, count int) error {
	s.sleepUntil(2, -period/2)
	return refusedAfterTheDraw(s, uploadAll(s, 2, s.newClients(count, 0, count)))
}

func refusedAfterTheDraw(s *server, uploads map[*client]wire.Request) error {
	s.sleepUntil(2, -period/200)
	for c, u := range uploads {
		c.send(s, u)
	}

	s.sleepUntil(2, 0)
	refused := 0
	for c := range uploads {
		refused += min(c.receive(s).count(wire.Full), 1)
	}
	if refused > 0 {
		return fmt.Errorf("%d of %d clients were refused as full", refused, len(uploads))
	}
	return nil
}

// P37: without a flood, nobody is refused as full.
func TestFullDisksRefuseNobodyAsFull(t *testing.T) {
	withFixture(t, 2, 600, func(f *fixture) {
		intake := nt.Must(record.NewAssignment(nt.Zoned("..", 2), []record.IntakeReplica{{Worker: 0}, {Worker: 1}}))
		intake.DisksFull = true
		f.override = func(endpoint string, _ uint64) ([]byte, bool) {
			return record.Intake.Encode(intake), endpoint == "intake"
		}
		if err := refusedAsFull(f.start(0), 10); err != nil {
			f.Error(err)
		}
	})
}

// The others have failed after the round's intake record was written.
func TestBugTheLastGatewayOfSixRefusesNobodyAsFull(t *testing.T) {
	withFixture(t, 6, 600, func(f *fixture) {
		knownbug.FailsWith(f.T, refusedAsFull(f.start(0), 600))
	})
}

func TestSilentGatewaysLendOneQuotaEach(t *testing.T) {
	const capacity, quota = 600, 120
	for name, c := range map[string]struct{ gateway, want int }{
		"the last gateway": {0, (3 + 5) * quota},
		"one that returns": {1, (3 - 1) * quota},
	} {
		withFixture(t, 6, capacity, func(f *fixture) {
			intake := nt.Must(record.NewAssignment(nt.Zoned("..", 2), []record.IntakeReplica{{Worker: 0}, {Worker: 1}}))
			intake.Silent = []int{1, 2, 3, 4, 5}
			f.override = func(endpoint string, _ uint64) ([]byte, bool) {
				return record.Intake.Encode(intake), endpoint == "intake"
			}
			s := f.start(c.gateway, func(cfg *gateway.Config) { cfg.MaxConns = 2 * quota })
			var conns []*connection
			for k := range quota {
				conns = append(conns, s.connectFrom(k).welcomed())
			}
			f.sleepUntil(2, -period/2)
			for _, conn := range conns {
				conn.request(upload(2))
			}
			for k, client := range f.newClients(20*quota, 0, 20*quota) {
				client.send(s, inShard(uint16(k%2), upload(2)))
			}
			f.sleepUntil(2, commitTime)
			if in := f.inRound(2); in > c.want || in < c.want-4 { // the draws round each shard's part down
				f.Errorf("%s admitted %d, want %d", name, in, c.want)
			}
		})
	}
}

// After zones have failed in turn, nearly all clients can be in the next one to fail. Their onions name its shards.
func TestAFailedZonesClientsFitEvenIfTheyAreNearlyAll(t *testing.T) {
	const capacity, shards = 2000, 3
	withShards(t, 3, shards, capacity, func(f *fixture) {
		left := []*server{f.start(0), f.start(1)}
		failed := f.net.Newest().Homes().Of(2)[0]
		f.sleepUntil(2, -period/2)
		clients := f.newClients(capacity*19/20, 0, capacity)
		for k, c := range clients {
			c.send(left[k%2], inShard(failed, upload(2)))
		}
		f.sleepUntil(2, commitTime)
		if in := f.inRound(2); in != len(clients) {
			f.Errorf("%d of %d uploads got in", in, len(clients))
		}
	})
}

// The logs confirm nothing, so the other gateways' clients all come here too.
func TestSilentLogsRefuseNobodyAsFull(t *testing.T) {
	const gateways, capacity = 6, 1200
	withShards(t, gateways, gateways, capacity, func(f *fixture) {
		s := (&slowLogs{delay: time.Hour}).start(f)
		f.sleepUntil(2, -period/2)
		uploads := map[*client]wire.Request{}
		for k, c := range f.newClients(capacity, 0, capacity) {
			time.Sleep(period / 3 / capacity)
			uploads[c] = inShard(uint16(k%gateways), upload(2))
			c.send(s, uploads[c])
		}
		if err := refusedAfterTheDraw(s, uploads); err != nil {
			f.Error(err)
		}
	})
}
