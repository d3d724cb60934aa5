package workload

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/harborline/deaddrop/internal/protocol/onion"
)

// Traffic is the settings that a phase can change. Shares are of all clients,
// and times are in periods from the deadline. workloads/README.md describes each.
type Traffic struct {
	Connected float64 `toml:"connected"` // the share of clients that are there at all
	Sending   float64 `toml:"sending"`   // the share of those that upload
	TLSShare  float64 `toml:"tls_share"` // the share that use TLS; the others use datagrams
	// WebSocketShare is the share that connect as a browser does. TLSShare applies to the others.
	WebSocketShare float64 `toml:"websocket_share"`

	ClientsLink ClientsLink `toml:"clients_link"`

	Talk    Talk    `toml:"talk"`
	Knock   Knock   `toml:"knock"`
	Timing  Timing  `toml:"timing"`
	Hostile Hostile `toml:"hostile"`
	Bad     Bad     `toml:"bad"`
	Churn   Churn   `toml:"churn"`
	Readers Readers `toml:"readers"`
}

// ClientsLink is the network between the clients and the gateways, in each direction.
type ClientsLink struct {
	Delay  time.Duration `toml:"delay"`
	Jitter time.Duration `toml:"jitter"` // up to this much more

	// These are shares of the datagrams.
	Loss      float64 `toml:"loss"`
	Duplicate float64 `toml:"duplicate"`
	Reorder   float64 `toml:"reorder"`
}

// Talk is what honest clients do.
type Talk struct {
	Share  float64 `toml:"share"`   // of clients, in a conversation at any time
	Length float64 `toml:"length"`  // mean rounds a conversation
	NoShow float64 `toml:"no_show"` // chance that a partner is idle in a round
	Quote  float64 `toml:"quote"`   // share of conversations that quote the last reply
	// ToDesks is the share of conversations that are with a desk. Desk k is
	// called in proportion to k^-Zipf; if its lines are busy, the caller waits alone.
	ToDesks   float64 `toml:"to_desks"`
	Desks     int     `toml:"desks"`
	DeskLines float64 `toml:"desk_lines"` // share of clients that are desks' lines
	Zipf      float64 `toml:"zipf"`
	Surge     float64 `toml:"surge"` // further clients that call one desk, for one round each
	SurgeDesk int     `toml:"surge_desk"`
}

// Knock is first contact.
type Knock struct {
	Share float64 `toml:"share"` // of clients, drawn anew each round from those that would idle
	// Readers read every board, in a run in which anyone ever knocks.
	Readers int `toml:"readers"`
}

// UsualKnocks is the share that knock in a bench that has no workload file.
const UsualKnocks = 0.001

// BoardReaders is how many read each board.
func (w Workload) BoardReaders() int {
	if w.Most(func(t Traffic) float64 { return t.Knock.Share }) == 0 {
		return 0
	}
	return int(w.Most(func(t Traffic) float64 { return float64(t.Knock.Readers) }))
}

// Timing is when uploads are due: evenly over a window, except in a group.
type Timing struct {
	From   float64 `toml:"from"`
	To     float64 `toml:"to"`
	Groups []Group `toml:"group"`
}

// A Group is clients with a timing of their own.
type Group struct {
	Share          float64 `toml:"share"`
	From           float64 `toml:"from"`
	To             float64 `toml:"to"`
	Retries        int     `toml:"retries"` // further uploads of the same bytes
	RetryGap       float64 `toml:"retry_gap"`
	RetryElsewhere bool    `toml:"retry_elsewhere"` // each on a new connection
	Withhold       float64 `toml:"withhold"`        // for how long the last byte is kept back
}

