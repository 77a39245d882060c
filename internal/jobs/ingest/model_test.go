package ingest_test

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/tallowmere/waybill"
	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/backups/archive"
	"github.com/tallowmere/waybill/internal/backups/blob/blobtest"
	"github.com/tallowmere/waybill/internal/base/hlc"
	"github.com/tallowmere/waybill/internal/base/keys"
	"github.com/tallowmere/waybill/internal/base/span"
	"github.com/tallowmere/waybill/internal/client/kv"
	"github.com/tallowmere/waybill/internal/jobs/backup"
	"github.com/tallowmere/waybill/internal/jobs/ingest"
	"github.com/tallowmere/waybill/internal/node/server"
	"github.com/tallowmere/waybill/internal/node/server/servertest"
)

const modelKeys = 12

// world runs a random history under a prefix of a real cluster, and keeps what users were promised.
type world struct {
	ctx      context.Context
	kv       *kv.DB
	db       *waybill.DB
	blobs    *blobtest.Memory
	protocol *ingest.Protocol
	prefix   string

	undecided []*modelImport
	// moments are all changes of state, oldest first.
	moments []moment
	// written has, by key, the number of the moment at which it was last written.
	written map[string]int
	// collected is the number of the first moment that the cluster still has.
	collected int
}

type modelImport struct {
	id     uint64
	rule   wire.ImportStep_OnExisting
	span   span.Span
	rows   map[string]bool
	closed bool
	// deletes has the keys whose rows, if it ingests any, are deletions.
	deletes []string
	// since is the number of the moment by which it judges its keys, or zero.
	since int
	// swept says that the ranges have added their own deletions, and deletions is how many it then has.
	swept     bool
	deletions uint64
}

type moment struct {
	at   hlc.Timestamp
	rows map[string]string
}

func (w *world) key(i int) []byte { return keys.User(fmt.Appendf(nil, "%s%02d", w.prefix, i)) }

func (w *world) url() string { return "s3://test/" + w.prefix }

func (w *world) state() map[string]string { return maps.Clone(w.moments[len(w.moments)-1].rows) }

func (w *world) record(t *rapid.T, at hlc.Timestamp, rows map[string]string, written []string) {
	for _, key := range written {
		w.written[key] = len(w.moments)
	}
	require.Greater(t, at, w.moments[len(w.moments)-1].at)
	w.moments = append(w.moments, moment{at, rows})
}

func (w *world) drawKeys(t *rapid.T, within span.Span, most int) (drawn []string) {
	for _, i := range rapid.SliceOfNDistinct(rapid.IntRange(0, modelKeys-1), 1, most, rapid.ID).Draw(t, "keys") {
		if within.Contains(w.key(i)) {
			drawn = append(drawn, string(w.key(i)))
		}
	}
	slices.Sort(drawn)
	return drawn
}

func (w *world) transact(t *rapid.T) {
	rows, written := w.state(), w.drawKeys(t, keys.Users, 3)
	for _, key := range written {
		if rows[key] = fmt.Sprint("put ", len(w.moments)); rapid.Bool().Draw(t, "delete") {
			delete(rows, key)
		}
	}
	at, err := w.kv.Update(w.ctx, func(tx *kv.Tx) (err error) {
		for _, key := range written {
			if value, live := rows[key]; live {
				err = errors.Join(err, tx.Put([]byte(key), []byte(value)))
			} else {
				err = errors.Join(err, tx.Delete([]byte(key)))
			}
		}
		return err
	})
	if slices.ContainsFunc(w.undecided, func(imp *modelImport) bool {
		return imp.rule.Excludes() && slices.ContainsFunc(written, func(key string) bool { return imp.span.Contains([]byte(key)) })
	}) {
		require.True(t, api.HasCode(err, api.Code_SPAN_BUSY), err)
		return
	}
	require.NoError(t, err)
	w.record(t, at, rows, written)
}

