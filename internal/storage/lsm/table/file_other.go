//go:build !linux

package table

func readCached(uintptr, []byte, int64) bool { return false }

func isCached(uintptr, int64, int64) bool { return false }

func startRead(uintptr, int64, int64) bool { return false }

func uncache(uintptr, int64, int64) {}
