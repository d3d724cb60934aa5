// Package conformance compares the project's parser of network configurations with the
// audit's, which was written from docs/protocol.md alone.
//
// The audit is a separate module that imports nothing of this one, so the tests run it as
// a program. Its own tests hold it to the test vectors and try it against a running network.
package conformance
