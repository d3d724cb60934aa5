// Package conformance shows that docs/protocol.md is enough to write a client.
//
// Its tests hold a second client, written from that page alone, that imports
// nothing of this project and runs against the real command. If a change breaks
// it, mend the page first and then this client from the page, never from the code.
//
// It covers the bytes on the wire. It keeps no state and does not fail over, so
// it does not meet the page's rules for privacy: do not talk through it.
package conformance
