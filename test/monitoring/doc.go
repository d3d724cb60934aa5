// Package monitoring holds tests only. They look at real nodes as an operator does, with
// deaddrop-server status and a real Prometheus, and hold all that the nodes show against a
// list of what is public.
package monitoring
