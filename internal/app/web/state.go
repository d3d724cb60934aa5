package web

import (
	"bytes"
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"maps"
	"net/http"
	"slices"
	"strconv"
	"time"

	"github.com/harborline/deaddrop/internal/host/sleep"
	"github.com/harborline/deaddrop/internal/protocol/plaintext"
	"github.com/harborline/deaddrop/messenger"
)

const (
	longestWatch = 20 * time.Second
	// watchGap limits how often the state is rebuilt, since a desk's lines report hundreds of
	// changes a round.
	watchGap = 200 * time.Millisecond

	// A journalist's page gets the state once in each pacedInterval, padded to a power of two
	// that is at least smallestPaced bytes, plus requestSpace. The state is built pacedLead before it is sent.
	pacedInterval = 3 * time.Second
	pacedLead     = 500 * time.Millisecond
	smallestPaced = 128 << 10
	requestSpace  = 128 << 10

	unlistedRequests = "There are more requests than this page can list, so it shows the oldest. Accept or decline some to see the others."
)

// State is everything that the page shows of an open store.
type State struct {
	Status      messenger.Status       `json:"status"`
	Contacts    []messenger.Contact    `json:"contacts"`
	Journalists []messenger.Journalist `json:"journalists"`
	Period      time.Duration          `json:"period"`
	Listing     *messenger.Listing     `json:"listing,omitempty"` // of a desk

	// These three belong to the contact that was asked for. Writing lists the other journalists
	// who have a draft for it.
	Messages []messenger.Message `json:"messages"`
	Notes    []messenger.Note    `json:"notes,omitempty"`
	Writing  []string            `json:"writing"`
	// Found has, for each contact with a message that holds the text searched for, an excerpt
	// of the newest such message.
	Found map[messenger.ID]string `json:"found"`
	// Matches has the numbers of all such messages of the contact that was asked for.
	Matches []uint64 `json:"matches,omitempty"`
	// DraftChanges grows whenever this user's pages should read their drafts again.
	DraftChanges int `json:"draftChanges,omitempty"`

	Version string `json:"version"` // a digest of the rest
}

func (a *api) watch(w http.ResponseWriter, r *http.Request) {
	defer a.drafts.watch(tabOf(r))()
	if userOf(r).journalist != "" {
		a.watchPaced(w, r)
	} else {
		a.watchChanges(w, r)
	}
}

// watchChanges implements long polling. It holds a request until the state differs from the
// version that the caller has seen, so the page misses no change.
func (a *api) watchChanges(w http.ResponseWriter, r *http.Request) {
	limit := time.After(longestWatch)
	for r.Context().Err() == nil {
		changed := a.m.Changed()
		draftChanged := a.drafts.nextChange()
		s := a.state(r)
		if s.Version == r.FormValue("seen") {
			select {
			case <-changed:
				time.Sleep(watchGap)
				continue
			case <-draftChanged:
				continue
			case <-r.Context().Done():
				continue
			case <-limit:
			}
		}
		reply(w, http.StatusOK, s)
		return
	}
	fail(w, http.StatusLocked, ErrPageLocked)
}

// watchPaced answers a journalist, whose page is at the far end of a tunnel that an observer can
// watch. An answer at each change would show that observer when a source writes or falls silent.
// So the answers keep to a fixed schedule and a padded size. A request that has seen no version
// follows an action of the journalist's own, and is answered at once.
func (a *api) watchPaced(w http.ResponseWriter, r *http.Request) {
	due := time.Now()
	if r.FormValue("seen") != "" {
		due = due.Add(pacedLead).Truncate(pacedInterval).Add(pacedInterval)
	}
	waitUntil := func(t time.Time) { sleep.Until(r.Context(), time.Now, t, pacedLead+pacedInterval) }

	waitUntil(due.Add(-pacedLead))
	body := encodePadded(a.state(r))
	waitUntil(due)

	// Access may have ended while the request waited.
	if r.Context().Err() != nil {
		fail(w, http.StatusLocked, ErrPageLocked)
		return
	}
	if _, err := a.m.Authenticate(userOf(r).token); err != nil {
		fail(w, http.StatusUnauthorized, err)
		return
	}
	w.Header().Set("Content-Type", "application/json")
	w.Header().Set("Content-Length", strconv.Itoa(len(body)))
	w.Write(body)
}

