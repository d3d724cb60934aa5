package fetch_test

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"net/http"
	"slices"
	"testing"
	"time"

	gw "github.com/harborline/deaddrop/internal/device/session/gatewaytest"
	"github.com/harborline/deaddrop/internal/lab/bubble"
	"github.com/harborline/deaddrop/internal/lab/effort"
	"github.com/harborline/deaddrop/internal/protocol/onion"
)

// floodBoxes makes a board large enough for a reader to count a part of it as progress.
const floodBoxes = 1000

// streams sends an answer in tenths of a board, at the rate of one board in the given time. If tenths
// is not zero, it hangs up after that many, as a crowded gateway does.
func streams(download time.Duration, tenths int) responder {
	return func(th *theft, f ask, w io.Writer) error {
		const tenth = floodBoxes * onion.BoxSize / 10
		for i, piece := range slices.Collect(slices.Chunk(th.answer(f), tenth)) {
			if tenths > 0 && i == tenths {
				return io.EOF
			}
			time.Sleep(download * time.Duration(len(piece)) / (10 * tenth))
			if _, err := w.Write(piece); err != nil {
				return err
			}
		}
		return nil
	}
}

func after(delay time.Duration, respond responder) responder {
	return func(th *theft, f ask, w io.Writer) error {
		time.Sleep(delay)
		return respond(th, f, w)
	}
}

// sendsWrongBoxes sends the beginning of an answer with so many wrong boxes, and hangs up.
func sendsWrongBoxes(count int) responder {
	return func(th *theft, f ask, w io.Writer) error {
		answer := answerOf(th.summary(f.Round, th.pages...), [][]byte{make([]byte, len(th.pages[0]))}, f)
		w.Write(answer[:min(len(answer), th.boxesAt(f)+count*onion.BoxSize)])
		return io.EOF
	}
}

// waysToDelay are what a stolen gateway can try while honest ones take the given time for a board.
func waysToDelay(download time.Duration) map[string]responder {
	return map[string]responder{
		"hangs up at once":                hangsUp,
		"hangs up a little sooner":        after(download-time.Second, hangsUp),
		"says expired a little sooner":    after(download-time.Second, says(http.StatusGone)),
		"says wait, slowly":               lies["says wait, slowly"],
		"sends one wrong box":             sendsWrongBoxes(1),
		"sends all but one box wrong":     after(download/2, sendsWrongBoxes(floodBoxes-1)),
		"sends a wrong board":             after(download-time.Second, sendsWrongBoxes(floodBoxes)),
		"takes just under a period":       streams(gw.Period-time.Second, 0),
		"takes three periods":             streams(3*gw.Period, 0),
		"sends a tenth slowly, and quits": streams(3*gw.Period, 1),
		"stalls at every fourth board": func(th *theft, f ask, w io.Writer) error {
			if f.Round%4 == 0 {
				return lies["says wait, slowly"](th, f, w)
			}
			return streams(download, 0)(th, f, w)
		},
	}
}

// Promise: if the honest gateways could keep a desk up to date in a flood of knocks, a stolen one
// cannot make it fall further and further behind. That holds even if they are crowded.
func TestNoWayOfDelayingKeepsADeskBehindInAFlood(t *testing.T) {
	effort.SkipUnlessFull(t)
	for _, download := range []time.Duration{gw.Period * 6 / 10, gw.Period * 8 / 10} {
		for name, stolen := range waysToDelay(download) {
			for _, c := range []struct{ gateways, tenths int }{{2, 0}, {3, 0}, {2, 4}} {
				t.Run(fmt.Sprint(name, ", ", download, ", ", c), func(t *testing.T) {
					bubble.Test(t, func(t *testing.T) {
						if behind := lagAfterAFlood(t, c.gateways, stolen, streams(download, c.tenths)); behind > 10*time.Minute {
							t.Errorf("the desk is %v behind", behind)
						}
					})
				})
			}
		}
	}
}

// lagAfterAFlood reads 200 boards of one page, and returns how long after its round the last one came.
func lagAfterAFlood(t *testing.T, gateways int, stolen, others responder) time.Duration {
	const rounds = 200
	th := newTheft(gateways)
	th.pages = [][]byte{bytes.Repeat([]byte{1}, floodBoxes*onion.BoxSize)}
	ctx, cancel := context.WithCancel(t.Context())
	defer time.Sleep(6 * time.Minute) // for the gateways' pauses to end
	defer cancel()

	read := th.reader(ctx, stolen, func(int) responder { return others })
	time.Sleep(5 * gw.Period)
	for round := uint64(1); round <= rounds; round++ {
		if boxes, err := read(round); err != nil || !bytes.Equal(boxes, th.pages[0]) {
			t.Errorf("round %d: got %d bytes and the error %v", round, len(boxes), err)
		}
	}
	behind := time.Since(th.net.Deadline(rounds))
	t.Log("behind by", behind)
	return behind
}
