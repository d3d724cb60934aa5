package web

import "testing"

// inflate makes the page believe in 250 more conversations, and in 1,000 messages in whichever is open.
// The last 150 are unread until the page says that it has shown them. A search finds message 300.
const inflate = `{
	const at = "2020-01-01T00:00:00Z", realJSON = Response.prototype.json, realFetch = fetch;
	window.readTo = 850;
	window.fetch = (path, options) => {
		if (path.endsWith("/read")) readTo = 1000;
		return realFetch(path, options);
	};
	Response.prototype.json = async function () {
		const state = await realJSON.call(this);
		if (!state?.contacts?.length) return state;
		const [real] = state.contacts;
		Object.assign(real, { read: readTo, unread: 1000 - readTo });
		for (let i = 1; i <= 250; i++) state.contacts.push({ ...real, id: "old" + i, name: "Old " + i, added: at, unread: 0 });
		state.messages = Array.from({ length: 1000 }, (_, i) => ({ number: i + 1, at, text: "No. " + (i + 1), state: "received", label: "received", sent: 0, total: 0 }));
		if (window.held) Object.assign(state.messages[held - 1], { mine: true, state: "held" });
		if (new URL(this.url).searchParams.get("find")) state.matches = [5, 300];
		return state;
	};
} ""`

// drawsFrom waits until the page has drawn inflate's messages from this one on, and no others.
func (b tab) drawsFrom(number int) {
	b.t.Helper()
	b.until(`(list => list.firstElementChild?.dataset.key === "%d" && list.childElementCount === %d)(document.querySelector("#messages"))`, number, 1001-number)
}

func TestALongConversationOpensWithItsRecentAndUnreadMessages(t *testing.T) {
	b, _ := alone(t)
	b.eval(inflate)
	b.invite("Jonas")
	b.drawsFrom(851)
	b.until(`readTo === 1000 && !document.querySelector(".contact.unread")`)
	b.drawsFrom(851)

	reopen := func() {
		b.work("#new", "")
		b.until(`!document.querySelector("#messages li")`)
		b.work(".contact", "Jonas")
	}
	reopen()
	b.drawsFrom(901)
	b.press("Show earlier messages")
	b.drawsFrom(801)

	b.eval(`window.held = 700; ""`)
	reopen()
	b.drawsFrom(700)

	b.fill("#search", "No. 300")
	b.drawsFrom(300)
	b.sees("#messages .match", "No. 300")
	b.press("Show earlier messages")
	b.drawsFrom(1)
	b.until(`document.querySelector("#earlier").hidden`)
}

func TestALongListOpensWithItsRecentConversations(t *testing.T) {
	b, _ := alone(t)
	b.eval(inflate)
	b.invite("Jonas")
	const rows = `document.querySelector("#contacts").childElementCount === %d && document.querySelector("#older").hidden === %t`
	b.until(rows, 100, false)

	b.fill("#search", "Old 250")
	b.sees(".contact", "Old 250")
	b.until(rows, 1, true)

	b.fill("#search", "Old")
	b.press("Show older conversations")
	b.until(rows, 200, false)
	b.until(`document.activeElement.textContent.includes("Old 101")`)
	b.press("Show older conversations")
	b.until(rows, 250, true)
}
