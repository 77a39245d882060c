package server_test

import (
	"bytes"
	"context"
	"crypto/rand"
	"fmt"
	"io"
	mathrand "math/rand/v2"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill"
	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/node/server"
	"github.com/tallowmere/waybill/internal/node/server/servertest"
)

const rottenRows, badRow = 200, 50

// rotten is a cluster whose rows are in tables, in which bits can flip.
type rotten struct {
	cluster
	values [rottenRows][]byte
}

func rowKey(i int) []byte { return fmt.Appendf(nil, "row/%04d", i) }

func startRotten(t *testing.T, nodes int, configure ...func(*server.Config)) *rotten {
	r := &rotten{cluster: start(t, nodes, configure...)}
	for i := range r.values {
		r.values[i] = make([]byte, 2000)
		_, _ = rand.Read(r.values[i])
		_, err := r.db.Put(r.ctx, rowKey(i), r.values[i])
		require.NoError(t, err)
	}
	for i := range nodes {
		r.awaitHealthy()
		r.requireRow(i, 0)
		r.Restart(i)
	}
	r.awaitHealthy()
	return r
}

// flip damages badRow in the tables of the first node, which has not read it since it started.
func (r *rotten) flip() { r.flipIn("engine", ".table", r.values[badRow][:64]) }

// ruin is flip that also damages the first block of the same table. That has the store's own entries, which no copy of a range replaces.
func (r *rotten) ruin() {
	r.alter(0, "engine", ".table", func(content []byte) bool {
		content[0] ^= 1
		return bytes.Contains(content, r.values[badRow][:64])
	})
	r.flip()
}

func (r *rotten) requireMended() {
	r.t.Helper()
	eventually(r.t, func(t *assert.CollectT) { require.Positive(t, r.Node(0).Healed()) })
	r.awaitHealthy()
	r.requireWhole()
	require.Equal(r.t, wire.NewStoreID(1, 0), r.Node(0).Store())
}

func (r *rotten) flipIn(dir, suffix string, text []byte) { r.alter(0, dir, suffix, flipping(text)) }

func flipping(text []byte) func(content []byte) bool {
	return func(content []byte) bool {
		at := bytes.Index(content, text)
		if at >= 0 {
			content[at] ^= 1
		}
		return at >= 0
	}
}

func (r *rotten) alter(node int, dir, suffix string, change func(content []byte) bool) {
	require.Positive(r.t, r.alterAny(node, dir, suffix, change))
}

func (r *rotten) alterAny(node int, dir, suffix string, change func(content []byte) bool) (changed int) {
	disk := r.Disk(node)
	dir = servertest.Dir + "/data/" + dir + "/"
	names, err := disk.List(dir)
	require.NoError(r.t, err)
	for _, name := range names {
		if !strings.HasSuffix(name, suffix) {
			continue
		}
		file, err := disk.OpenReadWrite(dir+name, vfs.WriteCategoryUnspecified)
		require.NoError(r.t, err)
		before, err := io.ReadAll(file)
		require.NoError(r.t, err)
		if content := bytes.Clone(before); change(content) {
			changed++
			for at := range content {
				if content[at] != before[at] {
					_, err = file.WriteAt(content[at:at+1], int64(at))
					require.NoError(r.t, err)
				}
			}
		}
		if suffix == ".annex" {
			require.NoError(r.t, file.Sync()) // Or a power cut would undo the change.
		}
		require.NoError(r.t, file.Close())
	}
	return changed
}

func (r *rotten) lend(node int) {
	r.t.Helper()
	eventually(r.t, func(t *assert.CollectT) { require.NoError(t, r.db.TransferLease(r.ctx, rowKey(0), node+1)) })
}

func (r *rotten) requireRow(node, row int) {
	r.t.Helper()
	r.lend(node)
	value, err := r.db.Get(r.ctx, rowKey(row))
	require.NoError(r.t, err)
	require.True(r.t, bytes.Equal(r.values[row], value))
}

// meet reads badRow until the first node has been the one to try, which its lease alone does not ensure. No read may fail.
func (r *rotten) meet() {
	r.t.Helper()
	for reads := 0; ; reads++ {
		_ = r.db.TransferLease(r.ctx, rowKey(badRow), 1) // It is refused once the node knows.
		value, err := r.db.Get(r.ctx, rowKey(badRow))
		require.NoError(r.t, err, "after %d reads that met no damage", reads)
		require.True(r.t, bytes.Equal(r.values[badRow], value))
		nodes, err := r.db.Nodes(r.ctx)
		require.NoError(r.t, err, "after %d reads that met no damage", reads)
		if r.Node(0).MetDamage() || nodes[0].Life > 0 {
			return
		}
	}
}

func (r *rotten) requireWhole() {
	r.t.Helper()
	for node := range 3 {
		for _, row := range []int{badRow, 100, 150} {
			r.requireRow(node, row)
		}
	}
}

// collect makes every replica read all rows as it applies an entry.
func (r *rotten) collect() {
	_, err := r.db.SetSetting(r.ctx, "history", "2s")
	require.NoError(r.t, err)
}

func TestRowThatIsDamagedAtItsHolderIsServedByAnother(t *testing.T) {
	r := startRotten(t, 3)
	r.flip()
	r.meet()
	r.requireMended()
}

func TestDamageThatNoCopyMendsCostsTheStore(t *testing.T) {
	r := startRotten(t, 3)
	r.ruin()
	r.meet()
	r.awaitLife(0, 1)
	r.requireWhole()
}

