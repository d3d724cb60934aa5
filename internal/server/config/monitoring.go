package config

import (
	"cmp"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/netip"
)

func (f File) checkMonitoring() error {
	if _, _, err := net.SplitHostPort(f.Metrics); err != nil && f.Metrics != "" {
		return fmt.Errorf("metrics: %q is not host:port", f.Metrics)
	}
	if at, _ := netip.ParseAddrPort(f.Profile); !at.Addr().IsLoopback() && f.Profile != "" {
		return fmt.Errorf("profile: %q is not a loopback address, such as 127.0.0.1:6060; profiles can show round secrets", f.Profile)
	}
	_, err := f.Logger(io.Discard)
	return err
}

// Logger writes to w at the file's level and in its format.
func (f File) Logger(w io.Writer) (*slog.Logger, error) {
	var level slog.Level
	if level.UnmarshalText([]byte(cmp.Or(f.LogLevel, "info"))) != nil {
		return nil, fmt.Errorf("log_level: %q is not debug, info, warn or error", f.LogLevel)
	}
	switch options := (&slog.HandlerOptions{Level: level}); f.LogFormat {
	case "", "text":
		return slog.New(slog.NewTextHandler(w, options)), nil
	case "json":
		return slog.New(slog.NewJSONHandler(w, options)), nil
	}
	return nil, fmt.Errorf("log_format: %q is not text or json", f.LogFormat)
}
