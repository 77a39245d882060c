package restore_test

import (
	"bytes"
	"context"
	"encoding/binary"
	"io"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill"
	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/backups/blob/blobtest"
	"github.com/tallowmere/waybill/internal/base/keys"
	"github.com/tallowmere/waybill/internal/base/pace"
	"github.com/tallowmere/waybill/internal/base/span"
	"github.com/tallowmere/waybill/internal/jobs/ingest"
	"github.com/tallowmere/waybill/internal/network/rpc"
	"github.com/tallowmere/waybill/internal/network/socket"
	"github.com/tallowmere/waybill/internal/node/rescue"
	"github.com/tallowmere/waybill/internal/node/server"
	"github.com/tallowmere/waybill/internal/node/server/servertest"
)

// lastWords loses all that one node sends, or with deaf all that it receives, from the first message that has some bytes.
type lastWords struct {
	deaf    bool
	address atomic.Value
	words   atomic.Pointer[[]byte]
	said    atomic.Bool
}

func (w *lastWords) listen(cfg *server.Config) {
	own := cfg.Listener.Addr().String()
	cfg.Listener = mutableListener{cfg.Listener, w}
	cfg.Dial = func(ctx context.Context, address string) (net.Conn, error) {
		conn, err := socket.Dial(ctx, address)
		if err != nil {
			return nil, err
		}
		return &mutableConn{Conn: conn, w: w, node: own}, nil
	}
}

type mutableListener struct {
	net.Listener
	w *lastWords
}

func (l mutableListener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return &mutableConn{Conn: conn, w: l.w, node: l.Addr().String()}, nil
}

type mutableConn struct {
	net.Conn
	w    *lastWords
	node string
	// requests says that it has opened a stream of requests, which carries no entries.
	requests atomic.Bool
}

func (c *mutableConn) loses(b []byte) bool {
	words := c.w.words.Load()
	if words == nil || c.w.address.Load() != c.node {
		return false
	}
	if bytes.Contains(b, *words) {
		c.w.said.Store(true)
	}
	return c.w.said.Load()
}

func (c *mutableConn) Write(b []byte) (int, error) {
	if len(b) == 5 && string(b[:2]) == "WB" && rpc.Kind(b[3]) == rpc.NodeRequests {
		c.requests.Store(true)
	}
	// The node has lost the lease, as it may on a busy machine. Its request must wait until it has that again.
	if words := c.w.words.Load(); !c.w.deaf && c.requests.Load() && words != nil && bytes.Contains(b, *words) {
		return 0, net.ErrClosed
	}
	if !c.w.deaf && c.loses(b) {
		return len(b), nil
	}
	return c.Conn.Write(b)
}

func (c *mutableConn) Read(b []byte) (int, error) {
	n, err := c.Conn.Read(b)
	if c.w.deaf && c.loses(b[:n]) {
		return 0, net.ErrClosed
	}
	return n, err
}

// place gives the first node the lease of a tagged key, which the balancer then leaves there.
func (c *cluster) place(key []byte) {
	c.awaitProblem("")
	c.eventually("the lease on the first node", func() bool { return c.tryPlace(c.t.Context(), key) })
}

func (c *cluster) tryPlace(ctx context.Context, key []byte) bool {
	_, err := c.KV(1).Router().Do(ctx, &wire.Request{Key: key, TransferLease: &wire.TransferLease{Store: wire.NewStoreID(1, 0)}})
	return err == nil
}

// strand crashes the first of three nodes once its log of a key's range has an entry with some bytes, which no other node gets.
// It returns the disks of that moment. A stop takes long enough for the others to elect a leader, whose log would win.
func (c *cluster) strand(w *lastWords, key, words []byte, propose func(context.Context)) copies {
	c.place(key)
	w.address.Store(c.Endpoints()[0])
	w.words.Store(&words)
	ctx, cancel := context.WithCancel(c.t.Context())
	var proposing sync.WaitGroup
	proposing.Go(func() { propose(ctx) })
	proposing.Go(func() {
		for pace.Sleep(ctx, 100*time.Millisecond) && !w.said.Load() {
			c.tryPlace(ctx, key)
		}
	})
	c.eventually("the entry in the holder's log", func() bool { return w.said.Load() && hasBytes(c.CopyDisk(0), servertest.Dir, words) })
	crashed := c.CopyDisk(0)
	saved := c.copyDisks(0, 1, 2)
	cancel()
	c.SetDisk(0, crashed)
	proposing.Wait()
	w.words.Store(nil)
	return saved
}

