package server_test

import (
	"context"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill/internal/ranges/liveness"
)

// requireWaitFor checks that the key is not served, and that the status names the node that it waits for.
func (c cluster) requireWaitFor(node int) {
	c.t.Helper()
	c.requireWait(fmt.Sprint("waybill node abandon ", node))
}

// requireWait checks that the key is not served, and that the status has some words.
func (c cluster) requireWait(words string) {
	c.t.Helper()
	eventually(c.t, func(t *assert.CollectT) {
		status, err := c.db.Status(c.ctx)
		require.NoError(t, err)
		require.Contains(t, strings.Join(status.Problems, "\n"), words)
	})
	ctx, cancel := context.WithTimeout(c.ctx, time.Second)
	defer cancel()
	value, err := c.db.Get(ctx, []byte(key))
	require.Error(c.t, err, "it read %q", value)
}

// startOldBesideAbsentee leaves node 1 off, with a write that node 2 has lost and node 3 never had.
func (c cluster) startOldBesideAbsentee() {
	c.put("old")
	c.Crash(2)
	old := c.CopyDisk(1)
	c.put("acknowledged")
	time.Sleep(3 * liveness.Tick) // in which node 1 stores how far that disk has come
	c.Crash(0)
	c.SetDisk(1, old)
	c.Launch(1)
	c.Launch(2)
	c.requireWaitFor(1)
}

// R6.
func TestOldDiskWaitsForTheNodeThatKnows(t *testing.T) {
	c := start(t, 3)
	c.startOldBesideAbsentee()
	c.Launch(0)
	c.requireValue("acknowledged")
	c.awaitLife(1, 1)
	c.requireServedBy(1, "acknowledged")
}

// R6: the operator was wrong to go on, and that costs the write. The cluster still has one history.
func TestAbandonedNodeCannotUndoWhatFollowed(t *testing.T) {
	c := start(t, 3)
	c.startOldBesideAbsentee()
	require.ErrorContains(t, c.db.Abandon(c.ctx, 2), "node 2 is running")
	require.NoError(t, c.db.Abandon(c.ctx, 1))
	require.NoError(t, c.db.Abandon(c.ctx, 1))
	c.put("second branch")
	c.Launch(0)
	c.awaitLife(0, 1)
	require.True(t, c.hasSetAside(0))
	c.requireServedBy(0, "second branch")
}

func TestAbandonIsRefusedWhereItWouldNotHelp(t *testing.T) {
	c := start(t, 3)
	c.put("v")
	c.Crash(2)
	require.ErrorContains(t, c.db.Abandon(c.ctx, 3), "no range waits for node 3")
	c.Crash(1)
	c.Crash(0)
	c.Launch(0)
	require.ErrorContains(t, c.db.Abandon(c.ctx, 3), "no majority without its disk")
}

// R6.
func TestPowerCutAndRestartsBesideADeadNodeNeedNoOperator(t *testing.T) {
	c := start(t, 3)
	c.put("v")
	for i := range 3 {
		c.Crash(i)
	}
	for i := range 3 {
		c.Launch(i)
	}
	c.awaitHealthy()
	c.Crash(0)
	for _, i := range []int{1, 2, 1} {
		c.Restart(i)
		c.requireValue("v")
	}
	c.Launch(0)
	c.awaitLife(0, 0)
}

// R6, U6: only the operator knows that the disk is gone, and not just unmounted.
func TestNodeThatLostItsDiskInAPowerCutRejoinsOnceAbandoned(t *testing.T) {
	c := start(t, 3)
	c.put("v")
	for i := range 3 {
		c.Crash(i)
	}
	c.Wipe(2)
	for i := range 3 {
		c.Launch(i)
	}
	c.requireWaitFor(3)
	require.NoError(t, c.db.Abandon(c.ctx, 3))
	c.awaitLife(2, 1)
	c.requireServedBy(2, "v")
}

// R6: node 1 was stopped while node 2 was away, so it needs node 3, even though node 2 is back.
func TestStatusNamesAnAbsentVoucher(t *testing.T) {
	c := start(t, 3)
	c.put("v")
	c.Stop(1)
	c.Stop(0)
	c.Stop(2)
	c.Launch(0)
	c.Launch(1)
	eventually(t, func(t *assert.CollectT) {
		status, err := c.db.Status(c.ctx)
		require.NoError(t, err)
		require.Contains(t, strings.Join(status.Problems, "\n"), "Node 1 helps no stopped range of node 3 to serve again, until")
	})
	require.NoError(t, c.db.Abandon(c.ctx, 3))
	c.requireValue("v")
}
