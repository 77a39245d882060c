package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill"
	"github.com/tallowmere/waybill/internal/backups/archive"
	"github.com/tallowmere/waybill/internal/backups/chain"
)

func (s stage) jumpADay() {
	time.Sleep(10 * time.Second)
	s.node(1).skew.Add(int64(day))
	time.Sleep(time.Minute)
}

// T4, B12. A reader that has no pin may still need them.
func TestJumpOfTheClocksDeletesNoJoinedLinks(t *testing.T) {
	onPreparedStage(t, 1, func(s stage) {
		s.bare, s.limits.Backup.MaxLinks, s.limits.Backup.KeepJoined = true, 10, 5*time.Minute
	}, func(s stage) {
		const links = 66
		for range links {
			s.link(waybill.BackupOptions{})
		}
		store, err := s.blobs.Open(t.Context(), standbyURL)
		require.NoError(t, err)
		compact := func() (manifests int) {
			_, err := s.db.CompactBackup(s.within(patience), standbyURL)
			require.NoError(t, err)
			for _, err := range store.List(s.within(patience), chain.LinksPrefix) {
				require.NoError(t, err)
				manifests++
			}
			return manifests
		}
		time.Sleep(5 * time.Minute)
		require.Equal(t, links, compact())
		s.jumpADay()
		require.Equal(t, links, compact())
		time.Sleep(5 * time.Minute)
		require.Equal(t, 2, compact())
	})
}

// T4. The pin is that of another cluster, whose clocks have not jumped.
func TestJumpOfTheClocksLapsesNoPin(t *testing.T) {
	onPreparedStage(t, 1, func(s stage) { s.bare = true }, func(s stage) {
		first := s.link(waybill.BackupOptions{})
		s.link(waybill.BackupOptions{Full: true})
		last := s.link(waybill.BackupOptions{})
		store, err := s.blobs.Open(t.Context(), standbyURL)
		require.NoError(t, err)
		stop, err := archive.PinOnward(s.within(patience), store, 1, chain.ID{Chain: 1}, uint64(first.End))
		stop()
		require.NoError(t, err)
		expire := func() waybill.Expired {
			result, err := s.db.ExpireBackup(s.within(patience), standbyURL, waybill.ExpireOptions{Before: last.End, Apply: true})
			require.NoError(t, err)
			return result
		}
		s.jumpADay()
		require.Empty(t, expire().Chains)
		time.Sleep(archive.PinFor)
		require.Len(t, expire().Chains, 1)
	})
}
