//go:build race

package stats

func init() { racing = true }
