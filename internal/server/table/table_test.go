package table_test

import (
	"context"
	"crypto/tls"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/harborline/deaddrop/internal/device/lookup"
	"github.com/harborline/deaddrop/internal/device/quiet"
	"github.com/harborline/deaddrop/internal/host/durable"
	"github.com/harborline/deaddrop/internal/host/sleep"
	"github.com/harborline/deaddrop/internal/lab/bubble"
	"github.com/harborline/deaddrop/internal/lab/effort"
	"github.com/harborline/deaddrop/internal/protocol/netconf"
	nt "github.com/harborline/deaddrop/internal/protocol/netconf/netconftest"
	"github.com/harborline/deaddrop/internal/protocol/table"
	"github.com/harborline/deaddrop/internal/server/api"
	"github.com/harborline/deaddrop/internal/server/table/tabletest"
)

const issueRounds = 4

// A world has two table servers in each position, and lists the desks 0 and 1.
type world struct {
	*tabletest.Servers
	t        *testing.T
	founders *nt.Founders
}

const realPeriod, shortPeriod = 30 * time.Second, 2 * time.Second

// inWorld runs a test at the real period, and in a full run also at that of a development network.
func inWorld(t *testing.T, test func(*testing.T, world)) {
	inWorldOf(t, realPeriod, test)
	if effort.Full && !effort.Racing {
		inWorldOf(t, shortPeriod, test)
	}
}

func inWorldOf(t *testing.T, period time.Duration, test func(*testing.T, world)) {
	bubble.Test(t, func(t *testing.T) {
		first, _ := nt.DeskKey(0)
		second, _ := nt.DeskKey(1)
		n, f := nt.Found(nt.Tables(2, issueRounds), nt.Listed(first, 256), nt.Listed(second, 256), func(d *netconf.Configuration) { d.Period = period })
		w := world{tabletest.Start(n, f), t, f}
		defer w.Close()
		w.skipIssue()
		test(t, w)
	})
}

func server(position, index int) netconf.ID {
	return netconf.ID{Position: position, Role: netconf.Table, Index: index}
}

func (w world) times() table.Timetable { return table.TimetableOf(w.Net) }
func (w world) present() uint64        { return w.times().IssueAt(time.Now()) }
func (w world) next() uint64           { return w.present() + issueRounds }
func (w world) skipIssue()             { time.Sleep(time.Until(w.times().Begins(w.next())) + time.Second) }

// client reaches only the given servers, or all if none is given.
func (w world) client(only ...netconf.ID) *lookup.Client {
	return limitedClient(w.Net, w.Dial, only)
}

func limitedClient(n *netconf.Network, dial quiet.DialFunc, only []netconf.ID) *lookup.Client {
	return lookup.New(lookup.Config{Net: n, Dial: func(ctx context.Context, network, address string) (net.Conn, error) {
		isThere := func(id netconf.ID) bool { node, _ := n.Node(id); return node.Address == address }
		if only != nil && !slices.ContainsFunc(only, isThere) {
			return nil, errors.New("no route")
		}
		return dial(ctx, network, address)
	}})
}

func (w world) upload(desk int, issue uint64, text string, to ...netconf.ID) error {
	_, key := nt.DeskKey(desk)
	return w.client(to...).Upload(w.t.Context(), key, tabletest.Block(w.Net, desk, issue, text))
}

func (w world) publish(desk int, text string, to ...netconf.ID) {
	w.t.Helper()
	if err := w.upload(desk, w.next(), text, to...); err != nil {
		w.t.Fatal(err)
	}
}

// read returns the text of a contact's cell, "no block", or an error's text.
func (w world) read(desk, contact int, from ...netconf.ID) string {
	key, _ := nt.DeskKey(desk)
	r := w.client(from...).Read(w.t.Context(), func(heads []table.Head) (int, []byte) {
		return slices.IndexFunc(heads, func(h table.Head) bool { return h.Desk == table.Desk(key) }), tabletest.Contact(contact)
	})
	switch {
	case r.Err != nil:
		return r.Err.Error()
	case r.Cell == nil:
		return "no block"
	}
	return tabletest.Text(r.Cell)
}

