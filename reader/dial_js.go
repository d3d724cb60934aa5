package reader

import (
	"github.com/harborline/deaddrop/client"
	"github.com/harborline/deaddrop/client/websocket"
	"github.com/harborline/deaddrop/internal/device/quiet"
)

// usualDial uses WebSockets, because a browser has no sockets.
func usualDial(n *client.Network) quiet.DialFunc { return (&websocket.Dialer{Network: n}).DialContext }
