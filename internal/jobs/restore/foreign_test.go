package restore_test

import (
	"context"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill"
	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/internal/backups/archive"
	"github.com/tallowmere/waybill/internal/backups/blob/blobtest"
	"github.com/tallowmere/waybill/internal/ranges/command"
	"github.com/tallowmere/waybill/test/known"
)

// S11, in all of this file. Each test shows a timestamp that is taken for one of the cluster's present history.

func (c *cluster) takeOver(ctx context.Context) {
	require.NoError(c.t, failureOf(c.db.StartStandby(ctx, chainURL)))
	require.NoError(c.t, failureOf(c.db.PromoteStandby(ctx, waybill.PromoteOptions{Mode: waybill.Drill})))
}

func (c *cluster) declareAlone() {
	require.NoError(c.t, failureOf(c.db.SetSetting(c.t.Context(), "alone_since", "now")))
}

// bare returns a time of the present, which the cluster's DB cannot tell from another's.
func (c *cluster) bare() waybill.Timestamp {
	at, err := c.db.Put(c.patience(), []byte("~bare"), nil)
	require.NoError(c.t, err)
	return at
}

func (c *cluster) commitOn(db *waybill.DB, read waybill.Timestamp, keys ...string) error {
	txn := &api.TxnRequest{ReadTimestamp: uint64(read)}
	for _, key := range keys {
		txn.ReadKeys, txn.Writes = append(txn.ReadKeys, []byte(key)), append(txn.Writes, &api.TxnRequest_Write{Key: []byte(key)})
	}
	return failureOf(db.Exec(c.patience(), (*waybill.Txn)(txn)))
}

func TestFeedTakesNoLaterTimeOfTheOldPrimary(t *testing.T) {
	primary := seeded(t, 1)
	primary.backUp()
	c := start(t, 1, primary.blobs)
	c.takeOver(t.Context())
	c.write(state{"missed": "v"})
	theirs := primary.now("").at
	require.ErrorIs(t, failureOf(c.resume(theirs)), waybill.ErrNotCovered, "the feed has passed over a write")
	require.NoError(t, failureOf(c.resume(c.scanned())))
	require.ErrorIs(t, failureOf(c.resume(waybill.At(theirs.Time().Truncate(time.Millisecond).Add(time.Millisecond)))), waybill.ErrNotCovered)
	require.ErrorIs(t, c.db.Adopt(theirs, primary.db.StampOf(theirs)), waybill.ErrRefused)

	require.NoError(t, failureOf(c.resume(c.now("").at)), "its own time has a stamp")
	own := c.bare()
	require.ErrorContains(t, failureOf(c.resume(own)), "--unproven")
	require.NoError(t, failureOf(lastCursor(c.db.Feed(c.patience(), waybill.Span{}, waybill.FeedOptions{Since: own, Unproven: true}))))
	require.NoError(t, failureOf(lastCursor(c.db.Feed(c.patience(), waybill.Span{}, waybill.FeedOptions{Since: own, Relative: true}))))

	c.declareAlone()
	require.ErrorIs(t, failureOf(c.resume(theirs)), waybill.ErrNotCovered)
	require.NoError(t, failureOf(c.resume(c.bare())))
}

func TestRestoredClusterTakesNoReadOfTheOldOne(t *testing.T) {
	old := seeded(t, 1)
	old.backUp()
	c := start(t, 1, old.blobs)
	c.restore(waybill.RestoreOptions{AsOf: waybill.Latest})
	c.write(state{"sum": "500"})
	c.split("t")
	theirs := old.now("").at
	require.ErrorIs(t, c.commitOn(c.db, theirs, "sum"), waybill.ErrRefused, "the commit has overwritten a write")
	require.ErrorIs(t, c.commitOn(c.db, theirs, "sum", "total"), waybill.ErrRefused)
	require.ErrorIs(t, failureOf(c.resume(theirs)), waybill.ErrNotCovered)
	for _, dry := range []bool{false, true} {
		_, err := c.db.ImportRows(t.Context(), func(yield func(waybill.Row, error) bool) { yield(waybill.Row{Key: []byte("sum")}, nil) },
			waybill.ImportOptions{OnExisting: waybill.ReplaceExisting, UnchangedSince: theirs, DryRun: dry})
		require.ErrorContains(t, err, "alone_since")
	}
	require.Equal(t, "500", c.scan("")["sum"])

	named, err := waybill.Open(t.Context(), c.Endpoints(), waybill.WithCluster(c.db.Cluster()))
	require.NoError(t, err)
	defer named.Close()
	require.NoError(t, c.commitOn(named, c.bare(), "sum"))
	require.NoError(t, c.commitOn(c.db, c.now("").at, "sum"), "its own time has a stamp")
	c.declareAlone()
	require.NoError(t, c.commitOn(c.db, c.bare(), "sum"))
}

