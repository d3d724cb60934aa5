package main

import (
	"bufio"
	"bytes"
	"compress/zlib"
	"crypto/hpke"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"time"
)

// get asks a gateway for a file, from an offset. It returns what came of the body even if the connection broke.
// The status is 0 if there was no response.
func (c *crowd) get(gateway int, path string, from int) (status int, body []byte, err error) {
	dialer := net.Dialer{Timeout: c.Period / 2, LocalAddr: &net.TCPAddr{IP: c.newAddress(false)}}
	cn, err := dialer.Dial("tcp", c.addresses[gateway].String())
	if err != nil {
		return 0, nil, err
	}
	defer cn.Close()
	_ = cn.SetDeadline(time.Now().Add(c.Period))

	request := "GET " + path + " HTTP/1.1\r\nHost: gateway\r\n"
	if from > 0 {
		request += fmt.Sprintf("Range: bytes=%d-\r\n", from)
	}
	_, _ = io.WriteString(cn, request+"\r\n") // the read reports a failure
	response, err := http.ReadResponse(bufio.NewReader(cn), nil)
	if err != nil {
		return 0, nil, err
	}
	body, err = io.ReadAll(response.Body)
	return response.StatusCode, body, err
}

// fetchEdition takes up a gateway's newest edition.
func (c *crowd) fetchEdition(gateway int) {
	status, file, err := c.get(gateway, "/edition", 0)
	if err != nil || status == http.StatusNoContent {
		return
	}
	d, err := inflate(file)
	if err != nil || !bytes.Equal(d.id(), c.known.Load().id()) {
		c.rec.wrong(gatewayName(gateway), "a bad edition, with status %d: %v", status, err)
		return
	}
	for known := c.known.Load(); d.Edition > known.Edition; known = c.known.Load() {
		if c.known.CompareAndSwap(known, d) {
			c.rec.add(Event{Kind: "edition", N: d.Edition})
		}
	}
}

func inflate(b []byte) (*description, error) {
	z, err := zlib.NewReader(bytes.NewReader(b))
	if err == nil {
		b, err = io.ReadAll(io.LimitReader(z, 1<<20+1))
	}
	if err != nil {
		return nil, err
	}
	return parseDescription(b)
}

// followEdition starts a fetch if an Answer names a later edition.
func (c *crowd) followEdition(a answer) {
	if !a.isOutcome && int8(a.edition-c.known.Load().Edition) > 0 && c.fetching.CompareAndSwap(false, true) {
		go func() {
			c.fetchEdition(a.request.gateway)
			c.fetching.Store(false)
		}()
	}
}

// expectSigned reports whether something that a gateway sent verifies. If it does not, the gateway has
// misbehaved, because no plan's editions change a signing key.
func (c *crowd) expectSigned(gateway int, what string, verifies func(*description) bool) bool {
	ok := verifies(c.known.Load())
	if !ok {
		c.rec.wrong(gatewayName(gateway), "%s does not verify", what)
	}
	return ok
}

// readBoard reads one round's board, and goes on at another gateway from where a connection broke.
func (c *crowd) readBoard(round int) {
	var file []byte
	for gateway := rand.IntN(gateways); !c.over(); time.Sleep(c.Period / 20) {
		status, body, err := c.get(gateway, fmt.Sprint("/boards/", round), len(file))
		switch {
		case status == http.StatusAccepted:
			continue
		case status == http.StatusOK && len(file) == 0, status == http.StatusPartialContent:
			file = append(file, body...)
			if err == nil {
				c.takeBoard(gateway, round, file)
				return
			}
		case status == http.StatusGone && c.known.Load().of(int(c.now())+1).isHome(gateway, round):
			// In a flood of knocks, only a board's homes need keep it.
			c.recordBoard(round, expired, nil)
			return
		}
		gateway = otherGateway(gateway)
	}
	c.rec.add(Event{Kind: "board", Round: round})
}

// splitBoard divides a board's file, or returns nils if it is too short.
func splitBoard(file []byte) (signature, entries, boxes []byte) {
	if len(file) < 66 || len(file) < 66+36*number(file[:2]) {
		return nil, nil, nil
	}
	end := 66 + 36*number(file[:2])
	return file[2:66], file[66:end], file[end:]
}

func (c *crowd) takeBoard(gateway, round int, file []byte) {
	signature, entries, boxes := splitBoard(file)
	if !c.expectSigned(gateway, fmt.Sprint("the board of round ", round), func(d *description) bool {
		return d.signedBoard(round, signature, entries) && matchesEntries(entries, boxes)
	}) {
		return
	}
	if len(entries) == 0 {
		c.recordBoard(round, aborted, nil)
		return
	}
	c.rec.add(Event{Kind: "summary", Round: round, N: len(entries) / 36})
	c.recordBoard(round, replied, boxes)
}

func (c *crowd) recordBoard(round, status int, boxes []byte) {
	e := Event{Kind: "board", Round: round, Status: status, Hash: short(boxes), N: len(boxes) / 96}
	for info := knockInfo(c.known.Load().id(), round); len(boxes) > 0; boxes = boxes[96:] {
		note, err := hpke.Open(c.desk, hpke.HKDFSHA256(), hpke.ChaCha20Poly1305(), info, boxes[:96])
		if bytes.HasPrefix(note, []byte("library ")) {
			e.Notes = append(e.Notes, short(note))
		} else if err == nil {
			e.Knocks = append(e.Knocks, short(boxes[:96]))
		}
	}
	c.rec.add(e)
}
