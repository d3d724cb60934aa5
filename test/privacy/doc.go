// Package privacy holds tests only: the privacy claims that no delivery test
// touches, checked from what an adversary would see. The tests hold the keys of
// two positions, and run the third; the two that must look inside it say so.
//
// Every statistical check counts an event and applies the Chernoff bound, which
// is not an approximation. One check raises a false alarm with probability under
// 1e-15, and a run makes fewer than a million, so the package does with
// probability under 1e-9. The seeds are fixed as well. The test on real
// processes has no statistics: it predicts each length exactly.
//
// journal/statistics.md shows each test failing with its defence taken out.
package privacy
