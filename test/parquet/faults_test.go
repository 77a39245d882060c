package parquet

import (
	"context"
	"fmt"
	"os"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill"
	"github.com/tallowmere/waybill/internal/backups/blob/blobtest"
	"github.com/tallowmere/waybill/internal/base/pace"
	"github.com/tallowmere/waybill/internal/node/server/servertest"
)

// gate lets so many files be stored, and holds back the replies to later ones until it is opened.
type gate struct {
	pass, held atomic.Int32
	open       atomic.Bool
}

func (w *world) gate(suffix string, pass int32) *gate {
	g := &gate{}
	g.pass.Store(pass)
	w.blobs.SetFault(func(ctx context.Context, call blobtest.Call) error {
		if call.Op != blobtest.OpPut || !call.Applied || !strings.HasSuffix(call.Name, suffix) || g.pass.Add(-1) >= 0 {
			return nil
		}
		for g.held.Add(1); !g.open.Load(); {
			if !pace.Sleep(ctx, 10*time.Millisecond) {
				return blobtest.Unreachable()
			}
		}
		return nil
	})
	return g
}

// begin starts an export, and returns once it has come to the gate.
func (w *world) begin(g *gate, url string, o waybill.ExportOptions) waybill.Job {
	id, err := w.db.StartExport(w.t.Context(), url, waybill.Span{}, o)
	require.NoError(w.t, err)
	require.Eventually(w.t, func() bool { return g.held.Load() > 0 }, servertest.Patience, 10*time.Millisecond)
	job, err := w.db.Job(w.t.Context(), id)
	require.NoError(w.t, err)
	return job
}

func (w *world) await(id waybill.JobID) answer {
	r, err := w.db.WaitExport(w.t.Context(), id, nil)
	require.NoError(w.t, err)
	return answer{Rows: r.Rows, Files: r.Files, Fingerprint: r.Fingerprint, Cursor: string(r.Cursor), Until: r.Until.String()}
}

func TestAnExportHasEachRowOnceThoughNodesDieAndRangesChangeUnderIt(t *testing.T) {
	w := start(t)
	w.fill()
	before := w.run("export", t.TempDir())
	for name, scene := range map[string]struct {
		suffix  string
		pass    int32
		other   int
		changes bool
	}{
		"owner":         {suffix: ".parquet", pass: 3},
		"worker":        {suffix: ".parquet", pass: 3, other: 1, changes: true},
		"at-the-record": {suffix: "-1", changes: true},
		"at-the-end":    {suffix: "manifest.json"},
	} {
		held := w.churn()
		url, dir := w.url(name)
		g, o := w.gate(scene.suffix, scene.pass), waybill.ExportOptions{}
		if scene.changes {
			o.Cursor = waybill.Cursor(before.Cursor)
		}
		job := w.begin(g, url, o)
		victim := (job.Node - 1 + scene.other) % 3
		w.Crash(victim)
		w.run("import", "commit", held.String())
		w.run("range", "split", string(shipment(100+len(name))))
		g.open.Store(true)

		result := w.await(job.ID)
		want := w.state(result.Until)
		if scene.changes {
			want = w.changes(before.Cursor, result.Until)
		}
		require.Equal(t, want, readExport(t, dir, result), name)
		w.Restart(victim)
	}
}

func TestACancelledExportLeavesNothing(t *testing.T) {
	w := start(t)
	w.fill()
	url, dir := w.url("export")
	job := w.begin(w.gate(".parquet", 3), url, waybill.ExportOptions{})
	w.run("job", "cancel", job.ID.String())
	left, _ := os.ReadDir(dir)
	require.Empty(t, left)
}

// The disks may have been put back meanwhile, and the files would then be of two histories.
func TestAnExportFailsIfAllNodesStopDuringIt(t *testing.T) {
	w := start(t)
	since := w.run("now").Timestamp
	w.fill()
	filled := w.run("now").Timestamp
	url, dir := w.url("export")
	cursor := waybill.Cursor(w.run("export", t.TempDir(), "--as-of", since).Cursor)
	for _, o := range []waybill.ExportOptions{{}, {Until: w.time(filled)}, {Cursor: cursor}, {Cursor: cursor, Until: w.time(filled)}} {
		g := w.gate(".parquet", 3)
		job := w.begin(g, url, o)
		for i := range 3 {
			w.Crash(i)
		}
		g.open.Store(true)
		for i := range 3 {
			w.Launch(i)
		}
		_, err := w.db.WaitExport(t.Context(), job.ID, nil)
		require.ErrorContains(t, err, "all nodes ")
		left, _ := os.ReadDir(dir)
		require.Empty(t, left)
	}
	for _, dest := range []string{url, dir} {
		w.fails(1, "not_covered", "export", dest, "--since", since)
	}
	want := w.run("fingerprint", "--as-of", filled).Fingerprint
	for i, flags := range [][]string{{"--since", since, "--unproven"}, {"--cursor", string(cursor)}, {"--as-of", filled}} {
		url, _ := w.url(fmt.Sprint(i))
		require.Equal(t, want, w.run(append([]string{"export", url}, flags...)...).Fingerprint)
	}
}
