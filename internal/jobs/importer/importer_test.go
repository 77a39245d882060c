package importer_test

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"math/rand/v2"
	"os"
	"path/filepath"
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
	"github.com/tallowmere/waybill/internal/jobs/importer"
	"github.com/tallowmere/waybill/internal/jobs/importer/extsort"
	"github.com/tallowmere/waybill/internal/jobs/ingest"
	"github.com/tallowmere/waybill/internal/jobs/job"
	"github.com/tallowmere/waybill/internal/network/rpc"
	"github.com/tallowmere/waybill/internal/network/socket"
	"github.com/tallowmere/waybill/internal/node/server"
	"github.com/tallowmere/waybill/internal/node/server/servertest"
)

type env struct {
	*testing.T
	ctx     context.Context
	cluster *servertest.Cluster
	db      *waybill.DB
	blobs   *blobtest.Memory
}

// start runs a cluster whose limits are so small that a few thousand rows spill, merge and split.
func start(t *testing.T, nodes int, options ...func(*server.Config)) *env {
	t.Parallel()
	ctx, cancel := context.WithTimeout(t.Context(), 2*servertest.Patience)
	t.Cleanup(cancel)
	e := &env{T: t, ctx: ctx, blobs: blobtest.NewMemory()}
	e.cluster = servertest.Start(t, nodes, func(cfg *server.Config) {
		cfg.Blobs = e.blobs.Open
		cfg.Limits.Sort = extsort.Limits{RunBytes: 16 << 10, FanIn: 4}
		cfg.Limits.Ingest = ingest.Limits{BlockBytes: 32 << 10, MinSplitBytes: 64 << 10}
		for _, option := range options {
			option(cfg)
		}
	})
	var err error
	e.db, err = waybill.Open(ctx, e.cluster.Endpoints())
	require.NoError(t, err)
	t.Cleanup(func() { e.db.Close() })
	return e
}

// replicated waits until the loss of any one node leaves every range a majority.
func (e *env) replicated() *env {
	require.Eventually(e, func() bool {
		status, err := e.db.Status(e.ctx)
		return err == nil && status.Healthy
	}, servertest.Patience, 50*time.Millisecond)
	return e
}

func (e *env) file(name, text string) string {
	path := filepath.Join(e.TempDir(), name)
	require.NoError(e, os.WriteFile(path, []byte(text), 0o600))
	return path
}

func (e *env) blob(name, text string) string {
	require.NoError(e, e.blobs.Store().Put(e.ctx, name, []byte(text)))
	return "s3://test/" + name
}

func (e *env) state() map[string]string {
	state := map[string]string{}
	for row, err := range e.db.Scan(e.ctx, waybill.Span{}) {
		require.NoError(e, err)
		state[string(row.Key)] = string(row.Value)
	}
	return state
}

func (e *env) newestJob() waybill.Job {
	jobs, err := e.db.Jobs(e.ctx)
	require.NoError(e, err)
	return jobs[len(jobs)-1]
}

func shuffled(n int) iter.Seq2[waybill.Row, error] {
	return func(yield func(waybill.Row, error) bool) {
		for _, i := range rand.Perm(n) {
			if !yield(waybill.Row{Key: fmt.Appendf(nil, "row/%06d", i), Value: fmt.Appendf(nil, "%040d", i)}, nil) {
				return
			}
		}
	}
}

func (e *env) requireShuffled(n int, at waybill.Timestamp) {
	var i int
	for row, err := range e.db.Scan(e.ctx, waybill.Span{}) {
		require.NoError(e, err)
		require.Equal(e, fmt.Sprintf("row/%06d %040[1]d %d", i, at), fmt.Sprintf("%s %s %d", row.Key, row.Value, row.Timestamp))
		i++
	}
	require.Equal(e, n, i)
}

func TestUnsortedRowsLargerThanMemoryCommitAtOneTimestamp(t *testing.T) {
	e := start(t, 3)
	result, err := e.db.ImportRows(e.ctx, shuffled(5000), waybill.ImportOptions{})
	require.NoError(t, err)
	require.EqualValues(t, 5000, result.Rows)
	e.requireShuffled(5000, result.Timestamp)

	var ranges int
	for _, err := range e.db.Ranges(e.ctx, waybill.Span{}) {
		require.NoError(t, err)
		ranges++
	}
	require.GreaterOrEqual(t, ranges, 3)
	for i := range 3 {
		require.Eventually(t, func() bool { return len(e.scratch(i)) == 0 }, servertest.Patience, 50*time.Millisecond)
	}
}

