package restore_test

import (
	"bytes"
	"context"
	"encoding/binary"
	"fmt"
	"net"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill"
	"github.com/tallowmere/waybill/api/chainpb"
	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/backups/archive"
	"github.com/tallowmere/waybill/internal/backups/blob/blobtest"
	"github.com/tallowmere/waybill/internal/backups/chain"
	"github.com/tallowmere/waybill/internal/base/keys"
	"github.com/tallowmere/waybill/internal/client/kv"
	"github.com/tallowmere/waybill/internal/client/systable"
	"github.com/tallowmere/waybill/internal/jobs/job"
	"github.com/tallowmere/waybill/internal/network/socket"
	"github.com/tallowmere/waybill/internal/node/server"
)

// I9, here and below.
func TestAbortOutlastsAllDisksBeingPutBack(t *testing.T) {
	t.Parallel()
	refuse := func(context.Context, blobtest.Call) error { return waybill.ErrPermissionDenied }
	for name, scene := range map[string]struct {
		nodes                 []int
		beforeCopy, afterward func(*cluster, waybill.JobID)
	}{
		"with no backup":          {nodes: []int{0}},
		"of three nodes":          {nodes: []int{0, 1, 2}},
		"of five voters":          {nodes: []int{0, 1, 2, 3, 4}, beforeCopy: func(c *cluster, _ waybill.JobID) { c.awaitVoters(5) }},
		"of an old node's import": {nodes: []int{0}, beforeCopy: (*cluster).forgetRun},
		"with a backup that is released while it cannot be read": {
			nodes: []int{0},
			beforeCopy: func(c *cluster, _ waybill.JobID) {
				c.backUp()
				c.blobs.SetFault(refuse)
			},
			afterward: func(c *cluster, _ waybill.JobID) {
				require.NoError(c.t, failureOf(c.db.ReleaseBackupWithNoStandby(c.patience(), chainURL)))
			},
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := seeded(t, len(scene.nodes))
			id := c.hold(numbered("m/", 20, 1, "imported"))
			if scene.beforeCopy != nil {
				scene.beforeCopy(c, id)
			}
			saved := c.copyDisks(scene.nodes...)
			require.NoError(t, c.db.AbortImport(t.Context(), id))
			c.putBack(saved)
			if scene.afterward != nil {
				scene.afterward(c, id)
			}
			_, err := c.db.CommitImport(c.patience(), id)
			require.ErrorIs(t, err, waybill.ErrRefused)
			require.ErrorContains(t, err, "run it again")
			require.Empty(t, c.scan("m/"))
		})
	}
}

// awaitVoters waits until the cluster's own tables have so many.
func (c *cluster) awaitVoters(want int) {
	c.eventually("the tables' voters", func() bool {
		resp, err := c.KV(0).Router().Do(c.t.Context(), &wire.Request{Key: keys.Systems.Start, Describe: &wire.Describe{}})
		if err != nil {
			return false
		}
		replicas := resp.Routes[0].Range.Replicas
		return len(replicas) == want && !slices.ContainsFunc(replicas, func(r *wire.Replica) bool { return r.Role == wire.Replica_LEARNER })
	})
}

// heldBesideASpare holds an import among three voters, and among five. The run will go on in a node that has no replica,
// and so knows nothing of the import.
func heldBesideASpare(t *testing.T, play func(c *cluster, id waybill.JobID, voters []int)) {
	t.Parallel()
	for _, voters := range [][]int{{0, 1, 2}, {0, 1, 2, 3, 4}} {
		t.Run(fmt.Sprint(len(voters), " voters"), func(t *testing.T) {
			c := start(t, len(voters), blobtest.NewMemory().Faulty, func(cfg *server.Config) { cfg.Limits.NoLevelling = true })
			c.awaitVoters(len(voters))
			c.awaitProblem("")
			id := c.hold(numbered("m/", 20, 1, "imported"))
			c.Restart(c.Add())
			c.awaitProblem("")
			nodes, err := c.db.Nodes(t.Context())
			require.NoError(t, err)
			require.Zero(t, nodes[len(voters)].Replicas)
			play(c, id, voters)
		})
	}
}

