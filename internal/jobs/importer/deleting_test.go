package importer_test

import (
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill"
	"github.com/tallowmere/waybill/internal/node/server"
	"github.com/tallowmere/waybill/internal/node/server/servertest"
)

func (e *env) put(pairs ...string) (at waybill.Timestamp) {
	for i := 0; i < len(pairs); i += 2 {
		var err error
		at, err = e.db.Put(e.ctx, []byte(pairs[i]), []byte(pairs[i+1]))
		require.NoError(e, err)
	}
	return at
}

// dryThenReal imports a file, and requires its dry run to have foreseen the counts.
func (e *env) dryThenReal(file string, opts waybill.ImportOptions, want waybill.ImportResult) {
	for _, opts.DryRun = range []bool{true, false} {
		got, err := e.db.ImportFiles(e.ctx, []string{file}, opts)
		require.NoError(e, err)
		got.Job, got.Timestamp = 0, 0
		require.Equal(e, want, got, "dry: %v", opts.DryRun)
	}
}

// refused requires an import and its dry run to fail, and to change nothing.
func (e *env) refused(file string, opts waybill.ImportOptions, kind error, text string) {
	before := e.state()
	for _, opts.DryRun = range []bool{true, false} {
		_, err := e.db.ImportFiles(e.ctx, []string{file}, opts)
		require.ErrorIs(e, err, kind, "dry: %v", opts.DryRun)
		require.ErrorContains(e, err, text)
	}
	require.Equal(e, before, e.state())
}

func TestDeletionsHeedNoRuleForExistingKeys(t *testing.T) {
	e := start(t, 1)
	for i, rule := range []waybill.OnExisting{waybill.FailExisting, waybill.SkipExisting, waybill.ReplaceExisting} {
		e.put("live", "old")
		file := e.blob(fmt.Sprint(i, ".csv"), fmt.Sprintf("key,value,op\nlive,,CANCEL\nabsent,,CANCEL\n%d,new,BOOK\n", i))
		e.dryThenReal(file, waybill.ImportOptions{OnExisting: rule, DeleteIf: "op=CANCEL"}, waybill.ImportResult{Rows: 1, Deleted: 2})
	}
	require.Equal(t, map[string]string{"0": "new", "1": "new", "2": "new"}, e.state())
}

func TestDuplicatesGoByTheirPlaceWhetherOrNotTheyDelete(t *testing.T) {
	e := start(t, 1)
	file := e.file("a.csv", "key,value,deleted\na,,1\na,3,\nb,4,\nb,,1\nc,,1\nc,7,\nc,,1\nd,9,\nd,,1\nd,11,\n")
	e.refused(file, waybill.ImportOptions{}, waybill.ErrInvalid, `line 3: key "a" is a duplicate of `+file+" line 2")
	for rule, want := range map[waybill.OnDuplicate]map[string]string{waybill.KeepFirst: {"b": "4", "d": "9"}, waybill.KeepLast: {"a": "3", "d": "11"}} {
		e.dryThenReal(file, waybill.ImportOptions{OnDuplicate: rule, OnExisting: waybill.ReplaceExisting}, waybill.ImportResult{Rows: 2, Deleted: 2, Duplicates: 6})
		require.Equal(t, want, e.state())
	}
}

func TestUnchangedSinceKeepsLaterWrites(t *testing.T) {
	e := start(t, 1)
	file := e.file("a.csv", "key,value,deleted\na,new,\nc,,1\n")
	opts := waybill.ImportOptions{OnExisting: waybill.ReplaceExisting, UnchangedSince: e.put("a", "old", "c", "old")}
	deleted, err := e.db.Delete(e.ctx, []byte("a"))
	require.NoError(t, err)
	e.refused(file, opts, waybill.ErrConflict, `"a"`)

	opts.UnchangedSince, opts.Hold = deleted, true
	held, err := e.db.ImportFiles(e.ctx, []string{file}, opts)
	require.NoError(t, err)
	opts.UnchangedSince, opts.Hold = e.put("c", "posted"), false
	_, err = e.db.CommitImport(e.ctx, held.Job)
	require.ErrorContains(t, err, `"c"`)
	require.Equal(t, map[string]string{"c": "posted"}, e.state())

	e.put("b", "between")
	replacing := opts
	replacing.ReplaceSpan = &waybill.Span{From: []byte("a")}
	e.refused(file, replacing, waybill.ErrConflict, `"b"`)
	e.dryThenReal(file, opts, waybill.ImportResult{Rows: 1, Deleted: 1})
	require.Equal(t, map[string]string{"a": "new", "b": "between"}, e.state())

	opts.UnchangedSince += 1 << 50
	e.refused(file, opts, waybill.ErrInvalid, "in the future")
}

