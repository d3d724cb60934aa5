package core

import "time"

// Quick retries make up for a lost datagram or a dead gateway, but they would make congestion
// permanent. So every client has a retry budget: a token bucket, from which each retry takes a
// token, and which regains one in each maxInterval. A rare fault gets quick retries, and a lasting
// one gets about five in a period, however many requests are outstanding. Answers return no
// tokens, since a congested network passes some.
//
// The bucket is one number, Machine.budgetFullAt, which is when it will be full again.
const (
	retryTokens = 8
	// claimTokens is the part of the bucket that claims may normally use. A late claim only delays
	// a reply, but a late upload or poll costs a round.
	claimTokens = retryTokens / 2
	// overdraftTokens is how far an urgent claim may overdraw the bucket, so that uploads and polls
	// cannot leave it without retries. Later retries wait until that debt is repaid, so a lasting
	// fault gets no more of them.
	overdraftTokens = 10
)

// refilledAt returns the time from which the bucket lacks no more than the given number of tokens.
func (m *Machine) refilledAt(missing int) instant {
	return m.budgetFullAt - time.Duration(missing)*m.maxInterval()
}

// allowance is how far a request may empty the bucket.
func (m *Machine) allowance(r *request) int {
	switch {
	case r.asks == upload || r.asks == poll:
		return retryTokens
	case r.asks == claim && m.isUrgent(r):
		return retryTokens + overdraftTokens
	default:
		return claimTokens
	}
}

// isUrgent reports whether a claim comes before the client's other requests. That is so for an
// accepted onion until half a period after its deadline, when the next message may depend on the
// reply. It is also so for any claim that has waited for a period, or its reply could expire.
func (m *Machine) isUrgent(r *request) bool {
	inTime := r.accepted && m.now < m.deadline(r.round)+m.net.Period/2
	return inTime || m.reached(r.due+m.net.Period)
}

// tokenAt is when there will be a token for a request.
func (m *Machine) tokenAt(r *request) instant { return m.refilledAt(m.allowance(r) - 1) }

// takeToken empties the bucket no further than the request's allowance. The time that a token takes
// to return has a random part, which keeps clients apart.
func (m *Machine) takeToken(r *request) {
	interval := m.maxInterval()
	fullAt := max(m.budgetFullAt, m.now) + m.backoff(interval, interval, 0)
	limit := m.now + time.Duration(m.allowance(r))*interval - interval/3
	m.budgetFullAt = max(m.budgetFullAt, min(fullAt, limit))
}

// mayRetry takes a token for a datagram that has had no usable answer, or else reports false.
// A probe does not wait for its tokens, because its tries are few and a handshake waits for them.
func (m *Machine) mayRetry(r *request) bool {
	if r.asks != probe && !m.reached(m.tokenAt(r)) {
		return false
	}
	m.takeToken(r)
	return true
}

// A path is suspected of passing only short datagrams when, maxOnlyShort times with no long one answered,
// a short one is answered after at least longMissRun long ones were lost. Lost long ones alone are no
// evidence, because outages and congestion lose datagrams of every length.
const (
	longMissRun  = 3
	maxOnlyShort = 2
)

// datagramsMayBeBlocked reports whether to probe. A failed probe leads to a handshake, which
// takes more packets than two rounds. So a probe needs either two unanswered datagrams in a row
// with no other recent retries, or eight in a row. Congestion causes neither.
func (m *Machine) datagramsMayBeBlocked() bool {
	const sudden, long = 2, 8
	if m.sparing() {
		return false
	}
	return m.silences >= long || m.onlyShort >= maxOnlyShort || (m.silences >= sudden && m.reached(m.refilledAt(sudden)))
}
