package sim

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill/internal/base/probe"
)

const blockRanges, blockRows = 12, 40

func blockKey(r, i int) []byte { return fmt.Appendf(nil, "r%02d/%03d", r, i) }

// blockValue does not compress, so it can be found in a table.
func blockValue(r, i int) []byte {
	value := make([]byte, 1500)
	_, _ = rand.NewChaCha8([32]byte{byte(r), byte(i)}).Read(value)
	return value
}

// fillTables leaves some ranges' rows in every node's tables, and in no cache.
func (s stage) fillTables() {
	for r := range blockRanges {
		require.NoError(s.t, s.db.Split(s.within(patience), blockKey(r, 0)))
		for i := range blockRows {
			_, err := s.db.Put(s.within(patience), blockKey(r, i), blockValue(r, i))
			require.NoError(s.t, err)
		}
	}
	for _, m := range s.machines {
		s.terminate(m)
		m.start(0)
		require.NoError(s.t, s.awaitHealth())
	}
}

// rotRow gives a bad byte to the middle row of a range.
func (s stage) rotRow(m *machine, r int, flip byte) {
	const dir = dataDir + "/engine/"
	names, err := m.disk.List(dir)
	require.NoError(s.t, err)
	rot := map[string]badByte{}
	for _, name := range names {
		if file, err := m.disk.Open(dir + name); err == nil {
			content, _ := io.ReadAll(file)
			if at := bytes.Index(content, blockValue(r, blockRows/2)[:64]); at >= 0 {
				rot[dir+name] = badByte{int64(at), flip}
			}
			require.NoError(s.t, file.Close())
		}
	}
	require.NotEmpty(s.t, rot)
	m.ails.setRot(rot)
}

func (s stage) requireRowsOn(node, r int) {
	require.NoError(s.t, await(func() error { return s.db.TransferLease(s.within(patience), blockKey(r, 0), node) }))
	for i := range blockRows {
		value, err := s.db.Get(s.within(patience), blockKey(r, i))
		require.NoError(s.t, err)
		require.True(s.t, bytes.Equal(blockValue(r, i), value))
	}
}

// Nobody reads the bad blocks, and each is in a range that its node serves and that is being written to.
func TestTheScrubberFindsABadBlockOnEachNodeAndItCostsOnlyItsRange(t *testing.T) {
	onStage(t, 3, func(s stage) {
		s.fillTables()
		for i, m := range s.machines {
			require.NoError(s.t, s.db.TransferLease(s.within(patience), blockKey(3*i+2, 0), i+1))
			s.rotRow(m, 3*i+2, byte(i)) // The first is a sector that cannot be read.
		}
		before := probe.Counts()
		since := func(name string) int { return int(probe.Counts()[name] - before[name]) }
		writers := s.crowd(3, func(ctx context.Context, i int) error {
			_, err := s.db.Put(ctx, blockKey(3*i+2, 999), []byte("v"))
			time.Sleep(20 * time.Millisecond)
			return err
		})
		_, err := s.db.SetSetting(s.within(patience), "check_every", "10s")
		require.NoError(s.t, err)
		time.Sleep(30 * time.Second)
		writers.disperse()

		require.NoError(s.t, s.awaitHealth())
		require.Equal(s.t, 3, since("server_damaged_replicas_replaced"))
		require.Equal(s.t, 3, since("snapshot_replaced_replica")+since("snapshot_created_replica"))
		for i, n := range s.status().Nodes {
			require.Zero(s.t, n.Life)
			s.requireRowsOn(i+1, 3*i+2)
		}
		s.compareReplicas()
	})
}

func TestNoReadFailsWhileALeaseKeepsReturningToADamagedReplica(t *testing.T) {
	onPreparedStage(t, 3, func(s stage) { s.limits.Transport.SnapshotBytesPerSecond, s.limits.Transport.ChunkBytes = 1500, 1500 }, func(s stage) {
		s.fillTables()
		s.rotRow(s.node(1), 2, 1)
		began := time.Now()
		for probe.Counts()["server_damaged_replicas_replaced"] == 0 {
			_ = s.db.TransferLease(s.within(time.Second), blockKey(2, 0), 1)
			value, err := s.db.Get(s.within(5*time.Second), blockKey(2, blockRows/2))
			require.NoError(s.t, err)
			require.True(s.t, bytes.Equal(blockValue(2, blockRows/2), value))
			require.Less(s.t, time.Since(began), 2*time.Minute)
			time.Sleep(time.Second)
		}
		require.Greater(s.t, time.Since(began), 30*time.Second, "the copy is slow")
	})
}
