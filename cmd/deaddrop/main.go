// Deaddrop is the messenger that sources and desks install. It links no server code.
package main

import "github.com/harborline/deaddrop/internal/app/appcmd"

func main() { appcmd.Main() }
