package export

import (
	"context"
	"time"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/cores"
	"github.com/tallowmere/waybill/internal/base/panics"
)

// maxWriters bounds the memory of one program's or node's exports.
const maxWriters = 8

// Writers returns how many units are worth writing at once within some memory, which is unlimited if it is zero.
func Writers(memory int64) int {
	writers := min(cores.Available(), maxWriters)
	if memory > 0 {
		writers = min(writers, int(memory/WriterBytes))
	}
	return max(writers, 1)
}

// RunHere is [Export.Run] in this process. A failure removes the files, unless they are those of a part, which can be run again.
func (e *Export) RunHere(ctx context.Context, read Reader) (*api.ExportResult, error) {
	e.Write = func(ctx context.Context, job *wire.ParquetJob, units []*wire.ParquetUnit, done func(*wire.ParquetWritten)) error {
		group, ctx := panics.WithContext(ctx)
		group.SetLimit(Writers(0))
		for _, unit := range units {
			group.Go(func() error {
				if ctx.Err() != nil {
					return api.AsError(ctx.Err())
				}
				written, err := WriteUnit(ctx, e.To, read, job, unit, nil)
				if err == nil {
					done(written)
				}
				return err
			})
		}
		return group.Wait()
	}
	result, err := e.Run(ctx)
	if err != nil && e.parts().Of == 1 {
		ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), 30*time.Second)
		defer cancel()
		_ = e.Remove(ctx) // What stays has no manifest, and the first error says more.
	}
	return result, err
}
