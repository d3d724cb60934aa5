// Package adversary holds tests that play two corrupt positions and the network
// against the real replicas and workers of the third, for each choice of it.
//
// The attacks use only the corrupt positions' keys, and the power to kill nodes
// and hold back their traffic. To judge an attack the tests also look inside the
// honest position, under its own certificates; those calls go through insider.
// journal/attacks.md shows that each test fails when its defence is taken out.
package adversary