func hasBytes(disk vfs.FS, path string, words []byte) bool {
	if names, err := disk.List(path); err == nil {
		return slices.ContainsFunc(names, func(name string) bool { return hasBytes(disk, disk.PathJoin(path, name), words) })
	}
	file, err := disk.Open(path)
	if err != nil {
		return false
	}
	defer file.Close()
	content, _ := io.ReadAll(file)
	return bytes.Contains(content, words)
}

// P6, I9: a holder proposes the decision to commit, and dies. The others abort the import, back that up, and are lost.
func TestLostHistoryDoesNotReviveADecisionThatAnAbortOvertook(t *testing.T) {
	t.Parallel()
	t.Run("a recovery", func(t *testing.T) {
		overtakeDecision(t, func(c *cluster, _ copies) { c.recoverWithout(1, 2) })
	})
	t.Run("all disks put back", func(t *testing.T) { overtakeDecision(t, (*cluster).putBack) })
}

// abortPastDecision aborts an import whose decision to commit is only in the first node's log. It returns the disks from when that node died.
func (c *cluster) abortPastDecision(w *lastWords) (id waybill.JobID, saved copies) {
	t := c.t
	c.write(state{"k": "live"})
	c.backUp()
	id = c.hold(numbered("m/", 20, 1, "imported"))
	key := keys.System("import", binary.BigEndian.AppendUint64(nil, uint64(id)))
	row, err := c.KV(0).Get(t.Context(), key, 0)
	require.NoError(t, err)
	var entry wire.ImportEntry
	require.NoError(t, entry.UnmarshalVT(row.Value))
	decision, err := (&wire.ImportEntry{Id: entry.Id, Start: entry.Start, End: entry.End, Outcome: wire.ImportEntry_COMMITTED}).MarshalVT()
	require.NoError(t, err)

	conn, jobs := c.dial(0), api.NewJobsClient(c.dial(1))
	saved = c.strand(w, key, decision, func(ctx context.Context) {
		_, _ = api.NewImportsClient(conn).CommitImport(ctx, &api.CommitImportRequest{Job: uint64(id)})
	})
	// This needs only the tables. An heir also waits for the claim to lapse, and then looks at it again.
	c.eventually("the cancel's record", func() bool {
		return failureOf(jobs.CancelJob(t.Context(), &api.CancelJobRequest{Id: uint64(id)})) == nil
	})
	c.awaitState(id, waybill.JobCancelled)
	return id, saved
}

func overtakeDecision(t *testing.T, lose func(*cluster, copies)) {
	t.Parallel()
	var w lastWords
	c := start(t, 3, blobtest.NewMemory().Faulty, w.listen)
	id, saved := c.abortPastDecision(&w)
	aborted := c.at("after the abort", c.backUp().End)

	lose(c, saved)
	_, err := c.db.WaitImport(c.patience(), id, nil)
	require.Equal(t, c.record, c.scan(""))
	require.ErrorContains(t, err, "lost history")
	c.requireRestores(aborted, c.at("after the recovery", c.backUp().End))
}

// The import's range is sound, and has long forgotten the abort. Nothing tells that from a commit.
func TestRevivedDecisionIsNoSuccessWhereItsRangeHasForgotten(t *testing.T) {
	var w lastWords
	c := apart(t, w.listen)
	id, _ := c.abortPastDecision(&w)
	c.forget(id)
	c.recoverWithout(1, 2)
	_, err := c.db.WaitImport(c.patience(), id, nil)
	require.ErrorIs(t, err, waybill.ErrOutcomeUnknown)
	require.Equal(t, c.record, c.scan(""))
}

