package bench

import (
	"fmt"

	"github.com/harborline/deaddrop/internal/lab/check"
)

// Sides is the figures that keep honest and hostile clients apart.
type Sides struct {
	Honest  Side `json:"honest"`
	Hostile Side `json:"hostile"`

	RejoinP50  Seconds `json:"rejoin_p50_s"`
	RejoinP999 Seconds `json:"rejoin_p999_s"`
	RejoinMax  Seconds `json:"rejoin_max_s"`
}

// A Side is what became of one kind of client's onions.
type Side struct {
	Uploaded          int     `json:"uploaded"`
	Accepted          int     `json:"accepted"`
	Refused           int     `json:"refused"`
	Missed            int     `json:"missed"`
	NotIncluded       int     `json:"not_included"`
	Unanswered        int     `json:"unanswered"`
	Stranded          int     `json:"stranded"`
	Delayed           int     `json:"delayed"`
	RepliesChecked    int     `json:"replies_checked"`
	MessagesDelivered int     `json:"messages_delivered"`
	LatencyP999       Seconds `json:"latency_p999_s"`
}

func (s *Sides) add(r check.Round) {
	s.Honest.add(r.Honest, r.Verdict)
	s.Hostile.add(r.Hostile, r.Verdict)
	s.RejoinP50 = max(s.RejoinP50, Seconds(r.Rejoin.P50))
	s.RejoinP999 = max(s.RejoinP999, Seconds(r.Rejoin.P999))
	s.RejoinMax = max(s.RejoinMax, Seconds(r.Rejoin.Max))
}

func (s *Side) add(t check.Tally, verdict check.Verdict) {
	s.Uploaded += t.Uploaded
	s.Accepted += t.Accepted
	s.Refused += t.Refused
	s.Missed += t.Missed
	s.NotIncluded += t.Excluded
	s.Unanswered += t.Unanswered
	s.Stranded += t.Stranded
	s.Delayed += t.Delayed
	s.RepliesChecked += t.Replies
	s.MessagesDelivered += t.Delivered
	if verdict == check.Committed {
		s.LatencyP999 = max(s.LatencyP999, Seconds(t.P999))
	}
}

// lines is for the summary that people read.
func (s *Sides) lines() (text string) {
	for i, side := range []Side{s.Honest, s.Hostile} {
		text += fmt.Sprintf("%-11s %d accepted, %d refused; not in their round: %d sent in good time, %d due in good time but sent later\n",
			[]string{"honest", "hostile"}[i], side.Accepted, side.Refused, side.Stranded, side.Delayed)
	}
	if s.RejoinMax > 0 {
		text += fmt.Sprintf("reconnects  half in %.2f s, 99.9%% in %.2f s, all in %.2f s (worst round)\n", s.RejoinP50, s.RejoinP999, s.RejoinMax)
	}
	return text
}
