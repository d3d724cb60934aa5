//go:build !linux

package messenger

func systemUptime() uptime { return uptime{} }
