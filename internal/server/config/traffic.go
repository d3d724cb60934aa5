package config

import "sync/atomic"

// Traffic counts what a node has exchanged with other servers since it started. Package rpc keeps it.
type Traffic struct {
	// WANBytes is the bytes, in both directions, on connections that it dialled to other positions.
	WANBytes atomic.Int64
	// Calls and Handshakes are those that it received, so a gateway's are counted by its peers. Operators'
	// are left out. Handshakes counts completed ones, and includes those of the ledger.
	Calls, Handshakes atomic.Int64
}
