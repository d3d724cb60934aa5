// Package conformance shows that docs/protocol.md is enough to write a client.
//
// Its tests contain a second client, written from that page alone, which imports
// nothing from this project and runs against the real programs. If a change breaks it,
// first fix the page, and then fix this client from the page, never from the code.
//
// The client covers the bytes on the wire, over TLS and in datagrams. It stores nothing,
// and neither retransmits nor fails over, so it does not meet the page's rules for
// privacy. Do not use it to talk.
package conformance
