package workload

import (
	"context"
	"iter"

	"github.com/tallowmere/waybill"
	"github.com/tallowmere/waybill/internal/programs/workload/ledger"
)

// These are parts of the job, for benchmarks that keep a schedule of their own.

// LoadByImport fills a ledger's ranges by so many sorted imports at once.
func LoadByImport(ctx context.Context, db *waybill.DB, l *ledger.Ledger, atOnce int) error {
	return (&run{db: db, ledger: l}).importStretches(ctx, atOnce)
}

// ImportRows imports some of a ledger's rows.
func ImportRows(ctx context.Context, db *waybill.DB, rows iter.Seq2[[]byte, []byte], options waybill.ImportOptions) (waybill.ImportResult, error) {
	options.Repeatable = true
	return db.ImportRows(ctx, importRows(rows), options)
}

// MoveLeases moves the leases of a ledger's ranges until ctx ends.
func MoveLeases(ctx context.Context, db *waybill.DB, l *ledger.Ledger, perSecond float64) (done, failed int64) {
	m := &mover{db: db, ledger: l}
	m.run(ctx, perSecond)
	return m.done.Load(), m.failed.Load()
}
