package convo

import (
	"bytes"
	"encoding/hex"
	"encoding/json"
	"errors"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"pgregory.net/rapid"

	"github.com/harborline/deaddrop/internal/lab/effort"
	"github.com/harborline/deaddrop/internal/lab/property"
	"github.com/harborline/deaddrop/internal/protocol/exchange"
)

// A story is one random history. A tableWorld checks all along that no text is invented, shown twice, or called
// delivered before the partner has stored it.
type story struct {
	*tableWorld
	*rand.Rand
	restores bool
	backups  map[*party][]disk
	outdated bool // a restore may have gone back past a change of keys
	allowed  int  // boxes that the source's user has agreed to
	// knocker decides when the source knocks again, gives that up, or borrows a line. It is nil in the histories that are kept by their seeds.
	knocker *rand.Rand
}

func newStory(t *rapid.T, restores bool) *story {
	return storyOf(t, [32]byte(rapid.SliceOfN(rapid.Byte(), 32, 32).Draw(t, "seed")), restores)
}

func (s *story) withKnocks() *story {
	s.knocker = rand.New(rand.NewPCG(s.Uint64(), 0))
	return s
}

func storyOf(t failer, key [32]byte, restores bool) *story {
	seed := rand.NewChaCha8(key)
	s := &story{Rand: rand.New(seed), restores: restores, backups: map[*party][]disk{}}
	switch _, card := sharedDesk(); s.IntN(5) {
	case 0:
		s.tableWorld = newTableWorld(t, must(Knock(net, card, firstRound)), nil, firstRound)
	case 1:
		s.tableWorld = oneOf(s, releasedPairs()...).upgraded(t)
	case 2:
		s.tableWorld = answeredTip(t)
	default:
		s.tableWorld = tipped(t)
	}
	s.random = seed
	s.boxes = s.source.c.Knocks()
	s.allowed = s.boxes + s.source.c.KnocksAllowed()
	return s
}

func oneOf[T any](s *story, choices ...T) T { return choices[s.IntN(len(choices))] }

func (s *story) chance(percent int) bool { return s.IntN(100) < percent }

// tell plays scenes of random lengths, so that turns, tips and posts are cut off at every step.
func (s *story) tell() {
	trouble, parking := oneOf(s, 0, 3, 10, 30), oneOf(s, 0, 20, 50, 90)
	for range oneOf(s, 3, 10, 30) {
		s.fate = func() fate {
			if s.chance(trouble) {
				return oneOf(s, exchange.Aborted, exchange.NotIncluded, exchange.Missed, exchange.Expired, exchange.Garbled)
			}
			return faultFree
		}
		s.dropsBox = func() bool { return s.chance(trouble / 10) }
		backlog := oneOf(s, 0, 0, 50, 98)
		s.keepsPost = func() bool { return s.chance(backlog) }
		s.blind = s.chance(trouble)
		s.mute = s.chance(trouble)
		s.round += oneOf[uint64](s, 0, 0, 0, 0, 0, 0, blur, day, day, 3*day, 30*day) * uint64(s.IntN(2))
		for _, p := range s.parties() {
			p.offline = s.chance(trouble)
			p.late = s.chance(trouble)
			p.parked = s.chance(parking)
		}

		busy := oneOf(s, 0, 5, 30)
		for range s.IntN(2 * turnRounds) {
			s.play()
			for _, p := range s.parties() {
				if p.c != nil && s.chance(busy) {
					s.act(p)
				}
			}
			if served := s.served(); len(served) > 0 && !s.source.offline && s.chance(5) {
				s.read(oneOf(s, served[len(served)-1], served[len(served)-1], oneOf(s, served...)))
			}
			if s.chance(5) {
				s.accept()
			}
			if s.chance(8) {
				s.postSomething()
			}
			if s.knocker != nil {
				s.knockOrStop()
			}
		}
	}
}

