//go:build !linux

package mvcc

func preferHugePages([]byte) {}
