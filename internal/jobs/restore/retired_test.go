package restore_test

import (
	"maps"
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
	"github.com/tallowmere/waybill/internal/jobs/ingest"
	"github.com/tallowmere/waybill/internal/jobs/job"
)

// I7.
func TestRetiredImportsLeaveTheTablesAndChangeNoRestore(t *testing.T) {
	t.Parallel()
	c, ctx := start(t, 1, blobtest.NewFaulty(blobtest.NewMemory().Open)), t.Context()
	commit := func(rows state) waybill.JobID {
		id := c.hold(rows)
		_, err := c.db.CommitImport(ctx, id)
		require.NoError(t, err)
		maps.Copy(c.record, rows)
		return id
	}
	live := commit(numbered("live", 10, 1, "imported"))
	undecided := c.hold(numbered("undecided", 10, 1, "imported"))
	commit(numbered("replaced", 10, 1, "imported"))
	c.write(numbered("replaced", 10, 1, "written"))
	c.backUp()
	aborted := c.hold(numbered("aborted", 10, 1, "imported"))
	require.NoError(t, c.db.AbortImport(ctx, aborted))
	commit(numbered("not backed up", 10, 1, "imported"))
	newest := commit(numbered("newest", 10, 1, "imported"))

	jobs, protocol := job.New(job.Config{DB: c.KV(0), Node: 1}), ingest.New(c.KV(0), ingest.Limits{})
	defer jobs.Close()
	importer.New(importer.Config{DB: c.KV(0), Jobs: jobs, Protocol: protocol, FS: vfs.NewMem(), Dir: "sort"})
	listed := func(keep job.Retention) (ids []waybill.JobID) {
		require.NoError(t, jobs.Retire(ctx, keep))
		outcomes, _, err := protocol.Outcomes(ctx, 0)
		require.NoError(t, err)
		for _, o := range outcomes {
			ids = append(ids, waybill.JobID(o.Import))
		}
		return ids
	}
	require.Len(t, listed(job.Retention{Time: time.Hour}), 6)
	require.Equal(t, []waybill.JobID{undecided, newest}, listed(job.Retention{Newest: 1}))
	_, err := job.Record(ctx, c.KV(0), uint64(live))
	require.True(t, api.HasCode(err, api.Code_NOT_FOUND), err)

	// Any of these would give the backups a second outcome.
	_, again := jobs.Submit(ctx, job.Request{ID: uint64(live), Kind: api.KindImport})
	for _, err := range []error{again, protocol.Abort(ctx, uint64(live)), protocol.Begin(ctx, uint64(aborted), keys.Users, wire.ImportStep_REPLACE)} {
		require.True(t, api.HasCode(err, api.Code_ID_REUSED), err)
	}
	require.NoError(t, c.db.AbortImport(ctx, undecided), "it lies among the retired ones")

	incremental := c.at("an incremental", c.backUp().End)
	full := c.at("a full backup", c.backUpInFull().End)
	require.Len(t, c.catalog()[1].Links[0].Ledger, 4, "the two in the table, and the two others whose rows it has")
	c.requireRestores(incremental, full)
}
