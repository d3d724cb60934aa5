package netconf

// This file has the part of an edition that says where browsers reach its gateways and table servers.

import (
	"cmp"
	"errors"
	"fmt"
	"net/netip"
	"regexp"
	"slices"
	"strings"
)

// The submatches are the host and the port.
var webSocketForm = regexp.MustCompile(`^wss://([^/:\[\]]+|\[[^/\]]+\])(?::([0-9]+))?(?:/[A-Za-z0-9._~/-]{0,63})?$`)

// SplitWebSocket checks a node's WebSocket address, and returns the host:port that a client dials for it.
func SplitWebSocket(url string) (hostPort string, err error) {
	parts := webSocketForm.FindStringSubmatch(url)
	if parts != nil {
		hostPort = parts[1] + ":" + cmp.Or(parts[2], "443")
	}
	if CheckAddress(hostPort) != nil {
		return "", fmt.Errorf("websocket %+.80q is not wss://host, with perhaps a port and a short plain path", url)
	}
	return hostPort, nil
}

// webHost returns the host of a valid WebSocket address, in the same spelling for all that are equal.
func webHost(url string) string {
	host := strings.Trim(webSocketForm.FindStringSubmatch(url)[1], "[]")
	if ip, err := netip.ParseAddr(host); err == nil {
		return ip.Unmap().String()
	}
	return strings.TrimSuffix(strings.ToLower(host), ".")
}

// forClients lists the nodes to which clients connect.
func (p Position) forClients() []Node { return slices.Concat(p.Gateways, p.Tables) }

func hasWebSocket(n Node) bool { return n.WebSocket != "" }

func (p Position) listsWebSockets() bool {
	return slices.ContainsFunc(p.Gateways, hasWebSocket) || slices.ContainsFunc(p.Tables, hasWebSocket)
}

// HasWebSockets reports whether browsers can reach the edition's gateways and table servers.
func (d *Configuration) HasWebSockets() bool {
	return slices.ContainsFunc(d.Positions, Position.listsWebSockets)
}

// WebSocketAt returns the WebSocket address of the gateway or table server that is listed at a host:port, now or later.
func (n *Network) WebSocketAt(address string) (url string, listed bool) {
	for _, e := range slices.Backward(n.present()) {
		for _, p := range e.Positions {
			for _, node := range p.forClients() {
				if node.Address == address && hasWebSocket(node) {
					return node.WebSocket, true
				}
			}
		}
	}
	return "", false
}

func (p Position) checkWebSockets() error {
	if slices.ContainsFunc(p.Replicas, hasWebSocket) || slices.ContainsFunc(p.Workers, hasWebSocket) {
		return errors.New("only gateways and table servers have a websocket")
	}

	listed := map[string]bool{}
	for _, node := range p.forClients() {
		if !hasWebSocket(node) {
			continue
		}
		if _, err := SplitWebSocket(node.WebSocket); err != nil {
			return err
		}
		if listed[node.WebSocket] {
			return fmt.Errorf("websocket %s is listed twice; each node needs a host, port or path of its own", node.WebSocket)
		}
		listed[node.WebSocket] = true
	}
	return nil
}

// checkWebSockets needs each position to have passed its own check.
func (d Configuration) checkWebSockets() error {
	if !d.HasWebSockets() {
		return nil
	}

	owners := map[string]int{} // by host
	for i, p := range d.Positions {
		for _, node := range p.forClients() {
			switch {
			case !hasWebSocket(node) && node.Serves():
				// A browser would fail at some nodes, and could make no read if those were a position's.
				return fmt.Errorf("position %d: %s has no websocket; either every serving gateway and table server has one, or none", i+1, node.Address)
			case !hasWebSocket(node):
				continue
			}

			host := webHost(node.WebSocket)
			if owner, taken := owners[host]; taken && owner != i {
				return fmt.Errorf("positions %d and %d both have a websocket at %s, which would see their clients together; each needs web hosts of its own", owner+1, i+1, host)
			}
			owners[host] = i
		}
	}
	return nil
}
