package importer

import (
	"context"
	"time"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/wire"
)

// sortUpload sorts the caller's stream, and ends it.
func (t *task) sortUpload(ctx context.Context, inputs map[uint32]*wire.RunSet_Input, progress func(uint64)) error {
	up, err := t.takeUpload(ctx)
	if err != nil {
		return err
	}
	t.job.SetSoleCopy(true)
	progress(0)
	err = t.sort(ctx, t.job.ID(), &intake{
		checksum: rowChecksum(t.spec.OnDuplicate),
		inputs:   inputs, progress: progress,
		name: func(input uint32) string { return t.spec.Inputs[input].Name },
		read: func(ctx context.Context, emit emitFunc) error {
			close(up.room)
			return t.readStream(ctx, up.stream, emit)
		},
	})
	up.done <- err
	return err
}

func (t *task) readStream(ctx context.Context, stream api.Imports_RunImportServer, emit emitFunc) error {
	requests := make(chan *api.RunImportRequest)
	go receive(stream, requests)
	idle := time.NewTimer(t.cfg.IdleLimit)
	defer idle.Stop()
	var rows uint64
	for {
		var req *api.RunImportRequest
		select {
		case req = <-requests:
		case <-idle.C:
			return api.Errorf(api.Code_ABORTED, "no input came for %s, and nothing was imported", t.cfg.IdleLimit)
		case <-ctx.Done():
			return ctx.Err()
		}
		if req == nil && t.spec.Resends {
			return lostError{"the caller's stream broke off"}
		}
		if req == nil {
			return api.Errorf(api.Code_UNAVAILABLE, "the import's input broke off after %d rows, and nothing was imported; run it again", rows)
		}
		if req.Rows != nil {
			rows += uint64(len(req.Rows.Lines))
			if err := emit(req.Rows); err != nil {
				return err
			}
		}
		if req.End != nil {
			return checkEnd(req.End, rows)
		}
		idle.Reset(t.cfg.IdleLimit)
	}
}

// receive passes on a stream's requests, and closes the channel when it ends for any reason.
func receive(stream api.Imports_RunImportServer, requests chan<- *api.RunImportRequest) {
	defer close(requests)
	for {
		req, err := stream.Recv()
		if err != nil {
			return
		}
		select {
		case requests <- req:
		case <-stream.Context().Done():
			return
		}
	}
}

func checkEnd(end *api.RunImportRequest_End, rows uint64) error {
	if end.Failure != nil {
		return end.Failure
	}
	if end.Rows != rows {
		return api.Errorf(api.Code_INVALID, "the stream ended with a count of %d rows, but held %d", end.Rows, rows)
	}
	return nil
}