func (w world) expect(desk int, want string, from ...netconf.ID) {
	w.t.Helper()
	if got := w.read(desk, 7, from...); got != want && got != want+" for 7" {
		w.t.Errorf("desk %d's contact read %q, want %q", desk, got, want)
	}
}

func zone(index int) []netconf.ID {
	return []netconf.ID{server(1, index), server(2, index), server(3, index)}
}

func (w world) dial(id netconf.ID, source byte) net.Conn {
	node, _ := w.Net.Node(id)
	return nt.Must(w.DialFrom(w.t.Context(), net.IPv4(198, 51, 100, source), node.Address))
}

func (w world) secure(id netconf.ID) *tls.Conn {
	conn := tls.Client(w.dial(id, 1), table.Secure(w.Net.DialTLS(id)))
	conn.Handshake()
	return conn
}

func call(conn net.Conn, kind table.Kind, body []byte) ([]byte, error) {
	table.WriteMessage(conn, kind, body)
	return table.ReadAnswer(conn, kind, 1<<20)
}

func (w world) askManifest(conn net.Conn) ([]byte, error) {
	return call(conn, table.KindManifest, binary.BigEndian.AppendUint64(nil, w.present()))
}

func TestABlockIsServedFromItsIssueUntilItIsReplaced(t *testing.T) {
	effort.SkipUnlessFull(t)
	inWorld(t, func(t *testing.T, w world) {
		w.publish(0, "first")
		w.publish(1, "other")
		w.expect(0, "no block")
		for _, text := range []string{"second", "third", "fourth", "fifth"} {
			w.skipIssue()
			w.publish(0, text)
		}
		w.expect(0, "fourth")
		w.skipIssue()
		w.expect(0, "fifth")
		w.expect(1, "other")

		if files := nt.Must(w.Disk(server(2, 1)).List()); len(files) != 3 {
			t.Errorf("a server keeps %d blocks for two manifests that name three", len(files))
		}
		if r := w.Report(server(2, 1)); r.Waiting != "" || !r.Table.Served || r.Table.Blocks != 2 || r.Table.Desks != 2 {
			t.Errorf("it waits for %q, and reports %+v", r.Waiting, r.Table)
		}
	})
}

func TestEachReaderInABatchGetsItsOwnRow(t *testing.T) {
	effort.SkipUnlessFull(t)
	inWorld(t, func(t *testing.T, w world) {
		w.publish(0, "0")
		w.publish(1, "1")
		w.skipIssue()
		var readers sync.WaitGroup
		for i := range 70 {
			readers.Go(func() {
				if got, want := w.read(i%2, i, zone(0)...), fmt.Sprint(i%2, " for ", i); got != want {
					t.Errorf("read %q, want %q", got, want)
				}
			})
		}
		readers.Wait()
	})
}

func TestReadsAndUploadsOutlastTheLossOfAZone(t *testing.T) {
	inWorld(t, func(t *testing.T, w world) {
		w.publish(0, "before", zone(0)...)
		w.skipIssue()
		for _, id := range zone(0) {
			w.Stop(id)
		}
		for range 5 {
			w.expect(0, "before")
		}
		w.publish(0, "during")
		w.skipIssue()
		w.expect(0, "during")

		w.Resume()
		time.Sleep(2 * w.times().Step())
		w.expect(0, "during", zone(0)...)
	})
}

func TestAServerWithAnEmptyOrDamagedDiskCatchesUpBeforeItAnswersOrProposes(t *testing.T) {
	damage := func(d *tabletest.Disk) {
		for _, name := range nt.Must(d.List()) {
			data := nt.Must(durable.Read(d, name))
			data[len(data)/2] ^= 1
			d.Write(name, data)
		}
	}
	for _, harm := range []func(*tabletest.Disk){(*tabletest.Disk).Wipe, damage} {
		inWorld(t, func(t *testing.T, w world) {
			w.publish(0, "kept")
			w.skipIssue()
			w.Close()
			harm(w.Disk(server(1, 0)))
			harm(w.Disk(server(1, 1)))

			w.Start(server(1, 0))
			time.Sleep(w.Net.Period)
			for range 2 { // an issue that is logged, and one that is not
				if _, err := w.askManifest(w.secure(server(1, 0))); err != table.ErrNotReady || w.Report(server(1, 0)).Waiting == "" {
					t.Errorf("a server with no blocks does not wait: %v", err)
				}
				w.skipIssue()
			}

			w.Resume()
			time.Sleep(3 * w.times().Step())
			w.expect(0, "kept", zone(0)...)
		})
	}
}

