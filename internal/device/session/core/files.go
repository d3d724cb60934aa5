package core

// A client fetches the newest edition and the list of revoked gateways once in each run, and again while Answers
// name an edition that is ahead of the one that it last fetched. It never compares that with an edition that it has
// stored, which would show which one it has. A fetch that leaves it behind is repeated at another gateway,
// half as often each time, down to once in twenty periods. Every third goes inside TLS, since anyone on the path
// can forge a plain response, and some firewalls pass nothing else.
//
// After a network's first days, each fetch asks for the leases of the signing keys too. The first is made at once,
// since no message can be sent without them, and another every two to four hours. One whose leases do not outlast that
// counts as failed. So the dates in a file never decide when the next comes, and cannot be used to mark a client.

import "time"

const (
	maxFetchPeriods = 20
	// maxEditionLag is how many editions a gateway is taken to lag by. Any other low byte names a later edition.
	maxEditionLag = 8
	// awaitedFetches is how many fetches may fail before Lags stops believing the Answers. The second is inside TLS.
	awaitedFetches = 2
	// leaseMargin is how long the leases that a fetch brings must last. It covers the wait for the next, and its repeats.
	leaseMargin = 3 * renewalInterval
)

type files struct {
	fetchAt            instant // never if nothing is known to be lacking
	fetched            int32   // the newest edition that a fetch has brought, or zero
	nextFetch          uint16
	namedBy, lastFetch witness // the gateway that last named a lacking edition, and the one that was last asked
	fetches            uint8   // since one brought a newer edition, or the list that was wanted
	named              uint8   // the low byte of the edition in the latest Answer
	wantsList          bool
	fetching           bool
	leased             bool // the last fetch brought leases that last
}

// noteEdition takes the edition of an Answer. While a network seems to be in its first, a run's fetch can wait.
func (m *Machine) noteEdition(low uint8, gateway uint16) {
	if m.named == 0 && m.fetches == 0 && m.fetched == 0 && m.needsLeases() && !m.congested() {
		m.namedBy = witness(gateway + 1)
		m.fetchAt = m.now // the starts of clients are spread already
	}
	m.named = low
	if (m.fetched != 0 && uint8(m.fetched)-low > maxEditionLag) || (m.fetched == 0 && low != 1) {
		m.namedBy = witness(gateway + 1)
		m.fetchSoon()
	}
	if m.needsLeases() && !m.leased {
		m.fetchSoon()
	}
}

// needsLeases goes by the signed keys too, since the clock may be far behind.
func (m *Machine) needsLeases() bool { return m.net.NeedsLeases(max(m.round, uint64(m.keyed))) }

// Lags reports whether a fetch is about to bring an edition that is ahead of the stored one. Nothing that a gateway can see may depend on it.
func (m *Machine) Lags(stored int) bool {
	pending := m.fetching || m.fetchAt != never
	return pending && m.fetches <= awaitedFetches && uint8(stored)-m.named > maxEditionLag
}

// Outdated reports that a gateway's Welcome has named a list of revoked gateways that the caller lacks.
// That gateway is asked first, since the others may be the revoked ones.
func (m *Machine) Outdated(now time.Time, gateway int) {
	m.advance(now)
	m.namedBy = witness(gateway + 1)
	if m.fetches == 0 {
		m.lastFetch = 0 // the last fetch worked, so its gateway may be asked again
	}
	m.wantsList = true
	m.fetchSoon()
}

func (m *Machine) fetchSoon() {
	window := m.net.Period/4 + min(200*m.spreadTime(), maxFetchPeriods*m.net.Period)
	var pause time.Duration
	if m.fetches > 0 {
		pause = doubled(m.net.Period/2, maxFetchPeriods*m.net.Period, m.fetches-1)
	}
	if !m.fetching && m.fetchAt > m.now+pause+window {
		m.fetchAt = m.now + pause + m.draw(m.now, window, saltFetch)
	}
}

func (m *Machine) stepFiles() Action {
	if !m.reached(m.fetchAt) {
		return Action{}
	}

	// The gateway that has named the edition may be the only one in reach. Every second fetch goes elsewhere, in case it lies.
	if m.namedBy != 0 && m.namedBy != m.lastFetch {
		m.lastFetch = m.namedBy
	} else {
		if witness(m.nextFetch+1) == m.lastFetch {
			m.nextFetch = m.next(m.nextFetch)
		}
		m.lastFetch = witness(m.nextFetch + 1)
		m.nextFetch = m.next(m.nextFetch)
	}
	a := Action{Kind: Fetch, Secure: m.fetches%3 == 1, Gateway: int(m.lastFetch - 1), Until: m.net.Genesis.Add(m.now + m.longestDial())}
	if m.needsLeases() {
		a.Round = m.round + uint64(leaseMargin/m.net.Period)
	}
	m.fetchAt = never
	m.fetching = true
	if m.fetches++; m.fetches > 100 {
		m.fetches -= 3
	}
	return a
}

// Leased must precede Fetched if the Fetch named a round. It reports whether the leases that came last until that round.
func (m *Machine) Leased(leased bool) { m.leased = leased }

// Fetched reports the end of a Fetch. The edition is that of the file, if all three positions had signed it, and
// otherwise zero. lacking says that the caller still lacks the list of revoked gateways.
func (m *Machine) Fetched(now time.Time, edition int, lacking bool) {
	m.advance(now)
	m.fetching = false
	unleased := m.needsLeases() && !m.leased
	renewed := m.leased && uint8(edition)-m.named <= maxEditionLag
	if !lacking && !unleased && (m.wantsList || renewed || edition > int(m.fetched)) {
		m.fetches = 0
	}
	m.fetched = max(m.fetched, int32(edition))
	m.wantsList = lacking
	if m.leased {
		m.fetchAt = m.after(renewalInterval)
	}
	if lacking || unleased || m.fetched == 0 {
		m.fetchSoon()
	}
}
