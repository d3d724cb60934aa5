//go:build race

package bubble

// Racing reports whether the race detector is on.
const Racing = true
