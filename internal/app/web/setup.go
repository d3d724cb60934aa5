package web

// What the page needs before it shows conversations: a first run, a restore, and its settings.

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"

	"github.com/harborline/deaddrop/client"
	"github.com/harborline/deaddrop/internal/app/extract"
	"github.com/harborline/deaddrop/internal/protocol/convo"
	"github.com/harborline/deaddrop/internal/protocol/privacy"
	"github.com/harborline/deaddrop/messenger"
)

// A setup is what the page needs to start.
type setup struct {
	Exists  bool `json:"exists"`
	Moved   bool `json:"moved"`   // a wipe has found that the store's files were moved
	Running bool `json:"running"` // the lines run, though the page may be locked
	Open    bool `json:"open"`    // this user may see the conversations

	Journalist  string      `json:"journalist"` // empty for the owner
	Preferences preferences `json:"preferences"`

	// These are for a first run. Given is set if the command line named a file.
	Given     *preview `json:"given"`
	Desk      string   `json:"desk"`
	DeskLines int      `json:"deskLines"`

	MaxLines   int `json:"maxLines"`
	MaxMessage int `json:"maxMessage"`
	MaxInput   int `json:"maxInput"`
	MaxBackup  int `json:"maxBackup"`

	// These are set only if Open is, because the network's configuration is in the store.
	Noise int           `json:"noise"` // the noise that Level was computed for
	Level privacy.Level `json:"level"`
	Cards []offer       `json:"cards"`
}

// preferences are one user's choices. They are kept in memory, so that they survive a reload
// and the browser stores nothing.
type preferences struct {
	Language string `json:"language"` // empty for the browser's own
	Notify   bool   `json:"notify"`
}

type offer struct {
	Name        string `json:"name"`
	Fingerprint string `json:"fingerprint"`
	Card        string `json:"card"`
}

func (s *Server) setup(r Request) (_ any, err error) {
	s.mu.Lock() // so as not to report a store that is half opened or half wiped
	open := s.open.Load()
	exists := messenger.Exists(s.cfg.Dir) || s.moved.Load()
	cards := slices.Clone(s.cards)
	chosen := s.preferences[r.journalist]
	s.mu.Unlock()

	o := s.cfg.Options
	out := setup{
		Exists: exists, Moved: s.moved.Load(), Running: open != nil && open.ctx.Err() == nil, Open: open != nil && open.access(r.journalist).Err() == nil,
		Journalist: r.journalist, Preferences: chosen, Cards: []offer{},
		MaxLines: messenger.MaxLines, MaxMessage: messenger.MaxMessage, MaxBackup: MaxBackup, MaxInput: extract.MaxInput,
	}
	if !exists {
		out.Desk = o.Desk
		out.DeskLines = cmp.Or(o.Lines, DeskLines)
		if given, err := s.preview(s.givenFile()); err == nil {
			out.Given = &given
		}
	}
	if !out.Open {
		return out, nil
	}

	for _, text := range cards {
		// A bad card is offered too, so that knocking says what is wrong with it.
		card := messenger.BareCard(text)
		claim, _ := open.m.Inspect(card)
		out.Cards = append(out.Cards, offer{claim.Name, claim.Fingerprint, card})
	}
	out.Noise = open.m.Status().Noise
	out.Level, err = privacy.Describe(out.Noise, open.m.Network().Period())
	return out, err
}

func (s *Server) setPreferences(r Request) (any, error) {
	const longestTag = 35
	s.mu.Lock()
	defer s.mu.Unlock()
	p := s.preferences[r.journalist]
	if r.Language != nil {
		p.Language = (*r.Language)[:min(len(*r.Language), longestTag)]
	}
	if r.Notify != nil {
		p.Notify = *r.Notify
	}
	s.preferences[r.journalist] = p
	return nil, nil
}

// givenFile is the file for a first run that the command line named, if it named one.
func (s *Server) givenFile() string {
	if s.cfg.Options.Network == nil && len(s.cfg.Cards) > 0 {
		return s.cfg.Cards[0]
	}
	return string(s.cfg.Options.Network)
}

