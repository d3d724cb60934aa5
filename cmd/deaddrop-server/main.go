// Deaddrop-server runs a node, and has the tools with which operators manage a position.
package main

import "github.com/harborline/deaddrop/internal/ops/servercmd"

func main() { servercmd.Main() }