func (e *env) scratch(node int) []string {
	files, _ := e.cluster.Disk(node).List(servertest.Dir + "/sort")
	return files
}

func TestDuplicatesFollowInputOrderAcrossFilesAndBlobs(t *testing.T) {
	e := start(t, 1)
	files := []string{
		e.blob("first.csv", "key,value\nz,1\na,1\na,2\n"),
		e.file("second.jsonl", `{"key":"z","value":"2"}`+"\n"+`{"key":"m","value":"1"}`),
		e.blob("third.csv", "key,value\nm,2\n"),
	}
	_, err := e.db.ImportFiles(e.ctx, files, waybill.ImportOptions{})
	require.ErrorContains(t, err, `s3://test/first.csv line 4: key "a" is a duplicate of s3://test/first.csv line 3`)
	require.Empty(t, e.state())

	result, err := e.db.ImportFiles(e.ctx, files, waybill.ImportOptions{OnDuplicate: waybill.KeepFirst})
	require.NoError(t, err)
	require.Equal(t, []uint64{3, 3}, []uint64{result.Rows, result.Duplicates})
	require.Equal(t, map[string]string{"a": "1", "m": "1", "z": "1"}, e.state())

	_, err = e.db.ImportFiles(e.ctx, files, waybill.ImportOptions{OnDuplicate: waybill.KeepLast, OnExisting: waybill.ReplaceExisting})
	require.NoError(t, err)
	require.Equal(t, map[string]string{"a": "2", "m": "2", "z": "2"}, e.state())
}

func TestDryRunForetellsWhatExistingKeysDo(t *testing.T) {
	e := start(t, 1)
	for _, key := range []string{"a", "aa", "b", "c"} {
		_, err := e.db.Put(e.ctx, []byte(key), []byte("live"))
		require.NoError(t, err)
	}
	_, err := e.db.Delete(e.ctx, []byte("a"))
	require.NoError(t, err)
	before := e.state()
	files := []string{e.file("rows.csv", "key,value\nd,new\nb,new\na,new\n")}
	for _, dry := range []bool{true, false} {
		_, err := e.db.ImportFiles(e.ctx, files, waybill.ImportOptions{DryRun: dry})
		require.ErrorIs(t, err, waybill.ErrAlreadyExists)
		require.ErrorContains(t, err, `rows.csv line 3: key "b" already exists`)
		require.Equal(t, before, e.state())

		result, err := e.db.ImportFiles(e.ctx, files, waybill.ImportOptions{DryRun: dry, OnExisting: waybill.SkipExisting})
		require.NoError(t, err)
		require.Equal(t, []uint64{2, 1}, []uint64{result.Rows, result.Skipped})
		require.Equal(t, dry, result.Timestamp == 0)
	}
	require.Equal(t, map[string]string{"a": "new", "aa": "live", "b": "live", "c": "live", "d": "new"}, e.state())
}

func TestBadInputChangesNothing(t *testing.T) {
	e := start(t, 1)
	good := e.file("good.csv", "key,value\na,1\n")
	for file, want := range map[string]string{
		e.file("bad.csv", "key,value\nb,1\nc\n"): "bad.csv line 3",
		e.blob("bad.csv", "key,value\nb,1\nc\n"): "s3://test/bad.csv line 3",
		"s3://test/bad":                          "there is no object at s3://test/bad",
		good + ".missing":                        "good.csv.missing",
		filepath.Dir(good):                       "is a directory",
	} {
		_, err := e.db.ImportFiles(e.ctx, []string{good, file}, waybill.ImportOptions{})
		require.ErrorIs(t, err, waybill.ErrInvalid)
		require.ErrorContains(t, err, want)
	}
	broken := errors.New("the source broke")
	_, err := e.db.ImportRows(e.ctx, func(yield func(waybill.Row, error) bool) {
		shuffled(20_000)(yield)
		yield(waybill.Row{}, broken)
	}, waybill.ImportOptions{})
	require.ErrorIs(t, err, broken)
	require.Equal(t, waybill.JobFailed, e.newestJob().State)
	require.Empty(t, e.state())

	_, err = e.db.ImportFiles(e.ctx, []string{"s3://name:hunter2@test/rows.csv"}, waybill.ImportOptions{})
	require.ErrorIs(t, err, waybill.ErrInvalid)
	require.NotContains(t, err.Error()+e.newestJob().Description, "hunter2")
}

