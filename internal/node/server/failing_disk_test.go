package server_test

import (
	"context"
	"crypto/rand"
	"fmt"
	"runtime/debug"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill"
	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/keys"
	"github.com/tallowmere/waybill/internal/node/server"
	"github.com/tallowmere/waybill/internal/node/server/servertest"
)

// failingDisk does something to each operation of the first node's disk while it is on.
type failingDisk struct {
	cluster
	on  atomic.Bool
	met atomic.Int64
}

// hang in place of an error makes the operation wait until the fault ends.
const hang = syscall.Errno(0)

func startFailing(t *testing.T, nodes int, fault syscall.Errno, affects func(errorfs.Op) bool) *failingDisk {
	t.Parallel()
	d, started := &failingDisk{}, 0
	d.cluster = connect(t, servertest.Start(t, nodes, func(cfg *server.Config) {
		cfg.Limits.MemTableBytes, cfg.Limits.BulkBytes = 1<<20, 16<<10
		started++
		if started > 1 {
			return
		}
		cfg.FS = errorfs.Wrap(cfg.FS, errorfs.InjectorFunc(func(op errorfs.Op) error {
			if !d.on.Load() || !affects(op) {
				return nil
			}
			d.met.Add(1)
			if fault != hang {
				return fault
			}
			for d.on.Load() {
				time.Sleep(10 * time.Millisecond)
			}
			return nil
		}))
	}))
	t.Cleanup(func() { d.on.Store(false) })
	d.awaitHealthy()
	return d
}

func tableSyncs(op errorfs.Op) bool {
	return op.Kind == errorfs.OpFileSyncData && strings.HasSuffix(op.Path, ".table")
}

func bulkRows(yield func(waybill.Row, error) bool) {
	for i := 0; i < 5000 && yield(waybill.Row{Key: fmt.Appendf(nil, "z%06d", i), Value: make([]byte, 100)}, nil); {
		i++
	}
}

func (c cluster) fill(bytes int) {
	c.t.Helper()
	value := make([]byte, 64<<10)
	_, _ = rand.Read(value)
	for i := range bytes / len(value) {
		ctx, cancel := context.WithTimeout(c.ctx, 30*time.Second)
		_, err := c.db.Put(ctx, fmt.Appendf(nil, "k%d", i), value)
		cancel()
		require.NoError(c.t, err)
	}
}

// Its log still takes writes, so it could keep its leases. The other two are a majority.
func TestNodeThatCannotFlushHoldsUpNoRangeAndRecovers(t *testing.T) {
	for name, fault := range map[string]syscall.Errno{"errors": syscall.EIO, "a hang": hang} {
		t.Run(name, func(t *testing.T) {
			d := startFailing(t, 3, fault, tableSyncs)
			d.put("before")
			d.requireServedBy(0, "before")
			d.on.Store(true)
			d.fill(12 << 20)
			d.put("during")
			d.awaitProblem("Node 1's disk has a fault")

			d.on.Store(false)
			d.awaitLife(0, 0)
			eventually(t, func(t *assert.CollectT) { require.NoError(t, d.db.TransferLease(d.ctx, []byte(key), 1)) })
			d.requireValue("during")
		})
	}
}

func getBesideHungReads(t *testing.T, hedged string) *failingDisk {
	d := startFailing(t, 3, hang, func(op errorfs.Op) bool {
		return op.Kind == errorfs.OpFileReadAt && strings.HasSuffix(op.Path, ".table")
	})
	_, err := d.db.SetSetting(d.ctx, "hedged_reads", hedged)
	require.NoError(t, err)
	time.Sleep(2 * time.Second) // Nodes and clients learn of it.
	d.fill(4 << 20)
	eventually(t, func(t *assert.CollectT) { require.NoError(t, d.db.TransferLease(d.ctx, []byte("k0"), 1)) })
	d.on.Store(true)
	ctx, cancel := context.WithTimeout(d.ctx, 7*time.Second)
	defer cancel()
	_, err = d.db.Get(ctx, []byte("k0"))
	require.Positive(t, d.met.Load(), "the get went to the disk")
	require.NoError(t, err)
	return d
}

func TestNodeWhoseReadsHangIsReported(t *testing.T) {
	d := getBesideHungReads(t, "off")
	status, err := d.db.Status(d.ctx)
	require.NoError(t, err)
	require.Regexp(t, "Node 1 is slow: its disk|Node 1's disk has a fault", strings.Join(status.Problems, "\n"))
	d.awaitProblem("Node 1's disk has a fault")
}

// A follower answers the get within milliseconds, before the disk can be called slow.
func TestNodeWhoseReadsHangIsReportedThoughHedgesHideIt(t *testing.T) {
	getBesideHungReads(t, "on").awaitProblem("Node 1's disk has a fault")
}

// leavePart prepares a write of so many bytes, for a transaction that never goes on.
func (c cluster) leavePart(name string, bytes int) {
	c.t.Helper()
	at, now := keys.User([]byte(name)), uint64(time.Now().UnixNano())
	_, err := c.KV(1).Router().Do(c.ctx, &wire.Request{Key: at, Prepare: &wire.Prepare{
		Id:      &wire.TxnID{Anchor: at, Born: now, Nonce: 1},
		Attempt: &wire.Attempt{Nonce: 1, Born: now, Priority: now},
		Txn:     &wire.Txn{Writes: []*wire.Write{{Key: at, Value: noise(bytes)}}},
	}})
	require.NoError(c.t, err)
}

