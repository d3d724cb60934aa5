// Package files serves a gateway's public files by HTTP: boards, the newest edition and the list of revoked
// gateways. wire/files.go lists the paths and statuses. Everything that matters in them is signed, so a reader
// needs no handshake, and an overloaded gateway can still serve it.
//
// Readers have connections, requests and bandwidth of their own, and take none from clients that upload.
// Each of the three is shared fairly among address prefixes (limits.go). No request causes a call to a server.
package files

import (
	"bytes"
	"cmp"
	"context"
	"io"
	"log"
	"net"
	"net/http"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/harborline/deaddrop/internal/host/connlimit"
	"github.com/harborline/deaddrop/internal/protocol/netconf"
	"github.com/harborline/deaddrop/internal/protocol/wire"
)

// Config is everything that a Server touches.
type Config struct {
	Net *netconf.Network
	// Boards is nil for a gateway that keeps none.
	Boards Boards
	// Expiry, if set, returns the newest that position 1 has signed, or zero. It must not block.
	Expiry func() wire.Expiry
	// Revoked, if set, returns the list that the newest Statement names. It must not block.
	Revoked func() []byte
	// DiskIsFull, if set, reports whether the gateway has too little room for more uploads. It must not block.
	DiskIsFull func() bool
	// HasBadFiles, if set, reports whether a file that the gateway needs to start again is invalid. It must not block.
	HasBadFiles func() bool
	// MaxConns is the most connections at once; maxConns if zero. See Share.
	MaxConns int
	// Rate is the most bytes a second to all readers together; defaultRate if zero.
	Rate int
}

// A Server serves files on the connections that it is given. It is safe for concurrent use.
type Server struct {
	cfg      Config
	listener listener

	slots    *connlimit.Queue
	arrivals *fairLimiter
	requests *fairLimiter
	bytes    *fairLimiter

	packing sync.Mutex
	packed  packedEdition
}

// New returns a Server that answers nothing until Run.
func New(cfg Config) *Server {
	rate := cmp.Or(cfg.Rate, defaultRate)
	conns := cmp.Or(cfg.MaxConns, maxConns)
	return &Server{
		cfg:      cfg,
		listener: listener{conns: make(chan net.Conn), closed: make(chan struct{})},
		slots:    connlimit.NewQueue(conns, 0),
		arrivals: newFairLimiter(conns*displacementsPerSecond, 1+conns/32),
		requests: newFairLimiter(requestsPerSecond, requestsPerSecond/100),
		bytes:    newFairLimiter(rate, max(chunkSize, rate/100)),
	}
}

// Run serves until ctx ends, and then closes every connection.
func (s *Server) Run(ctx context.Context) {
	var open sync.WaitGroup
	server := &http.Server{
		Handler:                      http.HandlerFunc(s.serve),
		ReadHeaderTimeout:            ioTimeout,
		IdleTimeout:                  idlePeriods * s.cfg.Net.Period,
		MaxHeaderBytes:               maxHeader,
		DisableGeneralOptionsHandler: true,
		ErrorLog:                     log.New(io.Discard, "", 0), // it would name readers' addresses
		ConnContext: func(_ context.Context, accepted net.Conn) context.Context {
			c := accepted.(*conn)
			open.Add(1)
			stop := context.AfterFunc(ctx, c.abort)
			c.onClose = sync.OnceFunc(func() {
				stop()
				open.Done()
			})
			return context.WithValue(c.ctx, connKey{}, c)
		},
	}

	context.AfterFunc(ctx, func() { close(s.listener.closed) })
	server.Serve(s.listener)
	open.Wait()
}

type connKey struct{}

func (s *Server) serve(w http.ResponseWriter, r *http.Request) {
	// A body, or many ranges, would be work that no limit counts.
	c := r.Context().Value(connKey{}).(*conn)
	if r.ContentLength != 0 || strings.Contains(r.Header.Get("Range"), ",") || c.awaitRequestTurn(r.Context()) != nil {
		c.abort()
		return
	}

	w.Header()["Date"] = nil
	w.Header().Set(wire.EditionHeader, strconv.Itoa(s.cfg.Net.Newest().Edition))
	number, isBoard := strings.CutPrefix(r.URL.Path, wire.BoardsPath)
	round, notNumber := strconv.ParseUint(number, 10, 64)
	switch {
	case r.Method != http.MethodGet && r.Method != http.MethodHead:
		w.WriteHeader(http.StatusMethodNotAllowed)
	case isBoard && notNumber == nil:
		s.serveBoard(w, r, round)
	case r.URL.Path == wire.EditionPath:
		s.serveEdition(w, r)
	case r.URL.Path == wire.LeasesPath:
		serveFile(w, r, bytes.NewReader(s.cfg.Net.LeaseFile()))
	case r.URL.Path == wire.RevokedPath && s.cfg.Revoked != nil:
		serveFile(w, r, bytes.NewReader(s.cfg.Revoked()))
	default:
		w.WriteHeader(http.StatusNotFound)
	}
}

func serveFile(w http.ResponseWriter, r *http.Request, file io.ReadSeeker) {
	w.Header().Set("Content-Type", "application/octet-stream")
	http.ServeContent(chunkCopier{w, r.Context().Value(connKey{}).(*conn)}, r, "", time.Time{}, file)
}

// A chunkCopier reads each chunk of a file only when its turn has come, so a reader that waits holds none.
type chunkCopier struct {
	http.ResponseWriter
	conn *conn
}

var chunks = sync.Pool{New: func() any { return new([chunkSize]byte) }}

func (w chunkCopier) ReadFrom(file io.Reader) (copied int64, err error) {
	length, _ := strconv.ParseInt(w.Header().Get("Content-Length"), 10, 64)
	for copied < length && err == nil {
		size := int(min(length-copied, chunkSize))
		if err = w.conn.awaitChunkTurn(size); err == nil {
			err = w.copyChunk(file, size)
		}
		if err == nil {
			copied += int64(size)
		}
	}
	return copied, err
}

func (w chunkCopier) copyChunk(file io.Reader, size int) error {
	chunk := chunks.Get().(*[chunkSize]byte)
	defer chunks.Put(chunk)
	if _, err := io.ReadFull(file, chunk[:size]); err != nil {
		return err
	}
	if _, err := w.Write(chunk[:size]); err != nil {
		return err
	}
	return http.NewResponseController(w.ResponseWriter).Flush()
}

// A packedEdition is an edition's file.
type packedEdition struct {
	edition *netconf.Edition
	file    []byte
	err     error
}

// newestEdition packs each edition once.
func (s *Server) newestEdition() packedEdition {
	s.packing.Lock()
	defer s.packing.Unlock()
	if e := s.cfg.Net.Newest(); e != s.packed.edition {
		s.packed.edition = e
		s.packed.file, s.packed.err = wire.PackEdition(s.cfg.Net.Text())
	}
	return s.packed
}

func (s *Server) serveEdition(w http.ResponseWriter, r *http.Request) {
	newest := s.newestEdition()
	w.Header().Set(wire.EditionHeader, strconv.Itoa(newest.edition.Edition))
	switch {
	case newest.err != nil:
		w.WriteHeader(http.StatusInternalServerError)
	case newest.edition.Edition == 1 && len(newest.edition.Earlier) == 0:
		w.WriteHeader(http.StatusNoContent)
	default:
		serveFile(w, r, bytes.NewReader(newest.file))
	}
}
