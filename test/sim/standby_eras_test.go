package sim

import (
	"bytes"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill"
	"github.com/tallowmere/waybill/internal/backups/chain"
	"github.com/tallowmere/waybill/internal/client/feed"
)

// S11, P3.
func TestStandbyPutsNoRowsBeneathReadsOfTheEmptyCluster(t *testing.T) {
	onTwoSites(t, func(primary, site stage) {
		primary.fillRows("first")
		first := primary.link(waybill.BackupOptions{}).End
		// The next link ends before the standby starts, and comes after. It has more of one key than a feed's page holds.
		for i := range 4 {
			primary.write(waybill.NewTxn().Put([]byte("large"), bytes.Repeat([]byte{'a' + byte(i)}, feed.PageBytes/2)))
		}
		empty, err := site.db.Now(site.within(patience))
		require.NoError(t, err)
		require.Zero(t, site.fingerprint(empty).Rows)
		time.Sleep(time.Second)
		sent, release := primary.holdManifest(chain.ID{Chain: 1, Link: 1})
		defer release()
		job, err := primary.db.StartBackup(primary.within(patience), standbyURL, waybill.BackupOptions{})
		require.NoError(t, err)
		<-sent
		time.Sleep(time.Second)
		site.follow()
		site.awaitApplied(first)
		release()
		second, err := primary.db.WaitBackup(primary.within(patience), job, nil)
		require.NoError(t, err)
		site.awaitApplied(second.End)
		require.Equal(t, primary.fingerprint(second.End), site.fingerprint(0))
		last := primary.link(waybill.BackupOptions{}).End
		site.promote(waybill.PromoteOptions{Mode: waybill.Drill})

		_, err = site.db.AsOf(empty).Get(site.within(patience), []byte("r/000"))
		assert.ErrorIs(t, err, waybill.ErrNotCovered)
		assert.ErrorIs(t, firstError(site.db.Changes(site.within(patience), everything, empty, 0)), waybill.ErrNotCovered)
		assert.ErrorIs(t, site.commitAfterReading(empty, "r/000"), waybill.ErrConflict)
		require.ErrorIs(t, site.importKey("r/001", waybill.ImportOptions{UnchangedSince: empty}), waybill.ErrNotCovered)

		// The times that the standby has shown stay good, and so do all versions.
		for _, at := range []waybill.Timestamp{first, second.End} {
			require.Equal(t, primary.fingerprint(at), site.fingerprint(at))
			require.Equal(t, primary.versions(at, last), site.versions(at, last))
		}
	})
}

// S11.
func TestPromotedStandbyTrustsNoEarlierReadOfKeysThatItsBackupLacked(t *testing.T) {
	onTwoSites(t, func(primary, site stage) {
		primary.write(waybill.NewTxn().Put([]byte("always"), nil).Put([]byte("later"), nil).Put([]byte("never"), nil))
		narrow := waybill.BackupOptions{Span: new(waybill.Prefix("always"))}
		primary.link(narrow)
		site.follow()
		time.Sleep(time.Second)
		early := primary.link(narrow).End
		primary.write(waybill.NewTxn().Delete([]byte("later")))
		site.awaitApplied(primary.link(narrow).End)
		primary.link(waybill.BackupOptions{Span: new(waybill.Prefix("later"))})
		promoted := site.promote(waybill.PromoteOptions{Mode: waybill.Drill})

		assert.ErrorIs(t, site.commitAfterReading(promoted, "never"), waybill.ErrConflict)
		assert.ErrorIs(t, site.commitAfterReading(early, "later"), waybill.ErrConflict)
		require.ErrorIs(t, site.importKey("never/2", waybill.ImportOptions{UnchangedSince: promoted}), waybill.ErrNotCovered)
		require.NoError(t, site.commitAfterReading(promoted, "always", "later"))
		require.Len(t, site.versions(promoted, 0), 2, "the standby's own consumers go on")
	})
}
