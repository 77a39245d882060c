package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill"
	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/keys"
)

// N5: the fill has read a row that goes back. A part on the index's record, whose anchor is hit too, keeps it from its end until the recovery.
func TestIndexThatWasBeingFilledServesNoLookupOverRecoveredRows(t *testing.T) {
	onHitStage(t, false, func(s stage) {
		s.createIndex(byPlate) // It gives entries a range of their own.
		s.placeForLoss(false)
		s.ship(3, "Oslo", false)
		s.loseAfter(func() {
			s.write(waybill.NewTxn().Put([]byte("s/0000"), shipment("Riga", 1)))
			for _, m := range s.machines {
				m.syncTime.Store(int64(20 * time.Millisecond)) // The part comes while the job saves its checkpoint.
			}
			go s.db.CreateIndex(s.within(time.Hour), byDepot, waybill.IndexOptions{}) //nolint:errcheck // Another job takes its place.
			for s.storedEntries(0) < 3 {
				time.Sleep(time.Millisecond)
			}
			router, record := s.node(1).process.node.KV().Router(), keys.System("index", []byte(byDepot.Name))
			require.NoError(t, errorOf(router.Do(s.within(patience), &wire.Request{Key: record, Prepare: &wire.Prepare{
				Id: &wire.TxnID{Anchor: keys.User([]byte("t/anchor")), Born: router.Time(), Nonce: 1}, Attempt: &wire.Attempt{Nonce: 1, Born: router.Time()},
				Txn: &wire.Txn{Writes: []*wire.Write{{Kind: wire.Write_DELETE, Key: record}}},
			}})))
		})
		h := s.byHand()
		h.giveUp()
		carryOut := h.prepareAll()
		time.Sleep(15 * time.Second) // The job gets its next owner.
		for node := 1; node <= 4; node++ {
			require.NoError(t, errorOf(h.step(node, carryOut)))
		}
		for began := time.Now(); ; time.Sleep(10 * time.Millisecond) {
			found, err := s.lookUp(search{index: byDepot, equals: []any{"Oslo"}})
			if err == nil {
				require.Len(t, found, 3)
				return
			}
			require.Less(t, time.Since(began), patience, "%v", err)
		}
	})
}
