package web

import (
	"fmt"
	"io"
	"log"
	"net"
	"net/http"
	"time"

	"github.com/harborline/deaddrop/internal/host/connlimit"
)

const workingMetric = "deaddrop_desk_working"

// Any user of the machine can call the health address, so it gets few connections and little processor time.
const (
	monitorSlots    = 16
	monitorInterval = 100 * time.Millisecond
)

// IsLoopback reports whether an address is one at which a Server may listen.
func IsLoopback(address string) bool {
	_, err := loopback(address)
	return err == nil
}

// Monitor serves the health address on loopback until the server stops, and returns where it listens.
// It needs no secret, so it says only whether the messenger is doing its job: no count, state or warning.
// It has a port of its own, which journalists' tunnels do not reach.
func (s *Server) Monitor(address string) (net.Addr, error) {
	at, err := loopback(address)
	if err != nil {
		return nil, err
	}
	listener, err := net.Listen("tcp", at.String())
	if err != nil {
		return nil, err
	}
	return s.MonitorOn(listener)
}

// MonitorOn is Monitor for a port that is open already. It must be on loopback too.
func (s *Server) MonitorOn(listener net.Listener) (net.Addr, error) {
	if _, err := loopback(listener.Addr().String()); err != nil {
		listener.Close()
		return nil, err
	}

	server := &http.Server{
		Handler:        connlimit.Paced(monitor(s.working), monitorInterval),
		ReadTimeout:    time.Minute,
		WriteTimeout:   time.Minute,
		MaxHeaderBytes: 8 << 10,
		ErrorLog:       log.New(io.Discard, "", 0),
	}
	go connlimit.ServeHTTP(server, listener, monitorSlots) // if it fails, the monitor reports a desk that is down
	go func() {
		<-s.ctx.Done()
		server.Close()
	}()
	return listener.Addr(), nil
}

func (s *Server) working() bool {
	open := s.open.Load()
	return open != nil && open.m.Health().Working
}

func monitor(working func() bool) http.Handler {
	mux := http.NewServeMux()
	mux.HandleFunc("GET /healthz", func(w http.ResponseWriter, _ *http.Request) {
		if !working() {
			http.Error(w, "not working", http.StatusServiceUnavailable)
			return
		}
		fmt.Fprintln(w, "working")
	})
	mux.HandleFunc("GET /metrics", func(w http.ResponseWriter, _ *http.Request) {
		value := 0
		if working() {
			value = 1
		}
		w.Header().Set("Content-Type", "text/plain; version=0.0.4")
		fmt.Fprintln(w, "# TYPE", workingMetric, "gauge")
		fmt.Fprintln(w, workingMetric, value)
	})

	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		// A web site could otherwise watch the desk through a browser on this machine.
		if crossOrigin(r) || !IsLoopback(r.Host) {
			http.NotFound(w, r)
			return
		}
		mux.ServeHTTP(w, r)
	})
}
