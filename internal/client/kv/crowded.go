package kv

import (
	"bytes"
	"hash/maphash"
	"slices"
	"sync/atomic"
	"time"

	"github.com/tallowmere/waybill/api/wire"
)

const (
	// crowdedTime is how long a key is remembered after the last news of it.
	crowdedTime = 3 * time.Second
	// A key is crowded if a read has met others at warmHeat, and stays so while it has steadyHeat.
	warmHeat, steadyHeat = 4, 32
)

// crowdedKeys remembers some of the keys for which this client's transactions have lately queued, or on which they have
// lost. It may forget any. Looking up another key costs a hash, and no lock or clock.
type crowdedKeys [1024]atomic.Pointer[crowdedKey]

type crowdedKey struct {
	hash    uint64
	until   time.Time
	heat    uint32
	crowded bool
	// accompanied is until when its transactions are taken to read other keys too.
	accompanied time.Time
}

// find returns what is known of a key, which may be only its hash.
func (c *crowdedKeys) find(key []byte) crowdedKey {
	hash := maphash.Bytes(hotSeed, key)
	if known := c[hash%uint64(len(c))].Load(); known != nil && known.hash == hash && time.Now().Before(known.until) {
		return *known
	}
	return crowdedKey{hash: hash}
}

// keep stores news of a key, unless a hotter one has its place.
func (c *crowdedKeys) keep(k crowdedKey) {
	slot, now := &c[k.hash%uint64(len(c))], time.Now()
	if other := slot.Load(); other == nil || other.hash == k.hash || other.heat <= k.heat || now.After(other.until) {
		k.until = now.Add(crowdedTime)
		slot.Store(&k)
	}
}

func (c *crowdedKeys) has(key []byte) bool { return c.find(key).crowded }

func (c *crowdedKeys) rank(key []byte) uint64 { return wire.Rank(key, c.find(key).heat) }

func (c *crowdedKeys) add(key []byte) {
	k := c.find(key)
	k.crowded, k.heat = true, max(k.heat, 1)
	c.keep(k)
}

func (c *crowdedKeys) remove(key []byte) {
	if k := c.find(key); k.crowded {
		k.crowded = false
		c.keep(k)
	}
}

// noteLock takes the answer to a locking get.
func (c *crowdedKeys) noteLock(key []byte, resp *wire.Response) {
	if k := c.find(key); !lacksRows(resp) && resp.Error == nil && (resp.Met || resp.Heat > 0 || k.heat > 0) {
		k.crowded = resp.Met && resp.Heat >= warmHeat || k.crowded && resp.Heat >= steadyHeat
		k.heat = resp.Heat
		if resp.Unlocked {
			k.heat = max(k.heat, 1) // so that it is not asked for among the cold ones again
		}
		c.keep(k)
	}
}

// noteCompany notes that a transaction has read other keys beside one that it locks.
func (c *crowdedKeys) noteCompany(key []byte) {
	if k := c.find(key); k.heat > 0 && time.Until(k.accompanied) < crowdedTime/2 {
		k.accompanied = time.Now().Add(crowdedTime)
		c.keep(k)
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
	if len(wanted) < 2 || tx.tentative || len(tx.locked) > 0 {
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