func TestHeldImportAbortsItselfAfterADay(t *testing.T) {
	var ahead atomic.Int64
	e := start(t, 1, func(cfg *server.Config) {
		cfg.Limits.SteadyTime = time.Millisecond // So a jump stands for time that has passed.
		cfg.Wall = func() time.Time { return time.Now().Add(time.Duration(ahead.Load())) }
	})
	held, err := e.db.ImportRows(e.ctx, shuffled(50), waybill.ImportOptions{Hold: true})
	require.NoError(t, err)
	ahead.Store(int64(23 * time.Hour))
	for until := time.Now().Add(3 * time.Second); time.Now().Before(until); time.Sleep(100 * time.Millisecond) {
		require.Equal(t, waybill.JobHeld, e.newestJob().State)
	}
	ahead.Store(int64(24 * time.Hour))
	for e.newestJob().State != waybill.JobFailed {
		time.Sleep(100 * time.Millisecond)
	}
	_, err = e.db.CommitImport(e.ctx, held.Job)
	require.ErrorIs(t, err, waybill.ErrRefused)
	require.Empty(t, e.state())
}

// T4
func TestHeldImportOutlastsAJumpOfAllClocks(t *testing.T) {
	var ahead atomic.Int64
	e := start(t, 3, func(cfg *server.Config) {
		cfg.Wall = func() time.Time { return time.Now().Add(time.Duration(ahead.Load())) }
	}).replicated()
	held, err := e.db.ImportRows(e.ctx, shuffled(50), waybill.ImportOptions{Hold: true})
	require.NoError(t, err)
	ahead.Store(int64(25 * time.Hour))
	time.Sleep(30 * time.Second)
	at, err := e.db.CommitImport(e.ctx, held.Job)
	require.NoError(t, err)
	e.requireShuffled(50, at)
}

func TestHeldImportTakesOneDecision(t *testing.T) {
	e := start(t, 1)
	aborted, err := e.db.ImportRows(e.ctx, shuffled(50), waybill.ImportOptions{Hold: true})
	require.NoError(t, err)
	require.Equal(t, waybill.ImportResult{Job: aborted.Job, Rows: 50}, aborted)
	require.Equal(t, waybill.JobHeld, e.newestJob().State)
	require.Empty(t, e.state())
	_, err = e.db.Put(e.ctx, []byte("row/000020x"), nil)
	require.NoError(t, err)
	_, err = e.db.Delete(e.ctx, []byte("row/000020x"))
	require.NoError(t, err)
	for range 2 {
		require.NoError(t, e.db.AbortImport(e.ctx, aborted.Job))
		_, err = e.db.CommitImport(e.ctx, aborted.Job)
		require.ErrorIs(t, err, waybill.ErrRefused)
	}
	require.Equal(t, waybill.JobCancelled, e.newestJob().State)

	committed, err := e.db.ImportRows(e.ctx, shuffled(40), waybill.ImportOptions{Hold: true})
	require.NoError(t, err)
	for range 2 {
		at, err := e.db.CommitImport(e.ctx, committed.Job)
		require.NoError(t, err)
		require.ErrorIs(t, e.db.AbortImport(e.ctx, committed.Job), waybill.ErrRefused)
		e.requireShuffled(40, at)
	}
	require.ErrorIs(t, e.db.AbortImport(e.ctx, 12345), waybill.ErrNotFound)
}

// I4: the first import is stopped just short of its commit, so the second ingests before the key exists.
func TestKeyThatAppearsBeforeTheCommitFailsTheImportAtItsLine(t *testing.T) {
	// No job drives these steps, so the mender would take them back.
	e := start(t, 1, func(cfg *server.Config) { cfg.Limits.Ingest.MendEvery = time.Hour })
	first, err := e.db.ImportFiles(e.ctx, []string{e.file("first.csv", "key,value\nb,first")}, waybill.ImportOptions{Hold: true})
	require.NoError(t, err)
	step := func(step wire.ImportStep_Step, at uint64) uint64 {
		resp, err := e.cluster.KV(0).Router().Do(e.ctx, &wire.Request{
			Key: keys.User([]byte("b")), End: keys.User([]byte("c")), ImportStep: &wire.ImportStep{Import: uint64(first.Job), Step: step, Timestamp: at},
		})
		require.NoError(t, err)
		return resp.Timestamp
	}
	step(wire.ImportStep_RECONCILE, 0)
	vote := step(wire.ImportStep_PROMISE, 0)
	second, err := e.db.ImportFiles(e.ctx, []string{e.file("second.csv", "key,value\nc,second\nb,second")}, waybill.ImportOptions{Detach: true})
	require.NoError(t, err)
	step(wire.ImportStep_COMMIT, vote)
	_, err = e.db.WaitImport(e.ctx, second.Job, nil)
	require.ErrorContains(t, err, `second.csv line 3: key "b" already exists`)
	require.Equal(t, map[string]string{"b": "first"}, e.state())
}