func TestReplacingLeavesASpanWithTheInputsRowsAlone(t *testing.T) {
	e := start(t, 1)
	e.put("q", "outside", "r/0", "old", "r/1", "old", "r/2", "old", "r/3", "old", "r/9", "old")
	opts := waybill.ImportOptions{ReplaceSpan: new(waybill.Prefix("r/"))}
	e.refused(e.file("a.csv", "key,value\nr/1,new\nr0,new\n"), opts, waybill.ErrInvalid, `"r0" lies outside`)
	e.refused(e.file("a.csv", "key,value\n"), opts, waybill.ErrInvalid, "no rows")
	file := e.file("a.csv", "key,value,deleted\nr/1,new,\nr/3,,1\nr/4,new,\n")
	e.refused(file, waybill.ImportOptions{ReplaceSpan: &waybill.Span{}}, waybill.ErrInvalid, "name the span")

	before := e.state()
	held, err := e.db.ImportFiles(e.ctx, []string{file}, waybill.ImportOptions{ReplaceSpan: opts.ReplaceSpan, Hold: true})
	require.NoError(t, err)
	_, err = e.db.Put(e.ctx, []byte("r/5"), nil)
	require.ErrorIs(t, err, waybill.ErrSpanBusy)
	require.Equal(t, before, e.state())
	require.NoError(t, e.db.AbortImport(e.ctx, held.Job))
	require.Equal(t, before, e.state())

	e.dryThenReal(file, opts, waybill.ImportResult{Rows: 2, Deleted: 4})
	require.Equal(t, map[string]string{"q": "outside", "r/1": "new", "r/4": "new"}, e.state())
}

func TestPurgeSparesRowsThatAreNewOrWrittenMeanwhile(t *testing.T) {
	e := start(t, 1)
	e.put("o", "outside", "p/1", "old", "p/2", "old", "p/3", "old")
	s, opts := waybill.Prefix("p/"), waybill.PurgeOptions{Before: e.put("p/4", "new"), DryRun: true}
	before := e.state()
	for _, bad := range []waybill.Span{{}, waybill.Between("p", "p"), waybill.Between("q", "p")} {
		_, err := e.db.Purge(e.ctx, bad, waybill.PurgeOptions{})
		require.ErrorIs(t, err, waybill.ErrInvalid)
	}
	purge := func() waybill.JobID {
		result, err := e.db.Purge(e.ctx, s, opts)
		require.NoError(t, err)
		require.Equal(t, waybill.ImportResult{Job: result.Job, Deleted: 3}, result)
		require.Equal(t, before, e.state())
		return result.Job
	}
	purge()
	opts.DryRun, opts.Hold = false, true
	require.NoError(t, e.db.AbortImport(e.ctx, purge()))
	job := purge()
	e.put("p/0", "inserted", "p/2", "old")
	at, err := e.db.CommitImport(e.ctx, job)
	require.NoError(t, err)
	require.Equal(t, map[string]string{"o": "outside", "p/0": "inserted", "p/2": "old", "p/4": "new"}, e.state())
	result, err := e.db.WaitImport(e.ctx, job, nil)
	require.NoError(t, err)
	require.Equal(t, waybill.ImportResult{Job: job, Deleted: 2, Skipped: 1, Timestamp: at}, result)
}

