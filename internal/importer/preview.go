package importer

import (
	"bytes"
	"context"
	"iter"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/importer/extsort"
	"github.com/tallowmere/waybill/internal/kv"
)

// preview finds what ingesting would do now, by walking the input beside the span's live rows.
func (t *task) preview(ctx context.Context, in *input) (*api.ImportResult, error) {
	result := new(api.ImportResult)
	if in.rows == 0 {
		return result, nil
	}
	t.job.Report("checking", 0, 0, "")
	nextLive, stop := iter.Pull2(t.cfg.DB.Scan(ctx, in.span(), kv.ScanOptions{}))
	defer stop()
	var live *wire.Row
	more := t.spec.OnExisting != api.ImportSpec_EXISTING_REPLACE
	duplicates, err := in.distinct(in.span(), func(row *extsort.Row) (err error) {
		for more && bytes.Compare(live.GetKey(), row.Key) < 0 {
			if live, err, more = nextLive(); err != nil {
				return err
			}
		}
		switch {
		case !bytes.Equal(live.GetKey(), row.Key):
			result.Rows++
		case t.spec.OnExisting == api.ImportSpec_EXISTING_SKIP:
			result.Skipped++
		default:
			return errExists(t.spec, row.Key, originOf(t.spec, row.Order))
		}
		return nil
	})
	result.Duplicates = duplicates
	return result, err
}
