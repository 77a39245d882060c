//go:build race

package coordinate_test

func init() { racing = true }
