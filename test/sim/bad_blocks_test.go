package sim

import (
	"bytes"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill"
	"github.com/tallowmere/waybill/internal/base/probe"
)

func TestABadSideFileCostsNoStoreAtTheFirstCrashAfterItsImport(t *testing.T) {
	requireStoreOutlivesBadSideFiles(t, 3*time.Second)
}

func TestABadSideFileCostsNoStoreAtACrashAsItsImportEnds(t *testing.T) {
	requireStoreOutlivesBadSideFiles(t, 0)
}

func requireStoreOutlivesBadSideFiles(t *testing.T, untilCrash time.Duration) {
	onStage(t, 3, func(s stage) {
		_, err := s.db.ImportRows(s.within(patience), func(yield func(waybill.Row, error) bool) {
			for i := 0; i < 999 && yield(waybill.Row{Key: blockKey(0, i), Value: blockValue(i/256, i)}, nil); i++ {
				continue
			}
		}, waybill.ImportOptions{})
		require.NoError(t, err)
		time.Sleep(untilCrash)
		m := s.node(1)
		m.crash()
		const dir = dataDir + "/log/"
		names, err := m.disk.List(dir)
		require.NoError(t, err)
		rot := map[string]badByte{}
		for _, name := range names {
			if strings.HasSuffix(name, ".annex") {
				rot[dir+name] = badByte{100, 1}
			}
		}
		require.NotEmpty(t, rot)
		m.ails.setRot(rot)
		m.start(0)
		require.NoError(t, s.awaitHealth())
		require.Zero(t, s.status().Nodes[0].Life, "the node's life")
		s.requireRowsOn(1, 0)
	})
}

// besideTwoDamagedReplicas has a range's replicas on nodes 1 and 2 wait for slow copies, and requires it to serve soon after each event.
func besideTwoDamagedReplicas(t *testing.T, limit time.Duration, event func(s stage, round int)) {
	onPreparedStage(t, 3, func(s stage) { s.limits.Transport.SnapshotBytesPerSecond, s.limits.Transport.ChunkBytes = 700, 700 }, func(s stage) {
		s.fillTables()
		s.rotRow(s.node(1), 2, 1)
		s.rotRow(s.node(2), 2, 1)
		for name, value := range map[string]string{"check_every": "10s", "history": "5s"} {
			_, err := s.db.SetSetting(s.within(patience), name, value)
			require.NoError(t, err)
		}
		for round := range 6 {
			time.Sleep(5 * time.Second)
			event(s, round)
			began := time.Now()
			for _, row := range []int{0, blockRows / 2, blockRows - 1} {
				value, err := s.db.Get(s.within(patience), blockKey(2, row))
				require.NoError(t, err)
				require.True(t, bytes.Equal(blockValue(2, row), value))
				_, err = s.db.Put(s.within(patience), append(blockKey(2, row), 'x'), []byte("v"))
				require.NoError(t, err)
			}
			require.Less(t, time.Since(began), limit)
		}
		require.Positive(t, probe.Counts()["damaged_replica_asked_for_a_copy"])
	})
}

func TestTwoDamagedReplicasAndARestartOfTheSoundOne(t *testing.T) {
	besideTwoDamagedReplicas(t, 5*time.Second, func(s stage, _ int) {
		s.node(3).crash()
		time.Sleep(3 * time.Second)
		s.node(3).start(0)
	})
}

func TestReadOfABadBlockWaitsForTheSoundReplicaToReturn(t *testing.T) {
	onStage(t, 3, func(s stage) {
		s.fillTables()
		s.node(3).crash()
		s.rotRow(s.node(1), 2, 1)
		s.rotRow(s.node(2), 2, 1)
		read := make(chan error, 1)
		go func() {
			_, err := s.db.Get(s.within(time.Minute), blockKey(2, blockRows/2))
			read <- err
		}()
		time.Sleep(25 * time.Second) // Until then, news of the damage is itself a reason to wait.
		s.node(3).start(0)
		require.NoError(t, <-read)
		require.Positive(t, probe.Counts()["damaged_replica_asked_for_a_copy"])
	})
}

func TestTwoDamagedReplicasAndRestartsOfTheirs(t *testing.T) {
	besideTwoDamagedReplicas(t, 5*time.Second, func(s stage, round int) {
		s.node(1 + round%2).crash()
		s.node(1 + round%2).start(0)
	})
}

func TestTwoDamagedReplicasAndLeaseMoves(t *testing.T) {
	besideTwoDamagedReplicas(t, time.Second/2, func(s stage, round int) {
		_ = s.db.TransferLease(s.within(time.Second), blockKey(2, 0), 1+round%2)
	})
}

func TestTwoDamagedReplicasAndSplits(t *testing.T) {
	besideTwoDamagedReplicas(t, time.Second/2, func(s stage, round int) {
		_ = s.db.Split(s.within(time.Second), blockKey(2, 35-5*round))
	})
}