// Hostile is the clients that send valid onions with hostile intent, and sockets that never upload.
type Hostile struct {
	OneMailbox       float64 `toml:"one_mailbox"`
	Crowds           float64 `toml:"crowds"`
	CrowdSizes       []int   `toml:"crowd_sizes"`
	SharedBits       float64 `toml:"shared_bits"`
	SharedBitCount   int     `toml:"shared_bit_count"`
	SpecialMailboxes float64 `toml:"special_mailboxes"`
	NearHonest       float64 `toml:"near_honest"`
	Grinding         float64 `toml:"grinding"`
	GrindLayer       int     `toml:"grind_layer"` // 4 is the mailbox; 0, each in turn
	GrindBits        int     `toml:"grind_bits"`
	SameKey          float64 `toml:"same_key"`
	ManyOnions       float64 `toml:"many_onions"`
	OnionsEach       int     `toml:"onions_each"`
	OneGateway       float64 `toml:"one_gateway"`
	Gateway          int     `toml:"gateway"`

	// Flood is further clients with valid uploads, as a multiple of the network's capacity.
	Flood           float64 `toml:"flood"`
	FloodPrefixes   int     `toml:"flood_prefixes"`    // the address prefixes that they come from
	FloodFromHonest bool    `toml:"flood_from_honest"` // those prefixes are honest clients' too

	// Sockets that never upload, as multiples of the number of clients.
	Mute       float64 `toml:"mute"`
	Abandoning float64 `toml:"abandoning"`
	Idle       float64 `toml:"idle"`
	Trickling  float64 `toml:"trickling"`
}

// Bad is clients that send broken or stolen onions.
type Bad struct {
	WrongLength    float64 `toml:"wrong_length"`
	WrongRound     float64 `toml:"wrong_round"`
	Corrupt        float64 `toml:"corrupt"`
	DegenerateKeys float64 `toml:"degenerate_keys"`
	CopiesBefore   float64 `toml:"copies_before"`
	CopiesAfter    float64 `toml:"copies_after"`
	CopiesOld      float64 `toml:"copies_old"`
	CopiesOfOne    float64 `toml:"copies_of_one"`
	Reencoded      float64 `toml:"reencoded"`
	Rewrapped      float64 `toml:"rewrapped"`
	Layer          int     `toml:"layer"` // 0 is each in turn
}

// Churn is the connections that end, of honest and hostile clients alike.
type Churn struct {
	Reconnect float64 `toml:"reconnect"`
	Replace   float64 `toml:"replace"`
	From      float64 `toml:"from"`
	To        float64 `toml:"to"`
	Storm     float64 `toml:"storm"`
	StormAt   float64 `toml:"storm_at"`
	How       string  `toml:"how"` // one of closeModes
}

// Readers is the clients that upload normally, but read slowly or never.
type Readers struct {
	Slow  float64 `toml:"slow"`
	Rate  int     `toml:"rate"` // bytes a period
	Never float64 `toml:"never"`
}

func defaultTraffic() Traffic {
	return Traffic{
		Connected: 1, Sending: 1, TLSShare: 0.1,
		Talk:    Talk{Share: 0.6, Length: 5, NoShow: 0.05, ToDesks: 0.2, Desks: 20, DeskLines: 0.1, Zipf: 1.2, SurgeDesk: 1},
		Knock:   Knock{Readers: 1},
		Timing:  Timing{From: -0.5, To: -0.1},
		Hostile: Hostile{OneMailbox: 0.01, CrowdSizes: []int{2, 3, 4, 100}, SharedBitCount: 64, GrindBits: 3, OnionsEach: 8, FloodPrefixes: 256},
		Churn:   Churn{From: -0.5, To: 0.5, StormAt: -0.5, How: "clean"},
		Readers: Readers{Rate: 2000},
	}
}

// withoutLists is what a phase is decoded over. The decoder would write into
// the file's own lists, and keep whatever an element does not mention.
func (t Traffic) withoutLists() Traffic {
	t.Timing.Groups, t.Hostile.CrowdSizes = nil, nil
	return t
}

