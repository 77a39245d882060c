package sim

import (
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill"
	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/test/known"
	"github.com/tallowmere/waybill/test/scene"
)

// A page has one deadline, and a retry starts it again. So it must end among stale entries, however many there are.
func TestLookupsPageEndsAmongStaleEntries(t *testing.T) {
	if known.Issue(t, "After a large purge, a lookup can time out", "one page passed all the stale entries") {
		return
	}
	onStillStage(t, 3, func(s stage) {
		const purged = 9000
		s.createIndex(byDepot)
		s.ship(purged, "Oslo", false)
		_, err := s.db.Purge(s.within(patience), prefixOf(byDepot), waybill.PurgeOptions{})
		scene.Step(s.t, "the purge", err)
		s.write(waybill.NewTxn().Put([]byte("s/last"), shipment("Riga", 1)))
		// As of a time, the entries stay whatever is swept meanwhile.
		query := &wire.IndexQuery{Index: byDepot.Name, Limit: 1, Timestamp: uint64(s.now())}
		require.Greater(s.t, s.storedEntries(0), uint64(purged/2))
		page, err := s.node(1).node.Load().KV().LookupPage(s.within(patience), query)
		scene.Step(s.t, "the first page", err)
		require.Zero(s.t, len(page.Rows), "one page passed all the stale entries")
	})
}

// P10: the nodes have few places and slow links, so that they serve a fraction of the calls that are started.
func TestExcessLookupsAreShed(t *testing.T) {
	if known.Issue(t, "A burst of lookups from Go is not shed", "and none was shed") {
		return
	}
	withFewPlaces := func(s stage) {
		s.placeByHand()
		s.limits.Admission.Calls = 8
	}
	onPreparedStage(t, 3, withFewPlaces, func(s stage) {
		s.createIndex(byDepot)
		s.ship(30, "Oslo", false)
		for i := range 3 { // Whichever node serves a lookup must then ask both others.
			key := fmt.Appendf(nil, "s/%04d", 10*i)
			scene.Step(s.t, "a split", s.db.Split(s.within(patience), key))
			scene.Step(s.t, "placing a lease", s.db.TransferLease(s.within(patience), key, i+1))
		}
		defer s.network.slow(append(s.pathsBetween(1, 2, 3), s.pathsBetween(2, 3)...), 300*time.Millisecond)()
		time.Sleep(15 * time.Second) // Nothing is shed soon after a failover.
		lookUp := func() error {
			_, err := allRows(s.db.Lookup(s.within(11*time.Second), waybill.Where(byDepot.Name, "Oslo")))
			return err
		}
		scene.Step(s.t, "a lookup by itself", lookUp())
		var shed, late atomic.Int64
		var calls sync.WaitGroup
		for range 150 {
			calls.Go(func() {
				began := time.Now()
				err := lookUp()
				if time.Since(began) > 10*time.Second {
					late.Add(1)
				} else if errors.Is(err, waybill.ErrOverloaded) {
					shed.Add(1)
				}
			})
			time.Sleep(40 * time.Millisecond)
		}
		calls.Wait()
		require.False(s.t, late.Load() > 0 && shed.Load() == 0, "%d lookups took over 10 s, and none was shed", late.Load())
	})
}
