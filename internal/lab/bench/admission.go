package bench

import (
	"fmt"
	"strings"

	"github.com/harborline/deaddrop/internal/lab/check"
)

// Admission says how many of the honest clients, and of their on-time uploads, got into their rounds.
// A field is absent if there were none. check.Round defines the groups.
type Admission struct {
	Due         *Attendance `json:"due,omitempty"`
	OnTime      *Included   `json:"on_time,omitempty"`
	WithMargin  *Included   `json:"on_time_by_half_s,omitempty"`
	Established *Included   `json:"established_in_flood,omitempty"`
	// FullestRound is the most onions that any round took, hostile ones included.
	FullestRound int `json:"fullest_round"`
}

// Included is the share of some uploads that got in, over all rounds and in the worst one.
type Included struct {
	Uploads int     `json:"uploads"`
	In      int     `json:"in"`
	Share   float64 `json:"share"`
	Worst   float64 `json:"worst_round_share"`
}

// Attendance is Included for the clients that were due. A client counts once for each round.
type Attendance struct {
	Uploads int     `json:"clients"`
	In      int     `json:"in"`
	Share   float64 `json:"share"`
	Worst   float64 `json:"worst_round_share"`
}

// shareOf returns nil if there were no uploads.
func shareOf(n check.Inclusion) *float64 {
	if n.Onions == 0 {
		return nil
	}
	return new(float64(n.In) / float64(n.Onions))
}

// with adds a round to a total, which may be nil.
func (total *Included) with(round check.Inclusion) *Included {
	if round.Onions == 0 {
		return total
	}
	if total == nil {
		total = &Included{Worst: 1}
	}
	total.Uploads += round.Onions
	total.In += round.In
	total.Share = float64(total.In) / float64(total.Uploads)
	total.Worst = min(total.Worst, *shareOf(round))
	return total
}

func (a *Admission) add(r check.Round, flood bool) {
	a.Due = (*Attendance)((*Included)(a.Due).with(r.Due))
	a.OnTime = a.OnTime.with(r.OnTime)
	a.WithMargin = a.WithMargin.with(r.WithMargin)
	if flood {
		a.Established = a.Established.with(r.Established)
	}
	a.FullestRound = max(a.FullestRound, r.Accepted)
}

func (a *Admission) lines(capacity int) string {
	var s strings.Builder
	line := func(total *Included, what string) {
		if total != nil {
			fmt.Fprintf(&s, "got in      %.3f%% of %d %s; %.3f%% in the worst round\n", 100*total.Share, total.Uploads, what, 100*total.Worst)
		}
	}
	line((*Included)(a.Due), "honest clients that were due")
	line(a.OnTime, "honest on-time uploads")
	line(a.WithMargin, "sent at least 0.5 s before the deadline")
	line(a.Established, "from established clients during a flood")
	fmt.Fprintf(&s, "capacity    %d; the fullest round took %d\n", capacity, a.FullestRound)
	return s.String()
}

// Transports is the latency on each transport. One that carried no onion is absent.
type Transports struct {
	TLS       *Latency `json:"tls,omitempty"`
	Datagrams *Latency `json:"datagram,omitempty"`
}

// A Latency has each figure from the committed round in which it was worst.
type Latency struct {
	P50  Seconds `json:"latency_p50_s"`
	P999 Seconds `json:"latency_p999_s"`
	Max  Seconds `json:"latency_max_s"`
}

// with adds a round to l, which may be nil.
func (l *Latency) with(round check.Spread) *Latency {
	if round == (check.Spread{}) {
		return l
	}
	if l == nil {
		l = new(Latency)
	}
	l.P50 = max(l.P50, Seconds(round.P50))
	l.P999 = max(l.P999, Seconds(round.P999))
	l.Max = max(l.Max, Seconds(round.Max))
	return l
}

func (t *Transports) add(r check.Round) {
	t.TLS = t.TLS.with(r.TLS)
	t.Datagrams = t.Datagrams.with(r.Datagrams)
}

func (t *Transports) lines() string {
	var s strings.Builder
	line := func(name string, l *Latency) {
		if l != nil {
			fmt.Fprintf(&s, "  %-9s half in %.2f s, 99.9%% in %.2f s, all in %.2f s\n", name, l.P50, l.P999, l.Max)
		}
	}
	line("datagrams", t.Datagrams)
	line("TLS", t.TLS)
	return s.String()
}
