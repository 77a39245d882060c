package importer

import (
	"context"
	"hash/crc32"
	"io"
	"time"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/backups/blob"
	"github.com/tallowmere/waybill/internal/base/pace"
	"github.com/tallowmere/waybill/internal/jobs/importer/source"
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
	input := &wire.RunSet_Input{Index: req.Input}
	untold, told := uint64(0), time.Now()
	tell := func() {
		_ = stream.Send(&wire.SortProgress{Rows: untold, Store: s.self()}) // A broken stream ends its context, and so the sort.
		untold, told = 0, time.Now()
	}
	defer tell()
	in := &intake{
		inputs: map[uint32]*wire.RunSet_Input{req.Input: input},
		name:   func(uint32) string { return req.Url },
		progress: func(rows uint64) {
			if untold += rows; time.Since(told) >= tellEvery {
				tell()
			}
		},
	}
	in.read = func(ctx context.Context, emit emitFunc) error {
		object, err := openObject(ctx, s.cfg.Blobs, req.Url)
		if err != nil {
			return err
		}
		sum := crc32.NewIEEE()
		pay := payer{ctx, s.cfg.Protocol.Throttle}
		seek := func(read func(io.ReaderAt, int64) error) error {
			if err := s.mayReadParquet(ctx); err != nil {
				return err
			}
			// Which bytes are read, and how often, depends on the node's memory. So the rows are summed, with their places.
			in.checksum = rowChecksum(api.ImportSpec_DUPLICATE_LAST)
			return (&objectPieces{of: object, ctx: ctx, pay: pay}).seek(read)
		}
		err = format.ReadIn(ctx, s.room, source.Input{Index: req.Input, Name: req.Url, Emit: emit, Seek: seek, TextFolders: req.TextFolders},
			io.TeeReader(object, io.MultiWriter(sum, pay)))
		if in.checksum == nil {
			input.Checksum = sum.Sum32()
		}
		return err
	}
	return s.sort(stream.Context(), req.Job, in)
}

// payer pays for text before it is parsed. If only the rows were paid for, all parsers would start at once.
type payer struct {
	ctx      context.Context
	throttle *pace.Throttle
}

func (p payer) Write(text []byte) (int, error) {
	p.throttle.Pay(p.ctx, len(text)/sortDiscount)
	return len(text), nil
}

// objectReader reads a blob piece by piece. Each piece must be of the version that was listed, and the end
// counts only if that is still the one that has the name.
type objectReader struct {
	ctx    context.Context
	store  blob.Store
	object blob.Object
	offset int64
	piece  []byte
}

func openObject(ctx context.Context, open blob.Opener, url string) (*objectReader, error) {
	location, err := blob.ParseURL(url)
	if err != nil {
		return nil, err
	}
	dir, name := location.Split()
	store, err := open(ctx, dir.String())
	if err != nil {
		return nil, err
	}
	object, err := find(ctx, store, name)
	if err == nil && object.Name != name {
		err = api.Errorf(api.Code_INVALID, "there is no object at %s", url)
	}
	return &objectReader{ctx: blob.OneVersion(ctx, object), store: store, object: object}, err
}

// find returns the first object whose name starts with name, which is the one of that name if there is one.
func find(ctx context.Context, store blob.Store, name string) (blob.Object, error) {
	for object, err := range store.List(ctx, name) {
		return object, err
	}
	return blob.Object{}, nil
}

func (r *objectReader) Read(p []byte) (int, error) {
	if len(r.piece) == 0 {
		size := min(r.object.Size-r.offset, blobReadBytes)
		if size == 0 {
			return 0, r.unlessReplaced(io.EOF)
		}
		piece, err := r.store.GetRange(r.ctx, r.object.Name, r.offset, size)
		if err != nil {
			return 0, r.unlessReplaced(api.AsError(err))
		}
		r.piece, r.offset = piece, r.offset+size
	}
	n := copy(p, r.piece)
	r.piece = r.piece[n:]
	return n, nil
}

func (r *objectReader) unlessReplaced(end error) error {
	switch now, err := find(r.ctx, r.store, r.object.Name); {
	case err != nil:
		return api.AsError(err)
	case now != r.object:
		return api.Errorf(api.Code_REFUSED, "it changed while it was read; run the import again")
	}
	return end
}