func (t *Traffic) inheritLists(from Traffic) {
	if t.Timing.Groups == nil {
		t.Timing.Groups = from.Timing.Groups
	}
	if t.Hostile.CrowdSizes == nil {
		t.Hostile.CrowdSizes = from.Hostile.CrowdSizes
	}
}

// A role is a share of the clients that play one part. Each client has one at most.
type role struct {
	key   string
	share float64
	Part
}

// roles lists those who hold no conversations first.
func (t Traffic) roles() []role {
	h, b := t.Hostile, t.Bad
	return []role{
		{"hostile.one_mailbox", h.OneMailbox, Part{Act: Crowd}},
		{"hostile.crowds", h.Crowds, Part{Act: SmallCrowd}},
		{"hostile.shared_bits", h.SharedBits, Part{Act: SharedBits}},
		{"hostile.special_mailboxes", h.SpecialMailboxes, Part{Act: Special}},
		{"hostile.near_honest", h.NearHonest, Part{Act: Near}},
		{"hostile.grinding", h.Grinding, Part{Act: Grind}},
		{"hostile.same_key", h.SameKey, Part{Act: SameKey}},
		{"hostile.many_onions", h.ManyOnions, Part{Act: Many}},
		{"bad.wrong_length", b.WrongLength, Part{Act: WrongLength}},
		{"bad.wrong_round", b.WrongRound, Part{Act: WrongRound}},
		{"bad.corrupt", b.Corrupt, Part{Act: Corrupt}},
		{"bad.degenerate_keys", b.DegenerateKeys, Part{Act: Degenerate}},
		{"bad.copies_before", b.CopiesBefore, Part{Act: CopyBefore}},
		{"bad.copies_after", b.CopiesAfter, Part{Act: CopyAfter}},
		{"bad.copies_old", b.CopiesOld, Part{Act: CopyOld}},
		{"bad.copies_of_one", b.CopiesOfOne, Part{Act: CopyOne}},
		{"bad.reencoded", b.Reencoded, Part{Act: Reencode}},
		{"bad.rewrapped", b.Rewrapped, Part{Act: Rewrap}},
		{"readers.slow", t.Readers.Slow, Part{Reader: Slowly}},
		{"readers.never", t.Readers.Never, Part{Reader: Never}},
	}
}

type bound struct {
	key              string
	value, low, high float64
}

