package store_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/keys"
	. "github.com/tallowmere/waybill/internal/ranges/store/storetest"
)

// strand prepares a part whose anchor's range has no majority, until heal is called.
func strand(c *Cluster, part *wire.Request) (heal func()) {
	c.Split("zz")
	anchor := c.Route("zz").Range.Id
	c.SetFilter(func(_, _ wire.StoreID, m *wire.RangeMessage) bool { return m.Range != anchor })
	part.Prepare.Id.Anchor = Key("zz")
	c.Must(part)
	return func() { c.SetFilter(nil) }
}

func phaseTime(c *Cluster, l load) (at uint64) {
	for _, state := range c.Store(c.Route("m").Holder).HeldStates() {
		at = max(at, state.Import(l.id).GetTimestamp())
	}
	return at
}

// I14: the part commits at the position of the import's rows, at that of the rows which it has moved, or after the import.
// The import may wait until the part is out of reach, and for nothing else.
func TestImportDoesNotWaitForAPartOfOtherKeys(t *testing.T) {
	const outOfReach = 3500 * time.Millisecond
	for _, age := range []time.Duration{0, outOfReach} {
		for commitsAfter := range 3 {
			Run(t, 3, func(c *Cluster) {
				part := preparePut("x", "mine")
				defer strand(c, part)()
				stranded := time.Now()
				time.Sleep(age)
				l := beginLoad(c, 1, "imported", wire.ImportStep_REPLACE).ingest("m")
				require.Less(t, time.Since(stranded), outOfReach+50*time.Millisecond)
				for i, step := range []func(){
					func() { c.Must(Put("m", "to be replaced")); c.Transfer("m", 2) },
					func() { l.step(wire.ImportStep_RECONCILE); c.Must(Put("m", "to be replaced too")) },
					func() { l.commit(l.promise()) },
				} {
					step()
					if i == commitsAfter {
						resolveAt(c, part, phaseTime(c, l))
					}
				}
				require.Less(t, time.Since(stranded), outOfReach+300*time.Millisecond)
				requireValues(c, 0, map[string]string{"m": "imported", "x": "mine"})
			})
		}
	}
}

// The coordinator is silent, so the anchor is asked at the first tick after half a second.
func TestImportWaitsBrieflyForAPartWhoseAnchorAnswers(t *testing.T) {
	Run(t, 3, func(c *Cluster) {
		c.Must(preparePut("x", "mine"))
		prepared := time.Now()
		beginLoad(c, 1, "imported", wire.ImportStep_FAIL).ingest("m")
		require.Less(t, time.Since(prepared), time.Second)
	})
}

// I14
func TestImportThatWentAheadKeepsOffThePartsKeys(t *testing.T) {
	Run(t, 3, func(c *Cluster) {
		part := preparePut("x", "mine")
		defer strand(c, part)()
		l := beginLoad(c, 1, "imported", wire.ImportStep_REPLACE).ingest("m")
		l.to = "z"
		grown := requireHeld(c, l.request(wire.ImportStep_BEGIN))
		resolveAt(c, part, phaseTime(c, l))
		require.True(t, api.HasCode((<-grown).Err(), api.Code_REFUSED))
		requireValues(c, 0, map[string]string{"x": "mine"})
	})
}

// I14
func TestImportWaitsForAStrandedPartOfItsKeys(t *testing.T) {
	for _, written := range []string{"m", "x"} {
		Run(t, 3, func(c *Cluster) {
			part := preparePut(written, "mine")
			if txn := part.Prepare.Txn; written != "m" {
				txn.Reads, txn.ReadTimestamp = []*wire.Span{{Start: Key("m")}}, c.Must(Put("a", "")).Timestamp
			}
			defer strand(c, part)()
			time.Sleep(5 * time.Second)
			ingested := requireHeld(c, beginLoad(c, 1, "imported", wire.ImportStep_REPLACE).ingestRequest("m"))
			resolveAt(c, part, 0)
			require.NoError(t, (<-ingested).Err())
		})
	}
}

