//go:build race

package privacy

func init() { racing = true }
