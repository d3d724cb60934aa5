//go:build cluster && linux

package site

// This file compares a reader and a source, as the site's host, an observer of their links and the finder of their phones would.

import (
	"encoding/json"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	nt "github.com/harborline/deaddrop/internal/protocol/netconf/netconftest"
	"github.com/harborline/deaddrop/internal/protocol/table"
)

// leaks has one for each comparison. Each happens only to a source.
var leaks = []fault{
	{"vault.js", `  vault.failure = "";`, `  fetch("late.js"); (await navigator.storage.getDirectory()).getFileHandle("used", { create: true });`},
	{"tip.js", "    forgetTip();", `    localStorage.setItem("draft", text); forgetTip();`},
	{"worker.js", "const noAnswer =", `const send = WebSocket.prototype.send;
WebSocket.prototype.send = function (data) {
  if (!toVault) return send.call(this, data);
  for (const until = performance.now() + 20; performance.now() < until;);
  send.call(this, data.subarray(0, 7));
  send.call(this, data.subarray(7));
};
const noAnswer =`},
	{"worker.js", "    file.flush();", `    if (toVault) for (const name of ["edition"]) files.get(name).write(await this.load(name), { at: 0 });`},
}

// A view is all that is seen of one visit.
type view struct {
	requests []string
	packets  []packet
	files    map[string]storedFile
}

type storedFile struct {
	Size int
	At   int64 // in milliseconds
}

const listStorage = `(async () => {
	const files = {};
	for await (const [name, handle] of await navigator.storage.getDirectory()) {
		const file = await handle.getFile();
		files[name] = {Size: file.size, At: file.lastModified};
	}
	const others = [Object.keys(localStorage), (await indexedDB.databases()).map(d => d.name), await caches.keys(), document.cookie || []];
	for (const name of others.flat()) files[name] = {};
	return JSON.stringify(files);
})()`

type suspect struct {
	*profile
	host *host
	tip  string // empty for the reader
	tab  *tab
}

// watch has the suspects visit at the same time. They idle for some rounds, and then the sources act.
// The time that it returns lies between the two.
func (n *newsroom) watch(suspects []*suspect, act func(*suspect), done func(*suspect) bool) (views []view, acted time.Time) {
	period := n.nodes.Net.Period
	var requests, packets []int
	for _, s := range suspects {
		s.tab = s.start().blankTab()
		requests = append(requests, len(s.host.asked()))
		packets = append(packets, len(s.wire.seen()))
	}
	n.awaitIssue()
	for _, s := range suspects {
		s.tab.visit(s.host.URL)
	}
	time.Sleep(15 * period)

	acted = time.Now()
	for _, s := range suspects[1:] {
		act(s)
	}
	for _, s := range suspects[1:] {
		await(s.t, "a source's message", func() bool { return done(s) })
	}
	time.Sleep(time.Until(acted.Add(20 * period)))

	for i, s := range suspects {
		views = append(views, view{requests: s.host.asked()[requests[i]:], packets: s.wire.seen()[packets[i]:]})
	}
	for _, s := range suspects {
		s.tab.kill()
	}
	for i, s := range suspects {
		finder := s.start().open(s.host.URL + "/" + n.site.Folder + "/style.css") // a page of the origin that runs nothing
		finder.until(`location.pathname !== "blank"`)
		must(s.t, json.Unmarshal([]byte(finder.eval(listStorage)), &views[i].files))
		finder.kill()
	}
	return views, acted
}

// lengths counts the packets by server, direction and length. It leaves out the browser's own handshakes, whose lengths are random, and
// the gateway's packets until a time when all have settled. How often a line first asks for keys depends on when in a round it starts.
func (v view) lengths(settled time.Time) map[string]int {
	const handshake = 6
	counts := map[string]int{}
	seen := map[[2]any]int{}
	for _, p := range v.packets {
		seen[[2]any{p.link, p.up}]++
		switch {
		case p.role == hostRole:
		case seen[[2]any{p.link, p.up}] <= handshake:
			counts[p.role+" handshakes"]++
		case p.role != "gateway" || p.at.After(settled):
			counts[fmt.Sprint(p.role, " up=", p.up, " ", p.length)]++
		}
	}
	return counts
}

// shift tells how far the time of uploads within their rounds has moved since a moment, and how far the worst one is from the usual time.
func (v view) shift(since time.Time, period time.Duration) (median, worst time.Duration) {
	uploads := slices.DeleteFunc(slices.Clone(v.packets), func(p packet) bool { return p.role != "gateway" || !p.up || p.length < 256 })
	uploads = uploads[len(uploads)/5:] // the start has handshakes
	var before, after []time.Duration
	for _, p := range uploads {
		offset := (p.at.Sub(uploads[0].at)+period/2)%period - period/2
		if p.at.Before(since) {
			before = append(before, offset)
		} else {
			after = append(after, offset)
		}
	}
	slices.Sort(before)
	slices.Sort(after)
	usual := before[len(before)/2]
	return after[len(after)/2] - usual, max(after[len(after)-1]-usual, usual-after[0])
}

