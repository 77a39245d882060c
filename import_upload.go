package waybill

import (
	"context"
	"errors"
	"math/rand/v2"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc"

	"github.com/tallowmere/waybill/api"
)

type (
	emitRows = func(*api.ImportRows) error
	// produceRows emits the rows of all streamed inputs, maybe from several goroutines.
	produceRows = func(context.Context, emitRows) error
)

// runImport runs an import to its end, as a new job each time that a lost node takes the input with
// it. produce is nil if no input is streamed.
func (db *DB) runImport(ctx context.Context, spec *api.ImportSpec, opts ImportOptions, produce produceRows) (ImportResult, error) {
	// Each node of a rolling restart may take the input with it in turn.
	const maxJobs = 10
	if err := db.checkImport(ctx, spec); err != nil {
		return ImportResult{}, err
	}
	repeatable := func() bool { return produce != nil }
	if produce != nil {
		produce = toItsEnd(ctx, produce)
	}
	if produce != nil && !opts.Repeatable {
		kept := newSpool(ctx, produce)
		defer kept.close()
		produce, repeatable = kept.produce, kept.whole
	}
	for jobs := 1; ; jobs++ {
		var j *api.Job
		var err error
		if produce == nil {
			j, err = db.importBlobs(ctx, spec, opts)
		} else {
			j, err = db.importStream(ctx, spec, opts, produce)
		}
		if err != nil {
			return ImportResult{}, err
		}
		if j.Error.GetCode() == api.Code_UNAVAILABLE && repeatable() && jobs < maxJobs {
			continue
		}
		return importResult(j)
	}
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
		if err := <-ended; err != nil || call.Err() == nil {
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

func (db *DB) importBlobs(ctx context.Context, spec *api.ImportSpec, opts ImportOptions) (j *api.Job, err error) {
	id := api.NewJobID()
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

// nodeForStream spreads a client's streams over the cluster, since each is sorted by the node that receives it.
// The second try goes to a node that is known to answer.
func (db *DB) nodeForStream(ctx context.Context, try int) (grpc.ClientConnInterface, error) {
	if stores := db.router.Stores(); try != 1 && len(stores) > 0 {
		return db.router.Conn(ctx, stores[rand.IntN(len(stores))])
	}
	return db.router.AnyConn(ctx)
}

// startStream starts a job whose stream lasts as long as ctx. It gives up with try, unless the node has answered by
// then: that one may be writing the job, which would be left behind to fail.
func startStream(ctx, try context.Context, conn grpc.ClientConnInterface, id uint64, spec *api.ImportSpec) (api.Imports_RunImportClient, error) {
	const submitWithin = 15 * time.Second
	ctx, abandon := context.WithCancel(ctx)
	keep := context.AfterFunc(try, abandon)
	stream, err := startImport(ctx, conn, id, spec)
	if err != nil {
		return nil, err
	}
	_, _ = stream.Header() // Recv reports any failure.
	overdue := time.AfterFunc(submitWithin, abandon)
	inTime := keep()
	if _, err = stream.Recv(); !overdue.Stop() || !inTime {
		return nil, api.Errorf(api.Code_UNAVAILABLE, "the node did not start the import in time")
	}
	return stream, err
}

// importStream sends the rows while it follows the job, which alone knows how the import ended.
func (db *DB) importStream(ctx context.Context, spec *api.ImportSpec, opts ImportOptions, produce produceRows) (*api.Job, error) {
	sending, stopSending := context.WithCancel(ctx)
	defer stopSending()
	up := new(upload)
	var id uint64
	if err := db.callNodes(ctx, db.nodeForStream, func(try context.Context, conn grpc.ClientConnInterface) (err error) {
		id = api.NewJobID()
		up.stream, err = startStream(sending, try, conn, id, spec)
		return err
	}); err != nil {
		return nil, err
	}
	var group errgroup.Group
	group.Go(func() error { return up.run(sending, produce) })
	j, err := db.awaitJob(ctx, JobID(id), opts.Watch, func(j *api.Job) bool {
		return stopped(j) || opts.Detach && j.Error == nil && j.Progress.GetPhase() == api.PhaseCommitting
	})
	stopSending()
	if inputErr := group.Wait(); inputErr != nil {
		return nil, inputErr
	}
	if err != nil && !up.complete {
		return nil, api.Errorf(api.Code_UNAVAILABLE, "import %d was given up before its input was sent, and nothing was imported: %v", id, context.Cause(sending))
	}
	return j, err
}

// upload is the sending side of one import's stream.
type upload struct {
	stream api.Imports_RunImportClient
	// complete is set once the job may have all its input.
	complete bool
}

var errStreamBroke = errors.New("the import's stream has ended")

// run sends the rows, once the node has room for them, and the end. It returns an error only if the input is at fault.
func (u *upload) run(ctx context.Context, produce produceRows) error {
	if _, err := u.stream.Recv(); err != nil {
		return nil //nolint:nilerr // The job reports why it never had room for the rows.
	}
	end := new(api.RunImportRequest_End)
	waiting, sent := newBacklog(), make(chan bool)
	go func() {
		sent <- waiting.sendAll(func(batch *api.ImportRows) error {
			end.Rows += uint64(len(batch.Lines))
			return u.stream.Send(&api.RunImportRequest{Rows: batch})
		})
	}()
	err := produce(ctx, waiting.add)
	waiting.end()
	if !<-sent || ctx.Err() != nil {
		return nil //nolint:nilerr // The job, or the wait for it, reports why the stream ended.
	}
	if err != nil {
		end.Failure = api.Errorf(api.AsError(err).Code, "%s", strings.ToValidUTF8(err.Error(), "\uFFFD"))
	}
	u.complete = err == nil
	_ = u.stream.Send(&api.RunImportRequest{End: end}) // The job fails if this is lost.
	return err
}