func (t Traffic) bounds() []bound {
	h, c := t.Hostile, t.Churn
	return []bound{
		{"connected", t.Connected, 0, 1},
		{"sending", t.Sending, 0, 1},
		{"tls_share", t.TLSShare, 0, 1},
		{"websocket_share", t.WebSocketShare, 0, 1},
		{"clients_link.delay, in seconds,", t.ClientsLink.Delay.Seconds(), 0, 60},
		{"clients_link.jitter, in seconds,", t.ClientsLink.Jitter.Seconds(), 0, 60},
		{"clients_link.loss", t.ClientsLink.Loss, 0, 1},
		{"clients_link.duplicate", t.ClientsLink.Duplicate, 0, 1},
		{"clients_link.reorder", t.ClientsLink.Reorder, 0, 1},
		{"hostile.flood", h.Flood, 0, 100},
		{"hostile.flood_prefixes", float64(h.FloodPrefixes), 1, 1 << 24},
		{"talk.share", t.Talk.Share, 0, 1},
		{"talk.length", t.Talk.Length, 1, 1e6},
		{"talk.no_show", t.Talk.NoShow, 0, 1},
		{"talk.quote", t.Talk.Quote, 0, 1},
		{"talk.to_desks", t.Talk.ToDesks, 0, 1},
		{"talk.desks", float64(t.Talk.Desks), 1, 1e6},
		{"talk.desk_lines", t.Talk.DeskLines, 0, 1},
		{"talk.zipf", t.Talk.Zipf, 0, 10},
		{"talk.surge", t.Talk.Surge, 0, 1},
		{"talk.surge_desk", float64(t.Talk.SurgeDesk), 1, float64(t.Talk.Desks)},
		{"knock.share", t.Knock.Share, 0, 1},
		{"knock.readers", float64(t.Knock.Readers), 1, 1000},
		{"timing.from", t.Timing.From, -1, 0.5},
		{"timing.to", t.Timing.To, t.Timing.From, 0.5},
		{"timing.group's length", float64(len(t.Timing.Groups)), 0, 100},
		{"hostile.crowd_sizes' length", float64(len(h.CrowdSizes)), 1, 1000},
		{"hostile.shared_bit_count", float64(h.SharedBitCount), 1, 8*onion.MailboxSize - 1},
		{"hostile.grind_layer", float64(h.GrindLayer), 0, onion.Positions + 1},
		{"hostile.grind_bits", float64(h.GrindBits), 1, 16},
		{"hostile.onions_each", float64(h.OnionsEach), 2, 10_000},
		{"hostile.one_gateway", h.OneGateway, 0, 1},
		{"hostile.gateway", float64(h.Gateway), 0, 1e4},
		{"hostile.mute", h.Mute, 0, 1000},
		{"hostile.abandoning", h.Abandoning, 0, 1000},
		{"hostile.idle", h.Idle, 0, 1000},
		{"hostile.trickling", h.Trickling, 0, 1000},
		{"bad.layer", float64(t.Bad.Layer), 0, onion.Positions},
		{"churn.reconnect", c.Reconnect, 0, 1},
		{"churn.replace", c.Replace, 0, 1 - c.Reconnect + slack},
		{"churn.from", c.From, -1, 1},
		{"churn.to", c.To, c.From, 1},
		{"churn.storm", c.Storm, 0, 1},
		{"churn.storm_at", c.StormAt, -1, 1},
		{"readers.rate", float64(t.Readers.Rate), 1000, 1e9},
	}
}

// slack allows for rounding in shares that add up to 1.
const slack = 1e-9

func (t Traffic) validate() error {
	bounds, roles, groups := t.bounds(), 0.0, 0.0
	for _, r := range t.roles() {
		bounds, roles = append(bounds, bound{r.key, r.share, 0, 1}), roles+r.share
	}
	for _, size := range t.Hostile.CrowdSizes {
		bounds = append(bounds, bound{"hostile.crowd_sizes", float64(size), 1, 1e9})
	}
	for _, g := range t.Timing.Groups {
		groups += g.Share
		bounds = append(bounds, []bound{
			{"timing.group.share", g.Share, 0, 1},
			{"timing.group.from", g.From, -1, 0.5},
			{"timing.group.to", g.To, g.From, 0.5},
			{"timing.group.retries", float64(g.Retries), 0, 50},
			{"timing.group.retry_gap", g.RetryGap, 0, 1 / float64(max(g.Retries, 1))},
			{"timing.group.withhold", g.Withhold, 0, 1},
		}...)
	}
	for _, b := range bounds {
		if !(b.value >= b.low && b.value <= b.high) {
			return fmt.Errorf("%s must be between %.4g and %.4g", b.key, b.low, b.high)
		}
	}
	switch {
	case roles > 1+slack:
		return errors.New("the shares of hostile, bad and readers add up to more than 1; hostile.one_mailbox is 0.01 unless you set it")
	case groups > 1+slack:
		return errors.New("the shares of timing.group add up to more than 1")
	case lacksUnit(t.ClientsLink.Delay) || lacksUnit(t.ClientsLink.Jitter):
		return errors.New(`clients_link.delay and clients_link.jitter need a unit, as in "50ms"`)
	case !slices.Contains(closeModes, t.Churn.How):
		return fmt.Errorf("churn.how must be one of %q", closeModes)
	}
	return nil
}

// lacksUnit recognises a duration that was written as a bare number, which means nanoseconds.
func lacksUnit(d time.Duration) bool { return d > 0 && d < time.Microsecond }