func TestTwoEmptyServersDoNotCatchUpWithEachOther(t *testing.T) {
	inWorld(t, func(t *testing.T, w world) {
		w.publish(0, "kept")
		w.skipIssue()
		w.Close()
		w.Disk(server(1, 0)).Wipe()
		w.Disk(server(1, 1)).Wipe()
		w.CutOff(1)
		w.Resume()
		w.skipIssue()
		w.skipIssue()

		w.CutOff(0)
		time.Sleep(3 * w.times().Step())
		w.expect(0, "kept")
	})
}

func TestARevokedServerAnswersNobodyAfterItsIssue(t *testing.T) {
	inWorld(t, func(t *testing.T, w world) {
		w.publish(0, "text")
		stolen := server(2, 0)
		old := nt.Must(w.askManifest(w.secure(stolen)))
		w.Revoke(stolen)
		w.skipIssue()
		if _, err := w.askManifest(w.secure(stolen)); err != table.ErrNotReady {
			t.Errorf("it got a permit: %v", err)
		}
		w.expect(0, "text")

		key := table.Hash(netconf.KeyHash(w.Certificate(stolen).Leaf))
		for name, permit := range map[string][]byte{"its old": old, "another server's": nt.Must(w.askManifest(w.secure(server(2, 1))))} {
			if _, err := table.VerifyManifest(permit, w.Net, 2, key, w.present()); err == nil {
				t.Errorf("it can use %s permit", name)
			}
		}
	})
}

// An issue of short rounds would be over before a server that starts alone proposes anything.
func TestADeskThatSendsTwoBlocksHarmsNoOtherDesk(t *testing.T) {
	effort.SkipUnlessFull(t)
	inWorldOf(t, realPeriod, func(t *testing.T, w world) {
		w.publish(1, "honest")
		w.publish(0, "one", server(1, 0))
		w.publish(0, "two", server(3, 1))
		w.skipIssue()
		agreed := w.read(0, 7, zone(0)...)
		if agreed != "one for 7" && agreed != "two for 7" {
			t.Errorf("read %q", agreed)
		}
		w.expect(0, agreed, zone(1)...)

		// This time position 3 has no chance to copy, so the positions log different blocks.
		w.Close()
		w.Start(server(3, 0))
		synctest.Wait()
		issue := w.next()
		w.publish(0, "three")
		time.Sleep(time.Until(w.times().Begins(issue)) + time.Second)
		w.Close()
		w.Start(server(1, 0))
		w.Start(server(2, 0))
		time.Sleep(w.Net.Period)
		w.Resume()
		time.Sleep(w.Net.Period)
		w.expect(0, "no block")
		w.expect(1, "honest")
		w.skipIssue()
		w.expect(0, "three")
	})
}

func TestPositionsThatCannotCopyDifferForOnlyThatIssue(t *testing.T) {
	effort.SkipUnlessFull(t)
	inWorld(t, func(t *testing.T, w world) {
		w.publish(0, "old")
		w.publish(1, "unchanged")
		w.skipIssue()
		w.CutOff(3)
		w.publish(0, "new", server(3, 0))
		w.skipIssue()
		w.expect(0, "no block")
		w.expect(1, "unchanged")

		w.CutOff(0)
		w.skipIssue()
		w.expect(0, "new")
	})
}

func TestAServerThatStartsBeforeItsPeersDoesNotWaitAWholeStep(t *testing.T) {
	inWorldOf(t, realPeriod, func(t *testing.T, w world) {
		w.publish(0, "text")
		w.skipIssue()
		w.Close()
		w.skipIssue()
		sleep.UntilTick(t.Context(), w.times().Step())
		for p := 1; p <= table.Servers; p++ {
			w.Start(server(p, 0))
			w.Start(server(p, 1))
			time.Sleep(time.Second / 2)
		}
		time.Sleep(2 * time.Second)
		w.expect(0, "text")
	})
}

