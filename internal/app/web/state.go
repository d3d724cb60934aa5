package web

import (
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"net/http"
	"time"

	"github.com/harborline/deaddrop/messenger"
)

const (
	longestWatch = 20 * time.Second
	// watchGap limits how often the state is rebuilt, since a desk's lines report hundreds of
	// changes a round.
	watchGap = 200 * time.Millisecond
)

// State is everything that the page shows of an open store.
type State struct {
	Status   messenger.Status    `json:"status"`
	Contacts []messenger.Contact `json:"contacts"`
	Messages []messenger.Message `json:"messages"` // of the contact that was asked for
	Period   time.Duration       `json:"period"`
	Version  string              `json:"version"` // a digest of the rest
}

// A watcher implements long polling. It holds a request until the state differs from the
// version that the caller has seen, so the page misses no change.
type watcher struct{ m *messenger.Messenger }

func (v watcher) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	open := messenger.ID(r.FormValue("open"))
	seen := r.FormValue("seen")
	limit := time.After(longestWatch)
	for {
		changed := v.m.Changed()
		s := v.state(open)
		if s.Version == seen {
			select {
			case <-changed:
				time.Sleep(watchGap)
				continue
			case <-limit:
			case <-r.Context().Done():
			}
		}
		reply(w, http.StatusOK, s)
		return
	}
}

func (v watcher) state(open messenger.ID) State {
	s := State{
		Status:   v.m.Status(),
		Contacts: append([]messenger.Contact{}, v.m.Contacts()...),
		Messages: append([]messenger.Message{}, v.m.Messages(open)...),
		Period:   v.m.Network().Period(),
	}
	digest := sha256.New()
	json.NewEncoder(digest).Encode(s)
	s.Version = hex.EncodeToString(digest.Sum(nil)[:12])
	return s
}
