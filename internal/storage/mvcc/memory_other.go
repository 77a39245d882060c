//go:build !linux

package mvcc

func preferHugePages([]byte) {}

func populate([]byte) {}
