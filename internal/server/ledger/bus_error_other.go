//go:build !linux || !(amd64 || arm64)

package ledger

// explainBusErrors leaves SIGBUS to Go on this system; see bus_error_linux.go.
func explainBusErrors() error { return nil }