func TestSplitDoesNotWaitForAStrandedPart(t *testing.T) {
	Run(t, 3, func(c *Cluster) {
		part := preparePut("b", "mine")
		part.Prepare.Txn.Writes = append(part.Prepare.Txn.Writes, Put("x", "mine").Commit.Txn.Writes...)
		defer strand(c, part)()
		time.Sleep(5 * time.Second)
		<-c.Start(c.Route("m").Holder, &wire.Request{Key: Key("m"), Split: &wire.Split{Range: 1 << 40, Generation: c.Route("m").Range.Generation}})
		require.Equal(t, Key("m"), c.Route("m").Range.Start)
	})
}

// X16: the part writes "b", "p" and "x", and has read from "c" to "o". Its anchor would resolve it under "p" alone.
func TestDividedPartKeepsItsLocksAndIsWrittenWhole(t *testing.T) {
	for name, meanwhile := range map[string]func(*Cluster){
		"as it is":          func(*Cluster) {},
		"after lease moves": func(c *Cluster) { c.Transfer("p", 2); c.Transfer("x", 3) },
		"after a crash":     func(c *Cluster) { c.Crash(c.Route("p").Holder) },
		"merged again":      func(c *Cluster) { c.Must(c.Merge("a")) },
	} {
		t.Run(name, func(t *testing.T) {
			Run(t, 3, func(c *Cluster) {
				part := preparePut("p", "mine")
				txn := part.Prepare.Txn
				txn.Writes = slices.Concat(Put("b", "mine").Commit.Txn.Writes, txn.Writes, Put("x", "mine").Commit.Txn.Writes)
				txn.Reads, txn.ReadTimestamp = []*wire.Span{{Start: Key("c"), End: Key("o")}}, c.Must(Put("a", "")).Timestamp
				defer strand(c, part)()
				for _, key := range []string{"m", "w", "d"} {
					c.Split(key)
				}
				meanwhile(c)
				commit := c.Must(Put("y", "free")).Timestamp
				for _, locked := range []*wire.Request{Get("b", 0), Get("p", 0), Get("x", 0), Put("c", ""), Put("e", ""), Put("n", "")} {
					c.Must(&wire.Request{Key: locked.Key, Describe: &wire.Describe{}})
					held := c.Start(c.Route(string(keys.Bare(locked.Key))).Holder, locked)
					time.Sleep(50 * time.Millisecond)
					require.Empty(c.T, held, "%v", locked)
				}
				require.Less(c.T, c.Must(part).Timestamp, commit, "a repeated prepare gets the same vote")
				resolveAt(c, part, commit)
				requireValues(c, commit, map[string]string{"b": "mine", "p": "mine", "x": "mine"})
				require.Empty(c.T, c.Must(&wire.Request{Key: Key("w"), End: Key("y"), Scan: &wire.Scan{Timestamp: commit - 1}}).Rows)
				require.Greater(c.T, c.Must(Put("e", "")).Timestamp, commit)
			})
		})
	}
}

// X16: an answer would let the anchor forget the commit, and the piece would then be dropped.
func TestDividedPartIsNotResolvedBeforeItsPieces(t *testing.T) {
	Run(t, 3, func(c *Cluster) {
		part := preparePut("b", "mine")
		part.Prepare.Txn.Writes = append(part.Prepare.Txn.Writes, Put("x", "mine").Commit.Txn.Writes...)
		heal := strand(c, part)
		c.Split("m")
		anchor, piece, commit := c.Store(1).Lookup(Key("zz"), false).Range.Id, c.Route("x").Range.Id, c.Must(Put("a", "")).Timestamp
		c.SetFilter(func(_, _ wire.StoreID, m *wire.RangeMessage) bool { return m.Range != anchor && m.Range != piece })
		defer heal()
		_, err := c.Do(&wire.Request{Key: part.Key, Resolve: &wire.Resolve{Attempt: part.Prepare.Attempt.Nonce, Timestamp: commit}})
		require.Error(t, err)
		c.SetFilter(func(_, _ wire.StoreID, m *wire.RangeMessage) bool { return m.Range != anchor })
		resolveAt(c, part, commit)
		requireValues(c, commit, map[string]string{"b": "mine", "x": "mine"})
	})
}
