package web

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"path"
	"path/filepath"
	"slices"
	"sync/atomic"
	"time"

	"github.com/harborline/deaddrop/internal/host/lockfile"
	"github.com/harborline/deaddrop/internal/host/sleep"
	"github.com/harborline/deaddrop/messenger"
)

// ErrPageLocked is the answer to the owner's requests while the store is closed or locked.
var ErrPageLocked = errors.New("the messenger is locked; unlock it on its page, or with deaddrop unlock")

var errWiped = errors.New("the store was wiped; restore a backup or make a new desk, and start deaddrop serve again")

// wipeNotice is how long a service outlives a wipe, so that the command and every open page learn of it.
const wipeNotice = 3 * time.Second

// A session is an open store with its lines running.
type session struct {
	m       *messenger.Messenger
	api     http.Handler
	address *lockfile.Lock
	ctx     context.Context
	stop    context.CancelFunc
	owner   atomic.Pointer[ownerAccess]
}

// An ownerAccess lasts from one unlocking until the next locking, or the end of the session.
type ownerAccess struct {
	ctx context.Context
	end context.CancelFunc
}

func (o *session) admitOwner() {
	ctx, end := context.WithCancel(o.ctx)
	o.owner.Store(&ownerAccess{ctx, end})
}

// access returns a context that has ended if the session is locked or closed to a user.
func (o *session) access(journalist string) context.Context {
	if journalist != "" {
		return o.ctx
	}
	return o.owner.Load().ctx
}

func (s *Server) authenticate(token string) (string, error) {
	open := s.open.Load()
	if open == nil {
		return "", messenger.ErrNoJournalist
	}
	return open.m.Authenticate(token)
}

// lock shuts out the owner's page and commands until the passphrase is given again. The store
// stays open and its keys stay in memory, because stopping the lines would show the network
// when the user stepped away. Journalists are not affected.
func (s *Server) lock(Request) (any, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if open := s.open.Load(); open != nil {
		open.owner.Load().end()
	}
	return nil, nil
}

// unlock undoes lock, or opens the store and starts its lines.
func (s *Server) unlock(passphrase []byte) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	open := s.open.Load()
	switch {
	case s.ctx.Err() != nil:
		return s.ctx.Err()
	case open == nil:
		return s.openStore(passphrase)
	case open.access("").Err() == nil:
		return nil
	}

	if err := open.m.CheckPassphrase(passphrase); err != nil {
		return err
	}
	open.admitOwner()
	return nil
}

// openStore needs s.mu held.
func (s *Server) openStore(passphrase []byte) error {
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
	open.admitOwner()
	go s.keepAddress(open, address)
	go func() {
		if err := m.Run(open.ctx, messenger.Transport{Dial: s.cfg.Dial, TLSOnly: s.cfg.TLSOnly, Proxied: s.cfg.Dial != nil}); open.ctx.Err() == nil {
			s.stop(err)
		}
	}()
	s.open.Store(open)
	return nil
}

// keepAddress writes the address file again whenever it is missing: the disk was full, or commands that
// cleared up after a crash have deleted it. Without it, a service's owner cannot reach the service at all.
// It ends the chat once the store's files are gone, because a wipe of their copies could not find it.
func (s *Server) keepAddress(open *session, address *lockfile.Lock) {
	for sleep.For(open.ctx, time.Second) {
		// The chat's own wipe also deletes the files, but it ends open.ctx before that.
		if open.m.Gone() && open.ctx.Err() == nil {
			s.stop(messenger.ErrGone)
			return
		}

		held := address != nil && address.InPlace()
		if (held && !addressIsEmpty(s.cfg.Dir)) || open.m.Moved() {
			continue
		}

		s.mu.Lock()
		if open.ctx.Err() == nil && held {
			// Commands use the name of a file meanwhile, but the owner looks here for the page's address.
			os.WriteFile(filepath.Join(s.cfg.Dir, addressFile), []byte(s.url), 0o600)
		} else if open.ctx.Err() == nil {
			removeAddress(s.cfg.Dir, open.address)
			if open.address, _ = writeAddress(s.cfg.Dir, s.url); open.address != nil {
				open.m.Warn("address", "")
			}
			address = open.address
		}
		s.mu.Unlock()
	}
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
	switch required, unknown := m.ProxyRequired(), m.ProxyUnknown(); {
	case s.cfg.Dial != nil && (!required || unknown):
		return m.RequireProxy()
	case unknown && s.cfg.Direct:
		return m.NeverUsedProxy()
	case unknown:
		return errors.New("this store comes from a backup, and cannot know whether you used a proxy after that; " +
			"start deaddrop with --socks5 if you did, and otherwise once with --direct")
	case s.cfg.Dial == nil && required && !s.cfg.Direct:
		return errors.New("this store requires a proxy, since connecting without one would show your address; " +
			"start deaddrop chat with --socks5, or with --direct if you mean to show it")
	}
	return nil
}

// closeStore stops the open store's lines and then calls end, which waits for them. The caller
// must hold s.mu.
func (s *Server) closeStore(end func(*messenger.Messenger) error) error {
	open := s.open.Swap(nil)
	if open == nil {
		return nil
	}
	open.stop()
	removeAddress(s.cfg.Dir, open.address)
	return end(open.m)
}

// wipe needs no passphrase, so that it works for someone who is in a hurry or has forgotten
// it. The page then looks as it does on a first run.
func (s *Server) wipe(Request) (any, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.cards = slices.Clone(s.cfg.Cards)
	if s.cfg.Service {
		defer time.AfterFunc(wipeNotice, func() { s.stop(errWiped) })
	}
	if s.moved.Load() {
		return nil, messenger.ErrMoved
	}
	open := s.open.Load()
	if open == nil {
		return nil, messenger.Wipe(s.cfg.Dir)
	}

	// Whatever is at the old path is not this chat's store, so the chat must end, and call nothing wiped.
	if open.m.Moved() {
		s.moved.Store(true)
		time.AfterFunc(wipeNotice, func() { s.stop(messenger.ErrMoved) })
	}
	return nil, s.closeStore((*messenger.Messenger).Wipe)
}

// forward hands a request to the open store, and ends it if the store is locked or closed. It
// checks access only once the whole body has come, because the sender chooses when that is.
func (s *Server) forward(w http.ResponseWriter, r *http.Request) {
	limit := int64(maxBody)
	if path.Base(r.URL.Path) == "convert" {
		limit = maxConvertBody
	}
	body, err := io.ReadAll(http.MaxBytesReader(w, r.Body, limit))
	if err != nil {
		fail(w, http.StatusBadRequest, errBadBody)
		return
	}
	r.Body = io.NopCloser(bytes.NewReader(body))

	who := userOf(r)
	open := s.open.Load()
	if open == nil {
		fail(w, http.StatusLocked, ErrPageLocked)
		return
	}
	access := open.access(who.journalist)
	if access.Err() != nil {
		fail(w, http.StatusLocked, ErrPageLocked)
		return
	}
	if _, err := open.m.Authenticate(who.token); who.token != "" && err != nil {
		fail(w, http.StatusUnauthorized, err)
		return
	}

	if r.URL.Path == "/api/passphrase" {
		http.NewResponseController(w).SetWriteDeadline(time.Now().Add(PassphraseLimit))
	}
	ctx, cancel := context.WithCancel(r.Context())
	defer cancel()
	defer context.AfterFunc(access, cancel)()
	open.api.ServeHTTP(w, r.WithContext(ctx))
}
