package wire

import (
	"hash/crc32"
	"math"
)

// TopRank is above that of any lock. An owner that claims to hold it waits for none.
const TopRank = math.MaxUint64

var keyTable = crc32.MakeTable(crc32.Castagnoli)

// KeyHash is the same in every process.
func KeyHash(key []byte) uint32 { return crc32.Checksum(key, keyTable) }

// Rank orders locks from cold to hot. It is never zero.
func Rank(key []byte, heat uint32) uint64 { return uint64(heat)<<32 | uint64(KeyHash(key)) | 1 }
