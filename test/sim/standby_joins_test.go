package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill"
)

// S3, S6, S7. A join replaces the link that the standby has read last, along with some that it has not read.
func TestStandbyGoesOnFromTheMiddleOfAJoinedLink(t *testing.T) {
	onPreparedStage(t, 3, func(s stage) {
		s.bare, s.limits.Backup.MaxLinks, s.limits.Backup.KeepJoined = true, 10, time.Nanosecond
	}, func(primary stage) {
		site := primary.secondSite(newDice(*stageSeed + 1<<32))
		defer site.close()
		var ends []waybill.Timestamp
		extendTo := func(link int) waybill.Timestamp {
			for n := len(ends); n <= link; n++ {
				primary.write(waybill.NewTxn().Put(fmt.Appendf(nil, "k/%d", n%7), fmt.Append(nil, n)).Delete(fmt.Appendf(nil, "k/%d", (n+3)%7)))
				ends = append(ends, primary.link(waybill.BackupOptions{}).End)
			}
			return ends[link]
		}
		extendTo(0)
		site.follow()
		site.awaitApplied(ends[0])
		aborted, committed := primary.holdImportOf("aborted"), primary.holdImportOf("committed")
		site.awaitApplied(extendTo(5))

		mend := site.cutOffStorage()
		time.Sleep(time.Second)
		require.NoError(t, primary.db.AbortImport(primary.within(patience), aborted))
		_, err := primary.db.CommitImport(primary.within(patience), committed)
		require.NoError(t, err)
		extendTo(66)
		// The second compaction deletes what the first has replaced, unless that is pinned.
		for _, joined := range []int{64, 0} {
			done, err := primary.db.CompactBackup(primary.within(patience), standbyURL)
			require.NoError(t, err)
			require.EqualValues(t, joined, done.Joined)
		}
		site.awaitStandby(func(s waybill.StandbyStatus) bool { return s.Applied == ends[5] })
		mend()

		last := extendTo(67)
		site.awaitApplied(last)
		for _, link := range []int{5, 6, 40, 64, 65} {
			require.Equal(t, primary.fingerprint(ends[link]), site.fingerprint(ends[link]), "link %d", link)
		}
		require.Equal(t, primary.versions(ends[0], last), site.versions(ends[0], last))
		require.Equal(t, last, site.promote(waybill.PromoteOptions{Mode: waybill.Drill}))
		site.requireTookOver(primary, last)
	})
}
