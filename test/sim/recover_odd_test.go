package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill"
	"github.com/tallowmere/waybill/internal/base/hlc"
	"github.com/tallowmere/waybill/internal/base/keys"
	"github.com/tallowmere/waybill/internal/node/server"
)

// loseBesideAnOddReplica leaves the range at "s" only with node 4, whose value of "s/5" has been found wrong. A backup has the right one.
func (s stage) loseBesideAnOddReplica() {
	t, rows := s.t, waybill.NewTxn()
	for i := range 10 {
		rows.Put(fmt.Append(nil, "s/", i), []byte("right"))
	}
	written := s.write(rows)
	s.link(waybill.BackupOptions{})
	differences := func() []waybill.Difference {
		checked, err := s.db.CheckRanges(s.within(patience), waybill.Between("s/4", "s/7"), waybill.CheckOptions{})
		require.NoError(t, err)
		return checked.Differences
	}
	require.Empty(t, differences()) // All have then applied the write.

	survivor := s.node(4)
	s.terminate(survivor)
	store, err := server.OpenStopped(survivor.disk, storeDir)
	require.NoError(t, err)
	batch := store.Engine.NewBatch()
	batch.Put(keys.User([]byte("s/5")), hlc.Timestamp(written), []byte("wrong"))
	require.NoError(t, batch.Commit())
	batch.Close()
	require.NoError(t, store.Engine.Flush())
	require.NoError(t, store.Close())
	survivor.start(0)
	require.NoError(t, s.awaitHealth())
	require.Len(t, differences(), 1)

	for _, lost := range lostPair {
		s.node(lost).crash()
	}
	time.Sleep(8 * time.Second)
	_, err = s.tryRecovery()
	require.ErrorIs(t, err, waybill.ErrRefused)
	require.ErrorContains(t, err, "--odd-rows")
}

// recoverOddRows ends with a healthy cluster, whose replicas agree.
func (s stage) recoverOddRows(o waybill.RecoverOptions) *waybill.Recovery {
	stop := s.loadSoundRanges()
	defer stop()
	recovery, err := s.db.Recover(s.within(3*time.Minute), lostPair, o)
	require.NoError(s.t, err)
	require.True(s.t, recovery.Done)
	stop()
	s.emptyDisks(lostPair...)
	require.NoError(s.t, s.awaitHealth())
	checked, err := s.db.CheckRanges(s.within(patience), waybill.Between("s", "t"), waybill.CheckOptions{})
	require.NoError(s.t, err)
	require.Empty(s.t, checked.Differences)
	return recovery
}

func TestRunningRecoveryDropsOddRowsForARestore(t *testing.T) {
	onHitStage(t, false, func(s stage) {
		s.loseBesideAnOddReplica()
		recovery := s.recoverOddRows(waybill.RecoverOptions{KeepPartial: true, OddRows: waybill.DropOddRows})
		require.Equal(t, []string{"right", "", "right"}, []string{s.valueOf("s/0"), s.valueOf("s/5"), s.valueOf("s/9")})
		for _, r := range recovery.Ranges {
			if emptied := waybill.Between(r.From, r.To); r.Empty {
				require.NoError(t, errorOf(s.db.Restore(s.within(patience), standbyURL, waybill.RestoreOptions{AsOf: waybill.Latest, Span: &emptied})))
			}
		}
		require.Equal(t, "right", s.valueOf("s/5"))
		require.EqualValues(t, 10, s.countRows("s/"))
	})
}

func TestRunningRecoveryServesOddRowsOnTheOperatorsWord(t *testing.T) {
	onHitStage(t, false, func(s stage) {
		s.loseBesideAnOddReplica()
		s.recoverOddRows(waybill.RecoverOptions{KeepPartial: true, OddRows: waybill.KeepOddRows})
		require.Equal(t, []string{"right", "wrong", "right"}, []string{s.valueOf("s/0"), s.valueOf("s/5"), s.valueOf("s/9")})
	})
}
