package upload

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"google.golang.org/grpc"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/client/control"
	"github.com/tallowmere/waybill/internal/client/route"
)

// importStream sends the rows, as often as the job asks for them, while it follows the job, which alone knows how the import ended.
func importStream(ctx context.Context, c control.Client, id uint64, spec *api.ImportSpec, opts Options, produce Produce) (*api.Job, error) {
	spec.Resends = true
	sending, stopSending := context.WithCancel(ctx)
	defer stopSending()
	up := &upload{id: id, spec: spec, produce: produce, stop: func() {}}
	if err := c.CallNodes(ctx, nodeForStream(c.Router), func(try context.Context, conn grpc.ClientConnInterface) error {
		return up.start(sending, try, conn)
	}); err != nil {
		return nil, err
	}
	j, err := c.AwaitJob(ctx, up.id, opts.Watch, func(j *api.Job) bool {
		if j.Error == nil && j.Progress.GetPhase() == api.PhaseAwaitingInput {
			resend(sending, c, up, j.Node)
		}
		return control.Stopped(j) || opts.Detach && j.Error == nil && j.Progress.GetPhase() == api.PhaseCommitting
	})
	stopSending()
	up.stop()
	switch undone := err == nil && j.Error != nil && j.Error.Code != api.Code_OUTCOME_UNKNOWN; {
	case up.inputErr != nil && (undone || !up.complete):
		return nil, up.inputErr
	case err != nil && !up.complete:
		return nil, api.Errorf(api.Code_UNAVAILABLE, "import %d was given up before its input was sent, and nothing was imported: %v", up.id, context.Cause(sending))
	}
	return j, err
}

// resend offers the input to the job's node. If that fails and the job still lacks its input, it goes on saying so.
func resend(ctx context.Context, c control.Client, up *upload, node uint32) {
	const answerWithin = 3 * time.Second
	try, cancel := context.WithTimeout(ctx, answerWithin)
	defer cancel()
	stores := c.Router.Stores()
	if i := slices.IndexFunc(stores, func(store wire.StoreID) bool { return wire.NodeOf(store) == node }); i >= 0 {
		if conn, err := c.Router.Conn(try, stores[i]); err == nil {
			_ = up.open(ctx, try, conn)
		}
	}
}

// nodeForStream spreads a client's streams over the cluster, since each is sorted by the node that receives it.
// The second try goes to a node that is known to answer.
func nodeForStream(router *route.Router) func(context.Context, int) (grpc.ClientConnInterface, error) {
	return func(ctx context.Context, try int) (grpc.ClientConnInterface, error) {
		if stores := router.Stores(); try != 1 && len(stores) > 0 {
			return router.Conn(ctx, stores[rand.IntN(len(stores))])
		}
		return router.AnyConn(ctx)
	}
}

// startStream opens a stream that lasts as long as ctx, to a new job or to one that awaits its input. It gives up with
// try, unless the node has answered by then: that one may be writing the job.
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

// upload is the sending side of an import. It has one stream at a time.
type upload struct {
	id      uint64
	spec    *api.ImportSpec
	produce Produce
	// stop ends the present stream. The fields below may be read once it has returned.
	stop func()

	// complete is set once the job may have all its input.
	complete bool
	// mostRows is the most that any stream has carried.
	mostRows uint64
	inputErr error
}

// start is open for a job that may not exist yet. If an earlier try has made it, it will ask for its input.
func (u *upload) start(ctx, try context.Context, conn grpc.ClientConnInterface) error {
	err := u.open(ctx, try, conn)
	if !api.HasCode(err, api.Code_ID_REUSED) {
		return err
	}
	if _, err = api.NewJobsClient(conn).GetJob(try, &api.GetJobRequest{Id: u.id}); api.HasCode(err, api.Code_NOT_FOUND) {
		return api.Errorf(api.Code_UNAVAILABLE, "the node is still starting the import")
	}
	return err
}

// open sends the input to a node in the background, in place of the last stream, provided that the node takes it.
func (u *upload) open(ctx, try context.Context, conn grpc.ClientConnInterface) error {
	ctx, cancel := context.WithCancel(ctx)
	stream, err := startStream(ctx, try, conn, u.id, u.spec)
	if err != nil {
		cancel()
		return err
	}
	stopLast, ended := u.stop, make(chan struct{})
	u.stop = func() {
		cancel()
		<-ended
	}
	go func() {
		defer close(ended)
		stopLast()
		u.send(ctx, stream)
	}()
	return nil
}

var errStreamBroke = errors.New("the import's stream has ended")

// send sends the rows, once the node has room for them, and the end. If the stream breaks, the job says what follows.
func (u *upload) send(ctx context.Context, stream api.Imports_RunImportClient) {
	if _, err := stream.Recv(); err != nil {
		return
	}
	end := new(api.RunImportRequest_End)
	waiting, sent := newBacklog(), make(chan bool)
	go func() {
		sent <- waiting.sendAll(func(batch *api.ImportRows) error {
			end.Rows += uint64(len(batch.Lines))
			return stream.Send(&api.RunImportRequest{Rows: batch})
		})
	}()
	err := u.inputErr
	if err == nil {
		err = u.produce(ctx, waiting.add)
	}
	waiting.end()
	whole := <-sent && ctx.Err() == nil
	if u.mostRows = max(u.mostRows, end.Rows); !whole {
		return
	}
	if err == nil && end.Rows < u.mostRows {
		err = api.Errorf(api.Code_REFUSED, "the input changed while the import ran: it had %d rows or more, and now has %d", u.mostRows, end.Rows)
	}
	if err != nil {
		end.Failure = api.Errorf(api.AsError(err).Code, "%s", strings.ToValidUTF8(err.Error(), "\uFFFD"))
	}
	u.complete, u.inputErr = u.complete || err == nil, err
	_ = stream.Send(&api.RunImportRequest{End: end}) // If this is lost, the job asks again.
}
