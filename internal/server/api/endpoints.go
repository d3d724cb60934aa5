// Package api defines the endpoints between servers.
package api

// A TimeAnswer is a replica's answer at /time.
type TimeAnswer struct {
	UnixNano int64 // the replica's own clock
	Healthy  bool  // its ledger is in contact with a majority
}
