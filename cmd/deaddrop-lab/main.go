//go:build unix

// Deaddrop-lab runs whole networks for trying and measuring. It is never released.
package main

import "github.com/harborline/deaddrop/internal/lab/labcmd"

func main() { labcmd.Main() }
