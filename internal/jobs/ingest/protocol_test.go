package ingest_test

import (
	"context"
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/hlc"
	"github.com/tallowmere/waybill/internal/base/keys"
	"github.com/tallowmere/waybill/internal/base/rows"
	"github.com/tallowmere/waybill/internal/base/span"
	"github.com/tallowmere/waybill/internal/client/kv"
	"github.com/tallowmere/waybill/internal/jobs/ingest"
	"github.com/tallowmere/waybill/internal/node/server"
	"github.com/tallowmere/waybill/internal/node/server/servertest"
)

const rowCount = 100

// scene is one import of rowCount rows over two ranges. Two other nodes can coordinate it.
type scene struct {
	*testing.T
	ctx         context.Context
	db          *kv.DB
	first, heir *ingest.Protocol
	firstDB     *kv.DB
	id          uint64
	prefix      string
	span        span.Span
}

func newScene(t *testing.T, c *servertest.Cluster) *scene {
	ctx, cancel := context.WithTimeout(t.Context(), servertest.Patience)
	t.Cleanup(cancel)
	limits := ingest.Limits{BlockBytes: 1000, MinSplitBytes: 1000}
	s := &scene{T: t, ctx: ctx, db: c.KV(0), firstDB: c.KV(1), first: ingest.New(c.KV(1), limits), heir: ingest.New(c.KV(2), limits), id: api.NewJobID()}
	s.prefix = fmt.Sprint(s.id)
	s.span = span.Span{Start: s.key(0), End: s.key(rowCount)}
	s.split(rowCount / 2)
	return s
}

func (s *scene) key(i int) []byte { return keys.User(fmt.Appendf(nil, "%s/%03d", s.prefix, i)) }

func (s *scene) split(i int) { require.NoError(s, s.db.Router().Split(s.ctx, s.key(i), true)) }

func (s *scene) put(i int, value string) (hlc.Timestamp, error) {
	return s.db.Put(s.ctx, s.key(i), []byte(value))
}

func (s *scene) write(p *ingest.Protocol) (ingest.Counts, error) {
	w := p.NewWriter(s.ctx, s.id, nil)
	for i := range rowCount {
		if w.Add(s.key(i), []byte("imported")) != nil {
			break
		}
	}
	return w.Close()
}

func (s *scene) load(rule wire.ImportStep_OnExisting) ingest.Counts {
	require.NoError(s, s.first.Begin(s.ctx, s.id, s.span, rule))
	counts, err := s.write(s.first)
	require.NoError(s, err)
	return counts
}

func (s *scene) commit(p *ingest.Protocol) hlc.Timestamp {
	committed, err := p.Commit(s.ctx, s.id)
	require.NoError(s, err)
	return committed.At
}

func (s *scene) step(within span.Span, step wire.ImportStep_Step, at hlc.Timestamp) hlc.Timestamp {
	vote, err := s.first.Step(s.ctx, within, &wire.ImportStep{Import: s.id, Step: step, Timestamp: at})
	require.NoError(s, err)
	return vote
}

func (s *scene) scan(at hlc.Timestamp) (found []*wire.Row) {
	for row, err := range s.db.Scan(s.ctx, s.span, kv.ScanOptions{At: at}) {
		require.NoError(s, err)
		found = append(found, row)
	}
	return found
}

// hidden counts the rows of a decided import that are physically there and will never show.
func (s *scene) hidden() uint64 {
	count, err := s.first.Hidden(s.ctx, s.id, s.span)
	require.NoError(s, err)
	return count
}

func (s *scene) requireCommitted(at hlc.Timestamp) {
	found := s.scan(0)
	require.Len(s, found, rowCount)
	for _, row := range found {
		require.Equal(s, at, row.Timestamp)
	}
	require.Len(s, s.scan(at), rowCount)
	require.Empty(s, s.scan(at-1))
	s.requireOutcome(at)
}

func (s *scene) requireAborted() {
	require.Empty(s, s.scan(0))
	require.Zero(s, s.hidden())
	s.requireOutcome(0)
}

func (s *scene) requireOutcome(at hlc.Timestamp) {
	statusTable, _, err := s.heir.Outcomes(s.ctx, 0)
	require.NoError(s, err)
	outcomes := map[uint64]hlc.Timestamp{}
	for _, outcome := range statusTable {
		outcomes[outcome.Import] = outcome.Committed
	}
	require.Contains(s, outcomes, s.id)
	require.Equal(s, at, outcomes[s.id])
	for _, i := range []int{0, rowCount - 1} {
		later, err := s.put(i, "later")
		require.NoError(s, err, "the span must be free again")
		require.Greater(s, later, at)
	}
}

