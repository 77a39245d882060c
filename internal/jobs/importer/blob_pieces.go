package importer

import (
	"context"
	"io"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/internal/backups/blob"
)

// objectPieces reads a blob in any order. Like its objectReader, it reads only the version that was listed.
type objectPieces struct {
	of  *objectReader
	ctx context.Context
	pay payer
}

func (p *objectPieces) seek(read func(io.ReaderAt, int64) error) error {
	err := read(p, p.of.object.Size)
	if changed := p.of.unlessReplaced(nil); err == nil || api.HasCode(changed, api.Code_REFUSED) {
		return changed
	}
	return err
}

func (p *objectPieces) ReadAt(into []byte, offset int64) (n int, end error) {
	if left := max(p.of.object.Size-offset, 0); left < int64(len(into)) {
		into, end = into[:left], io.EOF
	}
	if len(into) == 0 {
		return 0, end
	}
	if err := p.of.store.CopyRange(blob.OneVersion(p.ctx, p.of.object), p.of.object.Name, offset, int64(len(into)), blob.Slice(into)); err != nil {
		return 0, api.AsError(err)
	}
	n, _ = p.pay.Write(into) // It only waits.
	return n, end
}
