package api

// Load is served by position 1's replicas. Its body is one byte: the share of its clients that a gateway can carry, as in wire.Answer.
var Load = define[None]("/load", 1, 0, gateways)

// LoadPeriods is for how long a gateway's Load counts, and a replica's PollAnswer.Shed.
const LoadPeriods = 3
