package sim

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill"
	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/keys"
)

// Bug 2922. The entries' ranges are not a standby's, so a write leaves a part there before its anchor refuses it. Its coordinator is gone here.
func TestStandbyDecidesAPartThatARefusedWriteHasLeft(t *testing.T) {
	onTwoSites(t, func(a, b stage) {
		a.createIndex(byDepot)
		a.ship(3, "Oslo", false)
		first := a.link(waybill.BackupOptions{})
		b.follow()
		b.awaitApplied(first.End)
		router := b.node(1).node.Load().KV().Router()
		x := &wire.Index{Id: 7, Name: "other", Prefix: []byte("s/"), Fields: []string{"depot"}}
		entries := x.Entries()
		id := &wire.TxnID{Anchor: keys.User([]byte("s/1")), Born: router.Time(), Nonce: 1}
		attempt := &wire.Attempt{Nonce: 1, Born: router.Time(), Priority: router.Time()}
		part := &wire.Txn{Writes: []*wire.Write{{Key: entries.Start}}}
		_, err := router.Do(b.within(patience), &wire.Request{Key: entries.Start, Prepare: &wire.Prepare{Id: id, Attempt: attempt, Txn: part}})
		require.NoError(t, err)

		// A rejoin takes this step, which waits for the part.
		closing := &wire.IndexStep{Step: wire.IndexStep_CLOSE, Index: x, Timestamp: router.Time()}
		_, err = router.Do(b.within(patience), &wire.Request{Key: entries.Start, End: entries.End, IndexStep: closing})
		require.NoError(t, err)
		a.ship(3, "Riga", false)
		b.awaitApplied(a.link(waybill.BackupOptions{}).End)
		require.Equal(t, a.fingerprint(0).Sum, b.fingerprint(0).Sum)
	})
}
