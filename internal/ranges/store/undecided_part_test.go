package store_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill/api/wire"
	. "github.com/tallowmere/waybill/internal/ranges/store/storetest"
)

// Here the part commits at the very position of the import.
func TestPartOfOtherKeysLeavesAnImportItsRows(t *testing.T) {
	Run(t, 3, func(c *Cluster) {
		l := ingestBesidePartAtItsPosition(c)
		c.Must(Put("m", "to be replaced"))
		requireValues(c, l.commit(l.promise()), map[string]string{"m": "imported", "x": "mine"})
	})
}

func TestImportThatGrowsOverAPartsKeyLeavesItsVersion(t *testing.T) {
	Run(t, 3, func(c *Cluster) {
		l := ingestBesidePartAtItsPosition(c)
		l.to = "z"
		l.begin(wire.ImportStep_REPLACE).ingest("x")
		requireValues(c, 0, map[string]string{"x": "mine"})
	})
}

func TestImportWaitsForAPartThatOnlyReadItsKey(t *testing.T) {
	Run(t, 3, func(c *Cluster) {
		l := beginLoad(c, 1, "imported", wire.ImportStep_REPLACE).ingest("m")
		l.step(wire.ImportStep_RECONCILE)
		part := preparePut("x", "mine")
		part.Prepare.Txn.Reads, part.Prepare.Txn.ReadTimestamp = []*wire.Span{{Start: Key("m"), End: Key("n")}}, c.Must(Put("a", "")).Timestamp
		c.Must(part)
		vote := requireHeld(c, l.request(wire.ImportStep_PROMISE))
		at := c.Must(Put("a", "")).Timestamp
		resolveAt(c, part, at)
		require.Greater(t, (<-vote).Timestamp, at)
	})
}

func ingestBesidePartAtItsPosition(c *Cluster) load {
	part := preparePut("x", "mine")
	c.Must(part)
	l := beginLoad(c, 1, "imported", wire.ImportStep_REPLACE)
	ingested := c.Start(c.Route("m").Holder, l.ingestRequest("m"))
	time.Sleep(50 * time.Millisecond)
	var position uint64
	for _, state := range c.Store(c.Route("m").Holder).HeldStates() {
		position = max(position, state.Import(l.id).GetOpened())
	}
	resolveAt(c, part, position)
	require.NoError(c.T, (<-ingested).Err())
	return l
}
