//go:build !amd64 || purego

package xorscan

func kernels() []kernel { return []kernel{addPlain} }
