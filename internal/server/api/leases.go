package api

import "github.com/harborline/deaddrop/internal/protocol/netconf"

// Leases is served by replicas. It is a file for netconf.Network.ParseLeases.
var Leases = define[None]("/leases", 0, netconf.MaxLeaseFile, Caller{netconf.Replica, First}, gateways)
