//go:build !linux

package workload

func dropFromPageCache(string) {}
