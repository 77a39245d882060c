package restore_test

import (
	"iter"
	"maps"
	"slices"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill"
	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/backups/blob/blobtest"
	"github.com/tallowmere/waybill/internal/base/crashfs"
	"github.com/tallowmere/waybill/internal/cluster/member"
	"github.com/tallowmere/waybill/internal/network/rpc"
	"github.com/tallowmere/waybill/internal/node/server/servertest"
)

// unproven is a time at which a feed starts whichever run gave it.
type unproven waybill.Timestamp

// startAt takes a cursor or a timestamp.
func startAt(position any) (o waybill.FeedOptions) {
	if at, is := position.(unproven); is {
		return waybill.FeedOptions{Since: waybill.Timestamp(at), Unproven: true}
	}
	o.Cursor, _ = position.(waybill.Cursor)
	o.Since, _ = position.(waybill.Timestamp)
	return o
}

// resume reads a feed up to the present, and returns its new position.
func (c *cluster) resume(position any) (waybill.Cursor, error) {
	return lastCursor(c.db.Feed(c.patience(), waybill.Span{}, startAt(position)))
}

func lastCursor(events iter.Seq2[waybill.Event, error]) (last waybill.Cursor, err error) {
	for event, failure := range events {
		last, err = event.Cursor, failure
	}
	return last, err
}

// scanned returns the cursor of a scan of all keys.
func (c *cluster) scanned() waybill.Cursor {
	_, cursor, err := c.db.AsOf(0).WithCursor(c.patience(), waybill.Span{})
	require.NoError(c.t, err)
	return cursor
}

// gossip gives the first node some records, and returns its table.
func (c *cluster) gossip(news *wire.Gossip) *wire.Gossip {
	conn, err := rpc.Dial(c.Endpoints()[0], rpc.Options{})
	require.NoError(c.t, err)
	defer conn.Close()
	table, err := wire.NewMembersClient(conn).Exchange(c.t.Context(), news)
	require.NoError(c.t, err)
	return table
}

// awaitGossipOfRuns waits until the first node knows how far all logs have come by now.
func (c *cluster) awaitGossipOfRuns() {
	now := c.now("").at
	first, err := member.Load(c.Disk(0), servertest.Dir+"/data/members")
	require.NoError(c.t, err)
	c.eventually("the first node's word of the present runs", func() bool {
		return !slices.ContainsFunc(c.gossip(&wire.Gossip{Cluster: first.Cluster}).Members, func(m *wire.Member) bool { return m.RunsAt < uint64(now) })
	})
}

// ofUsers keeps the copies of the nodes that have users' ranges.
func ofUsers(saved copies) copies {
	maps.DeleteFunc(saved.disks, func(i int, _ *crashfs.FS) bool { return i < 3 })
	return saved
}

// F4, here and below.
func TestLossOfSomeRangesDisksIsTold(t *testing.T) {
	c := apart(t)
	keptAt, kept := c.now("").at, c.scanned()
	saved := ofUsers(c.coldCopy())
	id := c.hold(state{"m": "lost"})
	_, err := c.db.CommitImport(t.Context(), id)
	require.NoError(t, err)
	lost, err := c.resume(kept)
	require.NoError(t, err, "a restart loses nothing")

	c.putBack(saved)
	require.Empty(t, c.scan(""))
	_, err = c.resume(lost)
	require.ErrorIs(t, err, waybill.ErrNotCovered)
	require.ErrorIs(t, c.awaitState(id, waybill.JobFailed).Err, waybill.ErrOutcomeUnknown)
	require.ErrorIs(t, failureOf(c.resume(unproven(keptAt))), waybill.ErrNotCovered, "the cluster knows of the loss")

	rebuilt := unproven(c.now("").at)
	c.coldCopy()
	_, err = c.resume(lost)
	require.ErrorIs(t, err, waybill.ErrNotCovered)
	_, err = c.resume(rebuilt)
	require.NoError(t, err)
}

func TestLossIsToldHoweverOftenTheStoresHaveStarted(t *testing.T) {
	t.Parallel()
	for name, starts := range map[string]struct{ lost, since int }{"in the lost history": {6, 0}, "since they were put back": {0, 6}} {
		t.Run(name, func(t *testing.T) {
			c := apart(t)
			startUsersAlone := func(times int) {
				for i := range 6 {
					c.Stop(i)
				}
				for i := range 3 * times {
					c.Launch(3 + i%3)
					c.Stop(3 + i%3)
				}
				c.putBack(c.copyDisks(0, 1, 2, 3, 4, 5))
			}
			for i := range 3 {
				c.Stop(3 + i)
			}
			saved := c.copyDisks(3, 4, 5)
			startUsersAlone(starts.lost)
			c.write(state{"m": "lost"})
			lost := c.now("").at
			c.awaitGossipOfRuns()

			for i, disk := range saved.disks {
				c.SetDisk(i, disk)
			}
			startUsersAlone(starts.since)
			require.Empty(t, c.scan(""))
			_, err := c.resume(unproven(lost)) // The stop of all nodes would refuse any other time by itself.
			require.ErrorIs(t, err, waybill.ErrNotCovered)
		})
	}
}

// I8: the nodes that went on have not saved what they heard, as after a crash moments after the copy.
func TestImportThatARangeMissedIsToldThoughNobodyRemembersItsDisks(t *testing.T) {
	c := apart(t)
	saved := ofUsers(c.coldCopy())
	id := c.hold(state{"m": "lost"})
	_, err := c.db.CommitImport(t.Context(), id)
	require.NoError(t, err)
	for i := range 6 {
		c.Stop(i)
	}
	for i := range 3 {
		require.NoError(t, c.Disk(i).Remove(servertest.Dir+"/data/members"))
		c.Launch(i)
	}
	c.putBack(saved)
	require.Empty(t, c.scan(""))
	require.ErrorIs(t, c.awaitState(id, waybill.JobFailed).Err, waybill.ErrOutcomeUnknown)
}

// The test plays a node that went on, and that comes back only after a follower has resumed.
func TestFollowerIsToldOnceANodeThatRemembersIsBack(t *testing.T) {
	t.Parallel()
	c := start(t, 3, blobtest.NewMemory().Faulty)
	saved := c.coldCopy()
	remembered, err := member.Load(c.Disk(0), servertest.Dir+"/data/members")
	require.NoError(t, err)
	c.putBack(saved)

	tell := sync.OnceFunc(func() { c.gossip(remembered) })
	resumed := false
	for _, err = range c.db.Follow(c.patience(), waybill.Span{}, 0) {
		resumed = resumed || err == nil
		tell()
	}
	require.True(t, resumed)
	require.ErrorIs(t, err, waybill.ErrNotCovered)
}
