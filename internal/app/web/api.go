package web

// The endpoints, under the server's address. Bodies are JSON. A failure has a
// status of 400 or more and the body {"error": "a sentence for the user"}.
//
//	GET    api/state                                         State
//	GET    api/state?open=ID&seen=VERSION                    State with ID's messages, once it differs from VERSION
//	GET    api/card                                          {"card","fingerprint"}
//	POST   api/inspect                 {"card"}              {"name","fingerprint"}
//	POST   api/invite                  {"name"}              Contact
//	POST   api/join                    {"name","invitation"} Contact
//	POST   api/knock                   {"name","card"}       Contact
//	POST   api/lines                   {"lines"}
//	POST   api/wipe
//	GET    api/contacts/ID/messages                          [Message]
//	GET    api/contacts/ID/qr                                the invitation as a PNG
//	POST   api/contacts/ID/send        {"text"}              {"number"}
//	POST   api/contacts/ID/accept      {"name"}
//	POST   api/contacts/ID/rename      {"name"}
//	POST   api/contacts/ID/verify      {"verified"}
//	POST   api/contacts/ID/expiry      {"seconds"}
//	POST   api/contacts/ID/read        {"number"}            up to that message, or all
//	POST   api/contacts/ID/shown       {"number"}            starts their lifetimes, and leaves them unread
//	POST   api/contacts/ID/VERB        decline, dismiss, knock, park, remove or resume
//
// A Server answers those with 423 until its store is open, and adds:
//
//	GET    api/alive                                         {}
//	GET    api/setup                                         what the page needs to start
//	POST   api/create                  {"passphrase","desk","lines","network"}
//	POST   api/unlock                  {"passphrase"}

import (
	"cmp"
	"encoding/json"
	"errors"
	"image/png"
	"io"
	"math"
	"net/http"
	"time"

	"github.com/boombuler/barcode"
	"github.com/boombuler/barcode/qr"

	"github.com/harborline/deaddrop/messenger"
)

const maxBody = 1 << 20 // a network's configuration is the longest

// A Request has the fields of every endpoint's body.
type Request struct {
	Name       string `json:"name,omitempty"`
	Invitation string `json:"invitation,omitempty"`
	Card       string `json:"card,omitempty"`
	Text       string `json:"text,omitempty"`
	Number     uint64 `json:"number,omitempty"`
	Verified   bool   `json:"verified,omitempty"`
	Seconds    int32  `json:"seconds,omitempty"`
	Lines      int    `json:"lines,omitempty"`
	Passphrase string `json:"passphrase,omitempty"`
	Desk       string `json:"desk,omitempty"`
	Network    string `json:"network,omitempty"`

	id messenger.ID
}

