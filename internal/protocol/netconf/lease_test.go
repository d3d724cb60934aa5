package netconf_test

import (
	"crypto/ed25519"
	"crypto/rand"
	"crypto/x509"
	"slices"
	"testing"
	"time"

	"github.com/harborline/deaddrop/internal/host/connlimit"
	"github.com/harborline/deaddrop/internal/lab/bubble"
	"github.com/harborline/deaddrop/internal/protocol/netconf"
	nt "github.com/harborline/deaddrop/internal/protocol/netconf/netconftest"
)

const oneDay = 24 * time.Hour

// lessors are three operators, each with one replica's certificate.
type lessors struct {
	net      *netconf.Network
	founders *nt.Founders
	issuers  [3]*netconf.Issuer
	chains   [3][][]byte
}

func newLessors() *lessors {
	l := new(lessors)
	l.net, l.founders = nt.Found()
	for i := range l.issuers {
		l.issuers[i] = issuer(l.founders, i+1)
		l.issuers[i].SigningKey = l.net.Newest().Positions[i].SigningKey
		l.chains[i] = replicaChain(l.issuers[i])
	}
	return l
}

func replicaChain(i *netconf.Issuer) [][]byte {
	return nt.Must(i.Issue(netconf.ID{Position: i.Position, Role: netconf.Replica}, time.Now(), netconf.NodeLife)).Certificate
}

func leaseFrom(i *netconf.Issuer) []byte { return netconf.AppendLeaseChain(nil, replicaChain(i)...) }

func newSigningKey() netconf.Bytes {
	key, _, _ := ed25519.GenerateKey(nil)
	return netconf.Bytes(key)
}

// renewFor lets days pass, and renews at the end of each.
func (l *lessors) renewFor(days int) {
	for range days {
		time.Sleep(oneDay)
		for i, by := range l.issuers {
			l.chains[i] = nt.Must(by.Renew(nt.Must(x509.ParseCertificate(l.chains[i][0])), time.Now(), netconf.NodeLife))
		}
	}
}

func (l *lessors) file() (file []byte) {
	for _, chain := range l.chains {
		file = netconf.AppendLeaseChain(file, chain...)
	}
	return file
}

// client starts with the operators' newest edition, and is given some files of leases.
func (l *lessors) client(files ...[]byte) *netconf.Network {
	n := nt.Must(netconf.Parse(l.net.Text()))
	for _, file := range files {
		n.TakeLeases(n.ParseLeases(file))
	}
	return n
}

func (l *lessors) open() uint64 { return l.net.RoundAt(time.Now()) }

func (l *lessors) publish(change func(*netconf.Position)) {
	d := l.net.Newest().Next(l.open(), time.Now())
	change(&d.Positions[2])
	nt.Must(l.net.Adopt(nt.Must(nt.Sign(d, l.founders).Marshal())))
}

// Promise: an operator can withdraw its signing key alone. The other two sign no edition, and the
// client is given every lease that was ever made, or only those from before the withdrawal, or none.
func TestAnOperatorCanWithdrawItsSigningKeyAlone(t *testing.T) {
	for withdraws := range 3 {
		bubble.Test(t, func(t *testing.T) {
			l := newLessors()
			l.renewFor(10)
			before := l.file()
			ends := time.Now().Add(netconf.NodeLife)
			l.issuers[withdraws].SigningKey = newSigningKey()

			everything := [][]byte{before}
			for range 10 {
				l.renewFor(1)
				everything = append(everything, l.file())
				want := time.Now().Before(ends)
				if got := l.client(everything...).Trusted(l.open()); got != want {
					t.Fatalf("%v after the lease's end, the key is trusted: %v", time.Since(ends), got)
				}
				if got := l.client(l.file()).Trusted(l.open()); got != want {
					t.Fatalf("%v after the lease's end, today's certificates alone make the key trusted: %v", time.Since(ends), got)
				}
			}

			if l.client().Trusted(l.open()) || l.client(before).Trusted(l.open()) {
				t.Error("withholding the later certificates keeps the key trusted")
			}
			if got := l.client(everything...).Unleased(l.open()); got != withdraws+1 {
				t.Errorf("position %d is blamed", got)
			}
		})
	}
}

func TestTheEditionWithANewKeyEndsTheLapse(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		l := newLessors()
		l.issuers[2].SigningKey = newSigningKey()
		l.renewFor(10)
		l.publish(func(p *netconf.Position) { p.SigningKey = l.issuers[2].SigningKey })
		if !l.client(l.client(l.file()).LeaseFile()).Trusted(l.open()) {
			t.Error("the new key is not trusted")
		}
	})
}

func TestOnlyItsOwnIssuerLeasesAPositionsKey(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		l := newLessors()
		stolen := l.issuers[2].SigningKey
		l.issuers[2].SigningKey = newSigningKey()
		l.renewFor(10)

		node := nt.Must(l.issuers[2].Issue(id("replica0.p3"), time.Now(), netconf.NodeLife))
		byNode := replicaChain(&netconf.Issuer{Position: 3, Cert: node.Leaf, Key: node.PrivateKey.(ed25519.PrivateKey), SigningKey: stolen})
		other := l.issuers[1]
		for name, chain := range map[string][][]byte{
			"a stolen replica":                    byNode,
			"a stolen replica with its issuer":    append(slices.Clone(byNode), l.issuers[2].Cert.Raw),
			"a stolen replica as the issuer":      {byNode[0], l.issuers[2].Cert.Raw},
			"another position in its own name":    replicaChain(&netconf.Issuer{Position: 2, Cert: other.Cert, Key: other.Key, SigningKey: stolen}),
			"another position in position 3's":    replicaChain(&netconf.Issuer{Position: 3, Cert: other.Cert, Key: other.Key, SigningKey: stolen}),
			"the certificate without its issuers": byNode[:1],
		} {
			if l.client(l.file(), netconf.AppendLeaseChain(nil, chain...)).Trusted(l.open()) {
				t.Errorf("%s has leased the key", name)
			}
		}
	})
}