func TestRestoredClusterTakesNoReadFromBeforeTheRestoredTime(t *testing.T) {
	old := seeded(t, 1)
	c := start(t, 1, old.blobs)
	theirs := old.now("").at
	old.write(state{"k/000": ""})
	old.backUp()
	c.restore(waybill.RestoreOptions{AsOf: waybill.Latest})
	require.ErrorIs(t, c.commitOn(c.db, theirs, "k/000"), waybill.ErrRefused)
	require.ErrorIs(t, failureOf(c.resume(theirs)), waybill.ErrNotCovered)
}

func TestBackupOfAPromotedStandbyTakesNoLaterTimeOfTheOldPrimary(t *testing.T) {
	primary := seeded(t, 1)
	primary.backUp()
	c := start(t, 1, primary.blobs)
	c.takeOver(t.Context())
	c.write(state{"missed": "v"})
	theirs := primary.now("").at
	require.NoError(t, failureOf(c.db.Backup(t.Context(), acrossURL, waybill.BackupOptions{})))
	catalog, err := archive.Load(t.Context(), c.store(acrossURL))
	require.NoError(t, err)
	require.ErrorContains(t, catalog.CheckBare(uint64(theirs), false), "--unproven", "the feed has passed over a write")
	require.NoError(t, catalog.CheckBare(uint64(theirs), true))
	require.NoError(t, catalog.CheckBare(catalog.Links()[0].End, false))

	c.declareAlone()
	own := c.bare()
	require.NoError(t, failureOf(c.db.Backup(t.Context(), acrossURL, waybill.BackupOptions{})))
	catalog, err = archive.Load(t.Context(), c.store(acrossURL))
	require.NoError(t, err)
	require.NoError(t, catalog.CheckBare(uint64(own), false))
}

func TestBackupsChangesPassAStopOfAllNodesOnlyByACursorOrUnproven(t *testing.T) {
	s := startServed(t)
	s.link(waybill.BackupOptions{})
	kept := s.bare()
	end := s.link(waybill.BackupOptions{}).End
	cursor, saved := s.scanned(), s.copyDisks(0)
	lost := s.bare()
	s.putBack(saved)
	later := s.bare()
	s.link(waybill.BackupOptions{})
	changes := func(o waybill.FeedOptions) error { return failureOf(lastCursor(s.open().Feed(t.Context(), nil, o))) }
	require.ErrorIs(t, changes(waybill.FeedOptions{Since: lost}), waybill.ErrNotCovered)
	require.NoError(t, changes(waybill.FeedOptions{Since: lost, Unproven: true}))
	for _, position := range []any{kept, end, cursor, later} {
		require.NoError(t, changes(startAt(position)))
	}
}

func TestGetsOfAnEmptyClustersPastLeaveItsFirstLoadReadable(t *testing.T) {
	if known.Issue(t, "A standby that was often read while empty refuses the time of its first load", `the time is refused`) {
		return
	}
	primary := seeded(t, 1)
	end := primary.backUp().End
	c := start(t, 1, primary.blobs)
	for range command.MostReadEmpty {
		require.ErrorIs(t, failureOf(c.db.AsOf(c.now("").at).Get(t.Context(), []byte("a"))), waybill.ErrNotFound)
	}
	c.takeOver(t.Context())
	require.NoError(t, failureOf(c.resume(end)), "the time is refused")
}

func TestGetsOfAnEmptyClustersPresentLeaveItsFirstLoadReadable(t *testing.T) {
	primary := seeded(t, 1)
	end := primary.backUp().End
	c := start(t, 1, primary.blobs)
	for range command.MostReadEmpty {
		_, _, err := c.KV(0).ReadManyFor(t.Context(), [][]byte{[]byte("a"), []byte("b")}, 0, func(int) error { return nil })
		require.NoError(t, err)
	}
	c.takeOver(t.Context())
	require.NoError(t, failureOf(c.resume(end)), "the time is refused")
}

