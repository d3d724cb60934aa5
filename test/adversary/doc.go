// Package adversary plays two corrupt positions and the network against the real
// replicas and workers of the third, with each position as the honest one.
//
// The attacks use only the corrupt positions' keys, and the power to kill nodes and
// delay their traffic. To check the result of an attack, the tests also look inside
// the honest position with its own certificates. Those calls go through the insider
// method. journal/attacks.md shows that each test fails when its defence is removed.
package adversary