// withoutJobs keeps the nodes from ending imports that a test drives by itself.
func withoutJobs(cfg *server.Config) { cfg.Limits.Ingest.MendEvery = time.Hour }

func TestProtocol(t *testing.T) {
	c := servertest.Start(t, 3, withoutJobs)
	scenarios := map[string]func(*scene){
		"rows are hidden until they all appear at one timestamp": hiddenUntilCommit,
		"abort leaves older versions intact":                     abortKeepsOlderVersions,
		"ingestion that lands after the rollback is fenced":      lateIngestIsFenced,
		"abort bars an import that has not begun":                abortBeforeBegin,
		"a read between promise and commit waits":                readWaitsForOutcome,
		"a commit whose promises take too long gives up":         slowPromise,
		"a commit that finds a row missing gives up":             missingRow,
		"a commit that has shown outlasts its lost decision":     lostDecision,
		"existing keys fail or are skipped":                      existingKeys,
		"a restore's span admits no write and no rival":          rivalImport,
		"a block is cut when its range has split":                splitUnderWriter,
		"large imports are split beforehand":                     presplit,
		"of many ranges, only those with a large part are split": presplitAmongMany,
	}
	for i := range 4 {
		scenarios[fmt.Sprint("commit races abort ", i)] = func(s *scene) { commitRacesAbort(s, time.Duration(i*i)*time.Millisecond) }
	}
	for stop := range 7 {
		scenarios[fmt.Sprint("coordinator stops after step ", stop, " and another commits")] = func(s *scene) { resumeCommit(s, stop, false) }
		scenarios[fmt.Sprint("coordinator stops after step ", stop, " and another aborts")] = func(s *scene) { resumeCommit(s, stop, true) }
	}
	for stop := range 3 {
		scenarios[fmt.Sprint("abort stops after step ", stop)] = func(s *scene) { resumeAbort(s, stop) }
	}
	for name, run := range scenarios {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			run(newScene(t, c))
		})
	}
}

// P6 and I3.
func hiddenUntilCommit(s *scene) {
	require.Equal(s, ingest.Counts{Written: rowCount}, s.load(wire.ImportStep_FAIL))
	before, err := s.db.Router().Now(s.ctx)
	require.NoError(s, err)
	require.Empty(s, s.scan(before))

	at := s.commit(s.first)
	require.Greater(s, at, before)
	s.requireCommitted(at)

	again := s.commit(s.heir)
	require.Equal(s, at, again)
	require.ErrorIs(s, s.heir.Abort(s.ctx, s.id), ingest.ErrCommitted)
	require.Len(s, s.scan(0), rowCount)
}

// I1.
func abortKeepsOlderVersions(s *scene) {
	oldest, err := s.put(7, "oldest")
	require.NoError(s, err)
	old, err := s.put(7, "old")
	require.NoError(s, err)
	s.load(wire.ImportStep_REPLACE)
	require.NoError(s, s.first.Abort(s.ctx, s.id))
	require.Zero(s, s.hidden())
	found := s.scan(0)
	require.Len(s, found, 1)
	require.Equal(s, "old", string(found[0].Value))
	require.Equal(s, old, found[0].Timestamp)
	require.Equal(s, "oldest", string(s.scan(oldest)[0].Value))
}

// I1: the fence survives a split and a lease move.
func lateIngestIsFenced(s *scene) {
	s.load(wire.ImportStep_FAIL)
	require.NoError(s, s.heir.Abort(s.ctx, s.id))
	s.split(75)
	s.moveLease(s.key(75))
	block := rows.Append(nil, rows.Entry{Key: s.key(80), Value: []byte("late")})
	for _, step := range []*wire.ImportStep{{Step: wire.ImportStep_BEGIN}, {Step: wire.ImportStep_INGEST, Block: block}, {Step: wire.ImportStep_PROMISE}} {
		step.Import = s.id
		_, err := s.first.Step(s.ctx, span.Key(s.key(80)), step)
		require.True(s, api.HasCode(err, api.Code_ABORTED), "%s: %v", step.Step, err)
	}
	s.requireAborted()
}

// moveLease waits for the key's range to have another voter, and hands the lease to it.
func (s *scene) moveLease(key []byte) {
	for ; ; time.Sleep(20 * time.Millisecond) {
		resp, err := s.db.Router().Do(s.ctx, &wire.Request{Key: key, Describe: &wire.Describe{}})
		require.NoError(s, err)
		for _, r := range resp.Routes[0].Range.Replicas {
			if r.Role == wire.Replica_VOTER && r.Store != resp.Routes[0].Holder {
				_, err := s.db.Router().Do(s.ctx, &wire.Request{Key: key, TransferLease: &wire.TransferLease{Store: r.Store}})
				require.NoError(s, err)
				return
			}
		}
	}
}

