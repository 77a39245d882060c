package restore_test

import (
	"context"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill"
	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/internal/backups/blob/blobtest"
	"github.com/tallowmere/waybill/internal/backups/chain"
)

// pauseFirstRead holds up all reads of objects through a view of a server, until resume is called.
func pauseFirstRead(view *blobtest.Faulty) (reached chan struct{}, resume func()) {
	reached, resumed := make(chan struct{}), make(chan struct{})
	reach := sync.OnceFunc(func() { close(reached) })
	view.SetFault(func(ctx context.Context, call blobtest.Call) error {
		if call.Op != blobtest.OpGetRange {
			return nil
		}
		reach()
		select {
		case <-resumed:
		case <-ctx.Done():
		}
		return nil
	})
	return reached, func() { close(resumed) }
}

// B9: an expiry reads the next chain back, which may take hours, and then marks the old one.
// A restore that begins meanwhile has pinned its chain in time.
func TestExpirySparesTheBaseOfAChainThatWasPinnedDuringItsReadBack(t *testing.T) {
	t.Parallel()
	server := blobtest.NewMemory()
	c, other := start(t, 1, blobtest.NewFaulty(server.Open)), start(t, 1, blobtest.NewFaulty(server.Open))
	c.write(numbered("k/", 200, 1, "a value of some length"))
	moments := c.extend(3)
	require.NotNil(t, c.expire(moments[3].at, true).Base)
	old := moments[5]
	c.backUpInFull()
	c.extend(2)

	readingBack, resumeExpiry := pauseFirstRead(c.blobs)
	expiry, err := c.db.StartExpiry(t.Context(), chainURL, waybill.ExpireOptions{Before: c.now("").at, Apply: true})
	require.NoError(t, err)
	<-readingBack
	restoring, resumeRestore := pauseFirstRead(other.blobs)
	restore, err := other.db.StartRestore(t.Context(), chainURL, waybill.RestoreOptions{AsOf: old.at})
	require.NoError(t, err)
	<-restoring
	resumeExpiry()
	expired, err := c.db.WaitExpiry(t.Context(), expiry, nil)
	require.NoError(t, err)
	require.Empty(t, expired.Chains)
	require.Equal(t, []uint32{1}, expired.InUse)

	resumeRestore()
	_, err = other.db.WaitRestore(t.Context(), restore, nil)
	require.NoError(t, err)
	require.Equal(t, old.rows, other.scan(""))
}

// B9. Storage that is full takes no pin, and is just where an operator or a schedule runs an expiry.
func TestExpiryOnFullStorageSparesARunningRestore(t *testing.T) {
	c := seeded(t, 1)
	wanted := c.at("the first chain's end", c.backUp().End)
	c.write(numbered("k/", 200, 1, "the mistake that the restore is to undo"))
	c.backUp()
	_, err := c.db.Backup(t.Context(), chainURL, waybill.BackupOptions{Full: true})
	require.NoError(t, err)

	var freed, expiring atomic.Bool
	reading, expired := make(chan struct{}), make(chan struct{})
	reached := sync.OnceFunc(func() { close(reading) })
	c.blobs.SetFault(func(ctx context.Context, call blobtest.Call) error {
		switch object := strings.HasSuffix(call.Name, ".pack"); {
		case call.Applied:
		case call.Op == blobtest.OpDelete && object:
			freed.Store(true)
		case (call.Op == blobtest.OpPut || call.Op == blobtest.OpPutIfAbsent) && !freed.Load():
			return api.Errorf(api.Code_DISK_FULL, "no room")
		case object && !expiring.Load():
			reached()
			select { // The restore is a long one.
			case <-expired:
			case <-ctx.Done():
			}
		}
		return nil
	})
	id, err := c.db.StartRestore(t.Context(), chainURL, waybill.RestoreOptions{AsOf: wanted.at, IntoPrefix: []byte("~")})
	require.NoError(t, err)
	<-reading
	expiring.Store(true)
	x, err := c.db.ExpireBackup(t.Context(), chainURL, waybill.ExpireOptions{Before: c.now("").at, Apply: true})
	close(expired)
	require.NoError(t, err)

	_, err = c.db.WaitRestore(t.Context(), id, nil)
	require.NoError(t, err, "the expiry deleted the chains %v, and spared %v", x.Chains, x.InUse)
	require.Equal(t, wanted.rows, c.scan("~"))
}

// B9. Bug 4248. The first expiry has deleted the only file that names the full backup's job.
func TestExpiryOnFullStorageFreesWhatAFailedOneHasGivenUp(t *testing.T) {
	c := seeded(t, 1)
	c.extend(2)
	objects := chain.DataPrefix(c.catalog()[0].Links[0].Job)
	c.backUpInFull()

	var freed, broken atomic.Bool
	c.blobs.SetFault(func(_ context.Context, call blobtest.Call) error {
		switch object := strings.HasPrefix(call.Name, chain.ObjectsPrefix); {
		case call.Applied:
		case call.Op == blobtest.OpDelete && object && broken.Load():
			return api.Errorf(api.Code_PERMISSION_DENIED, "no right to delete")
		case call.Op == blobtest.OpDelete && strings.HasPrefix(call.Name, objects):
			freed.Store(true)
		case (call.Op == blobtest.OpPut || call.Op == blobtest.OpPutIfAbsent) && !freed.Load():
			return api.Errorf(api.Code_DISK_FULL, "no room")
		}
		return nil
	})
	last := c.now("")
	broken.Store(true)
	_, err := c.db.ExpireBackup(t.Context(), chainURL, waybill.ExpireOptions{Before: last.at, Apply: true})
	require.ErrorIs(t, err, waybill.ErrOutcomeUnknown)
	require.NotEmpty(t, c.objects(objects))

	broken.Store(false)
	c.expire(last.at, true)
	require.Empty(t, c.objects(objects))
	c.backUp()
	c.requireRestores(last)
}

// B9: a restore pins its links just before an expiry gives them up. The files that are kept for it serve its next owner too.
func TestRestoreThatAnExpirySparedOutlivesItsNode(t *testing.T) {
	t.Parallel()
	for _, prefix := range []string{chain.BasesPrefix, chain.ExpiredPrefix} {
		t.Run(prefix, func(t *testing.T) {
			c := seeded(t, 3)
			c.awaitProblem("")
			moments := c.extend(4)
			require.NotNil(t, c.expire(moments[3].at, true).Base)
			if prefix == chain.ExpiredPrefix {
				c.backUpInFull()
			}
			givingUp := c.gate(1, calls(blobtest.OpPutIfAbsent, prefix, false))
			expiry, err := c.db.StartExpiry(t.Context(), chainURL, waybill.ExpireOptions{Before: c.now("").at, Apply: true})
			require.NoError(t, err)
			givingUp.await(t)
			reading := c.gate(1, calls(blobtest.OpGetRange, chain.ObjectsPrefix, false))
			id, err := c.db.StartRestore(t.Context(), chainURL, waybill.RestoreOptions{AsOf: moments[4].at, IntoPrefix: []byte("~")})
			require.NoError(t, err)
			reading.await(t)
			c.blobs.SetFault(nil)
			givingUp.open()
			expired, err := c.db.WaitExpiry(t.Context(), expiry, nil)
			require.NoError(t, err)
			require.Equal(t, []uint32{1}, expired.InUse)
			require.Equal(t, []uint32{1}, c.expire(c.now("").at, true).InUse)

			c.crashOwner(id)
			reading.open()
			_, err = c.db.WaitRestore(t.Context(), id, nil)
			require.NoError(t, err)
			require.Equal(t, moments[4].rows, c.scan("~"))
		})
	}
}