func (w *world) begin(t *rapid.T) {
	if len(w.undecided) == 3 {
		return
	}
	imp := &modelImport{
		id: api.NewJobID(), rows: map[string]bool{},
		rule: rapid.SampledFrom([]wire.ImportStep_OnExisting{
			wire.ImportStep_SKIP, wire.ImportStep_PURGE, wire.ImportStep_REPLACE, wire.ImportStep_FAIL, wire.ImportStep_REPLACE_SPAN,
		}).Draw(t, "rule"),
		span: span.Span{Start: w.key(rapid.IntRange(0, 5).Draw(t, "from")), End: w.key(modelKeys - rapid.IntRange(0, 5).Draw(t, "to"))},
	}
	if rapid.Bool().Draw(t, "deletes") {
		imp.deletes = w.drawKeys(t, imp.span, 6)
	}
	if last := len(w.moments) - 1; imp.rule == wire.ImportStep_PURGE {
		imp.since = last - rapid.IntRange(0, last).Draw(t, "age")
	} else if rapid.IntRange(0, 2).Draw(t, "guarded") == 2 {
		imp.since = last - rapid.IntRange(0, last-w.collected).Draw(t, "age")
	}
	err := w.protocol.BeginSince(w.ctx, imp.id, imp.span, imp.rule, w.moments[imp.since].at)
	if slices.ContainsFunc(w.undecided, func(other *modelImport) bool {
		return other.span.Overlaps(imp.span) && (other.rule.Excludes() || imp.rule.Excludes())
	}) {
		require.True(t, api.HasCode(err, api.Code_SPAN_BUSY), err)
		w.abort(t, imp)
		return
	}
	require.NoError(t, err)
	w.undecided = append(w.undecided, imp)
	w.ingest(t, imp)
}

// withImport returns an action on any undecided import.
func (w *world) withImport(act func(*rapid.T, *modelImport)) func(*rapid.T) {
	return func(t *rapid.T) {
		if len(w.undecided) > 0 {
			act(t, w.undecided[rapid.IntRange(0, len(w.undecided)-1).Draw(t, "import")])
		}
	}
}

// failed checks a step's error, which must be nil unless the rule fails the import. It then aborts it.
func (w *world) failed(t *rapid.T, imp *modelImport, err error) bool {
	if err == nil {
		return false
	}
	if api.HasCode(err, api.Code_CONFLICT) && w.conflicts(imp) || api.HasCode(err, api.Code_NOT_COVERED) && imp.guarded() && imp.since < w.collected {
		w.abort(t, imp)
		return true
	}
	exists, ok := errors.AsType[*ingest.ExistsError](err)
	require.True(t, ok && imp.rule == wire.ImportStep_FAIL && imp.rows[string(exists.Key)], err)
	require.Contains(t, w.state(), string(exists.Key))
	w.abort(t, imp)
	return true
}

func (imp *modelImport) guarded() bool { return imp.since != 0 && imp.rule != wire.ImportStep_PURGE }

// conflicts reports whether a key was written that the import wants unchanged.
func (w *world) conflicts(imp *modelImport) bool {
	for key, moment := range w.written {
		if imp.guarded() && moment > imp.since && (imp.rows[key] || imp.rule.Excludes() && imp.span.Contains([]byte(key))) {
			return true
		}
	}
	return false
}

// doomed returns the live keys that a purge or a replacement would delete of its own accord.
func (w *world) doomed(imp *modelImport) (doomed []string) {
	for key := range w.state() {
		if imp.span.Contains([]byte(key)) && (imp.rule == wire.ImportStep_PURGE && w.written[key] <= imp.since || imp.rule.Excludes() && !imp.rows[key]) {
			doomed = append(doomed, key)
		}
	}
	return doomed
}

// sweep has the ranges add their deletions, perhaps again. It reports whether the import goes on.
func (w *world) sweep(t *rapid.T, imp *modelImport) bool {
	if imp.closed || imp.rule != wire.ImportStep_PURGE && imp.rule != wire.ImportStep_REPLACE_SPAN {
		return true
	}
	var count uint64
	if w.failed(t, imp, w.protocol.StageDeletions(w.ctx, imp.id, "", imp.span, func(_ span.Span, more uint64) { count += more })) {
		return false
	}
	for _, key := range imp.deletes {
		if imp.rows[key] {
			count--
		}
	}
	if !imp.swept {
		imp.swept, imp.deletions = true, uint64(len(w.doomed(imp)))
	}
	require.Equal(t, imp.deletions, count)
	return true
}

