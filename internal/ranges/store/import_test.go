package store_test

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/rows"
	. "github.com/tallowmere/waybill/internal/ranges/store/storetest"
)

const importID = 77

// imported is large enough to be ingested as a file.
var imported = strings.Repeat("i", 2000)

func stepRequest(step wire.ImportStep_Step, ts uint64) *wire.Request {
	req := &wire.Request{Key: Key("g"), End: Key("p"), ImportStep: &wire.ImportStep{Import: importID, Step: step, Timestamp: ts, OnExisting: wire.ImportStep_REPLACE}}
	if step == wire.ImportStep_INGEST {
		for _, key := range []string{"h", "m"} {
			req.ImportStep.Block = rows.Append(req.ImportStep.Block, rows.Entry{Key: Key(key), Value: []byte(imported)})
		}
	}
	return req
}

// walk takes a request through its whole span, and returns the responses.
func walk(c *Cluster, req *wire.Request) (responses []*wire.Response) {
	for len(req.Key) > 0 {
		r := c.Must(req)
		responses, req = append(responses, r), req.CloneVT()
		req.Key = r.Resume
	}
	return responses
}

func step(c *Cluster, step wire.ImportStep_Step, ts uint64) (vote uint64) {
	for _, r := range walk(c, stepRequest(step, ts)) {
		vote = max(vote, r.Timestamp)
	}
	return vote
}

// export returns the versions of a link from start to now, and which keys from "a" to "z" it introduces.
func export(c *Cluster, start uint64) (end uint64, versions []rows.Entry, introduced []string) {
	end = c.Must(Put("zz", "tick")).Timestamp
	from := "a"
	for _, r := range walk(c, &wire.Request{Key: Key(from), End: Key("z"), Export: &wire.Export{Start: start, End: end}}) {
		for e, err := range rows.All(r.Block) {
			require.NoError(c.T, err)
			versions = append(versions, e)
		}
		to := strings.TrimPrefix(string(r.Resume), string(Key("")))
		if r.Introduced {
			introduced = append(introduced, from+"-"+to)
		}
		from = to
	}
	return end, versions, introduced
}

// P6, I2, I3.
func TestImportAppearsAtItsCommitTimestamp(t *testing.T) {
	Run(t, 3, func(c *Cluster) {
		c.Must(Put("m", "old"))
		step(c, wire.ImportStep_BEGIN, 0)
		step(c, wire.ImportStep_INGEST, 0)
		c.Split("k")
		before := c.Must(Get("m", 0))
		require.Equal(t, "old", Value(before))

		step(c, wire.ImportStep_RECONCILE, 0)
		commit := step(c, wire.ImportStep_PROMISE, 0)
		require.Greater(t, commit, before.Timestamp)
		c.Transfer("m", 2)
		held := c.Start(2, Get("m", commit))
		time.Sleep(100 * time.Millisecond)
		step(c, wire.ImportStep_COMMIT, commit)
		require.Equal(t, imported, Value(<-held))

		successions["restart of all"](c)
		require.Equal(t, "old", Value(c.Must(Get("m", commit-1))))
		require.Equal(t, commit, c.Must(Get("h", 0)).Rows[0].Timestamp)
		stale := Put("other", "v")
		stale.Commit.Txn.ReadTimestamp, stale.Commit.Txn.Reads = before.Timestamp, []*wire.Span{{Start: Key("m")}}
		requireCode(c, api.Code_CONFLICT, stale)
	})
}

// I1: a block that was held up cannot land after the abort, wherever the range has gone since.
func TestFenceFollowsSplitsAndLeases(t *testing.T) {
	Run(t, 3, func(c *Cluster) {
		step(c, wire.ImportStep_BEGIN, 0)
		step(c, wire.ImportStep_FENCE, 0)
		c.Split("k")
		c.Transfer("m", 3)
		for _, late := range []wire.ImportStep_Step{wire.ImportStep_BEGIN, wire.ImportStep_INGEST, wire.ImportStep_PROMISE, wire.ImportStep_COMMIT} {
			req := stepRequest(late, 1)
			req.Key = Key("k")
			requireCode(c, api.Code_ABORTED, req)
		}
	})
}

// I1, B4, B5.
func TestAbortClearsRowsAndIntroducesTheirSpan(t *testing.T) {
	Run(t, 3, func(c *Cluster) {
		start := c.Must(Put("m", "old")).Timestamp
		step(c, wire.ImportStep_BEGIN, 0)
		step(c, wire.ImportStep_INGEST, 0)
		middle, versions, introduced := export(c, start)
		require.Empty(t, versions)
		require.Empty(t, introduced)

		step(c, wire.ImportStep_FENCE, 0)
		step(c, wire.ImportStep_CLEAR, 0)
		c.Split("k")
		c.Crash(1)
		end, versions, introduced := export(c, middle)
		require.Equal(t, []string{"g-k", "k-p"}, introduced)
		require.Equal(t, []rows.Entry{{Key: Key("m"), Value: []byte("old"), Timestamp: start}}, versions)

		_, versions, introduced = export(c, end)
		require.Empty(t, versions)
		require.Empty(t, introduced)
	})
}
