//go:build !linux

package clock

// Uptime is unknown on this system.
func (System) Uptime() Uptime { return Uptime{} }