// differences returns what tells a view from the reader's, by the name of each comparison.
func differences(reader, other view, acted time.Time, period time.Duration) map[string]string {
	found := map[string]string{}
	if a, b := slices.Sorted(slices.Values(reader.requests)), slices.Sorted(slices.Values(other.requests)); !slices.Equal(a, b) {
		found["requests"] = fmt.Sprint(a, b)
	}

	// The two upload at different times of a round, so one may have a round more.
	settled := acted.Add(-10 * period)
	a, b := reader.lengths(settled), other.lengths(settled)
	if !maps.EqualFunc(a, b, func(x, y int) bool { return x == y || (min(x, y) > 20 && max(x-y, y-x) == 1) }) {
		found["lengths"] = fmt.Sprint(a, "\n", b)
	}

	readers, _ := reader.shift(acted, period)
	if others, _ := other.shift(acted, period); (others - readers).Abs() > 2*time.Millisecond {
		found["timing"] = fmt.Sprint(readers, others)
	}

	if !maps.EqualFunc(reader.files, other.files, func(x, y storedFile) bool { return x.Size == y.Size }) {
		found["files"] = fmt.Sprint(reader.files, other.files)
	}
	for name, file := range reader.files {
		if apart := time.Duration(file.At-other.files[name].At) * time.Millisecond; apart.Abs() > 2*period {
			found["dates"] += fmt.Sprint(name, " ", apart, " ")
		}
	}
	return found
}

func TestLongASourceLooksLikeAReader(t *testing.T) {
	skipUnlessLong(t)
	const period = 4 * time.Second
	n := newNewsroom(t, period, 60)
	n.fixReadPhase(table.TimetableOf(n.nodes.Net).ReadInterval()) // so that no visitor has a second read by chance
	n.start()
	newSuspect := func(tip string, planted ...fault) *suspect {
		h := n.serve(planted...)
		return &suspect{profile: n.visitor(h.URL), host: h, tip: tip}
	}
	suspects := []*suspect{newSuspect(""), newSuspect(tip), newSuspect("A tip from a leaky site.", leaks...)}

	compare := func(views []view, acted time.Time) {
		for i, name := range []string{"reader", "source", "leaky source"} {
			median, worst := views[i].shift(acted, period)
			t.Logf("%s: %d requests, %d packets, uploads moved by %v and the worst by %v, files %s",
				name, len(views[i].requests), len(views[i].packets), median, worst, nt.Must(json.Marshal(views[i].files)))
		}
		for name, how := range differences(views[0], views[1], acted, period) {
			t.Errorf("the source's %s differ: %s", name, how)
		}
		caught := slices.Sorted(maps.Keys(differences(views[0], views[2], acted, period)))
		if got := strings.Join(caught, " "); got != "dates files lengths requests timing" {
			t.Errorf("of the planted leaks, only these were seen: %s", got)
		}
	}

	compare(n.watch(suspects, func(s *suspect) {
		s.tab.createVault()
		s.tab.writeBriefTip(s.tip)
		s.tab.press("Send")
	}, func(s *suspect) bool { return n.shows(s.tip)() }))

	for _, s := range suspects[1:] {
		n.reply(s.tip, answer)
	}
	compare(n.watch(suspects, func(s *suspect) {
		s.tab.unlock(passphrase)
		s.tab.sees(".theirs .text", answer)
		s.tab.writeBack(s.tip[:10] + reply)
	}, func(s *suspect) bool { return n.shows(s.tip[:10] + reply)() }))

	if files := suspects[1].filesWith(tip[:40], answer[:9], reply, passphrase); len(files) > 0 {
		t.Error("the source's browser has kept a secret in", files)
	}
	if len(suspects[2].filesWith("A tip from a leaky")) == 0 {
		t.Error("a planted copy of a tip was not found")
	}
}

// filesWith searches the whole profile, for texts in UTF-8 and UTF-16.
func (p *profile) filesWith(texts ...string) (found []string) {
	must(p.t, filepath.WalkDir(p.dir, func(name string, entry fs.DirEntry, err error) error {
		if err != nil || !entry.Type().IsRegular() {
			return err
		}
		data := strings.ReplaceAll(string(nt.Must(os.ReadFile(name))), "\x00", "")
		if slices.ContainsFunc(texts, func(text string) bool { return strings.Contains(data, text) }) {
			found = append(found, name)
		}
		return nil
	}))
	return found
}