func TestAStolenIssuersLeasesEndWithItAndDisplaceNone(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		l := newLessors()
		stolen := l.issuers[2]
		l.renewFor(10)
		l.issuers[2] = nt.Must(l.founders.Authorities[2].Promote(stolen, netconf.BaseGeneration+1))
		l.publish(func(p *netconf.Position) { p.IssuersFrom = netconf.BaseGeneration + 1 })
		long := nt.Must(stolen.Issue(id("replica0.p3"), time.Now(), netconf.IssuerLife))
		thiefs := netconf.AppendLeaseChain(nil, long.Certificate...)
		if l.client(l.file(), thiefs).Trusted(l.open()) {
			t.Error("a lease counts although the edition has ended its issuer")
		}

		l.renewFor(1)
		if !l.client(thiefs, l.file(), thiefs).Trusted(l.open()) {
			t.Error("the thief's lease has displaced the operator's")
		}
	})
}

// The folder is restored from a backup, whose issuer is the earlier one.
func TestALeaseThatHasEndedDisplacesNone(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		l := newLessors()
		l.renewFor(1)
		later := issuer(l.founders, 3)
		later.SigningKey = l.issuers[2].SigningKey
		ended := leaseFrom(later)
		l.renewFor(10)
		if !l.client(ended, l.file()).Trusted(l.open()) {
			t.Error("the key is not trusted")
		}
	})
}

// The operator's clock is 100 days ahead for one renewal, and the key is withdrawn once it has been set.
func TestAClockThatWasAheadLeasesNoMoreThanItsOwnWeek(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		l := newLessors()
		l.chains[2] = nt.Must(l.issuers[2].Issue(id("replica0.p3"), time.Now().Add(100*oneDay), netconf.NodeLife)).Certificate
		ahead := l.file()
		l.issuers[2].SigningKey = newSigningKey()
		l.renewFor(10)
		if l.client(ahead, l.file()).Trusted(l.open()) {
			t.Error("the withdrawn key is trusted")
		}
	})
}

func TestACertificateWithTheMostLeasesPassesAHandshake(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		l := newLessors()
		by := l.issuers[2]
		inForce := by.SigningKey
		carried := l.founders.Authorities[2].RevokeOldIssuers(by.Cert, 0)
		cert := nt.Must(x509.ParseCertificate(l.chains[2][0]))
		for range 10 {
			by.SigningKey = newSigningKey()
			cert = nt.Must(x509.ParseCertificate(nt.Must(by.Renew(cert, time.Now(), netconf.NodeLife, carried))[0]))
		}
		if err := connlimit.CheckChain([]*x509.Certificate{cert, by.Cert}); err != nil {
			t.Error(err)
		}
		if netconf.LeaseEnd(cert, inForce).IsZero() || netconf.LeaseEnd(cert, by.SigningKey).IsZero() {
			t.Error("the key in force or the newest has lost its lease")
		}
	})
}

func TestADamagedFileOfLeasesGivesNoOtherLease(t *testing.T) {
	l := newLessors()
	file := l.file()
	for at := 0; at < len(file); at += 37 {
		damaged := slices.Clone(file)
		rand.Read(damaged[at : at+1])
		if len(l.net.ParseLeases(file[:at])) > 2 || len(l.net.ParseLeases(damaged)) > 3 {
			t.Fatalf("damage at byte %d has added a lease", at)
		}
	}
}

// An operator is warned by this date, so it must be the one at which clients stop.
func TestACertificateTellsWhenClientsStop(t *testing.T) {
	rekey := func(l *lessors) { l.issuers[2].SigningKey = newSigningKey() }
	editionIn := func(wait time.Duration) func(*lessors) {
		return func(l *lessors) {
			rekey(l)
			d := l.net.Newest().Next(l.net.RoundAt(time.Now().Add(wait)), time.Now())
			d.Positions[2].SigningKey = l.issuers[2].SigningKey
			nt.Must(l.net.Adopt(nt.Must(nt.Sign(d, l.founders).Marshal())))
		}
	}

	for name, change := range map[string]func(*lessors){
		"ordinary renewals":          func(*lessors) {},
		"an earlier release renews":  func(l *lessors) { l.issuers[2].SigningKey = nil },
		"a new key with no edition":  rekey,
		"an edition that is in time": editionIn(5 * oneDay),
		"an edition that is late":    editionIn(8 * oneDay),
	} {
		for _, age := range []int{1, 10} {
			bubble.Test(t, func(t *testing.T) {
				l := newLessors()
				l.renewFor(age)
				change(l)
				l.renewFor(2)

				client := l.client(l.file())
				ends := l.net.LeasedUntil(3, nt.Must(x509.ParseCertificate(l.chains[2][0])), time.Now())
				for at := time.Now().Add(time.Hour); at.Before(ends.Add(oneDay)); at = at.Add(oneDay) {
					if trusted := client.Trusted(l.net.RoundAt(at)); trusted != at.Before(ends) {
						t.Errorf("%s, from day %d: %v after the date, the keys are trusted: %v", name, age, at.Sub(ends), trusted)
					}
				}
				if ends.Before(time.Now()) && client.Trusted(l.open()) {
					t.Errorf("%s, from day %d: the date has passed, and the keys are trusted", name, age)
				}
			})
		}
	}
}
