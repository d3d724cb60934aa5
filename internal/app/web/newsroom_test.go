package web

import (
	"bufio"
	"context"
	"encoding/json"
	"fmt"
	"net"
	"net/http"
	"net/http/httptest"
	"net/url"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/harborline/deaddrop/internal/device/session/gatewaytest"
	"github.com/harborline/deaddrop/internal/lab/bubble"
	"github.com/harborline/deaddrop/internal/lab/effort"
	"github.com/harborline/deaddrop/messenger"
)

// A caller uses the API as one user.
type caller struct {
	t   *testing.T
	url string
}

// expect fails the test unless a request gets the status, and returns the answer.
func (c caller) expect(status int, method, path string, in Request) string {
	c.t.Helper()
	body, _ := json.Marshal(in)
	answer, text := call(c.t, method, c.url+"api/"+path, string(body))
	if answer.StatusCode != status {
		c.t.Fatalf("%s: %s: %s", path, answer.Status, text)
	}
	return text
}

func (c caller) post(path string, in Request, out any) {
	c.t.Helper()
	must(c.t, json.Unmarshal([]byte(c.expect(200, "POST", path, in)), &out))
}

func (c caller) state(open messenger.ID) (s State) {
	c.t.Helper()
	must(c.t, json.Unmarshal([]byte(c.expect(200, "GET", "state?open="+string(open), Request{})), &s))
	return s
}

func (c caller) addJournalist(name string) caller {
	c.t.Helper()
	var added struct{ Token string }
	c.post("journalists/add", Request{Name: name}, &added)
	origin := c.url[:strings.LastIndex(strings.TrimSuffix(c.url, "/"), "/")]
	return caller{c.t, origin + "/" + added.Token + "/"}
}

func TestTwoJournalistsShareADesk(t *testing.T) {
	effort.SkipUnlessFull(t)
	_, network := newNetwork(t, "")
	cfg := Config{Dir: t.TempDir(), Network: network, Passphrase: []byte(passphrase), Options: messenger.Options{Desk: "Desk", Lines: 2}}
	server := serve(t, cfg)
	owner := caller{t, server.URL()}
	ana := owner.addJournalist("Ana")
	ben := owner.addJournalist("Ben")

	var source messenger.Contact
	ana.post("invite", Request{Name: "Source"}, &source)
	conversation := "contacts/" + string(source.ID) + "/"
	ana.post(conversation+"assign", Request{Name: "Ben"}, nil)
	ana.post(conversation+"send", Request{Text: "from Ana"}, nil)
	ben.post(conversation+"send", Request{Text: "from Ben"}, nil)
	ben.post("drafts/"+string(source.ID), Request{Text: "unfinished"}, nil)
	seen := ana.state(source.ID)
	if seen.Contacts[0].Assignee != "Ben" || seen.Messages[0].By != "Ana" || seen.Messages[1].By != "Ben" || len(seen.Writing) != 1 {
		t.Errorf("Ana sees %+v", seen)
	}
	if strings.Contains(ana.expect(200, "GET", "drafts", Request{}), "unfinished") {
		t.Error("Ana can read Ben's draft")
	}

	// A journalist can do nothing that shows on the network, and nothing to the store as a whole.
	forbidden := "knock tipcost drafts/tip/1 lines wipe lock unlock create restore backup passphrase journalists/add journalists/revoke reconnectcost"
	for _, verb := range []string{"knock", "postcost", "post", "reconnect"} {
		forbidden += " " + conversation + verb
	}
	for path := range strings.FieldsSeq(forbidden) {
		ana.expect(403, "POST", path, Request{Name: "Ben", Lines: 1, Passphrase: passphrase})
	}

	ana.expect(403, "GET", "activity", Request{})

	// The owner's lock shuts out only the owner, and stops no line.
	owner.post("lock", Request{}, nil)
	owner.expect(423, "GET", "state", Request{})
	owner.expect(423, "POST", "journalists/add", Request{Name: "Mallory"})
	owner.expect(400, "POST", "unlock", Request{Passphrase: "not the passphrase"})
	if !ana.state("").Status.Running {
		t.Error("the lock stopped the lines")
	}
	owner.post("unlock", Request{Passphrase: passphrase}, nil)

	owner.post("journalists/revoke", Request{Name: "Ben"}, nil)
	ben.expect(401, "POST", conversation+"send", Request{Text: "too late"})
	if text := ben.expect(401, "GET", "state", Request{}); !strings.Contains(text, "revoked") {
		t.Errorf("Ben is told %s", text)
	}

	// Access, its end, and who answered all outlast a restart.
	cfg.Listen = strings.Split(server.URL(), "/")[2]
	server.stop(nil)
	must(t, server.Wait())
	http.DefaultTransport.(*http.Transport).CloseIdleConnections()
	serve(t, cfg)
	owner.expect(404, "GET", "state", Request{})
	ben.expect(401, "GET", "state", Request{})
	seen = ana.state(source.ID)
	if seen.Contacts[0].Assignee != "" || len(seen.Messages) != 2 || seen.Messages[1].By != "Ben" {
		t.Errorf("after Ben has left, Ana sees %+v", seen)
	}

	for host, status := range map[string]int{"127.9.9.9:1": 200, "evil.test:8470": 404, "localhost:8470": 404, "192.0.2.1:8470": 404} {
		if answer, _ := call(t, "GET", ana.url, "", "Host", host); answer.StatusCode != status {
			t.Errorf("a journalist at %s gets %s", host, answer.Status)
		}
	}
}

