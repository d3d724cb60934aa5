//go:build cluster && unix

package commands

import "testing"

// TestNetworkScripts runs the scripts that start a network.
func TestNetworkScripts(t *testing.T) { runScripts(t, "testdata/cluster") }

// TestThreeOperators follows docs/operating.md in three separate folders.
func TestThreeOperators(t *testing.T) { runParties(t, threeOperators) }