// act is one thing that a user does, or that befalls a machine.
func (s *story) act(p *party) {
	pending := p.c.Pending()
	switch n := s.IntN(20); {
	case n < 9 && len(pending) < 24:
		s.say(p, oneOf(s, 1, 1, 1, 40, 70, 70, 150, 290, 600, 600, 2500))
	case n < 11 && len(pending) > 0:
		s.cancel(p, oneOf(s, pending...).Number)
	case n == 11:
		s.change(p, func(c *Conversation) { c.SetLifetime(time.Duration(s.IntN(3))*time.Hour, s.round) })
	case n == 12:
		p.disk = p.backup() // a crash
	case n == 13:
		s.checkClone(p)
	case !s.restores:
	case n < 16:
		s.backups[p] = append(s.backups[p], p.backup())
	case n == 16 && s.backups[p] != nil:
		old := s.backups[p][len(s.backups[p])-1]
		if s.chance(20) {
			old = oneOf(s, s.backups[p]...)
		}
		same := sameKeys(old.c, p.c)
		if same || s.chance(20) {
			s.outdated = s.outdated || !same
			s.restore(p, old, s.chance(50))
		}
	case n > 16:
		s.releaseAll(p)
	}
}

// sameKeys reports whether a backup has every generation that the present state has.
func sameKeys(old, now *Conversation) bool {
	lacks := func(g generation) bool {
		return !slices.ContainsFunc(old.s.Generations, func(o generation) bool { return o.Chain == g.Chain })
	}
	return old.Epoch() == now.Epoch() && !slices.ContainsFunc(now.s.Generations, lacks)
}

// checkClone checks that a saved state stays as it is while its clones change.
func (s *story) checkClone(p *party) {
	old, stored := p.c, must(json.Marshal(p.c))
	s.play()
	if served := s.served(); len(served) > 0 {
		s.read(served[len(served)-1])
	}
	if !bytes.Equal(stored, must(json.Marshal(old))) {
		s.t.Fatalf("round %d: a clone has changed its original", s.round)
	}
}

func (s *story) postSomething() {
	c := s.source.c
	p := Post{Renew: c.RenewalDue(s.round) || s.chance(25), Missing: s.chance(50)}
	if pending := c.Pending(); len(pending) > 0 && s.chance(80) {
		p.Item = oneOf(s, pending...).Number
	}

	if _, most, err := c.PostCost(p, s.round); err == nil {
		must(0, s.startPost(p))
		s.allowed += most
	} else if _, most, err := c.AdditionCost(p.Item); err == nil && s.addToTip(p.Item) == nil {
		s.allowed += most
	}
}

func (s *story) knockOrStop() {
	switch n := s.knocker.IntN(100); {
	case n < 3:
		s.change(s.source, func(c *Conversation) {
			if c.KnockAgain(s.round) == nil {
				s.allowed += MaxTries
			}
		})
	case n < 6 && s.source.parked && s.source.c.State() == Active:
		s.change(s.source, (*Conversation).StopKnocking)
		s.postSomething()
	case n < 9:
		s.source.borrows = !s.source.borrows
	}
}

// settle ends the faults, and reports whether the desk has a conversation.
func (s *story) settle() bool {
	s.calm()
	s.source.parked = false
	s.desk.parked = true
	s.releaseAll(s.source)
	s.play()
	s.finishPost()
	s.accept()
	if s.desk.c != nil {
		s.releaseAll(s.desk)
	}
	return s.desk.c != nil
}

// undelivered lists the items that a user is still waiting for.
func (p *party) undelivered() []Progress {
	return slices.DeleteFunc(p.c.Pending(), func(item Progress) bool { return slices.Contains(p.cancelled, p.said[item.Number]) })
}

// drainByTable does what the page offers, with no line, until it offers nothing more or advises reconnecting.
func (s *story) drainByTable() {
	s.desk.parked = true
	s.source.parked = s.chance(50)
	tipEnded := roundUp(s.round) // the source stores only the hour, so a lost tip is offered that much later
	for range 150 {
		heard := s.readNext().Heard
		c := s.source.c
		row, waiting := c.Row(), s.source.undelivered()
		agreed := c.Lifetime() == s.desk.c.Lifetime() && c.s.Out.Delivered.By <= c.s.Row.Searched
		if row.Advice == AdviseReconnect || (heard && agreed && row == RowStatus{Issue: row.Issue} && len(waiting) == 0) {
			return
		}

		p := Post{Missing: true, Renew: c.RenewalDue(s.round)}
		if len(waiting) > 0 && heard {
			p.Item = waiting[0].Number
			recentTip := c.s.tipQueued() && p.Item == TipItem && c.s.Row.Searched < tipEnded
			if waiting[0].Post == OnBoards && !recentTip {
				s.t.Fatalf("a text is neither delivered nor offered again")
			}
		}
		err := s.startPost(p)
		if errors.Is(err, ErrUnconfirmed) {
			lost := slices.DeleteFunc(waiting, func(item Progress) bool { return item.Post != PostLost })
			p.Item = lost[len(lost)-1].Number
			err = s.startPost(p)
		}
		if errors.Is(err, ErrRenewFirst) {
			err = s.startPost(Post{Renew: true})
		}
		if errors.Is(err, ErrCannotRenew) { // one that was cut off is outstanding
			s.round += postLife
		}
		s.finishPost()
	}
	s.t.Fatalf("rows and posts never settle: %+v, with %+v", s.source.c.Row(), s.source.undelivered())
}