// The first to go can be replaced only if the other gets past the entry that it cannot apply.
func TestFollowersThatMeetDamageAtOnceAreRebuiltInTurn(t *testing.T) {
	r := startRotten(t, 3)
	r.lend(2)
	r.ruin()
	r.alter(1, "engine", ".table", func(content []byte) bool {
		for at := 0; at < len(content); at += 50 {
			content[at] ^= 1
		}
		return true
	})
	r.collect()
	for began := time.Now(); wire.LifeOf(r.Node(0).Store()) == 0 || wire.LifeOf(r.Node(1).Store()) == 0; time.Sleep(10 * time.Millisecond) {
		require.Less(t, time.Since(began), servertest.Patience)
		r.put("the range keeps its majority")
	}
	r.awaitHealthy()
	r.requireWhole()
}

func TestDamagedStoreStaysWhileItsRangesNeedIt(t *testing.T) {
	r := startRotten(t, 3)
	r.Stop(2)
	r.ruin()
	r.meet()
	r.awaitProblem("Node 1's disk has a fault: a table is damaged")
	r.collect()
	for began := time.Now(); time.Since(began) < 4*time.Second; time.Sleep(50 * time.Millisecond) {
		r.put("with the damaged node's acknowledgement")
	}
	require.Equal(t, wire.NewStoreID(1, 0), r.Node(0).Store())

	r.Restart(2)
	r.awaitLife(0, 1)
	r.requireWhole()
}

func TestDamageAtAHolderDoesNotStopALostReplicaBeingRebuilt(t *testing.T) {
	r := startRotten(t, 3)
	r.lend(0)
	r.flip()
	r.Wipe(2)
	r.Launch(2)
	r.awaitLife(2, 1)
	r.meet()
	r.requireMended()
}

func TestDamagedLogEntryThatAFollowerNeedsStopsNoNode(t *testing.T) {
	t.Parallel()
	needDamagedEntry(t, func(*rotten) {})
}

// With the second node drained, the lease has nowhere to go until the third has caught up.
func TestDamagedHolderItselfGetsAFollowerPastTheEntry(t *testing.T) {
	t.Parallel()
	needDamagedEntry(t, func(r *rotten) { require.NoError(t, r.db.Drain(r.ctx, 2)) })
}

func needDamagedEntry(t *testing.T, prepare func(*rotten)) {
	r := &rotten{cluster: connect(t, servertest.Start(t, 3, func(cfg *server.Config) { cfg.Limits.LogCacheBytes = 1 }))}
	r.awaitHealthy()
	prepare(r)
	r.Stop(2)
	r.lend(0)
	r.fill(5 << 20) // That is more than a leader sends to a follower that does not answer.
	const text = "the absent follower needs this entry"
	r.put(text)
	r.put(text + ", and this")
	r.flipIn("log", ".seg", []byte(text))
	r.lend(0)
	r.Restart(2)
	eventually(t, func(t *assert.CollectT) { require.Positive(t, r.Node(0).Healed()) })
	r.awaitHealthy()
	r.requireServedBy(2, text+", and this")
	r.requireKeptAfterPowerCut()
	r.awaitHealthy()
}

func TestOnlyOneOfTwoNodesIsClearedToGiveUp(t *testing.T) {
	c := start(t, 3)
	c.awaitHealthy()
	ctx, cancel := context.WithCancel(c.ctx)
	defer cancel()
	for i := range 2 {
		require.NoError(t, c.db.Drain(c.ctx, i+1))
	}
	var cleared atomic.Int32
	var asking sync.WaitGroup
	for _, node := range []*server.Node{c.Node(0), c.Node(1)} {
		asking.Go(func() {
			for ; ctx.Err() == nil; time.Sleep(mathrand.N(20 * time.Millisecond)) {
				if node.ClearToGiveUp(ctx) == nil {
					cleared.Add(1)
					time.AfterFunc(time.Second, cancel)
					return
				}
			}
		})
	}
	asking.Wait()
	require.EqualValues(t, 1, cleared.Load())
}

func TestOnlyNodeServesAllButItsDamagedRows(t *testing.T) {
	r := startRotten(t, 1)
	r.flip()
	ctx, cancel := context.WithTimeout(r.ctx, 10*time.Second)
	defer cancel()
	_, err := r.db.Get(ctx, rowKey(badRow))
	require.ErrorIs(t, err, waybill.ErrDamaged)
	r.awaitProblem("a table is damaged")
	r.collect()
	for began := time.Now(); time.Since(began) < 4*time.Second; time.Sleep(50 * time.Millisecond) {
		r.put("v")
	}
	r.requireValue("v")
}

// The users' range is on nodes 1, 4 and 5, and the others could grant both new lives. What looks damaged may yet be mended.
func TestTwoStoresThatCannotStartKeepTheirLivesWhileARangeNeedsThem(t *testing.T) {
	c := startApart(t)
	c.put("v")
	const log, away = servertest.Dir + "/data/log", "/away"
	for _, i := range []int{3, 4} {
		c.Stop(i)
		require.NoError(t, c.Disk(i).Rename(log, away))
	}
	c.Launch(3)
	c.Launch(4)
	servertest.Never(t, func() bool { return c.hasSetAside(3) || c.hasSetAside(4) }, 8*time.Second, 100*time.Millisecond)
	for _, i := range []int{3, 4} {
		c.Stop(i)
		require.NoError(t, c.Disk(i).Rename(away, log))
	}
	c.Launch(3)
	c.Launch(4)
	c.requireValue("v")
}