func abortBeforeBegin(s *scene) {
	require.NoError(s, s.heir.Abort(s.ctx, s.id))
	require.True(s, api.HasCode(s.first.Begin(s.ctx, s.id, s.span, wire.ImportStep_FAIL), api.Code_ABORTED))
	s.requireAborted()
}

// I2: had the read been answered at once, it would have missed rows that commit below it.
func readWaitsForOutcome(s *scene) {
	s.load(wire.ImportStep_FAIL)
	s.step(s.span, wire.ImportStep_RECONCILE, 0)
	vote := s.step(s.span, wire.ImportStep_PROMISE, 0)
	read := make(chan error, 1)
	go func() {
		_, err := s.db.Get(s.ctx, s.key(1), vote)
		read <- err
	}()
	time.Sleep(100 * time.Millisecond)
	require.NoError(s, s.first.Decide(s.ctx, s.id, wire.ImportEntry_COMMITTED, vote))
	_, err := s.heir.Commit(s.ctx, s.id)
	require.NoError(s, err)
	require.NoError(s, <-read)
}

func slowPromise(s *scene) {
	s.load(wire.ImportStep_FAIL)
	_, err := ingest.New(s.db, ingest.Limits{PromiseWithin: time.Nanosecond}).Commit(s.ctx, s.id)
	require.ErrorContains(s, err, "did not answer within")
	require.NoError(s, s.heir.Abort(s.ctx, s.id))
	s.requireAborted()
}

// I8.
func missingRow(s *scene) {
	s.load(wire.ImportStep_FAIL)
	require.NoError(s, s.first.Staged(s.ctx, s.id, rowCount+1))
	_, err := s.first.Commit(s.ctx, s.id)
	require.ErrorContains(s, err, "have only 100")
	require.NoError(s, s.first.Abort(s.ctx, s.id))
	s.requireAborted()
}

// I8: one range has had the commit, the other only waits for it, and the status table knows nothing of it.
func lostDecision(s *scene) {
	s.load(wire.ImportStep_FAIL)
	s.step(s.span, wire.ImportStep_RECONCILE, 0)
	at := s.step(s.span, wire.ImportStep_PROMISE, 0)
	s.step(span.Span{Start: s.span.Start, End: s.key(rowCount / 2)}, wire.ImportStep_COMMIT, at)
	require.Equal(s, at, s.commit(s.heir))
	s.requireCommitted(at)
}

func existingKeys(s *scene) {
	_, err := s.put(60, "live")
	require.NoError(s, err)
	require.NoError(s, s.first.Begin(s.ctx, s.id, s.span, wire.ImportStep_FAIL))
	_, err = s.write(s.first)
	exists, ok := errors.AsType[*ingest.ExistsError](err)
	require.True(s, ok, err)
	require.Equal(s, s.key(60), exists.Key)

	require.NoError(s, s.first.Abort(s.ctx, s.id))

	s.id++
	require.Equal(s, ingest.Counts{Written: rowCount - 1, Skipped: 1}, s.load(wire.ImportStep_SKIP))
	_, err = s.put(10, "written during the import")
	require.NoError(s, err)
	for _, p := range []*ingest.Protocol{s.first, s.heir} {
		committed, err := p.Commit(s.ctx, s.id)
		require.NoError(s, err)
		require.EqualValues(s, 2, committed.Skipped, "the count must outlast the rows")
		require.Zero(s, s.hidden())
	}
	found := s.scan(0)
	require.Len(s, found, rowCount)
	require.Equal(s, "live", string(found[60].Value))
}

func rivalImport(s *scene) {
	s.load(wire.ImportStep_RESERVE)
	_, err := s.put(3, "refused")
	require.True(s, api.HasCode(err, api.Code_SPAN_BUSY), err)
	rival := api.NewJobID()
	require.True(s, api.HasCode(s.heir.Begin(s.ctx, rival, s.span, wire.ImportStep_FAIL), api.Code_SPAN_BUSY))
	require.NoError(s, s.heir.Abort(s.ctx, rival))
	at := s.commit(s.first)
	s.requireCommitted(at)
}

func splitUnderWriter(s *scene) {
	require.NoError(s, s.first.Begin(s.ctx, s.id, s.span, wire.ImportStep_FAIL))
	w := s.first.NewWriter(s.ctx, s.id, nil)
	for i := range rowCount {
		require.NoError(s, w.Add(s.key(i), nil))
		if i == 5 {
			s.split(3)
		}
	}
	require.Error(s, w.Add(s.key(0), nil), "keys must ascend")
	counts, err := w.Close()
	require.NoError(s, err)
	require.EqualValues(s, rowCount, counts.Written)
	at := s.commit(s.first)
	s.requireCommitted(at)
}

