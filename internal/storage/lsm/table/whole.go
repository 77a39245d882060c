package table

import "github.com/tallowmere/waybill/internal/storage/lsm/entry"

// TakeBlock returns the block that AtBlock has found as it is stored, and moves to its last key. It returns nil, and stays, if
// any of its keys has older entries, or if it is under leastBytes. The block is valid until the iterator moves on.
func (it *Iterator) TakeBlock(leastBytes int) []byte {
	s := &it.current
	if s.size() < leastBytes || !s.plain() {
		return nil
	}
	s.at = s.len() - 1
	it.arrive()
	return s.content
}

// plain reports whether the block has all the entries of its keys, and no erasure.
func (b *block) plain() bool {
	for i := range b.len() {
		if b.hasOlder(i) {
			return false
		}
	}
	return !b.erasures
}

// Block is one that TakeBlock has given, perhaps in another store. The zero Block is ready for Open.
type Block struct {
	block
	last entry.Entry
}

// Open points to a stored block, and visits its entries. It fails with ErrDamaged if the block is malformed. Whether its keys
// are in order is for visit to check.
func (b *Block) Open(stored []byte, visit func(entry.Entry) error) error {
	if !b.parse(stored) || !b.plain() {
		return ErrDamaged
	}
	for i := range b.len() {
		if b.last = b.entry(b.last[:0], i); b.last == nil || len(b.key(i)) > entry.MaxKey {
			return ErrDamaged
		}
		if err := visit(b.last); err != nil {
			return err
		}
	}
	return nil
}

// FirstKey returns that of an open block.
func (b *Block) FirstKey() []byte { return b.key(0) }

// AddBlock adds an open block as it is stored. Its keys must ascend, from above all before them.
func (w *Writer) AddBlock(b *Block) {
	open := &w.current[0]
	if open.entries > 0 {
		w.closeBlock(&w.current)
	}
	var newest uint64
	previous := open.lastKey
	for i, h := range b.heads[:b.len()] {
		w.addKey(b.key(i), entry.Shared(previous, b.key(i)))
		previous, newest = b.key(i), max(newest, h.timestamp)
		w.count(h.timestamp)
	}
	w.putCopy(b.content, previous, newest)
}