// Gossip shows no loss here, and need not when disks were put back either.
func TestHeldImportEndsWithAStopOfAllNodesButASpare(t *testing.T) {
	heldBesideASpare(t, func(c *cluster, id waybill.JobID, voters []int) {
		for _, i := range voters {
			c.Stop(i)
		}
		c.putBack(c.copyDisks(voters...))
		require.ErrorIs(c.t, failureOf(c.db.CommitImport(c.patience(), id)), waybill.ErrRefused)
	})
}

func TestAbortOutlastsTheDisksOfAllNodesButASpare(t *testing.T) {
	heldBesideASpare(t, func(c *cluster, id waybill.JobID, voters []int) {
		saved := c.copyDisks(voters...)
		require.NoError(c.t, c.db.AbortImport(c.t.Context(), id))
		c.putBack(saved)
		require.ErrorIs(c.t, failureOf(c.db.CommitImport(c.patience(), id)), waybill.ErrRefused)
		require.Empty(c.t, c.scan("m/"))
	})
}

// forgetRun leaves a job's record as a node of protocol 6 writes it.
func (c *cluster) forgetRun(id waybill.JobID) {
	record, err := job.Record(c.t.Context(), c.KV(0), uint64(id))
	require.NoError(c.t, err)
	require.NotZero(c.t, record.Run)
	record.Run = 0
	require.NoError(c.t, failureOf(c.KV(0).Update(c.t.Context(), func(tx *kv.Tx) error { return systable.Put(tx, job.RecordKey(uint64(id)), record) })))
}

func TestHeldImportAndPurgeFailByThemselvesInAnotherRun(t *testing.T) {
	c := seeded(t, 1)
	imported := c.hold(numbered("m/", 20, 1, "imported"))
	purge, err := c.db.Purge(t.Context(), waybill.Prefix([]byte("k/")), waybill.PurgeOptions{Hold: true})
	require.NoError(t, err)
	c.coldCopy()
	for _, id := range []waybill.JobID{imported, purge.Job} {
		require.ErrorContains(t, c.awaitState(id, waybill.JobFailed).Err, "all nodes have stopped")
	}
	require.Equal(t, c.record, c.scan(""))
}

func TestHeldImportOutlastsARestartOfOneNodeAfterAnother(t *testing.T) {
	c := seeded(t, 3)
	ids := []waybill.JobID{c.hold(state{"m/new": "v"}), c.hold(state{"m/old": "v"})}
	c.forgetRun(ids[1])
	for i := range 3 {
		c.Stop(i)
		c.Restart(i)
		c.awaitProblem("")
	}
	for _, id := range ids {
		require.NoError(t, failureOf(c.db.CommitImport(c.patience(), id)))
	}
	require.Len(t, c.scan("m/"), 2)
}

// P1: all nodes stop at some point of a commit. Only what no range shows, and nobody has read back, is given up.
func TestCommitThatAStopOfAllNodesInterrupts(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		confirmed, shown bool
		want             waybill.JobState
	}{
		"decided":              {false, false, waybill.JobFailed},
		"confirmed":            {true, false, waybill.JobSucceeded},
		"shown by an old node": {false, true, waybill.JobSucceeded},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := start(t, 1, blobtest.NewMemory().Faulty, func(cfg *server.Config) { cfg.Limits.Ingest.MendEvery = time.Hour })
			c.split("n")
			rows := state{"m/1": "v", "n/1": "v"}
			id := c.hold(rows)
			at := c.decide(id, test.confirmed)
			if test.shown {
				c.tell(&wire.ImportStep{Import: uint64(id), Step: wire.ImportStep_COMMIT, Timestamp: at, StatusTime: at}, "m/1", "n")
			}
			c.coldCopy()
			_, err := c.db.CommitImport(c.patience(), id)
			c.awaitState(id, test.want)
			if test.want == waybill.JobFailed {
				require.ErrorIs(t, err, waybill.ErrRefused)
				clear(rows)
			}
			require.Equal(t, rows, c.scan(""))
		})
	}
}