// Scans remember long stretches of deleted rows. Those of a purge are dead only for reads from its commit on.
func TestLargePurgeBesideWritesIsExactAtEveryTime(t *testing.T) {
	const rows = 20_000
	e := start(t, 3)
	_, err := e.db.ImportRows(e.ctx, shuffled(rows), waybill.ImportOptions{})
	require.NoError(t, err)
	all := waybill.Prefix("row/")
	started, err := e.db.Purge(e.ctx, all, waybill.PurgeOptions{Detach: true})
	require.NoError(t, err)
	var result waybill.ImportResult
	var waiting sync.WaitGroup
	waiting.Go(func() { result, err = e.db.WaitImport(e.ctx, started.Job, nil) })
	written, times := map[string]string{}, []waybill.Timestamp{}
	for i := 0; i < rows; i += 500 {
		key := fmt.Sprintf("row/%06d", i)
		written[key], times = "kept", append(times, e.put(key, "kept"))
	}
	waiting.Wait()
	require.NoError(t, err)
	require.Equal(t, written, e.state())
	var spared uint64
	for _, at := range times {
		if at < result.Timestamp {
			spared++
		}
	}
	require.Equal(t, rows-spared, result.Deleted)
	for at, want := range map[waybill.Timestamp]uint64{result.Timestamp - 1: rows, result.Timestamp: spared, 0: uint64(len(written))} {
		count, err := e.db.AsOf(at).Count(e.ctx, all)
		require.NoError(t, err)
		require.Equal(t, want, count)
	}
}

func TestRestoreReplacesASpanInPlace(t *testing.T) {
	const url = "s3://test/chain"
	e := start(t, 1)
	e.put("c/1/changed", "old", "c/1/deleted", "old", "c/2/other", "old")
	_, err := e.db.Backup(e.ctx, url, waybill.BackupOptions{Span: new(waybill.Prefix("c/"))})
	require.NoError(t, err)
	e.put("c/1/changed", "new", "c/1/added", "new", "c/2/other", "new", "c/3/added", "new", "d", "new")
	_, err = e.db.Delete(e.ctx, []byte("c/1/deleted"))
	require.NoError(t, err)
	restore := func(s *waybill.Span) error {
		_, err := e.db.Restore(e.ctx, url, waybill.RestoreOptions{AsOf: waybill.Latest, Span: s, ReplaceSpan: true})
		return err
	}
	require.ErrorIs(t, restore(nil), waybill.ErrInvalid)
	require.ErrorIs(t, restore(new(waybill.Between("c/", "e"))), waybill.ErrNotCovered)
	require.NoError(t, restore(new(waybill.Prefix("c/1/"))))
	require.NoError(t, restore(new(waybill.Prefix("c/3/"))))
	require.Equal(t, map[string]string{"c/1/changed": "old", "c/1/deleted": "old", "c/2/other": "new", "d": "new"}, e.state())
}

func TestScheduleExpiresOnlyOldRowsOfItsSpan(t *testing.T) {
	e := start(t, 1, func(cfg *server.Config) { cfg.Limits.SteadyTime = time.Millisecond })
	e.put("brief/1", "", "lasting/1", "", "other", "")
	brief := waybill.PurgeSchedule{Span: waybill.Prefix("brief/"), OlderThan: time.Nanosecond}
	for _, bad := range []waybill.PurgeSchedule{{OlderThan: time.Hour}, {Span: brief.Span}, {Span: brief.Span, OlderThan: time.Hour, Every: time.Second}} {
		require.ErrorIs(t, e.db.SetPurgeSchedule(e.ctx, bad), waybill.ErrInvalid)
	}
	require.NoError(t, e.db.SetPurgeSchedule(e.ctx, waybill.PurgeSchedule{Span: waybill.Prefix("lasting/"), OlderThan: time.Hour}))
	require.NoError(t, e.db.SetPurgeSchedule(e.ctx, brief))
	require.Eventually(t, func() bool {
		list, _ := e.db.PurgeSchedules(e.ctx)
		return len(list) == 2 && !slices.ContainsFunc(list, func(s waybill.PurgeSchedule) bool { return s.Last == nil || s.Last.State != waybill.JobSucceeded })
	}, servertest.Patience, 50*time.Millisecond)
	require.Equal(t, map[string]string{"lasting/1": "", "other": ""}, e.state())
	for _, want := range []bool{true, false} {
		removed, err := e.db.RemovePurgeSchedule(e.ctx, brief.Span)
		require.NoError(t, err)
		require.Equal(t, want, removed)
	}
}
