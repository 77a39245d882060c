package importer

import (
	"context"
	"hash/crc32"
	"io"
	"time"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/blob"
	"github.com/tallowmere/waybill/internal/importer/source"
)

const (
	// blobReadBytes is the size of one request to the blob server.
	blobReadBytes = 8 << 20
	tellEvery     = 500 * time.Millisecond
)

// SortBlob implements wire.ImportWorkerServer.
func (s *Service) SortBlob(req *wire.SortBlobRequest, stream wire.ImportWorker_SortBlobServer) error {
	format, err := source.NewFormat(req.Format)
	if err != nil {
		return err
	}
	input := &wire.Pile_Input{Index: req.Input}
	untold, told := uint64(0), time.Now()
	tell := func() {
		_ = stream.Send(&wire.SortProgress{Rows: untold, Store: s.self()}) // A broken stream ends its context, and so the sort.
		untold, told = 0, time.Now()
	}
	defer tell()
	return s.sort(stream.Context(), req.Job, &intake{
		inputs: map[uint32]*wire.Pile_Input{req.Input: input},
		name:   func(uint32) string { return req.Url },
		read: func(ctx context.Context, emit emitFunc) error {
			object, err := openObject(ctx, s.cfg.Blobs, req.Url)
			if err != nil {
				return err
			}
			sum := crc32.NewIEEE()
			err = format.Read(source.Input{Index: req.Input, Name: req.Url, Emit: emit}, io.TeeReader(object, sum))
			input.Checksum = sum.Sum32()
			return err
		},
		progress: func(rows uint64) {
			if untold += rows; time.Since(told) >= tellEvery {
				tell()
			}
		},
	})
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
