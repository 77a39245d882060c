// Package keys lays out the cluster's key space. The first byte of every key is a tag that keeps
// users' keys apart from the system's. No range crosses a tag.
package keys

import (
	"crypto/sha256"
	"encoding/binary"
	"slices"

	"github.com/tallowmere/waybill/internal/base/span"
)

const (
	vacantTag = iota + 1
	systemTag
	txnTag
	userTag
)

// The four parts of the key space. A new cluster has one range for each, numbered in this order.
var (
	// Vacant is where the first release kept the ranges' descriptors. Its upper end is [Entries].
	Vacant = span.Prefix([]byte{vacantTag})
	// Systems holds the cluster's own tables, such as members and jobs.
	Systems = span.Prefix([]byte{systemTag})
	// Txns holds the outcomes of transactions that callers named themselves, one row each.
	Txns = span.Prefix([]byte{txnTag})
	// Users holds users' keys.
	Users = span.Prefix([]byte{userTag})
)

// BackedUp is what a backup of everything holds: users' keys, and the outcomes under callers' own IDs.
var BackedUp = span.Span{Start: Txns.Start, End: Users.End}

// All is the whole key space.
var All = span.Span{Start: Vacant.Start, End: Users.End}

// The counters of range IDs and of node numbers, each a decimal number.
var (
	RangeCounter = System("counter", []byte("range"))
	NodeCounter  = System("node_counter", []byte("last"))
)

// FirstFreeRangeID is the lowest ID that a split may use.
const FirstFreeRangeID = 5

// User returns the tagged form of a user's key.
func User(key []byte) []byte { return AppendUser(make([]byte, 0, len(key)+1), key) }

// AppendUser appends what User returns.
func AppendUser(dst, key []byte) []byte { return append(append(dst, userTag), key...) }

// UserSpan returns the tagged form of a user's span, in which an empty end is unbounded.
func UserSpan(from, to []byte) span.Span {
	if len(to) == 0 {
		return span.Span{Start: User(from), End: Users.End}
	}
	return span.Span{Start: User(from), End: User(to)}
}

// IsUser is Users.Contains, for loops over many keys.
func IsUser(key []byte) bool { return len(key) > 0 && key[0] == userTag }

// IsTxn is the same for Txns.
func IsTxn(key []byte) bool { return len(key) > 0 && key[0] == txnTag }

// Bare returns a key or a span's bound as users see it. Both ends of Users come out empty, and an entry comes out [Veiled].
func Bare(key []byte) []byte {
	if key[0] == vacantTag {
		key = Veiled(key)
	}
	return key[1:]
}

// System returns the key of a row in one of the cluster's own tables.
func System(table string, row []byte) []byte {
	return slices.Clip(append(append(append([]byte{systemTag}, table...), '/'), row...))
}

// Table returns the span of one of the cluster's own tables.
func Table(table string) span.Span { return span.Prefix(System(table, nil)) }

// Txn returns the anchor for a caller's own transaction ID. Hashing spreads them over ranges.
func Txn(name string) []byte {
	sum := sha256.Sum256([]byte(name))
	return append([]byte{txnTag}, sum[:]...)
}

// TxnPlaces is how many equal parts of the own IDs [TxnAt] and [TxnPlace] tell apart.
const TxnPlaces = 1 << 16

// TxnAt returns the first key of such a part.
func TxnAt(place int) []byte { return binary.BigEndian.AppendUint16([]byte{txnTag}, uint16(place)) }

// TxnPlace returns the part that has a key of Txns, or TxnPlaces for its end.
func TxnPlace(key []byte) int {
	if !IsTxn(key) {
		return TxnPlaces
	}
	var first [2]byte
	copy(first[:], key[1:])
	return int(binary.BigEndian.Uint16(first[:]))
}

// IDSpaceBytes is the length of what sets one caller's own IDs apart from all others'.
const IDSpaceBytes = 12

// IDSpace returns the space of the callers that have this name and some prefixes.
func IDSpace(name []byte) []byte {
	sum := sha256.Sum256(name)
	return sum[:IDSpaceBytes]
}

// Stem returns what an own ID's anchors have in common, in all spaces. Any other key is its own stem.
func Stem(key []byte) []byte {
	if n := 1 + sha256.Size - IDSpaceBytes; IsTxn(key) && len(key) > n {
		return key[:n:n]
	}
	return key
}

// InIDSpace moves such an anchor into a caller's space, unless that is empty.
func InIDSpace(anchor, space []byte) { copy(anchor[len(anchor)-len(space):], space) }