// ingest may send a row again.
func (w *world) ingest(t *rapid.T, imp *modelImport) {
	if imp.closed || imp.swept || imp.rule == wire.ImportStep_PURGE {
		w.sweep(t, imp)
		return
	}
	writer := w.protocol.NewWriter(w.ctx, imp.id, nil)
	for _, key := range w.drawKeys(t, imp.span, 6) {
		imp.rows[key] = true
		if slices.Contains(imp.deletes, key) {
			if writer.Delete([]byte(key)) != nil {
				break
			}
		} else if writer.Add([]byte(key), fmt.Append(nil, "the row of import ", imp.id)) != nil {
			break
		}
	}
	_, err := writer.Close()
	w.failed(t, imp, err)
}

// reconcile is a commit whose coordinator stops after the first pass.
func (w *world) reconcile(t *rapid.T, imp *modelImport) {
	if !w.sweep(t, imp) {
		return
	}
	imp.closed = true
	_, err := w.protocol.Step(w.ctx, imp.span, &wire.ImportStep{Import: imp.id, Step: wire.ImportStep_RECONCILE})
	w.failed(t, imp, err)
}

func (w *world) commit(t *rapid.T, imp *modelImport) {
	if !w.sweep(t, imp) {
		return
	}
	require.NoError(t, w.protocol.Staged(w.ctx, imp.id, uint64(len(imp.rows))+imp.deletions))
	committed, err := w.protocol.Commit(w.ctx, imp.id)
	if w.failed(t, imp, err) {
		return
	}
	require.False(t, w.conflicts(imp))
	rows, written := w.state(), w.doomed(imp)
	skipped := imp.deletions - uint64(len(written))
	for _, key := range written {
		delete(rows, key)
	}
	for key := range imp.rows {
		switch _, live := rows[key]; {
		case slices.Contains(imp.deletes, key):
			delete(rows, key)
		case live && imp.rule != wire.ImportStep_REPLACE && imp.rule != wire.ImportStep_REPLACE_SPAN:
			require.Equal(t, wire.ImportStep_SKIP, imp.rule, "%q exists", key)
			skipped++
			continue
		default:
			rows[key] = fmt.Sprint("the row of import ", imp.id)
		}
		written = append(written, key)
	}
	require.Equal(t, skipped, committed.Skipped)
	w.record(t, committed.At, rows, written)
	w.decided(t, imp)
}

func (w *world) abort(t *rapid.T, imp *modelImport) {
	require.NoError(t, w.protocol.Abort(w.ctx, imp.id))
	w.decided(t, imp)
}

func (w *world) decided(t *rapid.T, imp *modelImport) {
	hidden, err := w.protocol.Hidden(w.ctx, imp.id, imp.span)
	require.NoError(t, err)
	require.Zero(t, hidden)
	w.undecided = slices.DeleteFunc(w.undecided, func(other *modelImport) bool { return other == imp })
}

func (w *world) reshape(t *rapid.T) {
	key := w.key(rapid.IntRange(1, modelKeys-1).Draw(t, "at"))
	if len(w.undecided) > 0 || rapid.Bool().Draw(t, "split") {
		require.NoError(t, w.kv.Router().Split(w.ctx, key, true))
	} else {
		require.NoError(t, w.db.Merge(w.ctx, keys.Bare(key)))
		require.NoError(t, w.kv.Router().Split(w.ctx, w.key(modelKeys), true))
	}
}

func (w *world) backUp(t *rapid.T) {
	scope := waybill.Prefix(w.prefix)
	_, err := w.db.Backup(w.ctx, w.url(), waybill.BackupOptions{Span: &scope})
	require.NoError(t, err)
}

// collect gives up the history before the last change, which the chain then has alone.
func (w *world) collect(t *rapid.T) {
	if w.collected == len(w.moments)-1 || rapid.Bool().Draw(t, "keep") {
		return
	}
	w.backUp(t)
	w.collected = len(w.moments) - 1
	require.NoError(t, w.kv.Router().Each(w.ctx, span.Span{Start: w.key(0), End: w.key(modelKeys)}, 1, func(span.Span) *wire.Request {
		return &wire.Request{Collect: &wire.Collect{Oldest: w.moments[w.collected].at}}
	}, func(span.Span, *wire.Response) error { return nil }))
}

