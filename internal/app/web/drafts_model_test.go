package web

// Generated actions in several tabs, against a model: no typed text is lost, a reload shows the tab's own,
// and no text that was sent or deleted returns.

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"pgregory.net/rapid"

	"github.com/harborline/deaddrop/internal/lab/property"
)

// A modelTab is a tab, with what its composer must hold.
type modelTab struct {
	tab
	text  string
	typed int // the step at which it last got a text
}

// tabsModel drives real tabs that show one conversation.
type tabsModel struct {
	t        *testing.T
	chromium context.Context
	server   *Server
	open     []*modelTab
	left     []modelTab // the closed tabs that had a text
	step     int
}

// load expects a page that has just loaded to take over the newest text of a closed tab, if it has none.
func (m *tabsModel) load(b *modelTab) {
	if b.text != "" || len(m.left) == 0 {
		return
	}
	slices.SortFunc(m.left, func(a, b modelTab) int { return a.typed - b.typed })
	b.text = m.left[len(m.left)-1].text
	b.typed = m.step
	m.left = m.left[:len(m.left)-1]
}

func (m *tabsModel) add() {
	b := &modelTab{tab: newTab(m.t, m.chromium, m.server.URL())}
	m.open = append(m.open, b)
	m.load(b)
	b.press("Maya")
}

func (m *tabsModel) write(b *modelTab, text string) {
	b.text = text
	b.typed = m.step
	b.fill(composer, text)
	b.awaitOwnDraft(text)
}

// close returns once the browser and the server have both seen the tab go.
func (m *tabsModel) close(b *modelTab) {
	number := b.eval("window.name")
	b.close()
	m.open = slices.DeleteFunc(m.open, func(other *modelTab) bool { return other == b })
	if b.text != "" {
		m.left = append(m.left, *b)
	}

	for m.open[0].await(`import("./tabs.js").then(tabs => tabs.openTabs()).then(open => String(open.includes(`+number+`)))`) == "true" {
		time.Sleep(20 * time.Millisecond)
	}
	owner := caller{m.t, m.server.URL()} // a lock ends any request that the tab has left
	owner.post("lock", Request{}, nil)
	m.unlock(nil)
}

// unlock waits for every tab to be locked, reloads one if it is given, and returns to the conversation.
func (m *tabsModel) unlock(reloaded *modelTab) {
	for _, b := range m.open {
		b.sees("#locked h1", "Locked")
	}
	if reloaded != nil {
		reloaded.reload()
		m.load(reloaded)
	}
	caller{m.t, m.server.URL()}.post("unlock", Request{Passphrase: passphrase}, nil)
	for _, b := range m.open {
		b.press("Maya")
	}
}

// awaitOwnDraft waits until the server has a text for this tab.
func (b tab) awaitOwnDraft(text string) {
	b.t.Helper()
	const own = `fetch("api/drafts?tab=" + window.name).then(r => r.json()).then(all => Object.values(all).join(""))`
	for limit := time.Now().Add(patience); b.await(own) != text; time.Sleep(50 * time.Millisecond) {
		if time.Now().After(limit) {
			b.t.Fatalf("the server has %q for the tab, want %q", b.await(own), text)
		}
	}
}

func (m *tabsModel) actions() map[string]func(*modelTab) {
	fresh := func() string { return fmt.Sprintf("Text %d.", m.step) }
	return map[string]func(*modelTab){
		"type over": func(b *modelTab) { m.write(b, fresh()) },
		"type on":   func(b *modelTab) { m.write(b, b.text+fresh()) },
		"delete": func(b *modelTab) {
			b.erase()
			b.text = ""
			b.awaitOwnDraft("")
		},
		"send": func(b *modelTab) {
			b.say(b.text + fresh())
			b.text = ""
		},
		"reload": func(b *modelTab) {
			b.reload()
			m.load(b)
			b.press("Maya")
		},
		"lock and reload": func(b *modelTab) {
			b.work("[data-lock]", "")
			m.unlock(b)
		},
		"open": func(*modelTab) { m.add() },
		"close": func(b *modelTab) {
			if len(m.open) > 1 {
				m.close(b)
			}
		},
	}
}

func TestDraftsFollowTheModelInSeveralTabs(t *testing.T) {
	chromium := browser(t)
	_, network := newNetwork(t, "")
	m := &tabsModel{t: t, chromium: chromium, server: serve(t, Config{Network: network, Passphrase: []byte(passphrase)})}
	caller{t, m.server.URL()}.post("invite", Request{Name: "Maya"}, nil)
	m.add()
	m.add()

	// Shuffling the whole list makes sure that every kind of action is tried.
	actions := m.actions()
	names := slices.Concat(slices.Collect(maps.Keys(actions)), []string{"type over", "type on", "reload"})
	slices.Sort(names)
	history := rapid.Permutation(slices.Repeat(names, 3)).Example(1)
	tabs := rapid.SliceOfN(rapid.IntRange(0, 59), len(history), len(history)).Example(1)
	for i, name := range history {
		m.step = i + 1
		b := m.open[tabs[i]%len(m.open)]
		t.Log(name, "in tab", b.eval("window.name"))
		actions[name](b)
		for _, b := range m.open {
			b.sees("#name", "Maya")
			b.until("document.querySelector(%q).value === %q", composer, b.text)
		}
	}

	for len(m.left) > 0 {
		m.add()
		last := m.open[len(m.open)-1]
		last.until("document.querySelector(%q).value === %q", composer, last.text)
	}
	m.add()
	m.open[len(m.open)-1].requireValue(composer, "")
}

