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
	// Each such difference is a fork of a Patricia trie. trunk is the first, and forks[i] are those that follow it among the keys
	// before i, and among the rest. Zero stands for none.
	trunk uint8
	forks [fanout][2]uint8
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

// branch links the forks among the keys in [low, high), and returns the first: where they differ earliest, and of several
// such the one nearest the middle.
func (n *inner) branch(low, high int) uint8 {
	if high-low < 2 {
		return 0
	}
	best := uint32(math.MaxUint32)
	for i := low + 1; i < high; i++ {
		offCentre := max(2*i-low-high, low+high-2*i)
		best = min(best, uint32(n.differsAt[i])<<16|uint32(offCentre<<8|i))
	}
	fork := uint8(best)
	n.forks[fork] = [2]uint8{n.branch(low, int(fork)), n.branch(int(fork), high)}
	return fork
}

// narrow returns those of an inner node's entries that have key or, if none has, where it would be.
// It walks the trie to the one that shares most with key, and compares only that.
func (b *Buffer) narrow(n *node, key []byte) (from, to int) {
	nearest := 0
	for i := n.trunk; i != 0; {
		if at := int(n.differsAt[i]); at < len(key) && key[at] >= n.differing[i] {
			nearest, i = int(i), n.forks[i][1]
		} else {
			i = n.forks[i][0]
		}
	}
	other := b.entry(n.entries[nearest]).Key()
	shared, order := entry.Shared(key, other), bytes.Compare(key, other)
	from, to = nearest, nearest+1
	if order < 0 {
		for from > 0 && int(n.differsAt[from]) > shared {
			from--
		}
		return from, from
	}
	for to < int(n.n) && int(n.differsAt[to]) > shared && (order > 0 || n.differsAt[to] == nowhere) {
		to++
	}
	if order > 0 {
		return to, to
	}
	return from, to
}
