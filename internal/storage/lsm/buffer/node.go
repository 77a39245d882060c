package buffer

import (
	"bytes"
	"math"
	"sync"

	"github.com/tallowmere/waybill/internal/base/prefetch"
	"github.com/tallowmere/waybill/internal/storage/lsm/entry"
)

// fanout fills one of the allocator's size classes.
const fanout = 72

// node is a leaf, which changes under its lock, or an inner node, of which only the pointers to children change.
// A node that splits is replaced and left as it was, so a reader that is in it misses only later entries.
type node struct {
	// inner is nil in a leaf.
	*inner
	mu sync.Mutex
	n  int32
	// shared is the length of the prefix that all keys which can reach this node have in common.
	shared int32
	// abbreviations are of the keys without that prefix. The unused ones are the highest number.
	abbreviations [fanout]uint64
	entries       [fanout]Position
}

func newNode() *node {
	n := &node{}
	for i := range n.abbreviations {
		n.abbreviations[i] = math.MaxUint64
	}
	return n
}

// step is an inner node and the child that was taken from it.
type step struct {
	node  *node
	child int
}

// rank counts a node's entries that sort before the key and timestamp.
func (b *Buffer) rank(n *node, key []byte, ts uint64) int {
	x := entry.Abbreviate(key[n.shared:])
	low := entry.Rank(n.abbreviations[:], x)
	high := low
	if n.inner != nil && low+1 < int(n.n) && n.abbreviations[low+1] == x {
		low, high = b.narrow(n, key)
	} else {
		for high < int(n.n) && n.abbreviations[high] == x {
			high++
		}
	}
	// The first is tried first, since a key's new version goes before all its others.
	for middle := low; low < high; middle = (low + high) / 2 {
		if b.entry(n.entries[middle]).Before(key, ts) {
			low = middle + 1
		} else {
			high = middle
		}
	}
	return low
}

// descend returns the leaf in which a key and timestamp belong, and appends the way there to path.
func (b *Buffer) descend(path []step, key []byte, ts uint64) (*node, []step) {
	n := b.root.Load()
	for n.inner != nil {
		child := b.rank(n, key, ts)
		path = append(path, step{n, child})
		n = n.children[child].Load()
	}
	return n, path
}

// groupEntries is about how many cache misses a processor can wait for at once.
const groupEntries = 16

// insert adds up to groupEntries stored entries to the tree and the filter.
func (b *Buffer) insert(group []Position) {
	var hashes [groupEntries]uint64
	for i, at := range group {
		hashes[i] = entry.Hash(b.entry(at).Key())
		b.PrefetchFilter(hashes[i])
	}
	var leaves [groupEntries]*node
	b.findLeaves(group, leaves[:len(group)])
	for i, at := range group {
		e, leaf := b.entry(at), leaves[i]
		key, ts := e.Key(), e.Timestamp()
		if leaf.n == fanout { // an earlier one of the group made it split
			b.findLeaves(group[i:], leaves[i:len(group)])
			leaf = leaves[i]
		}
		if word, bits := b.filterBits(hashes[i]); word.Load()&bits != bits {
			word.Or(bits)
		}
		place := b.rank(leaf, key, ts)
		leaf.mu.Lock()
		leaf.put(place, key, at)
		leaf.mu.Unlock()
		if leaf.n == fanout {
			_, b.path = b.descend(b.path[:0], key, ts)
			b.split(leaf, b.path)
		}
	}
}

// findLeaves takes entries down the tree together, so that at each level their nodes are fetched from memory at the
// same time. If they are in order, as an import's are, the first and the last show the way for as long as they agree.
func (b *Buffer) findLeaves(group []Position, nodes []*node) {
	child := func(n *node, at Position) *node {
		e := b.entry(at)
		return n.children[b.rank(n, e.Key(), e.Timestamp())].Load()
	}
	common := b.root.Load()
	for ordered := b.ordered(group); ordered && common.inner != nil; {
		first := child(common, group[0])
		if ordered = first == child(common, group[len(group)-1]); ordered {
			common = first
		}
	}
	for i := range nodes {
		nodes[i] = common
	}
	for nodes[0].inner != nil {
		for i, at := range group {
			nodes[i] = child(nodes[i], at)
			prefetch.Shared(nodes[i])
		}
	}
	if common.inner != nil {
		b.prefetchTies(group, nodes)
	}
}

