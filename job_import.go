package waybill

import (
	"context"
	"iter"
	"os/exec"

	"google.golang.org/grpc"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/internal/client/control"
	"github.com/tallowmere/waybill/internal/jobs/export"
	"github.com/tallowmere/waybill/internal/jobs/importer/source"
	"github.com/tallowmere/waybill/internal/jobs/importer/upload"
)

// OnExisting says what an import does about a key that has a live row.
type OnExisting int

// The rules for keys that exist.
const (
	FailExisting    = OnExisting(api.ImportSpec_EXISTING_FAIL)
	SkipExisting    = OnExisting(api.ImportSpec_EXISTING_SKIP)
	ReplaceExisting = OnExisting(api.ImportSpec_EXISTING_REPLACE)
)

// OnDuplicate says what an import does about a key that its input holds more than once.
type OnDuplicate int

// The rules for duplicates. First and last follow the order of the input, file by file.
const (
	FailDuplicate = OnDuplicate(api.ImportSpec_DUPLICATE_FAIL)
	KeepFirst     = OnDuplicate(api.ImportSpec_DUPLICATE_FIRST)
	KeepLast      = OnDuplicate(api.ImportSpec_DUPLICATE_LAST)
)

// ImportOptions adjusts an import. The zero value commits, and fails on existing or duplicate keys.
type ImportOptions struct {
	OnExisting  OnExisting
	OnDuplicate OnDuplicate
	// UnchangedSince, unless it is zero, fails the import with [ErrConflict] if by its commit one of its keys, or any key
	// of ReplaceSpan, was written or deleted after this time. The time must be within the cluster's history.
	UnchangedSince Timestamp
	// ReadIn is [DB.Cluster] of the DB that gave UnchangedSince. The import fails with [ErrRefused] in any other cluster. A promoted
	// standby needs it for any time since its promotion, because those of an old primary that still runs look like its own.
	ReadIn string
	// Unproven takes an UnchangedSince from before a stop of all nodes, or with no ReadIn. If the input was made from a history
	// that is lost, the import then overwrites later writes. Without it, such a time fails with [ErrNotCovered] or [ErrRefused].
	Unproven bool
	// ReplaceSpan, unless it is nil, holds the import's rows afterwards, and no others. It must have a bound and contain
	// them all. Until the import is decided, it can be read, but writes to it fail with [ErrSpanBusy].
	ReplaceSpan *Span
	// Hold leaves the import undecided once its rows are ingested, for a day at most. Decide it with
	// [DB.CommitImport] or [DB.AbortImport].
	Hold bool
	// DryRun checks the input and counts its rows, and changes nothing.
	DryRun bool
	// Detach returns, with only the job's ID, as soon as the loss of any one node cannot lose the input.
	Detach bool
	// Watch is shown the running job about twice a second.
	Watch func(Job)

	// Repeatable says that the iterator given to [DB.ImportRows] yields the same rows each time, so that they can be sent
	// again if their node is lost. If they differ, the import fails with [ErrRefused]. Without it the rows are kept in a temporary file for that. If they
	// exceed 1 GiB they are not, and the loss fails the import with [ErrUnavailable]. It is off because an iterator that
	// cannot start again would lose rows. Turn it on for one that can, to save the file and its limit; the time that this
	// saves was not measured. See journal/decisions/jobs.md.
	Repeatable bool

	// Rows, unless it is nil, fails the import unless its input has exactly that many rows, deletions and duplicates
	// included. It shows that a pipe is whole. It cannot be used with s3:// URLs.
	Rows *uint64
	// TrustPipe takes the end of a pipe for the end of its rows. If the producer dies, the rows so far are committed.
	TrustPipe bool

	// KeyTemplate makes each key of [DB.ImportFiles] from a record's fields, as in "shipment/{id}",
	// and the value is then the record as a JSON object. Without it, files have the fields key and value.
	// A field that holds the key's separator fails the import, unless it is written {id:url}, to be escaped, or {id:raw}.
	// {seq:08d} pads a number to 8 digits.
	KeyTemplate string
	// Format is "csv" or "jsonl", Delimiter is the character between CSV fields, and Encoding is a
	// name such as "windows-1252". Files in UTF-8 seldom need any of them.
	Format, Delimiter, Encoding string
	// Quoting is "on" or "off", for a CSV file whose quotes may or may not be plain text.
	Quoting string
	// HeaderLine, counted from 1, is the header of CSV files in which several lines could be.
	HeaderLine uint32
	// KeepMarks stores CSV cells such as '007 as they are. By default they are refused, since output for spreadsheets has such marks.
	KeepMarks bool
	// DeleteIf, as in "op=CANCEL", makes the records that have that value in that field delete their keys. `op=""` stands for a blank.
	DeleteIf string
}

