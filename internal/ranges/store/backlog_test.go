package store_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/rows"
	. "github.com/tallowmere/waybill/internal/ranges/store/storetest"
	"github.com/tallowmere/waybill/test/known"
)

// readBesideBacklog has store 3 return to an import that takes it seconds to apply.
// It times the reads that follow a lease move meanwhile.
func readBesideBacklog(c *Cluster, leaseTo wire.StoreID) (longest time.Duration) {
	c.Must(Put("a", "v"))
	step(c, wire.ImportStep_BEGIN, 0)
	time.Sleep(time.Second)
	c.Cut(3, true)
	time.Sleep(5 * time.Second)
	// The second block is a table that spans the buffered row of the first, so it waits for a flush.
	small := stepRequest(wire.ImportStep_INGEST, 0)
	small.ImportStep.Block = rows.Append(nil, rows.Entry{Key: Key("k")})
	c.Must(small)
	step(c, wire.ImportStep_INGEST, 0)
	c.StallTables(3, true)
	c.Cut(3, false)
	time.Sleep(3 * time.Second)

	const backlog, gap = 3 * time.Second, 250 * time.Millisecond
	time.AfterFunc(backlog, func() { c.StallTables(3, false) })
	c.Start(1, &wire.Request{Key: Key("a"), TransferLease: &wire.TransferLease{Store: leaseTo}})
	for range 2 * backlog / gap {
		time.Sleep(gap)
		began := time.Now()
		require.Equal(c.T, "v", Value(c.Must(Get("a", 0))))
		longest = max(longest, time.Since(began))
	}
	return longest
}

func TestLeaseMoveBesideAStoreWithABacklogDelaysNoRead(t *testing.T) {
	Run(t, 3, func(c *Cluster) { require.Less(t, readBesideBacklog(c, 2), 500*time.Millisecond) })
}

func TestLeaseMoveToAStoreWithABacklogDelaysNoRead(t *testing.T) {
	if known.Issue(t, "A lease that moves to a node which is catching up can make requests wait for seconds") {
		return
	}
	Run(t, 3, func(c *Cluster) { require.Less(t, readBesideBacklog(c, 3), 500*time.Millisecond) })
}