// API serves the endpoints for an open store. It has none of a Server's guards,
// so it is for calls within one process.
func API(m *messenger.Messenger) http.Handler {
	made := func(id messenger.ID, err error) (any, error) {
		if err != nil {
			return nil, err
		}
		return m.Contact(id)
	}
	mux := http.NewServeMux()
	for pattern, f := range map[string]endpoint{
		"GET /api/card": func(Request) (any, error) {
			card, err := m.Card()
			return map[string]string{"card": card, "fingerprint": m.Status().Fingerprint}, err
		},
		"POST /api/inspect": func(r Request) (any, error) { return m.Inspect(r.Card) },
		"POST /api/invite":  func(r Request) (any, error) { return made(m.Invite(r.Name)) },
		"POST /api/join":    func(r Request) (any, error) { return made(m.Join(r.Name, r.Invitation)) },
		"POST /api/knock":   func(r Request) (any, error) { return made(m.Knock(r.Name, r.Card)) },
		"POST /api/lines":   func(r Request) (any, error) { return nil, m.SetLines(r.Lines) },
		"POST /api/wipe":    func(Request) (any, error) { return nil, m.Wipe() },
		"GET /api/contacts/{id}/messages": func(r Request) (any, error) {
			_, err := m.Contact(r.id)
			return append([]messenger.Message{}, m.Messages(r.id)...), err
		},
		"POST /api/contacts/{id}/send": func(r Request) (any, error) {
			number, err := m.Send(r.id, r.Text)
			return map[string]uint64{"number": number}, err
		},
		"POST /api/contacts/{id}/accept":  func(r Request) (any, error) { return nil, m.Accept(r.id, r.Name) },
		"POST /api/contacts/{id}/rename":  func(r Request) (any, error) { return nil, m.Rename(r.id, r.Name) },
		"POST /api/contacts/{id}/verify":  func(r Request) (any, error) { return nil, m.SetVerified(r.id, r.Verified) },
		"POST /api/contacts/{id}/decline": func(r Request) (any, error) { return nil, m.Decline(r.id) },
		"POST /api/contacts/{id}/dismiss": func(r Request) (any, error) { return nil, m.Dismiss(r.id) },
		"POST /api/contacts/{id}/knock":   func(r Request) (any, error) { return nil, m.KnockAgain(r.id) },
		"POST /api/contacts/{id}/park":    func(r Request) (any, error) { return nil, m.Park(r.id) },
		"POST /api/contacts/{id}/remove":  func(r Request) (any, error) { return nil, m.Remove(r.id) },
		"POST /api/contacts/{id}/resume":  func(r Request) (any, error) { return nil, m.Resume(r.id) },
		"POST /api/contacts/{id}/read": func(r Request) (any, error) {
			return nil, m.MarkReadTo(r.id, cmp.Or(r.Number, math.MaxUint64))
		},
		"POST /api/contacts/{id}/shown": func(r Request) (any, error) { return nil, m.MarkShownTo(r.id, r.Number) },
		"POST /api/contacts/{id}/expiry": func(r Request) (any, error) {
			return nil, m.SetExpiry(r.id, time.Duration(r.Seconds)*time.Second)
		},
	} {
		mux.Handle(pattern, f)
	}
	mux.Handle("GET /api/state", watcher{m})
	mux.HandleFunc("GET /api/contacts/{id}/qr", func(w http.ResponseWriter, r *http.Request) {
		c, err := m.Contact(messenger.ID(r.PathValue("id")))
		if err == nil {
			err = drawQR(w, c.Invitation)
		}
		if err != nil {
			fail(w, http.StatusNotFound, err)
		}
	})
	return mux
}

// drawQR writes an invitation as a QR code. The page adds the blank margin around it.
func drawQR(w http.ResponseWriter, invitation string) error {
	if invitation == "" {
		return errors.New("this conversation has no open invitation")
	}
	code, err := qr.Encode(invitation, qr.M, qr.Auto)
	if err != nil {
		return err
	}
	side := 8 * code.Bounds().Dx()
	code, err = barcode.Scale(code, side, side)
	if err != nil {
		return err
	}
	w.Header().Set("Content-Type", "image/png")
	return png.Encode(w, code)
}

// An endpoint answers one request with a value to send as JSON, or nil for {}.
type endpoint func(Request) (any, error)

func (f endpoint) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	in := Request{id: messenger.ID(r.PathValue("id"))}
	if r.Body != nil {
		body := json.NewDecoder(http.MaxBytesReader(w, r.Body, maxBody))
		body.DisallowUnknownFields()
		if err := body.Decode(&in); err != nil && err != io.EOF {
			fail(w, http.StatusBadRequest, errors.New("the request is too long, or is not the JSON that this endpoint takes"))
			return
		}
	}
	switch out, err := f(in); {
	case err != nil:
		fail(w, http.StatusBadRequest, err)
	case out == nil:
		reply(w, http.StatusOK, struct{}{})
	default:
		reply(w, http.StatusOK, out)
	}
}

func reply(w http.ResponseWriter, status int, value any) {
	w.Header().Set("Content-Type", "application/json")
	w.WriteHeader(status)
	json.NewEncoder(w).Encode(value)
}

func fail(w http.ResponseWriter, status int, err error) {
	reply(w, status, map[string]string{"error": err.Error()})
}
