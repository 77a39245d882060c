package importer

import (
	"bytes"
	"context"
	"iter"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/client/kv"
	"github.com/tallowmere/waybill/internal/jobs/importer/extsort"
)

// preview finds what ingesting would do now, by walking the partition beside its span's live rows.
func (p *partition) preview(ctx context.Context, result *api.ImportResult) error {
	nextLive, stop := iter.Pull2(p.cfg.DB.Scan(ctx, p.Span.Span(), kv.ScanOptions{}))
	defer stop()
	var live *wire.Row
	more := p.Rules.OnExisting != api.ImportSpec_EXISTING_REPLACE
	return p.distinct(result, func(row *extsort.Row) (err error) {
		for more && bytes.Compare(live.GetKey(), row.Key) < 0 {
			if live, err, more = nextLive(); err != nil {
				return err
			}
		}
		switch {
		case !bytes.Equal(live.GetKey(), row.Key):
			result.Rows++
		case p.Rules.OnExisting == api.ImportSpec_EXISTING_SKIP:
			result.Skipped++
		default:
			return clashError{&wire.IngestPartitionResponse_Clash{Key: live.Key, Origin: p.origin(row)}}
		}
		return nil
	})
}
