package web

import "testing"

// Real runs seldom reach these states, so the test adds them to the answers that the page gets.
func TestThePageSaysWhatHoldsUpAWaitingAnswer(t *testing.T) {
	b, _ := alone(t)
	b.invite("The Gazette")
	b.eval(`const parse = Response.prototype.json;
		Response.prototype.json = async function() {
			const answer = await parse.call(this);
			for (const c of answer.contacts ?? []) Object.assign(c, {state: "active", invitation: "", fingerprint: "1", offline: window.offline});
			return answer;
		}; ""`)
	show := func(offline string) {
		b.await(`import("./model.js").then(m => (window.offline = {answered: true, ` + offline + `}, m.select(m.model.open), ""))`)
	}

	show("needLine: 1")
	b.sees("#notice", "A file or a very long message is waiting")

	show("confirmDue: true, blockMissing: true")
	b.sees("#notice", "Further answers wait")
	b.work("#receipt", "")
	b.sees("#post", "Confirm what you have received?")
	b.sees("#post-caution", "posting helps them to find you")
	b.sees("#post .error", "Nothing can be posted")
	b.until("document.querySelector('#post-button').disabled") // no cost is on show
	b.screen("receipt")
	b.dismiss()

	show("reconnectDue: true")
	b.sees("#notice", "can no longer be read")
	b.open("reconnect")
	b.sees("#reconnect-cost", "It counts as")
	b.screen("reconnect")
	b.dismiss()

	show("")
	b.until("document.querySelector('#notice').hidden")
}