func TestOnlyKeysThatAnotherClusterHasNeedTheirTimesNamed(t *testing.T) {
	old := seeded(t, 1)
	old.backUp()
	c := start(t, 1, old.blobs)
	require.NoError(t, failureOf(c.db.SetSetting(t.Context(), "alone_since", "2020-01-01T00:00:00Z")))
	some := new(waybill.Prefix("k/"))
	c.restore(waybill.RestoreOptions{AsOf: waybill.Latest, Span: some})
	c.restore(waybill.RestoreOptions{AsOf: waybill.Latest, IntoPrefix: []byte("copy/")})
	require.ErrorIs(t, c.commitOn(c.db, c.bare(), "k/000"), waybill.ErrRefused, "the setting is from before the restore")
	require.NoError(t, c.commitOn(c.db, c.bare(), "copy/k/000", "other"))

	old.restore(waybill.RestoreOptions{AsOf: waybill.Latest, Span: some, ReplaceSpan: true})
	require.NoError(t, old.commitOn(old.db, old.bare(), "k/000"), "the backup is the cluster's own")
}

func TestEmptyClustersReadAtALinksEndKeepsItsAnswer(t *testing.T) {
	t.Parallel()
	for name, before := range map[string]int{"as its only one": 0, "after many": command.MostReadEmpty} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := start(t, 1, blobtest.NewFaulty(blobtest.NewMemory().Open))
			primary := start(t, 1, c.blobs)
			primary.write(state{"k": "v"})
			end := primary.backUp().End
			get := func(at waybill.Timestamp) error { return failureOf(c.db.AsOf(at).Get(t.Context(), []byte("k"))) }
			for at := end - waybill.Timestamp(before); at <= end; at++ {
				require.ErrorIs(t, get(at), waybill.ErrNotFound)
			}
			c.putBack(c.copyDisks(0)) // a crash
			c.takeOver(t.Context())
			require.ErrorIs(t, get(end), waybill.ErrNotCovered, "the past has changed")
			require.ErrorIs(t, failureOf(c.resume(end)), waybill.ErrNotCovered)
			require.ErrorIs(t, c.commitOn(c.db, end, "k"), waybill.ErrConflict)
			require.Equal(t, primary.record, c.scan(""))
		})
	}
}

func TestOldPrimarysStatusTellsOfAPromotion(t *testing.T) {
	primary := seeded(t, 1)
	primary.backUp()
	c := start(t, 1, primary.blobs)
	require.NoError(t, failureOf(c.db.StartStandby(t.Context(), chainURL)))
	require.NoError(t, failureOf(c.db.PromoteStandby(t.Context(), waybill.PromoteOptions{Mode: waybill.Unfenced})))
	primary.eventually("a note of the promotion", func() bool {
		status, err := primary.db.Status(t.Context())
		return err == nil && len(status.Problems) == 0 && strings.Contains(strings.Join(status.Notes, ""), c.db.Cluster()+`", a standby of`)
	})
}

func TestClientOfAPromotedStandbyNeverWritesToTheOldPrimary(t *testing.T) {
	primary := seeded(t, 1)
	primary.backUp()
	c := start(t, 1, primary.blobs)
	c.takeOver(t.Context())
	require.ErrorIs(t, failureOf(waybill.Open(t.Context(), slices.Concat(primary.Endpoints(), c.Endpoints()))), waybill.ErrRefused)

	// The old primary comes back at the promoted cluster's address.
	primary.Stop(0)
	c.putBack(primary.copyDisks(0))
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Second)
	defer cancel()
	require.Error(t, failureOf(c.db.Put(ctx, []byte("stray"), nil)))
	old, err := waybill.Open(t.Context(), c.Endpoints())
	require.NoError(t, err)
	defer old.Close()
	require.Equal(t, primary.db.Cluster(), old.Cluster())
	require.ErrorIs(t, failureOf(old.Get(c.patience(), []byte("stray"))), waybill.ErrNotFound)
}

func TestOpenTransactionCommitsOnNoReadThatWasPutBack(t *testing.T) {
	c := seeded(t, 1)
	saved := c.copyDisks(0)
	c.write(state{"stock": "100"})
	tx := c.db.Begin(c.patience())
	require.NoError(t, failureOf(tx.Get([]byte("stock"))))
	c.putBack(saved)
	require.NoError(t, tx.Put([]byte("stock"), []byte("99")))
	require.Error(t, failureOf(tx.Commit()), "the commit rests on a lost read")
}

func TestReadsAsOfOneTimeAgreeAcrossDisksThatArePutBack(t *testing.T) {
	c := seeded(t, 1)
	saved := c.copyDisks(0)
	c.write(state{"debit": "5", "credit": "5"})
	at, err := c.db.Now(c.patience())
	require.NoError(t, err)
	require.NoError(t, failureOf(c.db.AsOf(at).Get(c.patience(), []byte("debit"))))
	c.putBack(saved)
	require.ErrorIs(t, failureOf(c.db.AsOf(at).Get(c.patience(), []byte("credit"))), waybill.ErrConflict, "the run sees half of a commit")
}
