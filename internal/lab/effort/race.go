//go:build race

package effort

// Racing reports whether the race detector is on, which makes code about ten times slower.
const Racing = true
