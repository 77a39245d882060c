//go:build !linux

package table

import "time"

func readCached(uintptr, []byte, int64) bool { return false }

func isCached(uintptr, int64, int64) bool { return false }

func startRead(uintptr, int64, int64) bool { return false }

func uncache(uintptr, int64, int64) {}

func holdThread(d time.Duration) { time.Sleep(d) }