// The row has moved up past a deletion by then, and no node has the input any more.
func TestKeyWrittenWhileAnImportIsHeldFailsItAtItsLine(t *testing.T) {
	e := start(t, 3).replicated()
	files := []string{e.file("first.csv", "key,value\na,1"), e.blob("second.csv", "key,value\nd,2\n\nb,2\nc,2")}
	held, err := e.db.ImportFiles(e.ctx, files, waybill.ImportOptions{Hold: true})
	require.NoError(t, err)
	e.crashInTurn()
	_, err = e.db.Delete(e.ctx, []byte("b"))
	require.NoError(t, err)
	_, err = e.cluster.KV(0).Router().Do(e.ctx, &wire.Request{
		Key: keys.User([]byte("a")), End: keys.User([]byte("e")), ImportStep: &wire.ImportStep{Import: uint64(held.Job), Step: wire.ImportStep_RECONCILE},
	})
	require.NoError(t, err)
	_, err = e.db.Put(e.ctx, []byte("b"), []byte("mine"))
	require.NoError(t, err)
	_, err = e.db.CommitImport(e.ctx, held.Job)
	require.ErrorContains(t, err, `s3://test/second.csv line 4: key "b" already exists`)
	require.Equal(t, map[string]string{"b": "mine"}, e.state())
}

func TestHeldImportCountsWhatItSkipsAtItsCommit(t *testing.T) {
	e := start(t, 1)
	_, err := e.db.Put(e.ctx, []byte("a"), []byte("old"))
	require.NoError(t, err)
	held, err := e.db.ImportFiles(e.ctx, []string{e.file("rows.csv", "key,value\na,new\nb,new\nc,new")},
		waybill.ImportOptions{Hold: true, OnExisting: waybill.SkipExisting})
	require.NoError(t, err)
	require.Equal(t, waybill.ImportResult{Job: held.Job, Rows: 2, Skipped: 1}, held)
	_, err = e.db.Exec(e.ctx, waybill.NewTxn().Delete([]byte("a")).Put([]byte("b"), []byte("mine")).Put([]byte("c"), []byte("mine")))
	require.NoError(t, err)
	at, err := e.db.CommitImport(e.ctx, held.Job)
	require.NoError(t, err)
	require.Equal(t, map[string]string{"a": "new", "b": "mine", "c": "mine"}, e.state())
	done, err := e.db.WaitImport(e.ctx, held.Job, nil)
	require.NoError(t, err)
	require.Equal(t, waybill.ImportResult{Job: held.Job, Rows: 1, Skipped: 2, Timestamp: at}, done)
}

func TestRacingDecisionsAgree(t *testing.T) {
	e := start(t, 3)
	for round := range 6 {
		value := fmt.Sprint(round)
		held, err := e.db.ImportFiles(e.ctx, []string{e.file("rows.csv", "key,value\nk,"+value)},
			waybill.ImportOptions{Hold: true, OnExisting: waybill.ReplaceExisting})
		require.NoError(t, err)
		aborted := make(chan error, 1)
		time.AfterFunc(time.Duration(round*round)*time.Millisecond/2, func() { aborted <- e.db.AbortImport(e.ctx, held.Job) })
		_, commitErr := e.db.CommitImport(e.ctx, held.Job)
		abortErr := <-aborted
		require.NotEqual(t, commitErr == nil, abortErr == nil)
		require.ErrorIs(t, errors.Join(commitErr, abortErr), waybill.ErrRefused)
		require.Equal(t, commitErr == nil, e.state()["k"] == value)
	}
}

func TestImportOfNoRowsCommits(t *testing.T) {
	e := start(t, 1)
	result, err := e.db.ImportRows(e.ctx, shuffled(0), waybill.ImportOptions{})
	require.NoError(t, err)
	require.Zero(t, result.Rows)
	require.NotZero(t, result.Timestamp)
}

func TestImportWhoseCallerLeavesAbortsItself(t *testing.T) {
	e := start(t, 1)
	ctx, leave := context.WithCancel(e.ctx)
	_, err := e.db.ImportRows(ctx, func(yield func(waybill.Row, error) bool) {
		shuffled(20_000)(yield)
		leave()
	}, waybill.ImportOptions{})
	require.ErrorIs(t, err, waybill.ErrUnavailable)
	j, err := e.db.WaitJob(e.ctx, e.newestJob().ID, nil)
	require.NoError(t, err)
	require.Equal(t, waybill.JobFailed, j.State)
	require.Empty(t, e.state())
}