// A modelPage is one loading of the page, as the server sees it.
type modelPage struct {
	tab  uint32
	edit uint64
	text string
}

// Every save is repeated at some later time, as if it had been overtaken.
func TestDraftsFollowTheModelWhateverComesLate(t *testing.T) {
	property.Check(t, func(t *rapid.T) {
		var d drafts
		key := draftKey{contact: "maya"}
		var pages []*modelPage
		var left []string // the texts of closed tabs
		var late []Request
		var count uint32

		load := func(p *modelPage) {
			var open []uint32
			for _, other := range pages {
				open = append(open, other.tab)
			}
			p.edit = d.load("", p.tab, open)
			if p.text != "" || len(left) == 0 {
				return
			}
			p.text = d.of("", p.tab)["maya"]
			i := slices.Index(left, p.text)
			if i < 0 {
				t.Fatalf("closed tabs left %q, and a new page shows %q", left, p.text)
			}
			left = slices.Delete(left, i, i+1)
		}
		add := func(t *rapid.T) {
			if count++; count >= maxTabs {
				t.Skip()
			}
			pages = append(pages, &modelPage{tab: count})
			load(pages[len(pages)-1])
		}
		in := func(action func(*modelPage)) func(*rapid.T) {
			return func(t *rapid.T) {
				if len(pages) == 0 {
					t.Skip()
				}
				action(rapid.SampledFrom(pages).Draw(t, "page"))
			}
		}
		edit := func(p *modelPage, text string) Request {
			p.edit++
			p.text = text
			late = append(late, Request{Text: text, Tab: p.tab, Edit: p.edit})
			return late[len(late)-1]
		}

		t.Repeat(map[string]func(*rapid.T){
			"open":   add,
			"reload": in(load),
			"type":   in(func(p *modelPage) { d.save(key, edit(p, fmt.Sprint(p.text, len(late), "."))) }),
			"delete": in(func(p *modelPage) { d.save(key, edit(p, "")) }),
			"send": in(func(p *modelPage) {
				text := fmt.Sprint(p.text, len(late), ".")
				edit(p, text) // its save has yet to come
				p.edit++
				p.text = ""
				d.markSent(key, Request{Text: text, Tab: p.tab, Edit: p.edit})
			}),
			"close": in(func(p *modelPage) {
				r := edit(p, fmt.Sprint(p.text, len(late), "."))
				d.saveLast(key, lastDraft{Text: r.Text, Tab: r.Tab, Edit: r.Edit})
				left = append(left, p.text)
				pages = slices.DeleteFunc(pages, func(other *modelPage) bool { return other == p })
			}),
			"late": func(t *rapid.T) {
				if len(late) == 0 {
					t.Skip()
				}
				d.save(key, rapid.SampledFrom(late).Draw(t, "request"))
			},
			"": func(t *rapid.T) {
				want := slices.Clone(left)
				for _, p := range pages {
					want = append(want, p.text)
					if got := d.of("", p.tab)["maya"]; got != p.text {
						t.Fatalf("tab %d has %q, want %q", p.tab, got, p.text)
					}
				}
				for _, kept := range d.texts[key] {
					if kept.text != "" && !slices.Contains(want, kept.text) {
						t.Fatalf("%q has come back", kept.text)
					}
				}
			},
		})
	})
}

func TestNoDraftMakesWayForAnother(t *testing.T) {
	var d drafts
	key := draftKey{contact: "maya"}
	for tab := range uint32(maxTabs) {
		must(t, d.save(key, Request{Text: fmt.Sprint(tab), Tab: tab + 1, Edit: 1}))
	}
	more := Request{Text: "More", Tab: maxTabs + 1, Edit: 1}
	if err := d.save(key, more); err != errTooManyTabs {
		t.Errorf("one tab too many gets %v", err)
	}
	must(t, d.save(key, Request{Tab: 2, Edit: 2}))
	must(t, d.save(key, more))
	if got := d.of("", 1)["maya"]; got != "0" {
		t.Errorf("the oldest draft is %q", got)
	}
}

func TestATabThatWaitsForTheStateKeepsItsDraft(t *testing.T) {
	var d drafts
	must(t, d.save(draftKey{contact: "maya"}, Request{Text: "Mine", Tab: 1, Edit: 1}))
	done := d.watch(1)
	d.load("", 2, nil)
	d.load("Ana", 3, nil)
	if got := d.of("", 1)["maya"]; got != "Mine" {
		t.Errorf("the open tab is left with %q", got)
	}

	done()
	d.load("", 2, nil)
	if old, next := d.of("", 1)["maya"], d.of("", 2)["maya"]; old != "" || next != "Mine" {
		t.Errorf("the closed tab has %q, and the new one %q", old, next)
	}
}

func TestAReloadedPageCountsAboveItsTabsEdits(t *testing.T) {
	var d drafts
	key := draftKey{contact: "maya"}
	must(t, d.save(key, Request{Text: "Before", Tab: 1, Edit: 9 * editsPerLoad}))
	must(t, d.save(key, Request{Text: "After", Tab: 1, Edit: d.load("", 1, nil) + 1}))
	if got := d.of("", 1)["maya"]; got != "After" {
		t.Errorf("the draft is %q", got)
	}
}
