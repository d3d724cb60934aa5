package web

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"os"
	"time"

	"github.com/harborline/deaddrop/internal/protocol/convo"
	"github.com/harborline/deaddrop/internal/protocol/privacy"
	"github.com/harborline/deaddrop/messenger"
)

// A session is an open store with its lines running.
type session struct {
	m       *messenger.Messenger
	api     http.Handler
	address *os.File
	ctx     context.Context
	stop    context.CancelFunc
}

func (s *Server) session() *session {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.open
}

func (s *Server) create(r Request) (any, error) {
	o := s.cfg.Options
	o.Desk = r.Desk
	o.Lines = r.Lines
	if o.Network == nil {
		o.Network = []byte(r.Network)
	}
	if err := messenger.Create(s.cfg.Dir, []byte(r.Passphrase), o); err != nil {
		return nil, err
	}
	return nil, s.unlock([]byte(r.Passphrase))
}

func (s *Server) unlock(passphrase []byte) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.open != nil || s.ctx.Err() != nil {
		return s.ctx.Err()
	}
	m, err := messenger.Open(s.cfg.Dir, passphrase)
	// Another command may hold the store for a moment, so wait for it. Another chat would have
	// written its address, so give up at once if there is one.
	for start := time.Now(); errors.Is(err, messenger.ErrLocked) && time.Since(start) < BusyLimit; time.Sleep(100 * time.Millisecond) {
		if _, none := Address(s.cfg.Dir); none == nil {
			break
		}
		m, err = messenger.Open(s.cfg.Dir, passphrase)
	}
	if err != nil {
		return err
	}
	if err := s.check(m); err != nil {
		m.Close()
		return err
	}
	address, err := writeAddress(s.cfg.Dir, s.url)
	if err != nil {
		// The store has room of its own, so a full disk must not keep the user from their messages.
		m.Warn("address", "This page works, but commands such as deaddrop inbox cannot reach it. "+
			"Check that the disk has room, and then restart deaddrop: "+err.Error()+".")
	}
	open := &session{m: m, api: API(m), address: address}
	open.ctx, open.stop = context.WithCancel(s.ctx)
	go func() {
		if err := m.Run(open.ctx, messenger.Transport{Dial: s.cfg.Dial, TLSOnly: s.cfg.TLSOnly}); open.ctx.Err() == nil {
			s.stop(err)
		}
	}()
	s.open = open
	return nil
}

// check verifies the store's network and its proxy setting, before any connection is made.
func (s *Server) check(m *messenger.Messenger) error {
	o := s.cfg.Options
	if o.Fingerprint != "" {
		if err := m.Network().Require(o.Fingerprint); err != nil {
			return err
		}
	}
	if o.Network != nil {
		if err := m.Adopt(o.Network); err != nil {
			return fmt.Errorf("%w; give each network a store of its own", err)
		}
	}
	switch required := m.ProxyRequired(); {
	case s.cfg.Dial != nil && !required:
		return m.RequireProxy()
	case s.cfg.Dial == nil && required && !s.cfg.Direct:
		return errors.New("this store requires a proxy, since connecting without one would show your address; " +
			"start deaddrop chat with --socks5, or with --direct if you mean to show it")
	}
	return nil
}

// closeStore stops the open store's lines and then calls end, which waits for them. The caller
// must hold s.mu.
func (s *Server) closeStore(end func(*messenger.Messenger) error) error {
	open := s.open
	if open == nil {
		return nil
	}
	s.open = nil
	open.stop()
	removeAddress(open.address)
	return end(open.m)
}

// wipe needs no passphrase, so that it works for someone who is in a hurry or has forgotten
// it. The page then looks as it does on a first run.
func (s *Server) wipe(Request) (any, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.open == nil {
		return nil, messenger.Wipe(s.cfg.Dir)
	}
	return nil, s.closeStore((*messenger.Messenger).Wipe)
}

// forward hands a request to the open store, and ends it if the store closes.
func (s *Server) forward(w http.ResponseWriter, r *http.Request) {
	open := s.session()
	if open == nil {
		fail(w, http.StatusLocked, errors.New("the store is not open; unlock it on the chat page"))
		return
	}
	ctx, cancel := context.WithCancel(r.Context())
	defer cancel()
	defer context.AfterFunc(open.ctx, cancel)()
	open.api.ServeHTTP(w, r.WithContext(ctx))
}

// A setup is what the page needs to start. The last three fields are set only once the store
// is open, because the network's configuration is in the store.
type setup struct {
	Exists        bool          `json:"exists"`
	Open          bool          `json:"open"`
	HasNetwork    bool          `json:"hasNetwork"`
	Desk          string        `json:"desk"`
	Lines         int           `json:"lines"`
	MaxLines      int           `json:"maxLines"`
	MaxMessage    int           `json:"maxMessage"`
	BytesPerRound int           `json:"bytesPerRound"`
	Noise         int           `json:"noise"` // the noise that Level was computed for
	Level         privacy.Level `json:"level"`
	Cards         []offer       `json:"cards"`
}

type offer struct {
	Name string `json:"name"`
	Card string `json:"card"`
}

func (s *Server) setup(Request) (_ any, err error) {
	o := s.cfg.Options
	open := s.session()
	out := setup{
		Exists: messenger.Exists(s.cfg.Dir), Open: open != nil, HasNetwork: o.Network != nil,
		Desk: o.Desk, Lines: max(o.Lines, 1), Cards: []offer{},
		MaxLines: messenger.MaxLines, MaxMessage: messenger.MaxMessage, BytesPerRound: convo.PieceSize,
	}
	if open == nil {
		return out, nil
	}
	n := open.m.Network()
	for _, text := range s.cfg.Cards {
		// A bad card is offered too, so that knocking says what is wrong with it.
		name := "a desk"
		if card, err := convo.ParseCard(n, text); err == nil {
			name = card.Name
		}
		out.Cards = append(out.Cards, offer{name, text})
	}
	out.Noise = open.m.Status().Noise
	out.Level, err = privacy.Describe(out.Noise, n.Period())
	return out, err
}