func TestABlockOutlastsAMonthButNotItsLifeOrItsListing(t *testing.T) {
	effort.SkipUnlessFull(t)
	inWorld(t, func(t *testing.T, w world) {
		w.publish(0, "grows")
		w.publish(1, "leaves")
		edition := w.Net.Newest().Next(w.next()+issueRounds, time.Now())
		edition.Desks = []netconf.Desk{{Key: edition.Desks[0].Key, Rows: 512}}
		nt.Must(w.Net.Adopt(nt.Must(nt.Sign(edition, w.founders).Marshal())))
		w.skipIssue()

		for _, want := range []string{"grows", "no block"} {
			w.Close()
			time.Sleep(31 * 24 * time.Hour)
			w.Resume()
			w.skipIssue()
			w.expect(0, want)
			w.expect(1, "no block")
		}
	})
}

func TestAPositionPermitsOnlyTheFirstManifestAndOnlyInItsTime(t *testing.T) {
	inWorld(t, func(t *testing.T, w world) {
		w.Close()
		issue := w.next()
		manifest := func(issue uint64, hash byte) table.Manifest {
			return table.Manifest{Issue: issue, Blocks: []table.Entry{{Hash: table.Hash{hash}, Rows: 256}}}
		}
		key := table.Hash{9}
		propose := func(issue uint64, m table.Manifest) []byte {
			call := api.Permit.Call(issue, append(key[:], m.Encode()...))
			return w.Call(t.Context(), server(1, 0), call.At(netconf.ID{Position: 1, Role: netconf.Replica}))
		}

		if propose(issue, manifest(issue, 1)) != nil {
			t.Error("a manifest was logged early")
		}
		time.Sleep(time.Until(w.times().Propose(issue)))
		if propose(issue, manifest(issue+issueRounds, 1)) != nil || propose(issue-1, manifest(issue-1, 1)) != nil {
			t.Error("a manifest was logged for the wrong issue")
		}
		for _, hash := range []byte{2, 3} {
			got, err := table.VerifyManifest(propose(issue, manifest(issue, hash)), w.Net, 1, key, issue)
			if err != nil || got.Hash() != manifest(issue, 2).Hash() {
				t.Errorf("proposal %d got a permit for %v: %v", hash, got, err)
			}
		}
		time.Sleep(time.Until(w.Net.Deadline(w.times().LastRound(issue) + 1)))
		if propose(issue, manifest(issue, 2)) != nil {
			t.Error("a permit was signed for an issue that is over")
		}
	})
}

func TestOnlyAListedDeskMayUploadAndOnlyItsOwnBlockInItsTime(t *testing.T) {
	inWorld(t, func(t *testing.T, w world) {
		id := server(1, 0)
		begin := func(signer int, head table.Head, session *tls.Conn) (*tls.Conn, error) {
			conn := w.secure(id)
			if session == nil {
				session = conn
			}
			_, key := nt.DeskKey(signer)
			_, err := call(conn, table.KindUpload, nt.Must(table.SignUpload(key, head, w.Net.ID, session.ConnectionState())))
			return conn, err
		}
		refused := func(name string, want error, signer int, head table.Head, session *tls.Conn) {
			if _, err := begin(signer, head, session); err != want {
				t.Errorf("%s: got %v, want %v", name, err, want)
			}
		}
		good := tabletest.Block(w.Net, 0, w.next(), "").Head
		later, larger := good, good
		later.Issue += issueRounds
		larger.Rows = 512
		larger.Pilots = make([]uint16, 128)

		refused("another desk's signature", table.ErrInvalid, 1, good, nil)
		refused("another session's signature", table.ErrInvalid, 0, good, w.secure(id))
		refused("a desk that is not listed", table.ErrNotListed, 2, tabletest.Block(w.Net, 2, w.next(), "").Head, nil)
		refused("too many rows", table.ErrNotListed, 0, larger, nil)
		refused("a later issue", table.ErrUntimely, 0, later, nil)
		for range 3 {
			conn := nt.Must(begin(0, good, nil))
			go tabletest.Block(w.Net, 1, w.next(), "").Encode(conn)
			if _, err := table.ReadAnswer(conn, table.KindUpload, 0); err != table.ErrInvalid {
				t.Errorf("another block than was announced: %v", err)
			}
		}
		refused("a fourth upload", table.ErrNotReady, 0, good, nil)
		time.Sleep(time.Until(w.times().UploadEnds(good.Issue)) + w.times().Step())
		refused("a late upload", table.ErrUntimely, 1, tabletest.Block(w.Net, 1, good.Issue, "").Head, nil)
		if err := w.upload(1, good.Issue, ""); err != lookup.ErrLate {
			t.Errorf("a desk that is late: %v", err)
		}
	})
}