// Whoever watches a journalist's tunnel must not learn when the desk's state changes.
func TestAJournalistsUpdatesKeepTheirSizeAndTime(t *testing.T) {
	effort.SkipUnlessFull(t)
	bubble.Test(t, func(t *testing.T) {
		network, err := gatewaytest.New(t, 1).Net.Newest().Configuration.Marshal()
		must(t, err)
		dir := t.TempDir()
		must(t, messenger.Create(dir, []byte(passphrase), messenger.Options{Network: network, Desk: "Desk"}))
		m, err := messenger.Open(dir, []byte(passphrase))
		must(t, err)
		defer m.Close()
		token, err := m.AddJournalist("Ana")
		must(t, err)
		id, err := m.Invite("Source")
		must(t, err)

		api := API(m)
		poll := func() (*httptest.ResponseRecorder, time.Duration) {
			ctx := context.WithValue(t.Context(), userKey{}, user{journalist: "Ana", token: token})
			w := httptest.NewRecorder()
			start := time.Now()
			api.ServeHTTP(w, httptest.NewRequestWithContext(ctx, "GET", "/api/state?seen=any&open="+string(id), nil))
			return w, time.Since(start)
		}
		poll()
		quiet, quietTook := poll()
		time.AfterFunc(time.Second, func() { m.Send(id, "something new") })
		busy, busyTook := poll()
		if !strings.Contains(busy.Body.String(), "something new") || busy.Body.Len() != quiet.Body.Len() || busyTook != quietTook {
			t.Errorf("%d bytes after %v without news, and %d after %v with", quiet.Body.Len(), quietTook, busy.Body.Len(), busyTook)
		}

		if quietTook != 3*time.Second { // the guide's limit for clearing a revoked journalist's page
			t.Errorf("an update takes %v", quietTook)
		}

		time.AfterFunc(pacedInterval-pacedLead/2, func() { m.RevokeJournalist("Ana") })
		if last, _ := poll(); last.Code != http.StatusUnauthorized {
			t.Errorf("a request that was waiting at the revocation gets %d", last.Code)
		}
	})
}

// hold sends a request without its body, and waits until the server asks for that. The result
// sends the body, and returns the status.
func (c caller) hold(method, path string, in Request) func() int {
	c.t.Helper()
	body, _ := json.Marshal(in)
	u, err := url.Parse(c.url + "api/" + path)
	must(c.t, err)
	conn, err := net.Dial("tcp", u.Host)
	must(c.t, err)
	c.t.Cleanup(func() { conn.Close() })

	answers := bufio.NewReader(conn)
	status := func() int {
		answer, err := http.ReadResponse(answers, nil)
		must(c.t, err)
		return answer.StatusCode
	}
	fmt.Fprintf(conn, "%s %s HTTP/1.1\r\nHost: %s\r\nExpect: 100-continue\r\nContent-Length: %d\r\n\r\n", method, u.Path, u.Host, len(body))
	if got := status(); got != http.StatusContinue {
		c.t.Fatalf("%s: status %d before the body", path, got)
	}
	return func() int {
		conn.Write(body)
		return status()
	}
}

