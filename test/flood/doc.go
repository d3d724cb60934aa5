// Package flood attacks every listener and every dialler below the application's
// protocol: with expensive certificates and hellos, with TLS messages after the
// handshake, and with many connections. The servers are real processes. It has tests
// only, and they check from outside what package connlimit promises.
package flood