// A preview has the fingerprints in a first run's file, for the user to check.
type preview struct {
	Network string           `json:"network"`
	Desk    *messenger.Claim `json:"desk"` // nil unless the file is a card file

	configuration []byte
}

// preview reads a card file or a network's configuration.
func (s *Server) preview(file string) (p preview, err error) {
	p.configuration = []byte(file)
	if convo.HoldsCardOrInvitation(file) {
		p.Desk = new(messenger.Claim)
		*p.Desk, p.configuration, err = messenger.ReadCardFile(file)
		if err != nil {
			return preview{}, err
		}
	}

	// The parser's reason helps only with a file that was meant to be a configuration.
	n, err := client.ParseNetwork(p.configuration)
	switch {
	case strings.TrimSpace(file) == "":
		return preview{}, errors.New("this file is empty; download it again")
	case err != nil && !bytes.Contains(p.configuration, []byte("genesis")):
		return preview{}, errors.New("this file is neither a newsroom's card nor a network's configuration; choose the card file that the newsroom publishes")
	case err != nil:
		return preview{}, fmt.Errorf("the network's configuration cannot be used: %w", err)
	}
	p.Network = n.Fingerprint()
	if wanted := s.cfg.Options.Fingerprint; wanted != "" {
		err = n.Require(wanted)
	}
	return p, err
}

func (s *Server) create(r Request) (any, error) {
	o := s.cfg.Options
	o.Desk = strings.TrimSpace(r.Desk)
	if o.Desk != "" {
		o.Lines = r.Lines
	}
	if err := s.createStore([]byte(r.Passphrase), o, cmp.Or(r.Network, s.givenFile())); err != nil {
		return nil, err
	}
	return nil, s.unlock([]byte(r.Passphrase))
}

// createStore makes a store for the network in a first run's file, and offers the file's card.
func (s *Server) createStore(passphrase []byte, o messenger.Options, file string) error {
	if file == "" {
		return errors.New("choose the newsroom's card, or the network's configuration")
	}
	p, err := s.preview(file)
	if err != nil {
		return err
	}
	o.Network = p.configuration
	if o.Desk != "" {
		o.Lines = cmp.Or(o.Lines, DeskLines)
	}
	if err := messenger.Create(s.cfg.Dir, passphrase, o); err != nil {
		return err
	}

	s.mu.Lock()
	defer s.mu.Unlock()
	if p.Desk != nil && !slices.Contains(s.cards, file) {
		s.cards = append(s.cards, file)
	}
	return nil
}

// restore reads a body of a JSON object and then the bytes of a backup.
func (s *Server) restore(w http.ResponseWriter, r *http.Request) {
	body, err := io.ReadAll(http.MaxBytesReader(w, r.Body, MaxBackup+maxBody))
	head := json.NewDecoder(bytes.NewReader(body[:min(len(body), maxBody)]))
	head.DisallowUnknownFields()
	var in Request
	if err != nil || head.Decode(&in) != nil {
		fail(w, http.StatusBadRequest, errBadBody)
		return
	}

	// Ask before anything is restored, because the page for unlocking cannot take the answer.
	if s.cfg.Dial == nil && !s.cfg.Direct && !in.Direct {
		fail(w, http.StatusBadRequest, errors.New("if you ever used this store through Tor or another proxy, start deaddrop chat with --socks5, "+
			"and restore it then; otherwise tick the box"))
		return
	}

	restore := messenger.Restore
	if in.Direct {
		restore = messenger.RestoreDirect
	}
	err = restore(s.cfg.Dir, []byte(in.Passphrase), body[head.InputOffset():])
	if err == nil {
		err = s.unlock([]byte(in.Passphrase))
	}
	if err != nil {
		fail(w, http.StatusBadRequest, err)
		return
	}
	reply(w, http.StatusOK, struct{}{})
}