// drainByLine gives both sides a line, until all that they have to send there is acknowledged.
func (s *story) drainByLine() {
	busy := func(p *party) bool {
		o := &p.c.s.Out
		return len(o.Queue) > 0 || len(o.Window) > 0 || o.Diverged || p.c.LastHeard() != s.round
	}
	limit := 5*turnRounds + 2*crowdLapse
	for _, p := range s.parties() {
		p.parked = false
		for _, r := range p.c.s.Out.Queue {
			limit += r.pieces()
		}
	}

	for n := 0; busy(s.source) || busy(s.desk); n++ {
		if n == limit && s.outdated {
			return
		} else if n == limit {
			s.t.Fatalf("the line never settles: %+v and %+v are left", s.source.c.Pending(), s.desk.c.Pending())
		}
		s.play()
	}
}

// checkNothingLost is for a story without restores.
func (s *story) checkNothingLost() {
	for _, p := range s.parties() {
		partner := s.partnerOf(p)
		for _, text := range p.said {
			if !slices.Contains(p.delivered, text) && !slices.Contains(p.cancelled, text) {
				s.t.Fatalf("%.20q was never delivered", text)
			}
			if slices.Contains(p.withdrawn, text) && partner.everShown[text] {
				s.t.Fatalf("%.20q was certain not to arrive, and did", text)
			}
		}
		if p.restored != 0 || p.missing != nil || p.c.Row().Advice != AdviseNothing {
			s.t.Fatalf("without a restore, a user is told of %d, %.20q and %+v", p.restored, p.missing, p.c.Row())
		}
		if p.c.SafetyNumber() == "" || p.c.SafetyNumber() != partner.c.SafetyNumber() || p.c.Lifetime() != partner.c.Lifetime() {
			s.t.Fatalf("the safety numbers or the settings differ")
		}
	}
}

// Whatever fails, and however the two ways are mixed, each way alone then delivers every text once. Nobody is
// told of a restore, and the source sends only the boxes that its user has agreed to, and counts them all.
func TestRowsPostsAndALineDeliverExactlyOnce(t *testing.T) {
	effort.SkipUnlessFull(t)
	property.Check(t, func(t *rapid.T) { deliversExactlyOnce(t, newStory(t, false)) })
}

func TestRowsPostsAndALineDeliverExactlyOnceWithRepeatedKnocks(t *testing.T) {
	effort.SkipUnlessFull(t)
	property.Check(t, func(t *rapid.T) { deliversExactlyOnce(t, newStory(t, false).withKnocks()) })
}

func deliversExactlyOnce(t failer, s *story) {
	s.tell()
	if row := s.source.c.Row(); row.Unopened > 0 || row.Advice == AdviseReconnect {
		t.Fatalf("without a restore, the row is %+v", row)
	}
	accepted := s.settle()
	if counted := s.source.c.Knocks(); s.boxes > s.allowed || s.boxes > counted {
		t.Fatalf("%d boxes were sent, %d allowed and %d counted", s.boxes, s.allowed, counted)
	}
	if !accepted {
		return
	}

	ways := []func(){s.drainByTable, s.drainByLine, s.drainByTable, s.drainByLine}
	for _, drain := range ways[s.IntN(2):][:3] {
		s.say(s.source, 1)
		s.say(s.desk, 1)
		drain()
		s.checkNothingLost()
	}
}

// After any restores, a conversation either goes on by rows and posts, or else a backup was from before a change
// of keys, and the source is advised to reconnect. If it goes on, each of the last 16 delivered texts that the partner
// lacks is marked.
func TestRowsAndPostsSurviveRestores(t *testing.T) {
	effort.SkipUnlessFull(t)
	property.Check(t, func(t *rapid.T) { survivesRestores(t, newStory(t, true)) })
}

