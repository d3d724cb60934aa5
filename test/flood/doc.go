// Package flood attacks every listener and every dialler below the application
// protocol: with expensive certificates and hellos, with TLS messages after the
// handshake, and with many connections. The servers are real processes. The tests
// check from outside what package connlimit promises.
package flood