func presplit(s *scene) {
	s.split(0)
	var samples []ingest.Sample
	for i := range rowCount / 2 {
		samples = append(samples, ingest.Sample{Key: s.key(i), Bytes: 100})
	}
	require.NoError(s, s.first.Presplit(s.ctx, samples))
	for i := 0; i < rowCount/2; i += 10 {
		resp, err := s.db.Router().Do(s.ctx, &wire.Request{Key: s.key(i + 9), Describe: &wire.Describe{}})
		require.NoError(s, err)
		require.Equal(s, s.key(i), resp.Routes[0].Range.Start)
	}
}

func presplitAmongMany(s *scene) {
	const ranges = rowCount / 2
	var samples []ingest.Sample
	for i := range rowCount {
		if i%2 == 0 {
			require.NoError(s, s.firstDB.Router().Split(s.ctx, s.key(i), true)) // Another node would hear of it a moment later.
		}
		samples = append(samples, ingest.Sample{Key: s.key(i), Bytes: 10_000})
	}
	samples[0].Bytes = 100_000
	require.NoError(s, s.first.Presplit(s.ctx, samples))
	for i := 1; i < 2*ranges; i += 2 {
		resp, err := s.db.Router().Do(s.ctx, &wire.Request{Key: s.key(i), Describe: &wire.Describe{}})
		require.NoError(s, err)
		require.Equal(s, s.key(max(i-1, 1)), resp.Routes[0].Range.Start)
	}
}

func commitRacesAbort(s *scene, headStart time.Duration) {
	s.load(wire.ImportStep_FAIL)
	aborted := make(chan error, 1)
	time.AfterFunc(headStart, func() { aborted <- s.heir.Abort(s.ctx, s.id) })
	committed, err := s.first.Commit(s.ctx, s.id)
	if err == nil {
		require.ErrorIs(s, <-aborted, ingest.ErrCommitted)
		s.requireCommitted(committed.At)
		return
	}
	require.True(s, api.HasCode(err, api.Code_ABORTED), err)
	require.NoError(s, <-aborted)
	s.requireAborted()
}

func resumeCommit(s *scene, stop int, abort bool) {
	half := span.Span{Start: s.span.Start, End: s.key(rowCount / 2)}
	var vote, decided hlc.Timestamp
	for _, step := range []func(){
		func() { s.load(wire.ImportStep_FAIL) },
		func() { s.step(half, wire.ImportStep_RECONCILE, 0) },
		func() { s.step(s.span, wire.ImportStep_RECONCILE, 0) },
		func() { s.step(half, wire.ImportStep_PROMISE, 0) },
		func() { vote = s.step(s.span, wire.ImportStep_PROMISE, 0) },
		func() {
			require.NoError(s, s.first.Decide(s.ctx, s.id, wire.ImportEntry_COMMITTED, vote))
			decided = vote
		},
		func() { s.step(half, wire.ImportStep_COMMIT, decided) },
	}[:stop+1] {
		step()
	}
	switch {
	case abort && decided == 0:
		require.NoError(s, s.heir.Abort(s.ctx, s.id))
		s.requireAborted()
	case abort:
		require.ErrorIs(s, s.heir.Abort(s.ctx, s.id), ingest.ErrCommitted)
		s.requireCommitted(decided)
	default:
		if stop == 0 { // The heir may not know that ingestion had finished.
			require.NoError(s, s.heir.Begin(s.ctx, s.id, s.span, wire.ImportStep_FAIL))
			_, err := s.write(s.heir)
			require.NoError(s, err)
		}
		at := s.commit(s.heir)
		require.Contains(s, []hlc.Timestamp{0, at}, decided)
		s.requireCommitted(at)
	}
}

func resumeAbort(s *scene, stop int) {
	half := span.Span{Start: s.span.Start, End: s.key(rowCount / 2)}
	s.load(wire.ImportStep_FAIL)
	require.NoError(s, s.first.Decide(s.ctx, s.id, wire.ImportEntry_ABORTED, 0))
	for _, step := range []wire.ImportStep_Step{wire.ImportStep_FENCE, wire.ImportStep_CLEAR}[:stop] {
		s.step(half, step, 0)
	}
	_, err := s.heir.Commit(s.ctx, s.id)
	require.True(s, api.HasCode(err, api.Code_ABORTED), err)
	s.requireAborted()
}