// ImportResult says what an import did.
type ImportResult struct {
	Job JobID
	// Rows were written. Skipped had keys that exist, and Duplicates lost to another row of the input.
	Rows, Skipped, Duplicates uint64
	// Timestamp is when all the rows appeared. It is zero until the import has committed.
	Timestamp Timestamp
	// Deleted counts the deletions. One that the input asks for counts even if its key was absent.
	Deleted uint64
}

func (s *Span) importKeys() *api.ImportSpec_Keys {
	if s == nil {
		return nil
	}
	return &api.ImportSpec_Keys{Start: s.From, End: s.To}
}

func (o ImportOptions) spec(inputs ...*api.ImportSpec_Input) *api.ImportSpec {
	return &api.ImportSpec{
		Inputs: inputs, Hold: o.Hold, DryRun: o.DryRun, UnchangedSince: uint64(o.UnchangedSince), ReadIn: o.ReadIn, ReplaceSpan: o.ReplaceSpan.importKeys(),
		Unproven: o.Unproven, OnExisting: api.ImportSpec_OnExisting(o.OnExisting), OnDuplicate: api.ImportSpec_OnDuplicate(o.OnDuplicate),
		Format: &api.ImportFormat{
			Syntax: o.Format, KeyTemplate: o.KeyTemplate, Delimiter: o.Delimiter, Encoding: o.Encoding, Quoting: o.Quoting, DeleteIf: o.DeleteIf,
			HeaderLine: o.HeaderLine, KeepMarks: o.KeepMarks,
		},
	}
}

// ImportRows imports rows, in any order and of any total size, as one transaction. It uses their keys
// and values, which it copies. Reads and writes of the same keys go on meanwhile, and
// [ImportOptions.OnExisting] goes by the rows that are live when it commits. A row with Deleted set deletes
// its key, whatever that rule says.
//
// The iterator runs on another goroutine. If it stops early for any reason but the end of ctx, it must yield an error.
// One that reads a pipe cannot tell that by the pipe's end, so it should wait for the producer, or the caller set [ImportOptions.Rows].
func (db *DB) ImportRows(ctx context.Context, rows iter.Seq2[Row, error], opts ImportOptions) (ImportResult, error) {
	const name = "rows"
	if opts.DeleteIf != "" {
		return ImportResult{}, api.Errorf(api.Code_INVALID, "DeleteIf is for files; set Deleted in the rows that delete their keys")
	}
	spec := opts.spec(&api.ImportSpec_Input{Name: name, Streamed: true})
	return db.runImport(ctx, spec, opts, upload.Counted(opts.Rows, func(_ context.Context, emit upload.Emit) error {
		batcher := source.NewBatcher(source.Input{Name: name, Emit: emit})
		var number uint64
		for row, err := range rows {
			number++
			if err != nil {
				return err
			}
			if row.Deleted {
				err = batcher.Delete(row.Key, number)
			} else {
				err = batcher.Add(row.Key, row.Value, number)
			}
			if err != nil {
				return err
			}
		}
		return batcher.Flush()
	}))
}