// A new holder reads a large prepared part on the range's own loop, which then can hand no lease on.
func TestHolderWhoseLoopHangsInAReadLeavesItsRange(t *testing.T) {
	d := startFailing(t, 3, hang, func(op errorfs.Op) bool {
		return op.Kind == errorfs.OpFileReadAt && strings.Contains(string(debug.Stack()), "loadParts")
	})
	eventually(t, func(t *assert.CollectT) { require.NoError(t, d.db.TransferLease(d.ctx, []byte(key), 2)) })
	d.leavePart("part", 64<<10)
	d.fill(4 << 20)
	d.on.Store(true)
	go func() { _ = d.db.TransferLease(d.ctx, []byte(key), 1) }()
	d.awaitProblem("a read has waited for the disk")
	d.put("during")

	d.on.Store(false)
	d.awaitLife(0, 0)
	eventually(t, func(t *assert.CollectT) { require.NoError(t, d.db.TransferLease(d.ctx, []byte(key), 1)) })
	d.requireValue("during")
}

// Beside a stopped node its leases must not lapse, since the last node could not take them without it.
func TestNodeWhoseReadHangsGoesOnWhereItIsNeeded(t *testing.T) {
	var once atomic.Bool
	d := startFailing(t, 3, hang, func(op errorfs.Op) bool {
		return op.Kind == errorfs.OpFileReadAt && strings.HasSuffix(op.Path, ".table") && !once.Swap(true)
	})
	require.NoError(t, d.db.Split(d.ctx, []byte("k0"), []byte("k:")))
	d.fill(4 << 20)
	d.Stop(2)
	eventually(t, func(t *assert.CollectT) { require.NoError(t, d.db.TransferLease(d.ctx, []byte("k0"), 1)) })
	d.on.Store(true)
	go func() { _, _ = d.db.Get(d.ctx, []byte("k0")) }()
	d.awaitProblem("a read has waited for the disk")
	time.Sleep(6 * time.Second)
	d.put("during")
}

func TestNodeThatCannotFlushCanBeStopped(t *testing.T) {
	d := startFailing(t, 3, syscall.EIO, tableSyncs)
	d.on.Store(true)
	d.fill(12 << 20)
	go func(n *server.Node) { _ = n.Close() }(d.Node(0))
	require.ErrorContains(t, d.AwaitExit(0), "input/output error")
	d.Restart(0)
	d.awaitLife(0, 0)
}

// A failed write of a committed entry would end the node, and again at each start.
func TestEveryKindOfBulkWorkWaitsForRoom(t *testing.T) {
	// Each prepares something, and returns the step that is taken on a full disk.
	for name, prepare := range map[string]func(*failingDisk) func() error{
		"an abort": func(d *failingDisk) func() error {
			held, err := d.db.ImportRows(d.ctx, bulkRows, waybill.ImportOptions{Hold: true})
			require.NoError(d.t, err)
			return func() error { return d.db.AbortImport(d.ctx, held.Job) }
		},
		"a merge": func(d *failingDisk) func() error {
			require.NoError(d.t, d.db.Split(d.ctx, []byte("m")))
			return func() error { return d.db.Merge(d.ctx, []byte("a")) }
		},
		"a removal": func(d *failingDisk) func() error {
			d.Restart(d.Add())
			return func() error {
				d.place(keys.Users.Start, 1, 2, 3)
				d.place(keys.Users.Start, 2, 3, 4)
				return nil
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			d := startFailing(t, 3, syscall.ENOSPC, func(op errorfs.Op) bool {
				return op.Kind == errorfs.OpFileWrite && strings.Contains(op.Path, "/engine/")
			})
			d.put("v")
			step, ended := prepare(d), make(chan error, 1)
			d.on.Store(true)
			go func() { ended <- step() }()
			d.awaitProblem("no space left")
			time.Sleep(time.Second)
			d.on.Store(false)
			require.NoError(t, <-ended)
			d.requireValue("v")
			d.awaitHealthy()
		})
	}
}

// All later entries wait for the one that waits for the disk, a transfer of the lease too.
func TestHolderThatWaitsForItsDiskInBulkWorkLeavesItsRange(t *testing.T) {
	for _, abort := range []bool{false, true} {
		t.Run(fmt.Sprint("abort ", abort), func(t *testing.T) {
			d := startFailing(t, 3, syscall.EIO, func(op errorfs.Op) bool {
				return op.Kind == errorfs.OpLink || tableSyncs(op)
			})
			d.put("before")
			d.requireServedBy(0, "before")
			d.on.Store(!abort)
			ctx, cancel := context.WithTimeout(d.ctx, 40*time.Second)
			defer cancel()
			held, err := d.db.ImportRows(ctx, bulkRows, waybill.ImportOptions{Hold: true})
			require.NoError(t, err)
			d.on.Store(true)
			if abort {
				require.NoError(t, d.db.AbortImport(ctx, held.Job))
			}
			d.put("during")
			d.awaitProblem("Node 1's disk has a fault")
			d.on.Store(false)
			d.awaitHealthy()
		})
	}
}

func TestNodeOutOfDescriptorsWaitsForOne(t *testing.T) {
	d := startFailing(t, 1, syscall.EMFILE, func(op errorfs.Op) bool {
		return op.Kind == errorfs.OpCreate || op.Kind == errorfs.OpOpen || op.Kind == errorfs.OpOpenDir
	})
	d.on.Store(true)
	time.AfterFunc(2*time.Second, func() { d.on.Store(false) })
	d.fill(4 << 20)
	require.Positive(t, d.met.Load())
	d.awaitLife(0, 0)
}
