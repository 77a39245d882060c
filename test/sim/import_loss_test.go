package sim

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill"
)

// The node is lost while it commits an import, whose keys the ranges have promised to hold back.
func TestImportsKeysServeWithinThreeSecondsOfItsNodesLoss(t *testing.T) {
	onStage(t, 5, func(s stage) {
		s.spread("a", "b", "c", "d", "e")
		losses := []func(m *machine) (heal func()){
			func(m *machine) func() { m.crash(); return func() { m.start(0) } },
			func(m *machine) func() { return s.network.block(s.pathsOf(m)) },
			func(m *machine) func() { m.crash(); m.start(0); return func() {} },
		}
		for i := range 24 { // The wait depends on the commit's step, and on the ranges that the node holds.
			var rows [][]byte
			for _, start := range "abcde" {
				rows = append(rows, fmt.Appendf(nil, "%c%d", start, i))
			}
			waited := s.waitAfterLossInCommit(rows, losses[i%len(losses)])
			s.t.Log(i%len(losses), waited)
			assert.Less(s.t, waited, 3*time.Second)
		}
	})
}

// No request reaches the import's keys for 2.2 s, as when the node took their lease along and the election was slow.
func TestImportsKeysServeWithinThreeSecondsAfterASlowFailover(t *testing.T) {
	onStage(t, 3, func(s stage) {
		for i := range 9 {
			require.NoError(s.t, s.db.TransferLease(s.within(patience), []byte("a"), i%3+1))
			waited := s.waitAfterLossInCommit([][]byte{fmt.Append(nil, "a", i)}, func(m *machine) func() {
				heal, elected := s.network.block(s.pathsOf(m)), time.After(2200*time.Millisecond)
				_, _ = s.db.Get(s.within(patience), []byte("b")) // The client finds the new holder.
				<-elected
				return heal
			})
			s.t.Log(waited)
			assert.Less(s.t, waited, 3*time.Second)
		}
	})
}

// waitAfterLossInCommit also requires that the import ends whole (P6).
func (s stage) waitAfterLossInCommit(keys [][]byte, lose func(*machine) (heal func())) time.Duration {
	held, err := s.db.ImportRows(s.within(patience), func(yield func(waybill.Row, error) bool) {
		for _, key := range keys {
			if !yield(waybill.Row{Key: key}, nil) {
				return
			}
		}
	}, waybill.ImportOptions{Hold: true})
	require.NoError(s.t, err)
	go s.db.CommitImport(s.within(patience), held.Job) //nolint:errcheck // Its node may be the one that is lost.
	var job waybill.Job
	for job.Node == 0 && job.Finished == 0 {
		job, err = s.db.Job(s.within(patience), held.Job)
		require.NoError(s.t, err)
	}
	for err = waybill.ErrNotFound; errors.Is(err, waybill.ErrNotFound); {
		_, err = s.db.Get(s.within(5*time.Millisecond), keys[0])
	}
	if job.Node == 0 {
		return 0
	}
	lost := time.Now()
	heal := lose(s.node(job.Node))
	for _, key := range keys {
		if _, err = s.db.Get(s.within(patience), key); !errors.Is(err, waybill.ErrNotFound) {
			require.NoError(s.t, err)
		}
	}
	waited := time.Since(lost)
	heal()
	require.NoError(s.t, s.awaitHealth())
	at, err := s.db.CommitImport(s.within(patience), held.Job)
	require.NoError(s.t, err)
	rows, err := s.db.GetMany(s.within(patience), keys)
	require.NoError(s.t, err)
	require.Len(s.t, rows, len(keys))
	for _, row := range rows {
		require.Equal(s.t, at, row.Timestamp)
	}
	return waited
}