func TestAServerRefusesWhatTheProtocolDoesNotAllow(t *testing.T) {
	inWorld(t, func(t *testing.T, w world) {
		w.publish(0, "text")
		w.skipIssue()
		id := server(1, 0)
		closedAfter := func(name string, want time.Duration, conn net.Conn, sent ...byte) {
			began := time.Now()
			go conn.Write(sent)
			io.Copy(io.Discard, conn)
			if took := time.Since(began); took != want {
				t.Errorf("%s: closed after %v, want %v", name, took, want)
			}
		}
		closedAfter("silence", w.times().ReadTimeout(), w.dial(id, 1), 22)
		closedAfter("silence after the handshake", w.times().ReadTimeout(), w.secure(id), 0)
		closedAfter("a long hello", 0, w.dial(id, 1), 22, 3, 1, 0x40, 0)
		closedAfter("a long request", 0, w.secure(id), 0, 1, 0, 0, 1)
		closedAfter("a share before the manifest", 0, w.secure(id), 0, 0, 0, 1, 3)

		for length, want := range map[int]error{31: table.ErrInvalid, 32: nil, 33: table.ErrInvalid} {
			conn := w.secure(id)
			nt.Must(w.askManifest(conn))
			if _, err := call(conn, table.KindShare, make([]byte, length)); err != want {
				t.Errorf("a share of %d bytes: %v", length, err)
			}
			closedAfter("after one share", 0, conn, 0)
		}

		classical := table.Secure(w.Net.DialTLS(id))
		classical.CurvePreferences = []tls.CurveID{tls.X25519}
		if tls.Client(w.dial(id, 1), classical).Handshake() == nil {
			t.Error("a handshake without ML-KEM succeeded")
		}
	})
}

// smallServer gives one server room for only a few connections, and has desk 0 say "before".
func (w world) smallServer() netconf.ID {
	id := server(1, 0)
	w.Stop(id)
	w.MaxConns = 16
	w.Start(id)
	w.publish(0, "before")
	w.skipIssue()
	return id
}

func TestAFloodDisplacesOnlyItsOwnConnections(t *testing.T) {
	effort.SkipUnlessFull(t)
	inWorld(t, func(t *testing.T, w world) {
		id := w.smallServer()
		var flood []net.Conn
		for range 30 {
			conn := w.secure(id)
			w.askManifest(conn)
			flood = append(flood, conn.NetConn(), w.dial(id, 1))
		}
		synctest.Wait()
		isClosed := func(c net.Conn) bool { return c.SetDeadline(time.Time{}) != nil }
		if open := len(slices.DeleteFunc(flood, isClosed)); open != w.MaxConns {
			t.Errorf("%d connections of the flood are open", open)
		}

		w.expect(0, "before", zone(0)...)
		w.publish(0, "during", id)
		w.skipIssue()
		w.expect(0, "during")
	})
}

func TestIdleReadersFromManyAddressesKeepNobodyOut(t *testing.T) {
	inWorld(t, func(t *testing.T, w world) {
		id := w.smallServer()
		for source := range byte(w.MaxConns) {
			nt.Must(w.askManifest(tls.Client(w.dial(id, source), table.Secure(w.Net.DialTLS(id)))))
		}
		w.expect(0, "before", zone(0)...)
	})
}
