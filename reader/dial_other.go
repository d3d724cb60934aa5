//go:build !js

package reader

import (
	"github.com/harborline/deaddrop/client"
	"github.com/harborline/deaddrop/internal/device/quiet"
)

// usualDial returns nil, which stands for the system's TCP and UDP.
func usualDial(*client.Network) quiet.DialFunc { return nil }
