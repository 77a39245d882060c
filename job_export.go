package waybill

import (
	"context"

	"google.golang.org/grpc"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/backups/blob"
	"github.com/tallowmere/waybill/internal/client/control"
	"github.com/tallowmere/waybill/internal/jobs/export"
)

// ExportOptions say what an export holds. The zero value is the state at the present, or at a backup's end.
type ExportOptions struct {
	// Until is the time of the state, or of the changes' end.
	Until Timestamp
	// With Since or Cursor the export holds every version after that, deletions included. These four are as in [FeedOptions].
	Since              Timestamp
	Cursor             Cursor
	Unproven, Relative bool
	// Fields adds a typed column for each of some members of JSON values, as in "kilos:int,to=route.to:string".
	Fields string
	// Text makes the columns key and value strings, and fails the export for bytes that are not UTF-8.
	Text bool
	// Part is only for [Archive.Export]. Programs that share a destination then each write their part, and the last the manifest.
	Part Part
	// Watch, if set, is told of the progress. An export that is no job of the cluster has only that.
	Watch func(Job)
}

// Exported is the result of an export, as its manifest has it.
type Exported struct {
	Rows, Files, Bytes uint64
	// Fingerprint is the [Fingerprint.Sum] of the rows that are no deletions.
	Fingerprint string
	// Until is the time of the state, or of the changes' end. The span's changes go on from Cursor.
	Until  Timestamp
	Cursor Cursor
	// PartsLeft counts the parts that have yet to finish. If any has, the figures are only this part's, and there is no manifest.
	PartsLeft int
}

// Export writes a span as Parquet files, and last _manifest.json, into an empty directory or under an s3:// URL. This program writes
// a directory. A URL is written by a job of all nodes, with their credentials, which goes on if ctx ends.
func (db *DB) Export(ctx context.Context, dest string, s Span, o ExportOptions) (Exported, error) {
	if export.IsURL(dest) {
		id, err := db.StartExport(ctx, dest, s, o)
		if err != nil {
			return Exported{}, err
		}
		return db.WaitExport(ctx, id, o.Watch)
	}
	spec, err := db.exportSpec(s, o)
	if err != nil {
		return Exported{}, err
	}
	cluster := export.Cluster{DB: db.kv}
	e := &export.Export{ID: JobID(api.NewJobID()).String(), Approve: cluster.Approve, Report: o.report}
	e.Plan = func(ctx context.Context) (*wire.ParquetPlan, error) { return cluster.Plan(ctx, spec, export.FileBytes) }
	if e.To, err = export.Open(ctx, dest, blob.Open); err != nil {
		return Exported{}, err
	}
	return newExported(e.RunHere(ctx, cluster.Read))
}

// StartExport is [DB.Export] to a URL, without the wait.
func (db *DB) StartExport(ctx context.Context, url string, s Span, o ExportOptions) (JobID, error) {
	spec, err := db.exportSpec(s, o)
	if err != nil {
		return 0, err
	}
	req := &api.StartExportRequest{Job: api.NewJobID(), Url: url, Spec: spec}
	err = db.control.CallAnyNode(ctx, func(ctx context.Context, conn grpc.ClientConnInterface) error {
		_, err := api.NewExportsClient(conn).StartExport(ctx, req)
		return err
	})
	return JobID(req.Job), control.UnknownIfUnanswered(req.Job, err)
}

// WaitExport waits for an export's job. watch may be nil.
func (db *DB) WaitExport(ctx context.Context, id JobID, watch func(Job)) (Exported, error) {
	j, err := db.awaitJob(ctx, id, watch, func(j *api.Job) bool { return control.Stopped(j) || j.Kind != api.KindExport })
	if err == nil {
		err = j.CheckKind(api.KindExport)
	}
	if err != nil {
		return Exported{}, err
	}
	var result api.ExportResult
	return newExported(&result, control.ResultOf(j, &result))
}

func (db *DB) exportSpec(s Span, o ExportOptions) (*api.ExportSpec, error) {
	if o.Part != (Part{}) {
		return nil, api.Errorf(api.Code_INVALID, "only a backup's export has parts: all nodes share a cluster's export to a URL")
	}
	spec := o.spec(s)
	spec.SinceStamp, spec.UntilStamp = string(db.StampOf(o.Since)), string(db.StampOf(o.Until))
	return spec, export.Check(spec)
}

func (o ExportOptions) spec(s Span) *api.ExportSpec {
	return &api.ExportSpec{
		From: s.From, To: s.To, Until: uint64(o.Until), Since: uint64(o.Since), Cursor: string(o.Cursor),
		Unproven: o.Unproven, Relative: o.Relative, Fields: o.Fields, Text: o.Text,
	}
}

func (o ExportOptions) report(done, total int) {
	if o.Watch != nil {
		o.Watch(Job{Kind: api.KindExport, State: JobRunning, Progress: Progress{Phase: "exporting", Done: uint64(done), Total: uint64(total), Unit: "units"}})
	}
}

func newExported(r *api.ExportResult, err error) (Exported, error) {
	if err != nil {
		return Exported{}, err
	}
	return Exported{r.Rows, r.Files, r.Bytes, r.Fingerprint, Timestamp(r.Until), Cursor(r.Cursor), int(r.PartsLeft)}, nil
}
