//go:build !linux

package load

func useHugePages([]client) {}
