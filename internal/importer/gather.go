package importer

import (
	"context"
	"hash/crc32"
	"io"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/internal/blob"
	"github.com/tallowmere/waybill/internal/importer/source"
)

const (
	blobsAtOnce = 4
	// blobReadBytes is the size of one request to the blob server.
	blobReadBytes = 8 << 20
)

type emitFunc = func(*api.ImportRows) error

// gather puts every row of every input into in. It returns a checksum of each blob.
func (t *task) gather(ctx context.Context, in *input) ([]uint32, error) {
	checksums := make([]uint32, len(t.spec.Inputs))
	batches := make(chan *api.ImportRows, 2*blobsAtOnce)
	group, ctx := errgroup.WithContext(ctx)
	emit := func(batch *api.ImportRows) error {
		select {
		case batches <- batch:
			return nil
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	group.Go(func() error {
		defer close(batches)
		if err := t.readUpload(ctx, emit); err != nil {
			return err
		}
		return t.readBlobs(ctx, emit, checksums)
	})
	group.Go(func() error {
		for batch := range batches {
			if err := in.add(batch); err != nil {
				return err
			}
			t.job.Report(api.PhaseReading, in.rows, 0, "rows")
		}
		return nil
	})
	return checksums, group.Wait()
}

func (t *task) takeUpload() *upload {
	found, _ := t.uploads.LoadAndDelete(t.job.ID())
	up, _ := found.(*upload)
	return up
}

// refuseUpload ends the job's stream, if it has one, with err.
func (t *task) refuseUpload(err error) error {
	if up := t.takeUpload(); up != nil {
		up.done <- err
	}
	return err
}

func (t *task) readUpload(ctx context.Context, emit emitFunc) error {
	if !streamed(t.spec) {
		return nil
	}
	up := t.takeUpload()
	if up == nil {
		return api.Errorf(api.Code_UNAVAILABLE, "the import's input was lost with its connection or its node, and nothing was imported; run it again")
	}
	err := t.readStream(ctx, up.stream, emit)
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

func (t *task) readBlobs(ctx context.Context, emit emitFunc, checksums []uint32) error {
	format, err := source.NewFormat(t.spec.Format)
	if err != nil {
		return err
	}
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(blobsAtOnce)
	for i, in := range t.spec.Inputs {
		if in.Streamed {
			continue
		}
		group.Go(func() error {
			object, err := openObject(ctx, t.cfg.Blobs, in.Name)
			if err != nil {
				return err
			}
			sum := crc32.NewIEEE()
			err = format.Read(source.Input{Index: uint32(i), Name: in.Name, Emit: emit}, io.TeeReader(object, sum))
			checksums[i] = sum.Sum32()
			return err
		})
	}
	return group.Wait()
}

// objectReader reads a blob piece by piece.
type objectReader struct {
	ctx    context.Context
	store  blob.Store
	object blob.Object
	offset int64
	piece  []byte
}

func openObject(ctx context.Context, open blob.Opener, url string) (io.Reader, error) {
	location, err := blob.ParseURL(url)
	if err != nil {
		return nil, err
	}
	dir, name := location.Split()
	store, err := open(ctx, dir.String())
	if err != nil {
		return nil, err
	}
	// A name sorts before all others that start with it.
	for object, err := range store.List(ctx, name) {
		if err != nil {
			return nil, err
		}
		if object.Name == name {
			return &objectReader{ctx: ctx, store: store, object: object}, nil
		}
		break
	}
	return nil, api.Errorf(api.Code_INVALID, "there is no object at %s", url)
}

func (r *objectReader) Read(p []byte) (int, error) {
	if len(r.piece) == 0 {
		size := min(r.object.Size-r.offset, blobReadBytes)
		if size == 0 {
			return 0, io.EOF
		}
		piece, err := r.store.GetRange(r.ctx, r.object.Name, r.offset, size)
		if err != nil {
			return 0, api.AsError(err)
		}
		r.piece, r.offset = piece, r.offset+size
	}
	n := copy(p, r.piece)
	r.piece = r.piece[n:]
	return n, nil
}
