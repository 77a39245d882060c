package store_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/wire"
	. "github.com/tallowmere/waybill/internal/ranges/store/storetest"
	"github.com/tallowmere/waybill/test/known"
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
					if step(); i == commitsAfter {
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
	if known.Issue(t, "An undecided transaction holds up a split between its keys") {
		return
	}
	Run(t, 3, func(c *Cluster) {
		part := preparePut("b", "mine")
		part.Prepare.Txn.Writes = append(part.Prepare.Txn.Writes, Put("x", "mine").Commit.Txn.Writes...)
		defer strand(c, part)()
		time.Sleep(5 * time.Second)
		<-c.Start(c.Route("m").Holder, &wire.Request{Key: Key("m"), Split: &wire.Split{Range: 1 << 40, Generation: c.Route("m").Range.Generation}})
		require.Equal(t, Key("m"), c.Route("m").Range.Start)
	})
}
