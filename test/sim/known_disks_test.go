package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill/internal/base/keys"
	"github.com/tallowmere/waybill/test/known"
)

// P9: the disk is copied while the cluster has one node, and put back out of reach of the two that have joined since.
func TestCopyFromBeforeTheClusterGrewServesNothingOld(t *testing.T) {
	if known.Issue(t, "A disk from a cluster of one node is trusted") {
		return
	}
	onStage(t, 1, func(s stage) {
		put := func(value string) {
			_, err := s.db.Put(s.within(patience), []byte("k"), []byte(value))
			require.NoError(t, err)
		}
		put("old")
		first := s.node(1)
		copied := first.copyDisk(s.dice)
		var paths []path
		for range 2 {
			m := s.addMachine()
			m.start(0)
			paths = append(paths, path{first.address, m.address}, path{m.address, first.address})
			time.Sleep(20 * time.Second)
		}
		require.NoError(t, s.awaitHealth())
		put("acknowledged")
		first.crash()
		defer s.network.block(paths)()
		first.disk, first.mayRejoin = copied, true
		first.start(0)
		time.Sleep(10 * time.Second)
		row, err := first.process.node.KV().Get(s.within(5*time.Second), keys.User([]byte("k")), 0)
		require.Error(t, err, "it read %q", row.Value)
	})
}

// The copy cannot ask its original, and the peers go over to it.
func TestOriginalStopsOnceItsCopyHasTakenOver(t *testing.T) {
	if known.Issue(t, "A node whose copy took over while it was cut off keeps running") {
		return
	}
	onStage(t, 3, func(s stage) {
		original, twin := s.node(3), s.addMachine()
		open := s.network.block(s.pathsOf(original))
		time.Sleep(5 * time.Second)
		twin.disk = original.copyDisk(s.dice)
		twin.start(0)
		require.NoError(t, await(twin.process.node.Ready))
		open()
		time.Sleep(30 * time.Second)
		require.Zero(t, original.process.node.Store(), "both run as node 3")
	})
}
