package bench

import (
	"fmt"

	"github.com/harborline/deaddrop/internal/lab/check"
)

// Classes is the figures that are reported separately for honest and hostile clients.
type Classes struct {
	Honest  Class `json:"honest"`
	Hostile Class `json:"hostile"`

	RejoinP50  Seconds `json:"rejoin_p50_s"`
	RejoinP999 Seconds `json:"rejoin_p999_s"`
	RejoinMax  Seconds `json:"rejoin_max_s"`
}

// Counts is what became of some clients' onions.
type Counts struct {
	Accepted          int `json:"accepted"`
	Refused           int `json:"refused"`
	Missed            int `json:"missed"`
	NotIncluded       int `json:"not_included"`
	Unanswered        int `json:"unanswered"`
	RepliesChecked    int `json:"replies_checked"`
	MessagesDelivered int `json:"messages_delivered"`
}

func (c *Counts) add(t check.Tally) {
	c.Accepted += t.Accepted
	c.Refused += t.Refused
	c.Missed += t.Missed
	c.NotIncluded += t.Excluded
	c.Unanswered += t.Unanswered
	c.RepliesChecked += t.Replies
	c.MessagesDelivered += t.Delivered
}

// A Class is the figures of one kind of client.
type Class struct {
	Uploaded int `json:"uploaded"`
	Counts
	Stranded    int     `json:"stranded"`
	Delayed     int     `json:"delayed"`
	LatencyP999 Seconds `json:"latency_p999_s"`
}

func (s *Classes) add(r check.Round) {
	s.Honest.add(r.Honest, r.Verdict)
	s.Hostile.add(r.Hostile, r.Verdict)
	s.RejoinP50 = max(s.RejoinP50, Seconds(r.Rejoin.P50))
	s.RejoinP999 = max(s.RejoinP999, Seconds(r.Rejoin.P999))
	s.RejoinMax = max(s.RejoinMax, Seconds(r.Rejoin.Max))
}

func (s *Class) add(t check.Tally, verdict check.Verdict) {
	s.Counts.add(t)
	s.Uploaded += t.Uploaded
	s.Stranded += t.Stranded
	s.Delayed += t.Delayed
	if verdict == check.Committed {
		s.LatencyP999 = max(s.LatencyP999, Seconds(t.P999))
	}
}

// lines is for the summary that people read.
func (s *Classes) lines() (text string) {
	for i, class := range []Class{s.Honest, s.Hostile} {
		text += fmt.Sprintf("%-11s %d accepted, %d refused; not in their round: %d sent in good time, %d due in good time but sent later\n",
			[]string{"honest", "hostile"}[i], class.Accepted, class.Refused, class.Stranded, class.Delayed)
	}
	if s.RejoinMax > 0 {
		text += fmt.Sprintf("reconnects  half in %.2f s, 99.9%% in %.2f s, all in %.2f s (worst round)\n", s.RejoinP50, s.RejoinP999, s.RejoinMax)
	}
	return text
}
