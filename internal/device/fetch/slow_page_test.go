package fetch_test

import (
	"bytes"
	"fmt"
	"io"
	"testing"
	"time"

	gw "github.com/harborline/deaddrop/internal/device/session/gatewaytest"
	"github.com/harborline/deaddrop/internal/lab/bubble"
	"github.com/harborline/deaddrop/internal/lab/effort"
	"github.com/harborline/deaddrop/internal/protocol/onion"
)

// The honest gateways take four or twelve minutes for a page, which is longer than a turn. The stolen one
// spoils the page whenever it is asked in between. The desk must get the board, as it does if that one just hangs up.
func TestAStolenGatewayCannotSpoilAPageThatTakesLongerThanATurn(t *testing.T) {
	effort.SkipUnlessFull(t)
	ways := map[string]responder{
		"hangs up":                       hangsUp,
		"adds one wrong box":             addsOneWrongBox,
		"ends the page with a wrong box": endsWithAWrongBox,
	}
	for way, stolen := range ways {
		for _, gateways := range []int{2, 3} {
			for _, pause := range []time.Duration{5 * time.Second, 15 * time.Second} {
				t.Run(fmt.Sprintf("%s, %d gateways, %v", way, gateways, pause), func(t *testing.T) {
					bubble.Test(t, func(t *testing.T) {
						th := theftWithPages(gateways, 25_000)
						time.Sleep(10 * gw.Period)
						read := th.reader(t.Context(), stolen, func(int) responder { return drips(5_000, pause/10) })
						boxes, err := read(1)
						if err != nil || !bytes.Equal(boxes, th.pages[0]) {
							t.Errorf("the desk got no board: %v", err)
						}
						time.Sleep(3 * gw.Period)
					})
				})
			}
		}
	}
}

// addsOneWrongBox spoils a page, and is silent after that.
var addsOneWrongBox = sends(func(th *theft, f ask) []byte {
	answer := th.answer(f)
	size := th.boxesAt(f) + onion.BoxSize
	answer[size-1] ^= 1
	return answer[:size]
})

// endsWithAWrongBox finishes a page that another gateway began, and spoils the start of any other.
func endsWithAWrongBox(th *theft, f ask, w io.Writer) error {
	if f.From == 0 {
		return addsOneWrongBox(th, f, w)
	}
	return lies["changes a box"](th, f, w)
}