// decide takes a held import of the keys m/1 and n/1 as far as its decision to commit.
func (c *cluster) decide(id waybill.JobID, confirmed bool) (at uint64) {
	for _, step := range []wire.ImportStep_Step{wire.ImportStep_RECONCILE, wire.ImportStep_PROMISE} {
		at = max(c.tell(&wire.ImportStep{Import: uint64(id), Step: step}, "m/1", "n"), c.tell(&wire.ImportStep{Import: uint64(id), Step: step}, "n", "n/1\x00"))
	}
	key := keys.System("import", binary.BigEndian.AppendUint64(nil, uint64(id)))
	require.NoError(c.t, failureOf(c.KV(0).Update(c.t.Context(), func(tx *kv.Tx) error {
		row, err := tx.Get(key)
		entry, err := systable.Decode[wire.ImportEntry](row, err, 1)
		if err != nil {
			return err
		}
		entry.Promising, entry.Outcome, entry.Timestamp, entry.Confirmed = true, wire.ImportEntry_COMMITTED, at, confirmed
		return systable.Put(tx, key, entry)
	})))
	return at
}

// tell takes some keys of one range through a step, and returns its timestamp.
func (c *cluster) tell(step *wire.ImportStep, from, to string) uint64 {
	resp, err := c.KV(0).Router().Do(c.t.Context(), &wire.Request{Key: keys.User([]byte(from)), End: keys.User([]byte(to)), ImportStep: step})
	require.NoError(c.t, err)
	return resp.Timestamp
}

// mutedConn loses all that its client would hear, once that has sent some bytes.
type mutedConn struct {
	net.Conn
	words       []byte
	said, heals *atomic.Bool
}

func (c mutedConn) Write(b []byte) (int, error) {
	if bytes.Contains(b, c.words) {
		c.said.Store(true)
	}
	return c.Conn.Write(b)
}

func (c mutedConn) Read(b []byte) (int, error) {
	for {
		if n, err := c.Conn.Read(b); err != nil || !c.said.Load() || c.heals.Load() {
			return n, err
		}
	}
}

// The disks go back to before the import began, and its caller has yet to hear that it did.
func TestOrderThatIsSentAgainBeginsNoAbortedImportAnew(t *testing.T) {
	c := seeded(t, 1)
	require.NoError(t, c.store("s3://test/drop").Put(t.Context(), "rows.jsonl", []byte(`{"key":"m/1","value":"v"}`)))
	saved := c.copyDisks(0)
	reading := c.gate(1, func(call blobtest.Call) bool {
		return call.Op != blobtest.OpList && strings.HasSuffix(call.Name, "rows.jsonl")
	})
	var said, heals atomic.Bool
	caller, err := waybill.Open(t.Context(), c.Endpoints(), waybill.WithDialer(func(ctx context.Context, address string) (net.Conn, error) {
		conn, err := socket.Dial(ctx, address)
		if err != nil {
			return nil, err
		}
		return mutedConn{conn, []byte("rows.jsonl"), &said, &heals}, nil
	}))
	require.NoError(t, err)
	defer caller.Close()
	ended := make(chan error, 1)
	go func() {
		ended <- failureOf(caller.ImportFiles(c.patience(), []string{"s3://test/drop/rows.jsonl"}, waybill.ImportOptions{}))
	}()
	reading.await(t)
	jobs, err := c.db.Jobs(t.Context())
	require.NoError(t, err)
	c.cancel(jobs[0].ID)
	c.blobs.SetFault(nil)
	reading.open()

	c.putBack(saved)
	heals.Store(true)
	require.ErrorIs(t, <-ended, waybill.ErrAborted)
	require.Empty(t, c.scan("m/"))
}

func TestBackupWithTheAbortMarkersOfEarlierReleasesVerifiesAndExpires(t *testing.T) {
	c := seeded(t, 1)
	c.backUp()
	id := c.hold(state{"m/1": "v"})
	require.NoError(t, c.db.AbortImport(t.Context(), id))
	marker := chain.Encode(&chainpb.Outcome{Import: uint64(id), Aborted: new(uint64(c.backUp().End))})
	require.NoError(t, c.store(chainURL).Put(t.Context(), fmt.Sprint("aborted/", id), marker))
	c.backUpInFull()
	c.expire(c.backUp().End, true)
	require.Len(t, c.catalog(), 1)
	require.NoError(t, failureOf(archive.Verify(t.Context(), c.store(chainURL))))
	c.requireLatest()
}
