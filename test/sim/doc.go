// Package sim is a deterministic simulation test. It runs the real replica, worker,
// gateway and client session code through seeded schedules of faults, over a fake
// clock, network, disk and ledger. It checks the system's promises on everything that
// a node sends or writes, and everything that a client is told.
//
//	go test ./test/sim -tags full         # every seed in testdata/seeds.txt
//	go test ./test/sim -schedules 1000    # new seeds; .ci/explore does this on every core
//	go test ./test/sim -run TestSchedules -schedules 20 -seed 1234 -same -artifacts
//	go test ./test/sim -run TestSearch -search 1000 -v -timeout 0    # a mixture of every kind, with a summary
//
// TestEditionSchedules runs half as many schedules with a change of edition, which one
// node learns late. The test delivers the edition, so configuration sync between nodes
// is not simulated.
//
// TestZoneSchedules runs a third as many, in which each fault strikes a whole zone.
//
// TestDamagedDiskSchedules runs a fifth as many, in which machines come back with damaged files.
//
// Two in three clients use datagrams, which are lost, duplicated, reordered and replayed,
// also from other addresses. The rest use streams. TestFloodSchedules runs a third as many
// schedules with a flood of twice the capacity, and TestLargeFloodSchedules as many with
// five times. TestNobodyIsRefusedWithoutAFlood runs a twentieth as many of each of its scenarios.
//
// A seed fixes the network's shape and the faults, and seeds the randomness of the nodes and
// the clients. It does not fix the order of maps, of select or of goroutines within one instant,
// nor what is drawn from math/rand and maphash, so a rare failure may need -same to appear again.
// With -artifacts, a failure's trace is kept in a file.
//
// Two things are not simulated: etcd, which package ledger tests with real members, and TLS.
// Processor time and bandwidth are free, unless a schedule has a budget (machine_test.go). Without
// one, a slow machine is one whose answers and writes are delayed.
package sim
