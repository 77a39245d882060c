// Package upload is the caller's side of an import. It reads the inputs that are local, sends their rows to a node,
// sends them again if that node is lost, and follows the job.
package upload

import (
	"context"
	"errors"

	"google.golang.org/grpc"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/internal/client/control"
)

type (
	// Emit takes a batch of rows.
	Emit = func(*api.ImportRows) error
	// Produce emits the rows of all streamed inputs, maybe from several goroutines.
	Produce = func(context.Context, Emit) error
)

// Options say how an import is sent and followed.
type Options struct {
	// Repeatable says that the input gives the same rows each time, and so needs no spool.
	Repeatable bool
	// Detach ends the wait as soon as the loss of any one node cannot lose the input.
	Detach bool
	// Watch, unless it is nil, is shown the running job.
	Watch func(*api.Job)
}

// Run runs an import to its end. It is one job throughout, so it has one outcome, and whoever aborts that
// job has aborted the import. produce is nil if no input is streamed.
func Run(ctx context.Context, c control.Client, spec *api.ImportSpec, opts Options, produce Produce) (*api.Job, error) {
	if err := checkImport(ctx, c, spec); err != nil {
		return nil, err
	}
	id := api.NewJobID()
	ctx, err := c.InThisRun(ctx, id)
	if err != nil {
		return nil, err
	}
	var j *api.Job
	switch {
	case produce == nil:
		j, err = importBlobs(ctx, c, id, spec, opts)
	case opts.Repeatable:
		j, err = importStream(ctx, c, id, spec, opts, toItsEnd(ctx, produce))
	default:
		kept := newSpool(ctx, toItsEnd(ctx, produce))
		defer kept.close()
		j, err = importStream(ctx, c, id, spec, opts, kept.produce)
	}
	return j, err
}

// checkImport has a node refuse a bulk change's bad options before any input is read.
func checkImport(ctx context.Context, c control.Client, spec *api.ImportSpec) error {
	if !spec.NeedsCheck() {
		return nil
	}
	return c.CallAnyNode(ctx, func(ctx context.Context, conn grpc.ClientConnInterface) error {
		_, err := api.NewImportsClient(conn).CheckImport(ctx, spec)
		return err
	})
}

// toItsEnd fails an input that may have stopped early with no error: one that panics or exits its goroutine, or that
// ends once its call's context has. The contexts that are derived from that one end only later.
func toItsEnd(call context.Context, produce Produce) Produce {
	return func(ctx context.Context, emit Emit) error {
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

func importBlobs(ctx context.Context, c control.Client, id uint64, spec *api.ImportSpec, opts Options) (j *api.Job, err error) {
	if err := c.CallAnyNode(ctx, func(ctx context.Context, conn grpc.ClientConnInterface) error {
		stream, err := startImport(ctx, conn, id, spec)
		if err == nil {
			j, err = stream.Recv()
		}
		return err
	}); err != nil {
		return nil, control.UnknownIfUnanswered(id, err)
	}
	if opts.Detach && j.Error == nil {
		return j, nil
	}
	return c.AwaitJob(ctx, id, opts.Watch, control.Stopped)
}