func TestSilentOrMiscountedStreamFails(t *testing.T) {
	e := start(t, 1)
	jobs := job.New(job.Config{DB: e.cluster.KV(0)})
	defer jobs.Close()
	service := rpc.NewServer(rpc.Options{})
	api.RegisterImportsServer(service, importer.New(importer.Config{
		DB: e.cluster.KV(0), Jobs: jobs, Protocol: ingest.New(e.cluster.KV(0), ingest.Limits{}), FS: vfs.NewMem(), Dir: "sort", IdleLimit: time.Second,
	}))
	listener, err := socket.Listen("127.0.0.1:0")
	require.NoError(t, err)
	go func() { _ = service.Serve(listener) }()
	defer service.Stop()
	conn, err := rpc.Dial(listener.Addr().String(), rpc.Options{})
	require.NoError(t, err)
	defer conn.Close()

	for want, end := range map[string]*api.RunImportRequest_End{"no input came": nil, "count of 2 rows": {Rows: 2}} {
		stream, err := api.NewImportsClient(conn).RunImport(e.ctx)
		require.NoError(t, err)
		spec := &api.ImportSpec{Inputs: []*api.ImportSpec_Input{{Streamed: true}}}
		require.NoError(t, stream.Send(&api.RunImportRequest{Start: &api.RunImportRequest_Start{Job: api.NewJobID(), Spec: spec}}))
		started, err := stream.Recv()
		require.NoError(t, err)
		rows := &api.ImportRows{Data: []byte("kv"), KeySizes: []uint32{1}, ValueSizes: []uint32{1}, Lines: []uint64{1}}
		require.NoError(t, stream.Send(&api.RunImportRequest{Rows: rows, End: end}))
		j, err := e.db.WaitJob(e.ctx, waybill.JobID(started.Id), nil)
		require.NoError(t, err)
		require.ErrorContains(t, j.Err, want)
	}
	require.Empty(t, e.state())
}

func TestBlobImportOutlivesItsNode(t *testing.T) {
	e := start(t, 3).replicated()
	url := e.blob("rows.csv", "key,value\nb,2\na,1\n")
	var stalled atomic.Bool
	reading := make(chan struct{})
	e.blobs.SetFault(func(ctx context.Context, call blobtest.Call) error {
		if call.Op != blobtest.OpGetRange || stalled.Swap(true) {
			return nil
		}
		close(reading)
		<-ctx.Done()
		return ctx.Err()
	})
	detached, err := e.db.ImportFiles(e.ctx, []string{url}, waybill.ImportOptions{Detach: true})
	require.NoError(t, err)
	<-reading
	e.cluster.Crash(e.newestJob().Node - 1)
	j, err := e.db.WaitJob(e.ctx, detached.Job, nil)
	require.NoError(t, err)
	require.Equal(t, waybill.JobSucceeded, j.State, j.Err)
	require.Equal(t, map[string]string{"a": "1", "b": "2"}, e.state())
}

// Another system once checkpointed rows that it had parsed but never ingested.
func TestStreamedImportStartsOverWhenItsNodeIsLost(t *testing.T) {
	e := start(t, 3).replicated()
	halfway, crashed := make(chan struct{}), make(chan struct{})
	var once sync.Once
	var result waybill.ImportResult
	done := make(chan error, 1)
	go func() {
		var err error
		result, err = e.db.ImportRows(e.ctx, func(yield func(waybill.Row, error) bool) {
			shuffled(1000)(yield)
			once.Do(func() { close(halfway) })
			<-crashed
		}, waybill.ImportOptions{Repeatable: true})
		done <- err
	}()
	<-halfway
	lost := e.newestJob()
	e.cluster.Crash(lost.Node - 1)
	close(crashed)
	require.NoError(t, <-done)
	require.Equal(t, lost.ID, result.Job)
	e.requireShuffled(1000, result.Timestamp)
}

// crashInTurn restarts each node while the others run, so the cluster's run goes on.
func (e *env) crashInTurn() {
	for i := range e.cluster.Endpoints() {
		e.cluster.Crash(i)
		e.cluster.Restart(i)
	}
}

func TestHeldImportSurvivesARestartOfEveryNodeInTurn(t *testing.T) {
	e := start(t, 3).replicated()
	held, err := e.db.ImportRows(e.ctx, shuffled(2000), waybill.ImportOptions{Hold: true})
	require.NoError(t, err)
	e.crashInTurn()
	at, err := e.db.CommitImport(e.ctx, held.Job)
	require.NoError(t, err)
	e.requireShuffled(2000, at)
}
