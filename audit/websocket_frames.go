package main

// This file has as much of RFC 6455 as docs/protocol.md needs, for both ends.

import (
	"bufio"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/sha1"
	"crypto/tls"
	"crypto/x509"
	"encoding/base64"
	"encoding/pem"
	"fmt"
	"io"
	"math/big"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"time"
)

// webFile has the key and the certificate of every node's WebSocket.
const webFile = "web.pem"

func (p *Plan) webCertificate() string {
	key := must(ecdsa.GenerateKey(elliptic.P256(), rand.Reader))
	cert := &x509.Certificate{SerialNumber: big.NewInt(1), NotBefore: time.Now().Add(-time.Hour), NotAfter: time.Now().AddDate(0, 1, 0)}
	for _, n := range p.Nodes {
		if n.WebSocket != "" {
			cert.IPAddresses = append(cert.IPAddresses, net.ParseIP(n.Host))
		}
	}
	return string(join(
		pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: must(x509.CreateCertificate(rand.Reader, cert, cert, key.Public(), key))}),
		pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: must(x509.MarshalPKCS8PrivateKey(key))})))
}

func webRoots() *x509.CertPool {
	roots := x509.NewCertPool()
	roots.AppendCertsFromPEM(must(os.ReadFile(filepath.Join(*dir, webFile))))
	return roots
}

// A webStream is the content of a WebSocket's binary messages. Each Write is one frame.
type webStream struct {
	net.Conn
	r      *bufio.Reader
	client bool
	unread []byte
}

func acceptance(key string) string {
	hash := sha1.Sum([]byte(key + "258EAFA5-E914-47DA-95CA-C5AB0DC85B11"))
	return base64.StdEncoding.EncodeToString(hash[:])
}

// openWebSocket is the client's handshake, on a TCP connection to an address.
func openWebSocket(raw net.Conn, address string, roots *x509.CertPool) (*webStream, error) {
	host, _, _ := net.SplitHostPort(address)
	outer := tls.Client(raw, &tls.Config{ServerName: host, RootCAs: roots, MinVersion: tls.VersionTLS13})
	w := &webStream{Conn: outer, r: bufio.NewReaderSize(outer, 1024), client: true}
	key := base64.StdEncoding.EncodeToString(random(16))
	const request = "GET / HTTP/1.1\r\nHost: %s\r\nUpgrade: websocket\r\nConnection: Upgrade\r\nSec-WebSocket-Version: 13\r\nSec-WebSocket-Key: %s\r\n\r\n"
	if _, err := fmt.Fprintf(outer, request, address, key); err != nil {
		return nil, err
	}

	response, err := http.ReadResponse(w.r, nil)
	if err != nil {
		return nil, err
	}
	if response.Header.Get("Sec-WebSocket-Accept") != acceptance(key) {
		return nil, fmt.Errorf("no WebSocket: %s", response.Status)
	}
	return w, nil
}

// acceptWebSocket is the server's handshake.
func acceptWebSocket(raw net.Conn) (*webStream, error) {
	file := filepath.Join(*dir, webFile)
	outer := tls.Server(raw, &tls.Config{Certificates: []tls.Certificate{must(tls.LoadX509KeyPair(file, file))}, SessionTicketsDisabled: true})
	w := &webStream{Conn: outer, r: bufio.NewReader(outer)}
	request, err := http.ReadRequest(w.r)
	if err != nil {
		return nil, err
	}

	const response = "HTTP/1.1 101 Switching Protocols\r\nUpgrade: websocket\r\nConnection: Upgrade\r\nSec-WebSocket-Accept: %s\r\n\r\n"
	_, err = fmt.Fprintf(outer, response, acceptance(request.Header.Get("Sec-WebSocket-Key")))
	return w, err
}

func (w *webStream) Write(b []byte) (int, error) {
	const finalBinary, masked = 0x82, 0x80
	frame := []byte{finalBinary, byte(len(b))}
	if len(b) > 125 {
		frame = join([]byte{finalBinary, 126}, u16(len(b)))
	}
	mask := make([]byte, 4)
	if w.client {
		frame[1] |= masked
		mask = random(4)
		frame = append(frame, mask...)
	}

	for i, c := range b {
		frame = append(frame, c^mask[i%4])
	}
	_, err := w.Conn.Write(frame)
	return len(b), err
}

// Read takes any frame that is not data for the end. No proxy is in the way, so there are no pings.
func (w *webStream) Read(b []byte) (n int, err error) {
	take := func(size int) []byte {
		part := make([]byte, size)
		if err == nil {
			_, err = io.ReadFull(w.r, part)
		}
		return part
	}
	for len(w.unread) == 0 {
		head := take(2)
		size := int(head[1] & 0x7f)
		if size > 125 {
			size = number(take(map[int]int{126: 2, 127: 8}[size]))
		}
		mask := make([]byte, 4)
		if head[1]&0x80 != 0 {
			mask = take(4)
		}
		if opcode := head[0] & 0x0f; (opcode != 0 && opcode != 2) || size > 1<<20 {
			return 0, io.EOF
		}

		payload := take(size)
		if err != nil {
			return 0, err
		}
		for i := range payload {
			payload[i] ^= mask[i%4]
		}
		w.unread = payload
	}

	n = copy(b, w.unread)
	w.unread = w.unread[n:]
	return n, nil
}