// prefetchTies fetches the entry that each of a group will be compared with first, if its abbreviation is not enough.
func (b *Buffer) prefetchTies(group []Position, leaves []*node) {
	for i, n := range leaves {
		x := entry.Abbreviate(b.entry(group[i]).Key()[n.shared:])
		if place := entry.Rank(n.abbreviations[:], x); place < int(n.n) && n.abbreviations[place] == x {
			b.prefetchKey(n.entries[place])
		}
	}
}

// prefetchKey asks for as much of an entry as a usual key and its timestamp take.
func (b *Buffer) prefetchKey(at Position) {
	const usualBytes = 56
	e := b.entry(at)
	prefetch.Slice(e[:min(len(e), usualBytes)])
}

// ordered reports whether there are several entries, with rising keys.
func (b *Buffer) ordered(group []Position) bool {
	const fewest = 4
	for i := 1; i < len(group); i++ {
		if bytes.Compare(b.entry(group[i-1]).Key(), b.entry(group[i]).Key()) >= 0 {
			return false
		}
	}
	return len(group) >= fewest
}

func (n *node) put(i int, key []byte, at Position) {
	copy(n.abbreviations[i+1:], n.abbreviations[i:n.n])
	copy(n.entries[i+1:], n.entries[i:n.n])
	n.abbreviations[i], n.entries[i] = entry.Abbreviate(key[n.shared:]), at
	n.n++
}

// split replaces the full node at the end of path with its halves.
func (b *Buffer) split(full *node, path []step) {
	const middle = fanout / 2
	separator := full.entries[middle]
	key := b.entry(separator).Key()
	low, high := b.bounds(path)
	rightStart := middle
	if full.inner != nil {
		rightStart++
	}
	left, right := b.part(full, 0, middle, entry.Shared(low, key)), b.part(full, rightStart, fanout, entry.Shared(key, high))

	var parent *node
	var child int
	if len(path) == 0 {
		parent = newNode()
		parent.inner = new(inner)
	} else {
		last := path[len(path)-1]
		parent, child, path = b.part(last.node, 0, int(last.node.n), int(last.node.shared)), last.child, path[:len(path)-1]
	}
	copy(parent.children[child+1:], parent.children[child:]) // No reader has it yet.
	copy(parent.differsAt[child+1:], parent.differsAt[child:])
	copy(parent.differing[child+1:], parent.differing[child:])
	parent.put(child, key, separator)
	b.noteDifference(parent, child)
	b.noteDifference(parent, child+1)
	for _, n := range [...]*node{left, right, parent} {
		if n.inner != nil {
			n.trunk = n.branch(0, int(n.n))
		}
	}
	parent.children[child].Store(left)
	parent.children[child+1].Store(right)
	switch {
	case parent.n == fanout:
		b.split(parent, path)
	case len(path) == 0:
		b.root.Store(parent)
	default:
		above := path[len(path)-1]
		above.node.children[above.child].Store(parent)
	}
}

// bounds returns the keys between which those at the end of path lie. Nil stands for no bound.
func (b *Buffer) bounds(path []step) (low, high []byte) {
	for _, s := range path {
		if s.child > 0 {
			low = b.entry(s.node.entries[s.child-1]).Key()
		}
		if s.child < int(s.node.n) {
			high = b.entry(s.node.entries[s.child]).Key()
		}
	}
	return low, high
}

// part copies some of a node's entries, and the children around them, to a new node.
func (b *Buffer) part(of *node, from, to, shared int) *node {
	n := newNode()
	n.n, n.shared = int32(copy(n.entries[:], of.entries[from:to])), int32(shared)
	if n.shared == of.shared {
		copy(n.abbreviations[:], of.abbreviations[from:to])
	} else {
		for _, at := range n.entries[:n.n] {
			b.prefetchKey(at)
		}
		for i, at := range n.entries[:n.n] {
			n.abbreviations[i] = entry.Abbreviate(b.entry(at).Key()[shared:])
		}
	}
	if of.inner != nil {
		n.inner = new(inner)
		copy(n.differsAt[:], of.differsAt[from:to])
		copy(n.differing[:], of.differing[from:to])
		copy(n.children[:], of.children[from:to+1])
	}
	return n
}
