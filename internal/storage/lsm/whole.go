package lsm

import "github.com/tallowmere/waybill/internal/storage/lsm/table"

// TakeBlock returns a stored block that starts at the iterator's key and is all that the tree has from there to its last, to which
// the iterator moves. Only Next may follow. It returns nil, and stays, if there is none of at least leastBytes.
func (it *Iterator) TakeBlock(leastBytes int) []byte {
	from := it.inputs[it.here[0]].run
	if len(it.here) > 1 || from == nil || it.above != 0 || !from.AtBlock(it.runnerUp) {
		return nil
	}
	return from.TakeBlock(leastBytes)
}

// AddBlock is Add for all of a block's entries.
func (b *Builder) AddBlock(block *table.Block) error {
	if err := b.prepare(block.FirstKey()); err != nil {
		return err
	}
	b.w.AddBlock(block)
	return b.w.Err()
}
