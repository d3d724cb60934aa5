// Package e2e holds tests that run a whole network of real processes, and break
// it at chosen moments of a round.
package e2e