// forget has the range of an import that has ended drop its memory of that.
func (c *cluster) forget(id waybill.JobID) {
	t, m := c.t, span.Prefix(keys.User([]byte("m/")))
	c.eventually("a range that has forgotten", func() bool {
		router := c.KV(1).Router()
		_, _ = router.Do(t.Context(), &wire.Request{Key: keys.User([]byte("k")), End: keys.User([]byte("z")), Collect: &wire.Collect{Oldest: uint64(c.now("").at)}})
		resp, err := router.Do(t.Context(), &wire.Request{Key: m.Start, End: m.End, ImportStep: &wire.ImportStep{Import: uint64(id), Step: wire.ImportStep_INQUIRE}})
		return err == nil && resp.Stage == wire.ImportStep_UNKNOWN
	})
}

// requireAborted takes a backup at once, which must add no other outcome to the abort that an earlier one lists.
func (c *cluster) requireAborted(id waybill.JobID) {
	c.backUp()
	_, err := c.db.WaitImport(c.patience(), id, nil)
	require.ErrorContains(c.t, err, "lost history")
	for _, link := range c.catalog().Links() {
		for _, listed := range link.Ledger {
			require.Zero(c.t, listed.Committed)
		}
	}
	require.Equal(c.t, c.record, c.scan(""))
}

// The cluster can no longer tell the abort from a commit that it has lost. But no link calls the import whole, or has a row of it.
func TestBackupRightAfterARecoveryKeepsAListedAbort(t *testing.T) {
	var w lastWords
	c := apart(t, w.listen)
	id, _ := c.abortPastDecision(&w)
	aborted := c.at("after the abort", c.backUp().End)
	c.forget(id)
	c.recoverWithout(1, 2)
	recovered := c.at("right after the recovery", c.backUp().End)
	require.ErrorIs(t, failureOf(c.db.WaitImport(c.patience(), id, nil)), waybill.ErrOutcomeUnknown)
	ended := c.at("after the job's end", c.backUp().End)
	var states []string
	for _, link := range c.catalog().Links() {
		for _, listed := range link.Ledger {
			states = append(states, listed.State())
		}
	}
	require.Equal(t, []string{"aborted", "partial"}, slices.Compact(states))
	require.Equal(t, c.record, c.scan(""))
	c.requireRestores(aborted, recovered, ended)
}

func TestBackupRightAfterAllDisksWerePutBackKeepsAListedAbort(t *testing.T) {
	t.Parallel()
	var w lastWords
	c := start(t, 3, blobtest.NewMemory().Faulty, w.listen)
	id, saved := c.abortPastDecision(&w)
	c.backUp()
	c.putBack(saved)
	// A backup of the import's own keys would wait for the job.
	_, err := c.db.Backup(c.patience(), chainURL, waybill.BackupOptions{Full: true, Span: new(waybill.Prefix([]byte("k")))})
	require.NoError(t, err)
	c.requireAborted(id)
}

func TestRevivedDecisionFailsThoughNoBackupCanBeRead(t *testing.T) {
	t.Parallel()
	for _, cause := range []string{"lost history", "was cancelled"} {
		t.Run(cause, func(t *testing.T) {
			t.Parallel()
			var w lastWords
			c := start(t, 3, blobtest.NewMemory().Faulty, w.listen)
			id, saved := c.abortPastDecision(&w)
			c.blobs.SetFault(func(context.Context, blobtest.Call) error { return waybill.ErrPermissionDenied })
			c.putBack(saved)
			if cause == "was cancelled" {
				j, err := c.db.CancelJob(c.patience(), id)
				require.NoError(t, err)
				require.ErrorIs(t, j.Err, waybill.ErrAborted)
			} else {
				require.ErrorContains(t, failureOf(c.db.WaitImport(c.patience(), id, nil)), cause)
			}
			require.Empty(t, c.scan("m/"))
		})
	}
}

// I8: this is what a mender leaves if it stops just after it has given the status table a commit back.
func TestHeldJobOfACommittedImportEndsByItself(t *testing.T) {
	t.Parallel()
	c := start(t, 1, blobtest.NewMemory().Faulty)
	id := c.hold(numbered("m/", 20, 1, "imported"))
	_, err := ingest.New(c.KV(0), ingest.Limits{}).Commit(c.patience(), uint64(id))
	require.NoError(t, err)
	c.awaitState(id, waybill.JobSucceeded)
}

