// Package monitoring tests what an operator sees of real nodes, through the status
// command and a real Prometheus. It also compares everything that the nodes expose
// with a list of what is safe to make public.
package monitoring