// checkFeed replays the feed from the first moment that the cluster still has.
func (w *world) checkFeed(t *rapid.T) {
	if first := max(w.collected, 1); first < len(w.moments)-1 {
		rows := maps.Clone(w.moments[first].rows)
		since, until := waybill.Timestamp(w.moments[first].at), waybill.Timestamp(w.moments[len(w.moments)-1].at)
		for e, err := range w.db.Changes(w.ctx, waybill.Prefix(w.prefix), since, until) {
			require.NoError(t, err)
			if key := string(keys.User(e.Key)); e.Deleted {
				delete(rows, key)
			} else if e.Key != nil {
				rows[key] = string(e.Value)
			}
		}
		require.Equal(t, w.state(), rows, "the feed")
	}
}

// check compares the cluster and the chain with the record, on both sides of every change.
func (w *world) check(t *rapid.T) {
	store, err := w.blobs.Open(w.ctx, w.url())
	require.NoError(t, err)
	catalog, err := archive.Load(w.ctx, store)
	require.NoError(t, err)
	for i := 1; i < len(w.moments); i++ {
		for _, m := range []moment{{w.moments[i].at - 1, w.moments[i-1].rows}, w.moments[i]} {
			live, restored := map[string]string{}, map[string]string{}
			for row, err := range w.kv.Scan(w.ctx, span.Span{Start: w.key(0), End: w.key(modelKeys)}, kv.ScanOptions{At: m.at, Reverse: i%2 == 0}) {
				if m.at < w.moments[w.collected].at {
					require.True(t, api.HasCode(err, api.Code_NOT_COVERED), err)
					live = m.rows
					break
				}
				require.NoError(t, err)
				live[string(row.Key)] = string(row.Value)
			}
			require.Equal(t, m.rows, live, "the cluster at change %d", i)
			plan, err := catalog.Plan(m.at, nil)
			require.NoError(t, err)
			for e, err := range archive.State(w.ctx, store, plan) {
				require.NoError(t, err)
				restored[string(e.Key)] = string(e.Value)
			}
			require.Equal(t, m.rows, restored, "the chain at change %d", i)
		}
	}
	_, err = archive.Verify(w.ctx, store)
	require.NoError(t, err)
}

// P6, P7, I4, I11, I12, B4: transactions and overlapping imports of every rule, among splits, merges, collections and backups,
// leave the same states in the cluster and in the chain as they would have one after the other.
func TestImportsAmongTransactionsMatchAModel(t *testing.T) {
	t.Parallel()
	blobs := blobtest.NewMemory()
	c := servertest.Start(t, 1, withoutJobs, func(cfg *server.Config) {
		cfg.Blobs, cfg.Limits.Backup = blobs.Open, backup.Limits{PageBytes: 100, PageScanned: 30}
	})
	db, err := waybill.Open(t.Context(), c.Endpoints())
	require.NoError(t, err)
	defer db.Close()
	runs := 0
	rapid.Check(t, func(t *rapid.T) {
		ctx, cancel := context.WithTimeout(t.Context(), servertest.Patience)
		defer cancel()
		runs++
		w := &world{
			ctx: ctx, kv: c.KV(0), db: db, blobs: blobs, protocol: ingest.New(c.KV(0), ingest.Limits{BlockBytes: 100}),
			prefix: fmt.Sprintf("%06d/", runs), moments: []moment{{rows: map[string]string{}}}, written: map[string]int{},
		}
		for _, bound := range []int{0, modelKeys} {
			require.NoError(t, w.kv.Router().Split(ctx, w.key(bound), true))
		}
		t.Repeat(map[string]func(*rapid.T){
			"transact": w.transact, "transact more": w.transact, "begin": w.begin, "reshape": w.reshape, "back up": w.backUp,
			"ingest": w.withImport(w.ingest), "reconcile": w.withImport(w.reconcile),
			"commit": w.withImport(w.commit), "abort": w.withImport(w.abort), "collect": w.collect,
		})
		w.backUp(t)
		w.check(t)
		w.checkFeed(t)
		for len(w.undecided) > 0 {
			w.abort(t, w.undecided[0])
		}
	})
}