// A backup may read the status table before the import's job has looked at its decision.
func TestLinkListsNoRevivedDecision(t *testing.T) {
	var w lastWords
	c := apart(t, w.listen)
	id, _ := c.abortPastDecision(&w)
	c.recoverWithout(1, 2)
	listed, _, err := ingest.New(c.KV(0), ingest.Limits{}).Outcomes(c.patience(), 0)
	require.NoError(t, err)
	require.Len(t, listed, 1)
	require.Equal(t, []uint64{uint64(id), 0}, []uint64{listed[0].Import, listed[0].Committed})
}

// recoverAbortedWrite recovers a cluster from a node whose log alone has a write that the others have called aborted.
func recoverAbortedWrite(t *testing.T, choose func(*rescue.Plan) error) (*cluster, *rescue.Plan) {
	var w lastWords
	c := start(t, 3, blobtest.NewMemory().Faulty, w.listen)
	c.write(state{"k": "live"})
	key, value := keys.User([]byte("k")), []byte("never applied")
	db := c.KV(0)
	var unknown error
	c.strand(&w, key, value, func(ctx context.Context) { _, unknown = db.Put(ctx, key, value) })
	id, ok := waybill.TxnIDOf(unknown)
	require.True(t, ok, "%v", unknown)
	outcome, err := c.db.TxnStatus(c.patience(), id)
	require.NoError(t, err)
	require.Equal(t, waybill.TxnAborted, outcome.State)
	return c, c.recoverBy(choose, 1, 2)
}

// P4. The survivor's disk would be the same if the others had committed the write, and acknowledged it.
func TestRecoveryRevivesNoWriteThatWasCalledAborted(t *testing.T) {
	t.Parallel()
	c, _ := recoverAbortedWrite(t, (*rescue.Plan).ChooseWhole)
	require.Equal(t, c.record, c.scan(""))
}

func TestPlanNamesATimeBeforeAnyWriteThatItMayRevive(t *testing.T) {
	t.Parallel()
	c, plan := recoverAbortedWrite(t, keepPartial)
	_, err := c.db.Revert(c.patience(), waybill.Span{}, waybill.Timestamp(plan.Whole), waybill.RevertUnproven)
	require.NoError(t, err)
	require.Equal(t, c.record, c.scan(""))
}

// P2. The lost share is on no disk, and the share that is left does not name its transaction.
func TestRecoveryLeavesNoTransactionInPart(t *testing.T) {
	c := seeded(t, 3)
	c.split("n")
	c.lag(2)
	c.write(state{"m/debit": "100", "n/credit": "100"})
	require.Equal(t, c.record, c.scan(""))
	c.write(state{"l": "behind the debit in its range's log"})
	c.Stop(0)
	c.Stop(1)
	c.keepOnly(0, "m")
	c.recoverBy((*rescue.Plan).ChooseWhole, 1)
	require.Len(t, c.scan("n/"), len(c.scan("m/")))
}

// I8: the survivor last heard of the import when it had staged its rows, and was about to be held.
func TestImportThatTheRangesShowIsNotHeldAfterARecovery(t *testing.T) {
	w := lastWords{deaf: true}
	c := apart(t, w.listen)
	c.place(keys.System("import", nil))
	rows := numbered("m/", 777, 1, "imported")
	staged, err := (&wire.ImportEntry{OnExisting: wire.ImportStep_REPLACE, Rows: new(uint64(len(rows)))}).MarshalVT()
	require.NoError(t, err)
	w.address.Store(c.Endpoints()[2])
	w.words.Store(&staged)
	id := c.hold(rows)
	c.Crash(2)
	w.words.Store(nil)
	_, err = c.db.CommitImport(c.patience(), id)
	require.NoError(t, err)

	c.recoverWithout(0, 1)
	c.awaitState(id, waybill.JobSucceeded)
	require.Equal(t, rows, c.scan(""))
}
