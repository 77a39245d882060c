package buffer

import (
	"bytes"
	"math"
	"sync/atomic"

	"github.com/tallowmere/waybill/internal/storage/lsm/entry"
)

// inner is what only an inner node has. Near the root, keys have little in common as a whole but much with their
// neighbours, so abbreviations tie. Knowing where each differs from the one before, a search reads only one of them.
type inner struct {
	// Key i differs from key i-1 first at differsAt[i], where it has differing[i].
	differsAt [fanout]uint16
	differing [fanout]byte
	// Entry i is the first under child i+1.
	children [fanout + 1]atomic.Pointer[node]
}

// nowhere is where equal keys differ.
const nowhere = math.MaxUint16

// noteDifference compares an inner node's key i with the one before, if it has both.
func (b *Buffer) noteDifference(n *node, i int) {
	if i == 0 || i >= int(n.n) {
		return
	}
	key := b.entry(n.entries[i]).Key()
	if at := entry.Shared(b.entry(n.entries[i-1]).Key(), key); at == len(key) {
		n.differsAt[i] = nowhere
	} else {
		n.differsAt[i], n.differing[i] = uint16(at), key[at]
	}
}

// narrow returns those of an inner node's entries in [low, high) that have key or, if none has, where it would be.
// It walks the keys as a Patricia trie, to the one that shares most with key, and compares only that.
func (b *Buffer) narrow(n *node, low, high int, key []byte) (from, to int) {
	nearest, passed := low, nowhere
	for i := low + 1; i < high; i++ {
		// Keys that differ later than one that was passed lie under that one's branch.
		if at := int(n.differsAt[i]); at <= passed && at < len(key) && key[at] >= n.differing[i] {
			nearest, passed = i, nowhere
		} else {
			passed = min(passed, at)
		}
	}
	other := b.entry(n.entries[nearest]).Key()
	shared, order := entry.Shared(key, other), bytes.Compare(key, other)
	from, to = nearest, nearest+1
	if order < 0 {
		for from > low && int(n.differsAt[from]) > shared {
			from--
		}
		return from, from
	}
	for to < high && int(n.differsAt[to]) > shared && (order > 0 || n.differsAt[to] == nowhere) {
		to++
	}
	if order > 0 {
		return to, to
	}
	return from, to
}
