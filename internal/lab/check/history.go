package check

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/harborline/deaddrop/internal/protocol/wire"
)

// A History is what one client sent and received in one round. It lets a violation be explained without the
// record, which is large. Its times are in seconds from the round's deadline.
type History struct {
	Subject   string   `json:"subject"`
	Transport string   `json:"transport"`
	Events    []string `json:"events"`
	// Stopped is when the client's generator ended, or zero if the record does not say.
	Stopped float64 `json:"generator_stopped_s,omitempty"`
	// LastResponse is that to any client of the round. It is early if the servers were stopped before the generators.
	LastResponse float64 `json:"last_response_s"`
}

func (h History) String() string {
	return fmt.Sprintf("%s, by %s\n    %s\n    The round's last response to anybody came at %+.2f s, and this client's generator stopped at %+.2f s.",
		h.Subject, h.Transport, strings.Join(h.Events, "\n    "), h.LastResponse, h.Stopped)
}

// maxHistory is how many of a client's events are shown. They are the latest, except for the first few.
const maxHistory, firstEvents = 32, 4

// SlowestReply is no violation. It names the history of a run's slowest reply, if that took over a period.
const SlowestReply ViolationKind = "slowest reply"

// explainedKinds are the violations that may be a matter of time, or of a lost datagram.
var explainedKinds = []ViolationKind{NoOutcome, NeverTold, Unconfirmed, Undelivered, Forgotten, LeftOut}

// addHistories reads again each round that has an example of those, or the slowest reply.
func (c *checker) addHistories(run Run, record Record) error {
	subjects := slices.DeleteFunc(slices.Clone(c.Examples), func(v Violation) bool { return !slices.Contains(explainedKinds, v.Kind) })
	if c.slowest.latency > c.requests.period {
		subjects = append(subjects, Violation{Kind: SlowestReply, Round: c.slowest.round, Client: c.slowest.client})
	}

	for round := run.First; round <= run.Last; round++ {
		events := map[uint32][]Event{}
		for _, v := range subjects {
			if v.Round == round {
				events[v.Client] = nil
			}
		}
		if len(events) == 0 {
			continue
		}

		lastResponse, err := collect(record, round, events)
		if err != nil {
			return err
		}
		deadline := run.Deadline(round).UnixNano()
		for _, v := range subjects {
			if v.Round == round {
				c.Histories = append(c.Histories, newHistory(v, events[v.Client], deadline, lastResponse, c.stoppedAt(v.Client)))
			}
		}
	}
	return nil
}

// collect adds a round's events to the clients that the map has. It returns when any client last had a response.
func collect(record Record, round uint64, events map[uint32][]Event) (lastResponse int64, err error) {
	for e, err := range record(round) {
		if err != nil {
			return 0, err
		}
		switch e.Kind {
		case BoardAsked, BoardRead, Posted, Due:
			continue
		case Accepted, Refused, Entered, Stalled, Outcome, ResponseLost:
			lastResponse = max(lastResponse, e.At)
		}
		if own, wanted := events[e.Client]; wanted {
			events[e.Client] = append(own, e)
		}
	}
	return lastResponse, nil
}

// stoppedAt returns when a client's generator ended, or zero. A client of a flood is given the last generator's time.
func (c *checker) stoppedAt(client uint32) int64 {
	var own Event
	for _, e := range c.stops {
		if e.Client <= client && e.Client >= own.Client {
			own = e
		}
	}
	return own.At
}

func newHistory(v Violation, events []Event, deadline, lastResponse, stopped int64) History {
	seconds := func(at int64) float64 {
		return time.Duration(cmp.Or(at, deadline) - deadline).Round(10 * time.Millisecond).Seconds()
	}
	h := History{Subject: v.String(), Transport: "TLS", LastResponse: seconds(lastResponse), Stopped: seconds(stopped)}

	slices.SortStableFunc(events, func(a, b Event) int { return cmp.Compare(a.At, b.At) })
	for _, e := range events {
		if e.Kind != Built {
			h.Events = append(h.Events, fmt.Sprintf("%+.2f %s", seconds(e.At), e.describe()))
		} else if e.Marks&Datagram != 0 {
			h.Transport = "datagram"
		}
	}
	if excess := len(h.Events) - maxHistory; excess > 0 {
		h.Events = slices.Replace(h.Events, firstEvents, firstEvents+excess, fmt.Sprintf("(%d more)", excess))
	}
	return h
}

func (e Event) describe() string {
	gateway := fmt.Sprint("gateway ", e.Gateway)
	switch {
	case e.Marks&Raw != 0:
		gateway = "a gateway, without the client library"
	case e.Marks&OnConnection != 0:
		gateway += " over TLS"
	}

	switch e.Kind {
	case Uploaded:
		return "upload to " + gateway
	case Claimed:
		return "claim to " + gateway
	case Asked:
		return "request for keys to " + gateway
	case Accepted:
		return "accepted by " + gateway
	case Entered:
		return "entered for the draw by " + gateway
	case Stalled:
		return "stalled, says " + gateway
	case Refused, Outcome:
		if e.Marks&Proved != 0 {
			gateway += ", with a proof"
		}
		return fmt.Sprintf("%v, from %s", e.Status, gateway)
	case RequestLost:
		return "the emulated link loses a request to " + gateway
	case ResponseLost:
		return "the emulated link loses a response from " + gateway
	}
	return localEvents[e.Kind]
}

var localEvents = map[Kind]string{
	Handed:    "the client is given its onion",
	Dropped:   "the workload ends its connection",
	Rejoined:  "it is connected again",
	Resumed:   "a new connection or ticket",
	Restarted: "the client restarts",
	Delivered: "the application is told",
	Left:      "the visit ends",
}

// A lateReply is a client's first copy of a reply.
type lateReply struct {
	latency int64
	round   uint64
	client  uint32
}

// noteSlowest looks for a slower reply among a round's clients.
func (c *checker) noteSlowest(clients []client, round uint64, deadline int64) {
	for i := range clients {
		s := &clients[i]
		if s.status == wire.Replied && s.marks&(Slow|Hostile) == 0 && s.answered-deadline > c.slowest.latency {
			c.slowest = lateReply{s.answered - deadline, round, s.id}
		}
	}
}