// firstUpload is when the first of the workload's own clients is due in a round.
func (t Traffic) firstUpload() float64 {
	first := t.Timing.From
	for _, g := range t.Timing.Groups {
		first = min(first, g.From)
	}
	return first
}

// Earliest is when the first thing is due in a round.
func (t Traffic) Earliest() float64 {
	first := t.firstUpload()
	if t.Churn.Reconnect+t.Churn.Replace > 0 {
		first = min(first, t.Churn.From)
	}
	if t.Hostile.Flood > 0 {
		from, _ := t.floodWindow()
		first = min(first, from)
	}
	if t.Churn.Storm > 0 {
		first = min(first, t.Churn.StormAt)
	}
	return first
}

// WithoutConnections is the traffic that is left when the generator plays the
// gateways, and the keys of the settings that it goes without.
func (t Traffic) WithoutConnections() (_ Traffic, dropped []string) {
	drop := func(key string, setting *float64) {
		if *setting != 0 {
			*setting, dropped = 0, append(dropped, key)
		}
	}
	drop("hostile.many_onions", &t.Hostile.ManyOnions)
	drop("hostile.one_gateway", &t.Hostile.OneGateway)
	drop("hostile.flood", &t.Hostile.Flood)
	drop("hostile.mute", &t.Hostile.Mute)
	drop("hostile.abandoning", &t.Hostile.Abandoning)
	drop("hostile.idle", &t.Hostile.Idle)
	drop("hostile.trickling", &t.Hostile.Trickling)
	drop("bad.wrong_length", &t.Bad.WrongLength)
	drop("bad.wrong_round", &t.Bad.WrongRound)
	drop("churn.reconnect", &t.Churn.Reconnect)
	drop("churn.replace", &t.Churn.Replace)
	drop("churn.storm", &t.Churn.Storm)
	drop("readers.slow", &t.Readers.Slow)
	drop("readers.never", &t.Readers.Never)
	if t.ClientsLink != (ClientsLink{}) {
		t.ClientsLink = ClientsLink{}
		dropped = append(dropped, "clients_link")
	}
	late := t.Timing.To > 0
	t.Timing.Groups = slices.Clone(t.Timing.Groups)
	for i := range t.Timing.Groups {
		g := &t.Timing.Groups[i]
		if drop("timing.group.withhold", &g.Withhold); g.Retries > 0 {
			g.Retries, dropped = 0, append(dropped, "timing.group.retries")
		}
		late = late || g.To > 0
	}
	if late { // the generator refuses them itself
		dropped = append(dropped, "uploads after the deadline")
	}
	return t, dropped
}

// TrafficNotRun names each traffic setting that the run cannot play.
func (w Workload) TrafficNotRun() (names []string) {
	if w.Direct && w.Visits.Rounds > 0 {
		names = append(names, "visits: a direct run has no connections")
	}
	for round := 1 - w.Warmup; w.Direct && round <= w.Rounds; round++ {
		_, dropped := w.At(round).WithoutConnections()
		for _, key := range dropped {
			names = append(names, key+": a direct run has no connections")
		}
	}
	for round := 1 - w.Warmup; !w.Direct && round <= w.Rounds; round++ {
		t := w.At(round)
		if link := t.ClientsLink; t.TLSShare == 1 && t.Hostile.Flood == 0 && link.Loss+link.Duplicate+link.Reorder > 0 {
			names = append(names, "clients_link.loss, duplicate and reorder: they apply to datagrams, and every client uses TLS")
		}
	}
	slices.Sort(names)
	return slices.Compact(names)
}

// Most is the greatest value of f in the file or any phase.
func (w Workload) Most(f func(Traffic) float64) float64 {
	most := f(w.Traffic)
	for _, p := range w.Phases {
		most = max(most, f(p.Traffic))
	}
	return most
}
