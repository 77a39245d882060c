//go:build !amd64

package fingerprint

const hasLanes = false

func hashLanes(*[8][lanes]uint32, []byte) { panic("this processor hashes one row at a time") }
