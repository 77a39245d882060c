package server

import "github.com/tallowmere/waybill/internal/base/keys"

// MetDamage reports whether the running store has ever found a table damaged.
func (n *Node) MetDamage() bool {
	inc := n.current()
	return inc != nil && inc.storage.engine.LatestDamage() != nil
}

// Healed counts the times that the running store's damage has ended.
func (n *Node) Healed() int64 { return n.current().faults.healed.Load() }

// Overwrite changes a version in the running store alone, as a bug might.
func (n *Node) Overwrite(key []byte, ts uint64, value []byte) error {
	batch := n.current().storage.engine.NewBatch()
	batch.Put(keys.User(key), ts, value)
	return batch.Commit()
}
