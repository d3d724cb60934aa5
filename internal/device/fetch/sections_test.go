package fetch_test

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"slices"
	"testing"
	"time"

	"github.com/harborline/deaddrop/internal/device/fetch"
	gw "github.com/harborline/deaddrop/internal/device/session/gatewaytest"
	"github.com/harborline/deaddrop/internal/lab/bubble"
	"github.com/harborline/deaddrop/internal/lab/effort"
	"github.com/harborline/deaddrop/internal/protocol/board"
	nt "github.com/harborline/deaddrop/internal/protocol/netconf/netconftest"
	"github.com/harborline/deaddrop/internal/protocol/onion"
)

const smallSection = board.LeafBoxes + 100

// theftWithPages returns a network whose boards have pages of the given sizes.
func theftWithPages(gateways int, sizes ...int) *theft {
	th := &theft{}
	d := gw.Describe(gateways, time.Now())
	d.Capacity = 10_000
	th.net, th.founders, _ = nt.Fresh(d, time.Now())
	first := 1
	for _, size := range sizes {
		th.pages = append(th.pages, numbered(first, size))
		first += size
	}
	return th
}

// sections reads round 1 in small sections. It includes those that came before an error.
func (th *theft) sections(t *testing.T, gateways func(int) responder) (all [][]byte, err error) {
	reader := newReader(th.net, func(_ context.Context, gateway int) (net.Conn, error) {
		return th.serve(gateways(gateway)), nil
	})
	take := func(s fetch.Section) {
		all = append(all, s.Boxes)
		if len(s.Boxes) > smallSection*onion.BoxSize || s.Total*onion.BoxSize != len(slices.Concat(th.pages...)) {
			t.Errorf("a section has %d bytes, of a board of %d boxes", len(s.Boxes), s.Total)
		}
	}
	last, err := reader.ReadInSectionsOf(t.Context(), 1, smallSection, take)
	if err == nil {
		take(last)
	}
	time.Sleep(3 * gw.Period) // the connection is kept a while
	return all, err
}

// cutsAfter ends each connection after so many bytes.
func cutsAfter(size int) responder {
	return func(th *theft, f ask, w io.Writer) error {
		answer := th.answer(f)
		w.Write(answer[:min(len(answer), size)])
		return io.EOF
	}
}

// Promise: the sections are the board, however its pages are sized and wherever connections break.
// A second reading gives the same sections.
func TestTheSectionsOfABoardAreTheBoard(t *testing.T) {
	effort.SkipUnlessFull(t)
	const s, l = smallSection, board.LeafBoxes
	for _, sizes := range [][]int{
		nil, {0, 0}, {s}, {s + 1}, {2 * s}, {2 * l}, {s, 0, 1}, {1, 2*s + 1, 0, 1}, {0, 2 * s, 2 * s, 0}, {600, 500, 24, 1, l},
	} {
		t.Run(fmt.Sprint(sizes), func(t *testing.T) {
			bubble.Test(t, func(t *testing.T) {
				th := theftWithPages(2, sizes...)
				want, err := th.sections(t, honest)
				if err != nil || !bytes.Equal(slices.Concat(want...), slices.Concat(th.pages...)) {
					t.Fatalf("got %d sections and the error %v", len(want), err)
				}

				for _, cut := range []int{8 << 10, board.LeafSize + len(fileHeader(ask{From: 1}, 2*board.LeafSize))} {
					got, err := th.sections(t, func(int) responder { return cutsAfter(cut) })
					if err != nil || !slices.EqualFunc(got, want, bytes.Equal) {
						t.Errorf("cut after %d bytes: got %d sections of %d, and the error %v", cut, len(got), len(want), err)
					}
				}
			})
		})
	}
}

// Promise: no box leaves the reader unless position 1 signed it. A gateway changes one box of a page
// that is larger than a section: in its first answer, in its later ones, or at random.
func TestNoSectionHasABoxThatAGatewayChanged(t *testing.T) {
	for name, lies := range map[string]func(answers int) bool{
		"at first":  func(answers int) bool { return answers == 1 },
		"later":     func(answers int) bool { return answers > 1 },
		"at random": func(int) bool { return rand.N(2) == 0 },
	} {
		for _, gateways := range []int{1, 2} {
			t.Run(fmt.Sprint(name, ", of ", gateways), func(t *testing.T) {
				bubble.Test(t, func(t *testing.T) {
					th := theftWithPages(gateways, 3*smallSection+5)
					changed := slices.Clone(th.pages[0])
					changed[(smallSection+7)*onion.BoxSize+50] ^= 1

					answers := 0
					got, err := th.sections(t, func(gateway int) responder {
						if gateway > 0 {
							return honest(gateway)
						}
						if answers++; !lies(answers) {
							return honest(gateway)
						}
						return sends(func(th *theft, f ask) []byte {
							return answerOf(th.summary(f.Round, th.pages...), [][]byte{changed}, f)
						})
					})

					boxes := slices.Concat(got...)
					if !bytes.HasPrefix(th.pages[0], boxes) || (err == nil) != (len(boxes) == len(changed)) || (gateways > 1 && err != nil) {
						t.Errorf("got %d bytes of %d, and the error %v", len(boxes), len(changed), err)
					}
				})
			})
		}
	}
}

// Position 1 is corrupt, and signs another board once the reader has surveyed the first.
func TestASecondSummaryCannotReplaceTheFirst(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		th := theftWithPages(1, 2*smallSection)
		other := [][]byte{numbered(0, 5*smallSection)}
		answers := 0
		got, err := th.sections(t, func(gateway int) responder {
			if answers++; answers == 1 {
				return honest(gateway)
			}
			return sends(func(th *theft, f ask) []byte { return answerOf(th.summary(f.Round, other...), other, f) })
		})
		if err == nil || len(got) > 0 {
			t.Errorf("got %d sections and the error %v", len(got), err)
		}
	})
}

// Promise: a desk opens a box once, however many sections position 1 has put it in.
func TestNoBoxIsInTwoSections(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		th := theftWithPages(1)
		th.pages = [][]byte{numbered(0, 1000), numbered(500, 1000), slices.Concat(numbered(0, 1501), numbered(0, 1502))}
		got, err := th.sections(t, honest)
		if boxes := slices.Concat(got...); err != nil || !bytes.Equal(boxes, numbered(0, 1502)) {
			t.Errorf("got %d boxes and the error %v", len(boxes)/onion.BoxSize, err)
		}
	})
}
