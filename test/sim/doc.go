// Package sim runs the real replica, worker, gateway and courier code through
// seeded schedules of faults, over a fake clock, network, disk and ledger, and
// checks the promises on everything that is emitted, written or told.
//
//	go test ./test/sim -schedules 10000          # new seeds
//	go test ./test/sim -schedules 20 -seed 1234 -same
//
// TestEditionSchedules runs half as many again with a change of edition, of which
// one node hears late. The test tells the nodes; they do not tell each other.
//
// A seed fixes the network's shape and the faults. It does not fix the order in
// which goroutines run within one instant, nor the secrets, so a rare failure
// may need -same to show again.
//
// Not simulated: etcd, whose restarts package ledger tests on real members; TLS;
// and processor time, so a slow machine is one whose answers and writes are late.
package sim
