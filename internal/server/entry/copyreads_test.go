package entry

import (
	"errors"
	"strconv"
	"testing"
	"time"

	"github.com/harborline/deaddrop/internal/lab/bubble"
	"github.com/harborline/deaddrop/internal/server/rpc"
)

func TestAHungReadForAnotherWorkerIsWaitedForOnlyOnce(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		const limit = time.Minute
		var c copyReads
		released := make(chan struct{})
		works := func() ([]byte, error) { return nil, nil }
		hangs := func() ([]byte, error) {
			<-released
			return nil, nil
		}
		want := func(name string, f func() ([]byte, error), wantErr error, wantTime time.Duration) {
			t.Helper()
			began := time.Now()
			if _, err := c.read(name, limit, f); !errors.Is(err, wantErr) || time.Since(began) != wantTime {
				t.Errorf("file %s: got %v after %v, want %v after %v", name, err, time.Since(began), wantErr, wantTime)
			}
		}

		for k := range maxHungCopies {
			want("good", works, nil, 0)
			want(strconv.Itoa(k), hangs, rpc.ErrUnavailable, limit)
			want(strconv.Itoa(k), hangs, rpc.ErrUnavailable, 0)
		}
		want("another", hangs, rpc.ErrUnavailable, 0)
		want("good", works, errNotTried, 0)
		c.most = maxHungLookups
		want("good", works, nil, 0)

		close(released)
		time.Sleep(time.Second)
		want("0", works, nil, 0)
	})
}
