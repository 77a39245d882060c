package kv

import (
	"bytes"
	"hash/maphash"
	"slices"
	"sync/atomic"
	"time"

	"github.com/tallowmere/waybill/api/wire"
)

// crowdedTime is how long a key counts as crowded after the last sign of that.
const crowdedTime = 3 * time.Second

// crowdedKeys remembers some of the keys for which this client's transactions have lately queued, or on which they have
// lost. It may forget any. Looking up another key costs a hash, and no lock or clock.
type crowdedKeys [1024]atomic.Pointer[crowdedKey]

type crowdedKey struct {
	hash  uint64
	until time.Time
}

func (c *crowdedKeys) slot(key []byte) (*atomic.Pointer[crowdedKey], uint64) {
	hash := maphash.Bytes(hotSeed, key)
	return &c[hash%uint64(len(c))], hash
}

func (c *crowdedKeys) add(key []byte) {
	slot, hash := c.slot(key)
	slot.Store(&crowdedKey{hash, time.Now().Add(crowdedTime)})
}

func (c *crowdedKeys) has(key []byte) bool {
	slot, hash := c.slot(key)
	known := slot.Load()
	return known != nil && known.hash == hash && time.Now().Before(known.until)
}

func (c *crowdedKeys) remove(key []byte) {
	slot, _ := c.slot(key)
	slot.Store(nil)
}

// noteQueue takes the answer to a get.
func (c *crowdedKeys) noteQueue(key []byte, resp *wire.Response) {
	if resp.GetContended() {
		c.add(key)
	}
}

// queuesFor reports whether a plain get of a key is to take its lock. Update knows that from its earlier runs. A transaction
// from Begin has none, so it goes by the client's other transactions.
func (tx *Tx) queuesFor(key []byte) bool {
	return tx.contested.has(key) || !tx.managed && tx.db.crowded.has(key)
}

// forgetUnwritten ends the queueing of plain gets for the keys that this transaction has locked only to read them.
func (tx *Tx) forgetUnwritten() {
	if tx.managed || tx.err != nil || tx.ctx.Err() != nil {
		return
	}
	for _, key := range tx.locked {
		if tx.writes.find(key) < 0 {
			tx.db.crowded.remove(key)
		}
	}
}

// queueAlone comes before a transaction asks for its first locks at once. It waits for those of crowded keys one by one.
//
// Under overload a lock goes to the oldest waiter that is not yet too late for it (P10), and who is so a moment later.
// One that had waited as long for a second lock would be passed over there, and keep the first from all others.
func (tx *Tx) queueAlone(wanted [][]byte) error {
	if len(wanted) < 2 || len(tx.locked) > 0 {
		return nil
	}
	crowded := slices.DeleteFunc(slices.Clone(wanted), func(key []byte) bool { return !tx.db.crowded.has(key) })
	slices.SortFunc(crowded, bytes.Compare)
	for _, key := range few(crowded) {
		tx.willLock(key)
		if _, err := tx.lockKey(tx.ctx, key); err != nil {
			return tx.lockFailed(err)
		}
	}
	return nil
}