// encodePadded gives requests a fixed space, and pads the rest to a power of two. If they shared
// one size, anybody could knock until it was about to double, and then see the next knock come.
func encodePadded(s State) []byte {
	rest, _ := json.Marshal(s.withRequests(0)) // nothing in a State fails to encode
	size := smallestPaced
	for size < len(rest) {
		size *= 2
	}

	body, _ := json.Marshal(s.withRequests(requestSpace - len(unlistedRequests) - len(`"warnings":[""],`)))
	return append(body, bytes.Repeat([]byte{' '}, size+requestSpace-len(body))...)
}

// withRequests returns a copy with only the oldest requests, paid ones first, as many as fit in a number of bytes.
// It warns if it lists only some.
func (s State) withRequests(space int) State {
	s.Found = maps.Clone(s.Found)
	unlisted := map[messenger.ID]bool{}
	left := space
	for _, unpaid := range []bool{false, true} {
		for _, c := range slices.Backward(s.Contacts) {
			if c.State != messenger.Request || c.Unpaid != unpaid {
				continue
			}
			if left >= 0 {
				encoded, _ := json.Marshal([]any{c, c.ID, s.Found[c.ID]}) // at least what it adds to a State
				left -= len(encoded)
			}
			if left < 0 {
				unlisted[c.ID] = true
				delete(s.Found, c.ID)
			}
		}
	}
	s.Contacts = slices.DeleteFunc(append([]messenger.Contact{}, s.Contacts...), func(c messenger.Contact) bool { return unlisted[c.ID] })

	if left < 0 && space > 0 {
		s.Status.Warnings = append(slices.Clip(s.Status.Warnings), unlistedRequests)
	}
	return s
}

func (a *api) state(r *http.Request) State {
	open := messenger.ID(r.FormValue("open"))
	m := a.m.As(userOf(r).journalist)
	s := State{
		Status:      m.Status(),
		Contacts:    append([]messenger.Contact{}, m.Contacts()...),
		Journalists: m.Journalists(),
		Period:      m.Network().Period(),
		Messages:    append([]messenger.Message{}, m.Messages(open)...),

		DraftChanges: a.drafts.changesOf(userOf(r).journalist),
	}
	if listing, err := m.Listing(); err == nil {
		s.Listing = &listing
	}
	s.Messages = slices.DeleteFunc(s.Messages, newerThan(s.Contacts, open))
	if _, err := m.Contact(open); err == nil {
		s.Notes = m.Notes(open)
		s.Writing = a.drafts.otherAuthors(userOf(r).journalist, open)
	}
	s.search(m, r.FormValue("find"), open)
	for _, c := range s.Contacts {
		if r.FormValue("brief") != "" && c.ID != open && c.Last != nil {
			c.Last.Text = excerpt(c.Last.Text, 0)
		}
	}

	digest := sha256.New()
	json.NewEncoder(digest).Encode(s)
	s.Version = hex.EncodeToString(digest.Sum(nil)[:12])
	return s
}

// newerThan matches the messages that have come since a contact's entry was read. They wait for the
// next state, because the page withholds a disappearing message only if the entry counts it as unread.
func newerThan(contacts []messenger.Contact, id messenger.ID) func(messenger.Message) bool {
	var last uint64
	for _, c := range contacts {
		if c.ID == id && c.Last != nil {
			last = c.Last.Number
		}
	}
	return func(m messenger.Message) bool { return m.Number > last }
}

func (s *State) search(m *messenger.Messenger, query string, open messenger.ID) {
	s.Found = map[messenger.ID]string{}
	if query == "" {
		return
	}
	for _, match := range m.Search(query, 0) { // the newest first
		text := match.Message.Text
		if match.Message.File != nil {
			text = match.Message.File.Name
		}
		if s.Found[match.Contact] == "" {
			s.Found[match.Contact] = excerpt(text, max(plaintext.Search(text, query), 0))
		}
		if match.Contact == open {
			s.Matches = append(s.Matches, match.Message.Number)
		}
	}
	slices.Sort(s.Matches)
}

// excerpt returns the part of a text that begins a little before the character at an index.
func excerpt(text string, index int) string {
	const lead, length = 12, 120
	characters := []rune(text)
	start := max(0, index-lead)
	if space := slices.Index(characters[start:index], ' '); start > 0 && space >= 0 {
		start += space + 1
	}
	part := string(characters[start:min(len(characters), start+length)])
	if start > 0 {
		return "…" + part
	}
	return part
}
