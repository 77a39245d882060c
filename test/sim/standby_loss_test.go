package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill"
	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/internal/backups/archive"
	"github.com/tallowmere/waybill/internal/backups/chain"
)

// commitAfterReading writes some keys as a transaction does that has read them at a time.
func (s stage) commitAfterReading(at waybill.Timestamp, keys ...string) error {
	req := &api.TxnRequest{ReadTimestamp: uint64(at)}
	for _, key := range keys {
		req.ReadKeys = append(req.ReadKeys, []byte(key))
		req.Writes = append(req.Writes, &api.TxnRequest_Write{Key: []byte(key)})
	}
	_, err := s.node(1).node.Load().KV().Exec(s.within(patience), req)
	return err
}

func (s stage) importKey(key string, o waybill.ImportOptions) error {
	o.OnExisting = waybill.ReplaceExisting
	_, err := s.db.ImportRows(s.within(patience), func(yield func(waybill.Row, error) bool) { yield(waybill.Row{Key: []byte(key)}, nil) }, o)
	return err
}

func firstError(feed func(func(waybill.Event, error) bool)) error {
	for _, err := range feed {
		return err
	}
	return nil
}

// S8.
func TestPromotedStandbyTrustsNoTimeThatItLeftWithThePrimary(t *testing.T) {
	onTwoSites(t, func(primary, site stage) {
		primary.fillRows("first")
		primary.link(waybill.BackupOptions{})
		site.follow()
		require.NoError(t, site.db.Split(site.within(patience), []byte("r/300")))
		primary.fillRows("lost")
		lost, err := primary.db.Now(primary.within(patience))
		require.NoError(t, err)
		promoted := site.promote(waybill.PromoteOptions{Mode: waybill.Drill})
		want := primary.fingerprint(promoted)

		require.ErrorIs(t, site.commitAfterReading(lost, "r/000"), waybill.ErrConflict)
		require.ErrorIs(t, site.commitAfterReading(lost, "r/000", "r/599"), waybill.ErrConflict)
		_, err = site.node(1).node.Load().KV().Lock(site.within(patience), &api.LockRequest{
			Owner: &api.LockOwner{Id: 1, Since: uint64(lost)}, Keys: [][]byte{[]byte("r/599")}, ReadTimestamp: uint64(lost), ReadKeys: [][]byte{[]byte("r/000")},
		})
		require.ErrorIs(t, err, waybill.ErrNotCovered)
		_, err = site.db.AsOf(lost).Get(site.within(patience), []byte("r/000"))
		require.ErrorIs(t, err, waybill.ErrNotCovered)
		require.ErrorIs(t, firstError(site.db.Changes(site.within(patience), everything, lost, 0)), waybill.ErrNotCovered)
		require.ErrorIs(t, firstError(site.db.Follow(site.within(patience), everything, lost)), waybill.ErrNotCovered)
		for _, o := range []waybill.ImportOptions{{}, {DryRun: true}, {ReplaceSpan: new(waybill.Prefix("r/"))}} {
			o.UnchangedSince = lost
			require.ErrorIs(t, site.importKey("r/000", o), waybill.ErrNotCovered, "%+v", o)
		}
		require.Equal(t, want, site.fingerprint(0))

		// The times on both sides of the period are good, and a purge takes any as an age.
		require.Empty(t, site.versions(promoted, 0))
		require.NoError(t, site.commitAfterReading(promoted, "r/000", "r/599"))
		require.NoError(t, site.importKey("r/001", waybill.ImportOptions{UnchangedSince: promoted}))
		now, err := site.db.Now(site.within(patience))
		require.NoError(t, err)
		require.NoError(t, site.commitAfterReading(now, "r/000", "r/599"))
		_, err = site.db.Purge(site.within(patience), waybill.Prefix("r/"), waybill.PurgeOptions{Before: lost})
		require.NoError(t, err)
		require.EqualValues(t, 3, site.fingerprint(0).Rows)
	})
}

// S8.
func TestPromotedStandbysBackupCoversNoTimeThatItLeftWithThePrimary(t *testing.T) {
	onTwoSites(t, func(primary, site stage) {
		primary.fillRows("first")
		primary.link(waybill.BackupOptions{})
		site.follow()
		lost := primary.fillRows("lost")
		site.promote(waybill.PromoteOptions{Mode: waybill.Drill})
		want := site.fingerprint(0)
		own := site.fillRows("own")

		const url = "s3://backups/promoted"
		store, err := archive.Opener(site.blobs.Open, archive.KeyFile)(site.within(patience), url)
		require.NoError(t, err)
		for _, full := range []bool{false, false, true} {
			_, err := site.db.Backup(site.within(patience), url, waybill.BackupOptions{Full: full})
			require.NoError(t, err)
			catalog, err := archive.Load(site.within(patience), store)
			require.NoError(t, err)
			windows := catalog.Windows(nil)
			require.Len(t, windows, 1)
			require.Greater(t, windows[0].Start, uint64(lost))
			_, err = catalog.Plan(uint64(lost), nil)
			require.Equal(t, api.Code_NOT_COVERED, api.AsError(err).GetCode())
			_, err = catalog.Periods(uint64(lost), chain.Latest, nil)
			require.Equal(t, api.Code_NOT_COVERED, api.AsError(err).GetCode())
			_, err = site.db.Restore(site.within(patience), url, waybill.RestoreOptions{AsOf: lost, IntoPrefix: []byte("copy/")})
			require.ErrorIs(t, err, waybill.ErrNotCovered)
		}

		// The state that it took over is covered, from before its first write.
		_, err = site.db.Restore(site.within(patience), url, waybill.RestoreOptions{AsOf: own - 1, Span: new(waybill.Prefix("r/")), ReplaceSpan: true})
		require.NoError(t, err)
		require.Equal(t, want, site.fingerprint(0))
	})
}

// S8: the ranges end at different moments, and by different clocks.
func TestStandbysOwnTimesStayGoodThroughItsPromotion(t *testing.T) {
	onTwoSites(t, func(primary, site stage) {
		primary.fillRows("first")
		first := primary.link(waybill.BackupOptions{}).End
		site.follow()
		site.awaitApplied(first)
		fed := make(chan error)
		go func() {
			var failure error
			for e, err := range site.db.Follow(site.within(patience), everything, first) {
				failure = err
				if err != nil || string(e.Key) == "own" {
					break
				}
			}
			fed <- failure
		}()
		time.Sleep(time.Second)
		site.promote(waybill.PromoteOptions{Mode: waybill.Drill})
		now, err := site.db.Now(site.within(patience))
		require.NoError(t, err)
		require.NoError(t, site.commitAfterReading(now, "own"))
		require.NoError(t, <-fed)
	})
}
