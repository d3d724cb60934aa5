// Package privacy tests the privacy claims, which no delivery test covers, from the
// point of view of an adversary. The tests hold the keys of two positions and run the
// third. The two tests that must look inside the honest position say so.
//
// Every statistical check counts an event and applies the Chernoff bound, which is not
// an approximation. One check raises a false alarm with probability under 1e-15. A run
// makes fewer than a million checks, so it fails by chance with probability under
// 1e-9. The seeds are fixed as well. The test on real processes uses no statistics,
// because it predicts each length exactly.
//
// journal/statistics.md shows each test failing when its defence is removed.
package privacy