// Someone who expects to lose access can keep requests open, and finish them afterwards.
func TestAnUnfinishedRequestDoesNotOutliveAccess(t *testing.T) {
	effort.SkipUnlessFull(t)
	_, network := newNetwork(t, "")
	owner := caller{t, serve(t, Config{Network: network, Passphrase: []byte(passphrase), Options: messenger.Options{Desk: "Desk", Lines: 1}}).URL()}
	ben := owner.addJournalist("Ben")
	var source messenger.Contact
	owner.post("invite", Request{Name: "Source"}, &source)
	conversation := "contacts/" + string(source.ID) + "/"

	read := ben.hold("GET", conversation+"messages", Request{})
	write := ben.hold("POST", conversation+"send", Request{Text: "Meet me at noon."})
	owner.post("journalists/revoke", Request{Name: "Ben"}, nil)
	if read, write := read(), write(); read != http.StatusUnauthorized || write != http.StatusUnauthorized {
		t.Errorf("after the revocation, reading gets %d and writing %d", read, write)
	}

	add := owner.hold("POST", "journalists/add", Request{Name: "Mallory"})
	owner.post("lock", Request{}, nil)
	if status := add(); status != http.StatusLocked {
		t.Errorf("after the lock, adding a journalist gets %d", status)
	}
}

// Anybody can fill the inbox with long tips, and the page asks for the list every few seconds.
func TestTheListCarriesOnlyTheStartOfEachText(t *testing.T) {
	effort.SkipUnlessFull(t)
	_, network := newNetwork(t, "")
	owner := caller{t, serve(t, Config{Network: network, Passphrase: []byte(passphrase)}).URL()}
	text := strings.Repeat("<", messenger.MaxTip)
	var contact messenger.Contact
	for range 10 {
		owner.post("invite", Request{}, &contact)
		owner.post("contacts/"+string(contact.ID)+"/send", Request{Text: text}, nil)
	}

	if size := len(owner.expect(200, "GET", "state?brief=1", Request{})); size > 20_000 {
		t.Errorf("the state of 10 conversations has %d bytes", size)
	}
	if owner.state("").Contacts[0].Last.Text != text {
		t.Error("a command does not get the whole text")
	}
}

// Anybody can knock until the state is just short of a larger size, and then watch a journalist's
// tunnel to learn whether one more knock was for this desk.
func TestKnocksDoNotChangeTheSizeOfAJournalistsUpdates(t *testing.T) {
	tip := &messenger.Message{Text: strings.Repeat("<", 120)}
	contacts := []messenger.Contact{{ID: "accepted", State: messenger.Active}}
	empty := len(encodePadded(State{Contacts: contacts}))

	var body []byte
	found := map[messenger.ID]string{}
	for i := range 200 {
		id := messenger.ID(fmt.Sprint(i))
		contacts = slices.Insert(contacts, 0, messenger.Contact{ID: id, State: messenger.Request, Last: tip})
		found[id] = tip.Text
		body = encodePadded(State{Contacts: contacts, Found: found})
		if len(body) != empty {
			t.Fatalf("knock %d takes the size from %d to %d", i+1, empty, len(body))
		}
	}

	var s State
	must(t, json.Unmarshal(body, &s))
	listed := s.Contacts[len(s.Contacts)-2:]
	if listed[0].ID != "0" || listed[1].ID != "accepted" || len(s.Contacts) < 50 || len(s.Status.Warnings) != 1 {
		t.Errorf("the page gets %d contacts, ending with %+v, and the warnings %q", len(s.Contacts), listed, s.Status.Warnings)
	}
}

func TestUnpaidRequestsHideNoPaidOne(t *testing.T) {
	contacts := []messenger.Contact{{ID: "newest", State: messenger.Request}}
	for i := range messenger.MaxRequests - 1 {
		contacts = append(contacts, messenger.Contact{ID: messenger.ID(fmt.Sprint(i)), Name: strings.Repeat("x", 100), State: messenger.Request, Unpaid: true})
	}

	var s State
	must(t, json.Unmarshal(encodePadded(State{Contacts: contacts}), &s))
	if s.Contacts[0].ID != "newest" || len(s.Contacts) == len(contacts) {
		t.Errorf("the page gets %d requests, beginning with %s", len(s.Contacts), s.Contacts[0].ID)
	}
}
