//go:build !amd64 || purego

package xorscan

func scanners() []scanner { return []scanner{plain} }
