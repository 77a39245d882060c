package sim

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill"
	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/internal/backups/blob/blobtest"
	"github.com/tallowmere/waybill/internal/backups/chain"
)

// refuseBlocksAfter lets the site read only so many times from a backup's objects, until mend is called.
func (s stage) refuseBlocksAfter(allowed int32) (mend func()) {
	var reads atomic.Int32
	s.blobs.SetFault(func(ctx context.Context, call blobtest.Call) error {
		if call.Op == blobtest.OpGetRange && !call.Applied && reads.Add(1) > allowed {
			return api.Errorf(api.Code_REFUSED, "the object is in cold storage")
		}
		return s.beforeBlob(ctx, call)
	})
	return func() { s.blobs.SetFault(s.beforeBlob) }
}

func hasProblem(s waybill.StandbyStatus) bool { return s.Problem != nil }

// S2, S7. A narrow chain gets a late link while the standby has half of a wider chain's full backup.
func TestStandbyLeavesNoHalfOfAWiderLinkForANarrowOne(t *testing.T) {
	onTwoSites(t, func(primary, site stage) {
		narrow := waybill.Prefix([]byte("m"))
		primary.write(waybill.NewTxn().Put([]byte("a"), nil).Put([]byte("m"), nil).Put([]byte("z"), nil))
		first := primary.link(waybill.BackupOptions{Span: &narrow}).End
		site.follow()
		site.awaitApplied(first)
		primary.write(waybill.NewTxn().Delete([]byte("a")))

		sent, arrives := make(chan struct{}), make(chan struct{})
		send, arrive := sync.OnceFunc(func() { close(sent) }), sync.OnceFunc(func() { close(arrives) })
		defer arrive()
		primary.blobs.SetFault(func(ctx context.Context, call blobtest.Call) error {
			if call.Op == blobtest.OpPutIfAbsent && call.Name == (chain.ID{Chain: 1, Link: 1}).ManifestName() {
				send()
				<-arrives
			}
			return primary.beforeBlob(ctx, call)
		})
		late, err := primary.db.StartBackup(primary.within(patience), standbyURL, waybill.BackupOptions{})
		require.NoError(t, err)
		<-sent
		mend := site.refuseBlocksAfter(1)
		wide := primary.link(waybill.BackupOptions{Full: true}).End
		site.awaitStandby(hasProblem)
		arrive()
		_, err = primary.db.WaitBackup(primary.within(patience), late, nil)
		require.NoError(t, err)

		time.Sleep(10 * time.Second)
		_, err = site.db.Get(site.within(patience), []byte("a"))
		require.ErrorIs(t, err, waybill.ErrNotFound)
		mend()
		require.Equal(t, wide, site.promote(waybill.PromoteOptions{Mode: waybill.Drill}))
		site.requireTookOver(primary, wide)
	})
}

func TestStandbyFinishesItsFirstLoadThoughTheChainHasWidened(t *testing.T) {
	onTwoSites(t, func(primary, site stage) {
		narrow := waybill.Prefix([]byte("m"))
		primary.write(waybill.NewTxn().Put([]byte("a"), nil).Put([]byte("m"), nil))
		primary.link(waybill.BackupOptions{Span: &narrow})
		mend := site.refuseBlocksAfter(0)
		site.follow()
		site.awaitStandby(hasProblem)
		primary.link(waybill.BackupOptions{})
		wide := primary.link(waybill.BackupOptions{Span: &everything}).End
		mend()
		site.awaitApplied(wide)
		require.Equal(t, primary.fingerprint(wide), site.fingerprint(0))
	})
}
