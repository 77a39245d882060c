package waybill

import (
	"context"
	"errors"

	"google.golang.org/grpc"

	"github.com/tallowmere/waybill/api"
)

type (
	emitRows = func(*api.ImportRows) error
	// produceRows emits the rows of all streamed inputs, maybe from several goroutines.
	produceRows = func(context.Context, emitRows) error
)

// runImport runs an import to its end. It is one job throughout, so it has one outcome, and whoever aborts that
// job has aborted the import. produce is nil if no input is streamed.
func (db *DB) runImport(ctx context.Context, spec *api.ImportSpec, opts ImportOptions, produce produceRows) (ImportResult, error) {
	if err := db.checkImport(ctx, spec); err != nil {
		return ImportResult{}, err
	}
	id := api.NewJobID()
	ctx, err := db.inThisRun(ctx, id)
	if err != nil {
		return ImportResult{}, err
	}
	var j *api.Job
	switch {
	case produce == nil:
		j, err = db.importBlobs(ctx, id, spec, opts)
	case opts.Repeatable:
		j, err = db.importStream(ctx, id, spec, opts, toItsEnd(ctx, produce))
	default:
		kept := newSpool(ctx, toItsEnd(ctx, produce))
		defer kept.close()
		j, err = db.importStream(ctx, id, spec, opts, kept.produce)
	}
	if err != nil {
		return ImportResult{}, err
	}
	return importResult(j)
}

// checkImport has a node refuse a bulk change's bad options before any input is read.
func (db *DB) checkImport(ctx context.Context, spec *api.ImportSpec) error {
	if !spec.NeedsCheck() {
		return nil
	}
	return db.callAnyNode(ctx, func(ctx context.Context, conn grpc.ClientConnInterface) error {
		_, err := api.NewImportsClient(conn).CheckImport(ctx, spec)
		return err
	})
}

// toItsEnd fails an input that may have stopped early with no error: one that panics or exits its goroutine, or that
// ends once its call's context has. The contexts that are derived from that one end only later.
func toItsEnd(call context.Context, produce produceRows) produceRows {
	return func(ctx context.Context, emit emitRows) error {
		ended := make(chan error, 1)
		go func() {
			var err error = api.Errorf(api.Code_INVALID, "the input stopped without returning, and nothing was imported")
			defer func() { ended <- err }()
			err = produce(ctx, emit)
		}()
		if err := <-ended; call.Err() == nil || err != nil && !errors.Is(err, call.Err()) {
			return err
		}
		return api.Errorf(api.Code_UNAVAILABLE, "the import was given up before its input was sent, and nothing was imported: %v", context.Cause(call))
	}
}

func startImport(ctx context.Context, conn grpc.ClientConnInterface, id uint64, spec *api.ImportSpec) (api.Imports_RunImportClient, error) {
	stream, err := api.NewImportsClient(conn).RunImport(ctx)
	if err != nil {
		return nil, err
	}
	// If the request cannot be sent, Recv says why.
	_ = stream.Send(&api.RunImportRequest{Start: &api.RunImportRequest_Start{Job: id, Spec: spec, AwaitRoom: true}})
	return stream, nil
}

func (db *DB) importBlobs(ctx context.Context, id uint64, spec *api.ImportSpec, opts ImportOptions) (j *api.Job, err error) {
	if err := db.callAnyNode(ctx, func(ctx context.Context, conn grpc.ClientConnInterface) error {
		stream, err := startImport(ctx, conn, id, spec)
		if err == nil {
			j, err = stream.Recv()
		}
		return err
	}); err != nil {
		return nil, unknownIfUnanswered(JobID(id), err)
	}
	if opts.Detach && j.Error == nil {
		return j, nil
	}
	return db.awaitJob(ctx, JobID(id), opts.Watch, stopped)
}
