package restore_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill"
	"github.com/tallowmere/waybill/internal/backups/blob/blobtest"
	"github.com/tallowmere/waybill/internal/network/socket"
	"github.com/tallowmere/waybill/internal/node/server"
	"github.com/tallowmere/waybill/internal/node/server/servertest"
)

// twoHistories returns a time at which the chain has k=first, and what replaces the chain with one of the same cluster that has k=shared then.
func (c *cluster) twoHistories() (at waybill.Timestamp, replace func()) {
	c.write(state{"k": "shared"})
	c.backUp()
	disks, shared := c.coldCopy(), c.copyOfStorage()
	c.write(state{"k": "first"})
	at = c.backUp().End
	first := c.copyOfStorage()

	c.Stop(0)
	c.replaceStorage(shared)
	c.putBack(disks)
	c.backUp()
	require.Equal(c.t, state{"k": "shared"}, c.restored(chainURL, at))
	second := c.copyOfStorage()
	c.Stop(0)
	c.replaceStorage(first)
	return at, func() { c.replaceStorage(second) }
}

func (c *cluster) replaceStorage(with *blobtest.Faulty) {
	c.remove(c.objects("")...)
	source := &cluster{t: c.t, blobs: with}
	for _, name := range source.objects("") {
		data, err := source.store(chainURL).Get(c.t.Context(), name)
		require.NoError(c.t, err)
		require.NoError(c.t, c.store(chainURL).Put(c.t.Context(), name, data))
	}
}

func TestServedBackupGivesNoTimeFromTwoHistories(t *testing.T) {
	t.Parallel()
	c := startSingle(t)
	at, replace := c.twoHistories()
	served, unread := c.serve(0), c.serve(0)
	require.Equal(t, []string{"k=first"}, pairs(t, served.AsOf(at).Scan(t.Context(), waybill.Prefix("k"))))
	replace()
	time.Sleep(6 * time.Second) // The servers look at the URL every 5 s.
	require.Equal(t, []string{"k=first"}, pairs(t, served.AsOf(at).Scan(t.Context(), waybill.Prefix("k"))))
	require.ErrorContains(t, answerOf(unread.AsOf(at).Get(t.Context(), []byte("k"))).err, "has been replaced")
}

func TestSnapshotEndsWithTheServerOfItsBackupIfThatComesBackOnAnotherHistory(t *testing.T) {
	t.Parallel()
	c, ctx := startSingle(t), t.Context()
	at, replace := c.twoHistories()
	address := "127.0.0.1:0"
	serve := func() *server.BackupServer {
		listener, err := socket.Listen(address)
		require.NoError(t, err)
		address = listener.Addr().String()
		s, err := server.ServeBackup(ctx, server.Config{Listener: listener, Blobs: c.blobs.Open}, chainURL, uint64(at))
		require.NoError(t, err)
		return s
	}
	s := serve()
	db, err := waybill.Open(ctx, []string{address})
	require.NoError(t, err)
	defer db.Close()
	snapshot := db.AsOf(at)
	require.Equal(t, []string{"k=first"}, pairs(t, snapshot.Scan(ctx, waybill.Prefix("k"))))
	s.Close()
	s = serve()
	require.Equal(t, []string{"k=first"}, pairs(t, snapshot.Scan(ctx, waybill.Prefix("k"))), "the same chain")
	s.Close()
	replace()
	defer serve().Close()
	require.ErrorIs(t, answerOf(snapshot.Get(ctx, []byte("k"))).err, waybill.ErrConflict)
}

func TestServedBackupDoesNotGoBackWhenItsLastLinkIsLost(t *testing.T) {
	t.Parallel()
	c, ctx, key := startSingle(t), t.Context(), []byte("k")
	c.write(state{"k": "packed"})
	earlier, shorter := c.backUp().End, c.copyOfStorage()
	c.write(state{"k": "delivered"})
	c.backUp()
	whole, served := c.copyOfStorage(), c.serve(0)
	c.Stop(0)
	delivers := func() bool {
		value, err := served.Get(ctx, key)
		assert.NotEqual(t, "packed", string(value))
		assert.NotErrorIs(t, err, waybill.ErrNotFound)
		return err == nil
	}
	require.True(t, delivers())

	kept := (&cluster{t: t, blobs: shorter}).objects("")
	c.remove(slices.DeleteFunc(c.objects(""), func(name string) bool { return slices.Contains(kept, name) })...)
	require.Eventually(t, func() bool { return !delivers() || t.Failed() }, servertest.Patience, 50*time.Millisecond)
	require.ErrorIs(t, failureOf(served.Get(ctx, key)), waybill.ErrDamaged)
	require.Equal(t, []string{"k=packed"}, pairs(t, served.AsOf(earlier).Scan(ctx, waybill.Prefix("k"))))

	c.replaceStorage(whole)
	require.Eventually(t, delivers, servertest.Patience, 50*time.Millisecond)
}
