package status

import (
	"fmt"
	"slices"

	"github.com/harborline/deaddrop/internal/ops/survey"
	"github.com/harborline/deaddrop/internal/protocol/netconf"
	"github.com/harborline/deaddrop/internal/protocol/onion"
	"github.com/harborline/deaddrop/internal/protocol/record"
	"github.com/harborline/deaddrop/internal/server/health"
)

// The results of a round. Only position 1 learns whether it committed; the others
// know whether they sent their replies.
const (
	Committed = "committed"
	Aborted   = "aborted"
	Served    = "served"
	Failed    = "failed"
	Stalled   = "stalled" // no outcome can be logged
	Running   = "running"
	Unknown   = "unknown" // the nodes that could tell have restarted since
)

// A Round is a position's part in one round.
type Round struct {
	Number uint64 `json:"number"`
	Result string `json:"result"`
	Why    string `json:"why,omitempty"`
	// Stages has the seconds that the median worker spent in each stage that ended.
	Stages map[string]float64 `json:"stages_s"`
	Total  float64            `json:"total_s,omitempty"` // from the deadline to the commit, or the last reply
	Slow   []netconf.ID       `json:"slow,omitempty"`

	// Sent is the time from the deadline until the gateways had sent every client its reply, and SentLast is the last of them.
	Sent     float64    `json:"sent_s,omitempty"`
	SentLast netconf.ID `json:"sent_last,omitzero"`
}

func (r Round) good() bool { return r.Result == Committed || r.Result == Served }

// A stage ends with a moment, and begins with the stage before it or the deadline.
type stage struct {
	name string
	end  health.Moment
}

func stages(position int) []stage {
	if position == onion.Positions {
		return []stage{{"input", health.Received}, {"peel", health.Scattered}, {"match", health.Returned}, {"reply", health.Replied}}
	}
	return []stage{
		{"input", health.Received}, {"peel", health.Scattered}, {"shuffle", health.Forwarded},
		{"onward", health.Returned}, {"reply", health.Replied},
	}
}

// observations is when each node saw each moment of one round, the earliest first.
type observations map[health.Moment][]float64

func (s observations) has(m health.Moment) bool { return len(s[m]) > 0 }

func median(sorted []float64) float64 { return sorted[(len(sorted)-1)/2] }

func summarizeRound(position int, number, open uint64, answers []survey.Answer) Round {
	r := Round{Number: number, Stages: map[string]float64{}}
	seen := observations{}
	peels := map[netconf.ID]float64{}
	replicas := 0 // that answer, and were running during this round
	forgot := map[netconf.Role]bool{}
	for _, a := range answers {
		if a.Err == nil && a.ID.Role == netconf.Replica && a.Report.First <= number {
			replicas++
		}
		if a.Err == nil && a.Report.First > number {
			forgot[a.ID.Role] = true
		}
		for _, part := range a.Report.Rounds {
			if part.Number != number {
				continue
			}
			for m, at := range part.Moments {
				seen[m] = append(seen[m], at)
				slices.Sort(seen[m])
			}
			if part.Sent > r.Sent {
				r.Sent, r.SentLast = part.Sent, part.SentLast
			}
			r.Slow = slices.Concat(r.Slow, part.BackupFor, part.Slow)
			if left, ok := part.Moments[health.Scattered]; ok {
				peels[a.ID] = left - part.Moments[health.Received]
			}
		}
	}
	r.Slow = append(r.Slow, stragglers(peels)...)
	slices.SortFunc(r.Slow, func(a, b netconf.ID) int { return a.Index - b.Index })
	r.Slow = slices.Compact(r.Slow)

	began := 0.0
	for _, s := range stages(position) {
		if seen.has(s.end) {
			ended := max(began, median(seen[s.end]))
			r.Stages[s.name] = tenths(ended - began)
			began = ended
		}
	}

	replicasForgot := replicas == 0 && forgot[netconf.Replica]
	steps := record.Steps(position)
	switch {
	case seen.has(health.Committed):
		r.Result = Committed
		r.Total = seen[health.Committed][0]
	case position > 1 && seen.has(health.Replied):
		r.Result = Served
		r.Total = slices.Max(seen[health.Replied])
	case seen.has(health.Aborted):
		r.Result = Aborted
	case number+1 >= open:
		r.Result = Running
	case position == 1 && replicasForgot,
		position > 1 && forgot[netconf.Worker] && (replicasForgot || seen.has(health.Moment(steps[len(steps)-1]))):
		r.Result = Unknown
		r.Why = "the nodes that could tell have restarted since"
		return r
	case position == 1:
		r.Result = Stalled
	default:
		r.Result = Failed
	}
	if !r.good() && r.Result != Running {
		r.Why = failureReason(position, seen, replicas)
	}
	return r
}

// stragglers returns the workers whose time to peel was over twice the median plus half a second.
func stragglers(peels map[netconf.ID]float64) (slow []netconf.ID) {
	var all []float64
	for _, seconds := range peels {
		all = append(all, seconds)
	}
	slices.Sort(all)
	for id, seconds := range peels {
		if seconds > 2*median(all)+0.5 {
			slow = append(slow, id)
		}
	}
	return slow
}

// failureReason names the first step that a round did not complete, as far as this position
// can see. A neighbour that sent nothing may itself have been waiting for the third position.
func failureReason(p int, seen observations, replicas int) string {
	logged := func(kind string) bool {
		return !slices.Contains(record.Steps(p), kind) || seen.has(health.Moment(kind))
	}
	withheld := func(route, what string) string {
		for other := 1; other <= onion.Positions; other++ {
			if other != p && !seen.has(health.Answered(route, other)) {
				return fmt.Sprintf("position %d gave no %s", other, what)
			}
		}
		return "the keys were not logged in time"
	}
	switch {
	case replicas == 0:
		return "no replica that saw it answers"
	case len(seen[health.NoMajority]) >= replicas: // one alone may have been cut off
		return "this position's ledger had no majority"
	case !logged(string(record.Plan)):
		return "never opened: no majority here in time, or no room for its secret"
	case !logged(string(record.Keys)):
		return withheld("offer", "round key, or has another edition")
	case !logged(string(record.Announcement)):
		return withheld("signature", "signature")
	case !logged(string(record.Intake)):
		return "fewer than two zones had workers that could hold uploads"
	case p == 1 && !logged(string(record.Input)):
		return "an intake shard could not be frozen: both its workers were down"
	case p > 1 && !seen.has(health.Received):
		return fmt.Sprintf("no batch came from position %d", p-1)
	case !logged(string(record.Input)):
		return fmt.Sprintf("part of the batch never came from position %d", p-1)
	case !seen.has(health.Scattered):
		return "no cell left a worker: see their logs"
	case p < onion.Positions && !seen.has(health.Forwarded):
		return fmt.Sprintf("position %d never got the batch", p+1)
	case !logged(string(record.Replies)):
		return fmt.Sprintf("the replies did not come back from position %d", p+1)
	case p == 1:
		return "the replies or the board did not reach two disks in time"
	}
	return fmt.Sprintf("position %d never got the replies", p-1)
}
