package rpc

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"net/http"
	"strconv"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/harborline/deaddrop/internal/server/rpc/multiplex"
)

// One TCP connection may be far slower than its link. Without the fq queue, Linux paces it with a timer for each 64 KiB,
// and on a virtual machine that timer can come most of a millisecond late. So the longest answers are striped over
// several connections, as in GridFTP. The caller makes the same call on each, and the server deals out the answer's blocks in turn:
//
//	/stripe/0/output/7/3   length │ block 0 │ block 4 │ …
//	/stripe/1/output/7/3   length │ block 1 │ block 5 │ …
//
// The answer thus still grows from its start, and its caller can work on it meanwhile. journal/stripes.md has the measurements.

// StripePath begins the path of a call for one stripe.
const StripePath = "/stripe/"

const (
	stripes     = 4
	stripeBlock = multiplex.MaxData
	lengthSize  = 4
	// minStriped is the lowest Limit of a striped call. One connection carries less in about a tenth of a second.
	minStriped = 8 << 20
	// maxCatchUp is the most lost time that a stripe makes up for. After a longer stall, the burst would overflow a queue.
	maxCatchUp = 10 * time.Millisecond
)

var errBadStripe = errors.New("the stripes of an answer do not fit together")

// stripeLength is how many bytes of an answer are in one stripe.
func stripeLength(stripe, total int) int {
	const turn = stripes * stripeBlock
	return total/turn*stripeBlock + min(max(total%turn-stripe*stripeBlock, 0), stripeBlock)
}

// serveStripe answers a call for one stripe, as the endpoint answers the rest of its path.
func (m *Mux) serveStripe(w http.ResponseWriter, r *http.Request, rest string) {
	number, path, _ := strings.Cut(rest, "/")
	stripe, err := strconv.Atoi(number)
	if err != nil || stripe < 0 || stripe >= stripes {
		w.WriteHeader(int(ErrBadRequest))
		return
	}
	r = r.Clone(r.Context())
	r.URL.Path = "/" + path
	m.mux.ServeHTTP(stripeWriter{w, stripe, m.PaceMbit}, r)
}

// A stripeWriter takes a whole answer in one Write, and sends one stripe of it, at its part of the pace.
type stripeWriter struct {
	http.ResponseWriter
	stripe int
	mbit   uint16
}

func (w stripeWriter) Unwrap() http.ResponseWriter { return w.ResponseWriter }

func (w stripeWriter) Write(answer []byte) (int, error) {
	w.Header().Set("Content-Length", strconv.Itoa(lengthSize+stripeLength(w.stripe, len(answer))))
	_, err := w.ResponseWriter.Write(binary.BigEndian.AppendUint32(nil, uint32(len(answer))))

	due := time.Now()
	for at := w.stripe * stripeBlock; at < len(answer) && err == nil; at += stripes * stripeBlock {
		if w.mbit > 0 {
			wait := time.Until(due)
			time.Sleep(wait)
			due = due.Add(max(-wait-maxCatchUp, 0) + stripes*stripeBlock*8*time.Microsecond/time.Duration(w.mbit))
		}
		_, err = w.ResponseWriter.Write(answer[at:min(at+stripeBlock, len(answer))])
	}
	return len(answer), err
}

// isStriped reports whether a call's answer comes over several connections. Only a node with a pace has long links.
func (c *Client) isStriped(call Call) bool {
	return call.Striped && call.Limit >= minStriped && c.paceMbit > 0
}

// PaceMbit is the calling node's setting of that name.
func (c *Client) PaceMbit() uint16 { return c.paceMbit }

// sendStriped is Client.send over all of a peer's stripes.
func (c *Client) sendStriped(ctx context.Context, to route, call multiplex.Call) (status int, body []byte, err error) {
	whole := &assembly{call: call}
	calls, calling := errgroup.WithContext(ctx)
	for stripe := range stripes {
		calls.Go(func() error {
			part := call
			part.Path = fmt.Sprint(StripePath, stripe, call.Path)
			part.Limit = lengthSize + stripeLength(stripe, call.Limit)
			part.Consume = func(b []byte) error { return whole.add(stripe, b) }
			part.OnProgress = func([]byte) {}

			status, _, err := c.send(calling, route{to.to, true, stripe}, part)
			if err == nil && status != http.StatusOK {
				return Status(status)
			}
			return err
		})
	}

	switch err := calls.Wait(); {
	case err != nil:
		return 0, nil, err
	case !whole.begun || whole.arrived() < len(whole.answer):
		return 0, nil, errBadStripe
	}
	return http.StatusOK, whole.answer, nil
}

// An assembly puts an answer together from its stripes. It is safe for concurrent use.
type assembly struct {
	call multiplex.Call

	mu       sync.Mutex
	lengths  [stripes][]byte // as far as each has come
	got      [stripes]int    // the bytes after those
	begun    bool
	answer   []byte // of its full length
	reported int
}

// add takes the next bytes of one stripe.
func (a *assembly) add(stripe int, b []byte) error {
	a.mu.Lock()
	defer a.mu.Unlock()
	if missing := lengthSize - len(a.lengths[stripe]); missing > 0 {
		n := min(missing, len(b))
		a.lengths[stripe] = append(a.lengths[stripe], b[:n]...)
		b = b[n:]
		if n < missing {
			return nil
		}
		if err := a.begin(int64(binary.BigEndian.Uint32(a.lengths[stripe]))); err != nil {
			return err
		}
	}
	if a.got[stripe]+len(b) > stripeLength(stripe, len(a.answer)) {
		return errBadStripe
	}

	for len(b) > 0 {
		n := copy(a.answer[a.next(stripe):], b[:min(len(b), stripeBlock-a.got[stripe]%stripeBlock)])
		a.got[stripe] += n
		b = b[n:]
	}
	if arrived := a.arrived(); arrived-a.reported >= stripeBlock || (arrived == len(a.answer) && arrived > a.reported) {
		a.reported = arrived
		a.call.OnProgress(a.answer[:arrived])
	}
	return nil
}

// begin takes the length that a stripe has stated. The caller holds a.mu.
func (a *assembly) begin(length int64) error {
	if a.begun {
		if length != int64(len(a.answer)) {
			return errBadStripe
		}
		return nil
	}

	empty, err := a.call.Allocate(length)
	if err != nil {
		return err
	}
	a.begun = true
	a.answer = empty[:length]
	a.call.OnProgress(empty)
	return nil
}

// next is where a stripe's next byte belongs.
func (a *assembly) next(stripe int) int {
	got := a.got[stripe]
	return (got/stripeBlock*stripes+stripe)*stripeBlock + got%stripeBlock
}

// arrived is the length of the prefix that has no gap.
func (a *assembly) arrived() int {
	n := len(a.answer)
	for stripe := range stripes {
		n = min(n, a.next(stripe))
	}
	return n
}
