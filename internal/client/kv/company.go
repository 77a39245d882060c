package kv

import (
	"context"
	"maps"
	"slices"

	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/hlc"
)

// guest is a replay's keys but the hottest. Those that it has locked first have their rows. It does not change.
type guest struct{ sights []sight }

// company is the replays that may see what one read of their hottest key gave, and what their batch then makes of it (X8).
// It belongs to the transaction whose turn it is. Nil has none.
type company struct {
	// guests has the rows of those that have yet to run, which all hold at one timestamp.
	guests map[*guest][]sight
	at     hlc.Timestamp
	chain  uint64
	// roomy says that those rows also hold at a time when the counters that came with the read had room.
	roomy bool
	// locked has the keys that were locked for guests, and that none has taken over.
	locked [][]byte
	owner  uint64
}

// besideAll describes the guests' reads, if there are any, to the holder of their hottest key.
func besideAll(guests []*guest) *wire.Beside {
	if len(guests) == 0 {
		return nil
	}
	beside := &wire.Beside{}
	for _, g := range guests {
		for _, s := range g.sights {
			beside.Keys, beside.Newest = append(beside.Keys, wire.KeyHash(s.key)), max(beside.Newest, s.since)
		}
	}
	slices.Sort(beside.Keys)
	return beside
}

// welcome reads the guests' keys as of the read of their hottest, in one round trip, and takes the locks that are still wanted.
// It reads the locked ones again, since a lock may have been lost. The guests whose rows agree with that read become its company.
func (tx *Tx) welcome(guests []*guest, hottest *wire.Response) error {
	if len(guests) == 0 {
		return nil
	}
	c := &company{guests: map[*guest][]sight{}, at: hottest.Timestamp, chain: hottest.Chain, roomy: hottest.Roomy, owner: tx.lockOwner}
	tx.company = c
	var requests []*wire.Request
	for _, g := range guests {
		for _, s := range g.sights {
			req := tx.getRequest(s.key, c.at, hlc.Max, s.lock && !s.first)
			requests = append(requests, req)
			if req.Get.LockOwner != 0 {
				req.Get.Holds, req.Get.AtOnce, c.locked = wire.TopRank, true, append(c.locked, s.key)
			}
		}
	}
	responses, err := tx.db.doReads(tx.ctx, requests)
	if err != nil {
		return err
	}
	c.locked = c.locked[:0]
	for _, g := range guests {
		sights, agrees := slices.Clone(g.sights), true
		for i, resp := range responses[:len(sights)] {
			s := &sights[i]
			s.take(resp)
			if s.lock && !s.first {
				tx.db.crowded.noteLock(s.key, resp)
				if !resp.Unlocked {
					c.locked = append(c.locked, s.key)
				}
			}
			agrees = agrees && !resp.Uncertain && !resp.Unlocked && s.since <= hottest.AgreesUntil
		}
		responses = responses[len(sights):]
		if agrees {
			c.guests[g] = sights
		}
	}
	return nil
}

// admits is also true of a transaction that reads nothing else, and so is no guest.
func (c *company) admits(g *guest) bool { return g == nil || c != nil && c.guests[g] != nil }

// leave gives a guest its rows and its locks.
func (c *company) leave(g *guest) []sight {
	sights := c.guests[g]
	delete(c.guests, g)
	c.locked = slices.DeleteFunc(c.locked, func(key []byte) bool { return (&script{sights: sights}).find(key) != nil })
	return sights
}

// exclude drops the guests that have read what a transaction of the batch writes.
func (c *company) exclude(writes *writeSet) {
	if c != nil {
		maps.DeleteFunc(c.guests, func(g *guest, _ []sight) bool {
			return slices.ContainsFunc(g.sights, func(s sight) bool { return writes.find(s.key) >= 0 })
		})
	}
}

// dismiss ends the transaction's company, if it has one.
func (tx *Tx) dismiss() {
	if c := tx.company; c != nil {
		tx.company = nil
		tx.unlockAside(c.owner, c.locked)
	}
}

// unlockAside gives back locks without waiting for that.
func (tx *Tx) unlockAside(owner uint64, keys [][]byte) {
	if len(keys) > 0 {
		go tx.db.unlock(context.WithoutCancel(tx.ctx), keys, &wire.Unlock{LockOwner: owner}, tx.urgent) //nolint:errcheck // The locks also end by themselves.
	}
}
