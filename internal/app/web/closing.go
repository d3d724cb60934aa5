package web

// A page that is being closed or reloaded can send one more request, and cannot first check that the
// port is still ours. So it seals its unsaved drafts with AES-GCM under the guard's proof, which no
// request contains. The request has one size, whatever was typed.

import (
	"crypto/aes"
	"crypto/cipher"
	"encoding/json"
	"io"
	"net/http"

	"github.com/harborline/deaddrop/messenger"
)

// closingSize is a nonce, the padded JSON and a tag. Browsers let a closing page send 64 KiB.
const closingSize = 12 + 60_000 + 16

// A lastDraft is a draft as it was when its tab closed.
type lastDraft struct {
	// These three are as in a Request.
	Text string `json:"text"`
	Tab  uint32 `json:"tab"`
	Edit uint64 `json:"edit"`

	// These are the Text and the Edit of a send that had no answer yet.
	Sending string `json:"sending"`
	Send    uint64 `json:"send"`
}

// closing also locks the page if the tab was locking it, since that tab's own lock waited for its drafts.
func (s *Server) closing(w http.ResponseWriter, r *http.Request) {
	s.forward(w, r)
	if r.URL.Query().Has("lock") && userOf(r).token == "" {
		s.lock(Request{})
	}
}

func (a *api) saveClosing(w http.ResponseWriter, r *http.Request) {
	who := userOf(r)
	last, err := openDrafts(who.proof, io.LimitReader(r.Body, closingSize))
	if err != nil {
		fail(w, http.StatusBadRequest, errBadBody)
		return
	}

	for id, draft := range last {
		key := draftKey{who.journalist, id}
		if _, err := a.m.As(who.journalist).Contact(key.conversation()); err == nil || (key.isTip() && who.token == "") {
			a.drafts.saveLast(key, draft)
		}
	}
	reply(w, http.StatusOK, struct{}{})
}

func openDrafts(key [32]byte, body io.Reader) (last map[messenger.ID]lastDraft, err error) {
	sealed, err := io.ReadAll(body)
	if err != nil {
		return nil, err
	}

	block, _ := aes.NewCipher(key[:]) // neither fails with a key of this size
	aead, _ := cipher.NewGCMWithRandomNonce(block)
	plain, err := aead.Open(nil, nil, sealed, nil)
	if err != nil {
		return nil, err
	}
	err = json.Unmarshal(plain, &last)
	return last, err
}