// ImportFiles is [DB.ImportRows] for Parquet files, and for CSV and JSON Lines, plain or compressed. This program reads
// local files, and the cluster reads those named by an s3:// URL, with its own credentials.
// A local export's folder stands for its files. A file that changes before its last reading has ended fails the import.
//
// A pipe ends alike whether its producer has finished or died, so it is refused without [ImportOptions.Rows],
// [ImportOptions.Hold] or [ImportOptions.TrustPipe]. [DB.ImportCommand] needs none of them.
func (db *DB) ImportFiles(ctx context.Context, files []string, opts ImportOptions) (ImportResult, error) {
	files, err := export.FilesToImport(files)
	if err != nil {
		return ImportResult{}, err
	}
	spec := opts.spec()
	read, repeatable, err := upload.Files(spec, files, opts.Rows, opts.TrustPipe)
	if err != nil {
		return ImportResult{}, err
	}
	opts.Repeatable = repeatable
	return db.runImport(ctx, spec, opts, read)
}

// ImportCommand is [DB.ImportFiles] for the standard output of a program, which it starts. The import fails unless the
// program succeeds, and kills it if it fails first. The job's record does not have the arguments, which may be secret.
func (db *DB) ImportCommand(ctx context.Context, cmd *exec.Cmd, opts ImportOptions) (ImportResult, error) {
	spec := opts.spec()
	read, err := upload.Command(spec, cmd)
	if err != nil {
		return ImportResult{}, err
	}
	opts.Repeatable = false
	return db.runImport(ctx, spec, opts, upload.Counted(opts.Rows, read))
}

func (db *DB) runImport(ctx context.Context, spec *api.ImportSpec, opts ImportOptions, produce upload.Produce) (ImportResult, error) {
	j, err := upload.Run(ctx, db.control, spec, upload.Options{Repeatable: opts.Repeatable, Detach: opts.Detach, Watch: watcher(opts.Watch)}, produce)
	if err != nil {
		return ImportResult{}, err
	}
	return importResult(j)
}

// CommitImport commits a held import, and returns when its rows appeared. It does the same for one
// that has committed, and fails with [ErrRefused] for one that was aborted or has failed.
func (db *DB) CommitImport(ctx context.Context, id JobID) (Timestamp, error) {
	j, err := db.control.DecideJob(ctx, uint64(id), control.Finished, func(ctx context.Context, conn grpc.ClientConnInterface) (*api.Job, error) {
		return api.NewImportsClient(conn).CommitImport(ctx, &api.CommitImportRequest{Job: uint64(id)})
	})
	if err != nil {
		return 0, err
	}
	var result api.ImportResult
	if err := control.ResultOf(j, &result); api.HasCode(err, api.Code_OUTCOME_UNKNOWN) {
		return 0, err
	} else if err != nil {
		return 0, api.Errorf(api.Code_REFUSED, "import %d can no longer commit, and none of its rows remain: %v", id, err)
	}
	if result.Timestamp == 0 {
		return 0, api.Errorf(api.Code_REFUSED, "import %d was a dry run, and has nothing to commit", id)
	}
	return Timestamp(result.Timestamp), nil
}

// WaitImport waits until an import is held or has committed, and returns its result. The counts of a held
// import are a forecast, which its commit replaces. Unless it is nil, watch is told of its progress.
func (db *DB) WaitImport(ctx context.Context, id JobID, watch func(Job)) (ImportResult, error) {
	j, err := db.awaitJob(ctx, id, watch, control.Stopped)
	if err != nil {
		return ImportResult{}, err
	}
	if err := j.CheckKind(api.KindImport); err != nil {
		return ImportResult{}, err
	}
	return importResult(j)
}

func importResult(j *api.Job) (ImportResult, error) {
	var r api.ImportResult
	err := control.ResultOf(j, &r)
	return ImportResult{JobID(j.Id), r.Rows, r.Skipped, r.Duplicates, Timestamp(r.Timestamp), r.Deleted}, err
}

// AbortImport aborts a running or held import, and returns once its rows are cleared. It succeeds for
// one that was aborted before, and fails with [ErrRefused] for one that has committed.
func (db *DB) AbortImport(ctx context.Context, id JobID) error {
	j, err := db.control.GetJob(ctx, uint64(id), false)
	if err != nil {
		return err
	}
	if err := j.CheckKind(api.KindImport); err != nil {
		return err
	}
	_, err = db.CancelJob(ctx, id)
	return err
}
