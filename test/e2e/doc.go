// Package e2e runs a whole network of real processes, and injects faults at chosen
// moments of a round.
package e2e