func TestRowsAndPostsSurviveRestoresWithRepeatedKnocks(t *testing.T) {
	effort.SkipUnlessFull(t)
	property.Check(t, func(t *rapid.T) { survivesRestores(t, newStory(t, true).withKnocks()) })
}

func survivesRestores(t failer, s *story) {
	s.tell()
	if !s.settle() {
		return
	}

	last := map[*party]uint64{s.source: s.say(s.source, 1), s.desk: s.say(s.desk, 1)}
	checkedFrom := map[*party]int{}
	for _, p := range s.parties() {
		checkedFrom[p] = max(len(p.delivered)-namedDelivered, 0)
	}
	s.drainByTable()
	if s.source.c.Row().Advice == AdviseReconnect {
		if !s.outdated {
			t.Fatalf("the source must reconnect, although no backup was too old")
		}
		return
	}

	for _, p := range s.parties() {
		if !slices.Contains(p.delivered, p.said[last[p]]) || len(p.undelivered()) > 0 {
			t.Fatalf("a new text was not delivered, or these: %+v", p.undelivered())
		}
		for _, text := range p.delivered[checkedFrom[p]:] {
			if !slices.Contains(s.partnerOf(p).shown, text) && !slices.Contains(p.missing, text) {
				t.Fatalf("the partner has lost %.20q, and its sender is not told", text)
			}
		}
	}
	s.drainByLine()
}

// keptStory returns a history with restores that has once failed.
func keptStory(t failer, seed string) *story {
	return storyOf(t, [32]byte(must(hex.DecodeString(seed))), true)
}

// In this history, the source gets a result of epoch 0 just after it has left that epoch. Then the desk follows, and the line is parked.
func TestALateResultDoesNotUndoTheFirstTurn(t *testing.T) {
	s := keptStory(t, "85391d015e02bb23030184290003ac07ac717e323c2c0057190402e10108614a")
	s.tell()
	if s.source.c.Row().Advice == AdviseReconnect {
		t.Errorf("the source must reconnect; it is in epoch %d, and the desk in %d", s.source.c.Epoch(), s.desk.c.Epoch())
	}
}

// In this history, a post moves the desk to new keys. Six days later, and before the source has read a row, the desk goes back.
func TestASourceNeedNotReconnectIfItsDeskGoesBackPastAConfirmation(t *testing.T) {
	s := keptStory(t, "f5005403390141210c4733cd01032fba51000000e70300d18701719a6d03cc18").withKnocks()
	survivesRestores(t, s)
	if s.outdated {
		t.Fatal("the history has changed")
	}
}

// In this history, the two upgrade in the middle of a turn. The desk then misses the posts that confirm the new keys.
func TestOneMorePostMakesUpForAConfirmationThatTheDeskMissed(t *testing.T) {
	survivesRestores(t, keptStory(t, "716bccc7ef8903677aa7e9c190cc4326e788671aeae5ce5191c0d3f5619b2615").withKnocks())
}

// In this history, the source is restored from the middle of a renewal that the original has finished, and renews again at once.
func TestARestoreKeepsARenewalThatWasUnderWay(t *testing.T) {
	survivesRestores(t, keptStory(t, "0425ff008b31ff039e1800ff030401663fb600000343b60608000009ff041eb4").withKnocks())
}

// In this history, a desk's folder is put back. Before the source reads a row, it cancels posts and delivers many texts on a line.
func TestALostPostIsNoticedAfterManyLaterTexts(t *testing.T) {
	survivesRestores(t, keptStory(t, "040477010e0632050301015f044752130701cc08da01ff0133ea0000cf070342").withKnocks())
}

func TestHistoriesThatHaveFailed(t *testing.T) {
	for name, seed := range map[string]string{
		"a lost text was not marked": "f305720604ce8c1306450900030df107247553002b2b3d01840201258e053865",
		"the line never settled":     "011a083b0002a044032c0100c604fad926333800020003ba3f0d3106007f04b3",
		"needless advice 1":          "03038de36801c20000de0001620098010001008801911c1009b70102e80a2a62",
		"needless advice 2":          "02b9d9760605ff6045ece507c6049ef4ac0600c637180046ff010090011a076f",
		"needless advice 3":          "0128e0b7039b9d16013bbcda037b7000351d01a62d05a60a0702ff720190bace",
		"needless advice 4":          "876b01a0040003000301031e00db21fca12001640b02a401013a3cf538bc0401",
	} {
		t.Run(name, func(t *testing.T) { survivesRestores(t, keptStory(t, seed)) })
	}
}
