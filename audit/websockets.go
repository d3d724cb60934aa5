package main

import (
	"cmp"
	"net"
	"regexp"
	"slices"
	"strings"
)

var webSocketForm = regexp.MustCompile(`^wss://(\[[^/]*\]|[^:/]*)(:\d+)?(/[\w.~/-]{0,63})?$`)

// webSocketsAreSound has the rules of docs/protocol.md for the key websocket.
func (d *description) webSocketsAreSound() bool {
	listed := map[string]bool{}
	positions := map[string]int{} // by host, from 1
	lacking := false
	for i, p := range d.Position {
		if slices.ContainsFunc(slices.Concat(p.Replica, p.Worker), func(n place) bool { return n.WebSocket != "" }) {
			return false
		}
		for _, n := range slices.Concat(p.Gateway, p.Table) {
			if n.WebSocket == "" {
				lacking = lacking || serving([]place{n}) > 0
				continue
			}
			parts := webSocketForm.FindStringSubmatch(n.WebSocket)
			if parts == nil || !hostPort(parts[1]+cmp.Or(parts[2], ":443")) || listed[n.WebSocket] {
				return false
			}
			listed[n.WebSocket] = true

			host := strings.TrimSuffix(strings.ToLower(parts[1]), ".")
			if ip := net.ParseIP(strings.Trim(host, "[]")); ip != nil {
				host = ip.String()
			}
			if cmp.Or(positions[host], i+1) != i+1 {
				return false
			}
			positions[host] = i + 1
		}
	}
	return len(listed) == 0 || !lacking
}
