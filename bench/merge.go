package main

import (
	"context"
	"errors"
	"os"
	"slices"

	"github.com/jackc/pgx/v5/pgconn"

	"github.com/tallowmere/waybill"
	"github.com/tallowmere/waybill/bench/system"
	"github.com/tallowmere/waybill/internal/programs/workload/ledger"
)

// merge applies a partner's file, of which a fifth is cancellations, to as many live rows. Only Waybill has traffic meanwhile.
func (b *bench) merge(ctx context.Context) error {
	b.systems = slices.DeleteFunc(b.systems, func(name string) bool { return name != "waybill" && name != "postgres" })
	b.rows /= partnerRows // From here on they are shipments.
	return b.each(ctx, func(_ string, s system.System) error {
		p := &partner{lines: b.rows * partnerRows, seed: b.seed}
		if w, ours := s.(*system.Waybill); ours {
			return b.mergeWaybill(ctx, w, p)
		}
		return mergePostgres(ctx, s.(*system.Postgres), p)
	})
}

func (b *bench) mergeWaybill(ctx context.Context, w *system.Waybill, p *partner) error {
	l, err := b.load(ctx, partnered{w, p}, ledger.Config{Mix: mix("ledger"), Ranges: peerRanges})
	if err != nil {
		return err
	}
	apply := func(file *os.File) error {
		return errorOf(w.DB.ImportFiles(ctx, []string{file.Name()}, waybill.ImportOptions{OnExisting: waybill.ReplaceExisting}))
	}
	if err := withFile(p.write, apply); err != nil {
		return err
	}
	for _, rate := range b.importRates {
		if _, err := w.DB.SetSetting(ctx, "import_rate", rate); err != nil {
			return err
		}
		p.edition++
		if err := withFile(p.write, func(file *os.File) error {
			l.Run(ctx, b.rate(), b.duration/2) // lets the compactions of the last file end
			reportTails("alone", l.Run(ctx, b.rate(), b.duration).Calm)
			traffic := l.Start(ctx, b.rate())
			err := costed("waybill", "merge-at-"+rate, w, func() error {
				// In this process, parsing the file would hold up the traffic's own goroutines.
				return w.Run(ctx, "import", "run", file.Name(), "--on-existing", "replace")
			})
			result := traffic.Stop()
			logSeconds(result)
			reportTails("in-merge", result.Calm)
			return errors.Join(err, result.Calm.FirstMiss)
		}); err != nil {
			return err
		}
	}
	return errors.Join(audit(ctx, l), p.check())
}

const mergeStatement = `MERGE INTO partner p USING lines l ON p.k = l.k
	WHEN MATCHED AND l.deleted THEN DELETE
	WHEN MATCHED THEN UPDATE SET v = l.v
	WHEN NOT MATCHED AND NOT l.deleted THEN INSERT VALUES (l.k, l.v)`

func mergePostgres(ctx context.Context, pg *system.Postgres, p *partner) error {
	conn, err := pgconn.Connect(ctx, pg.URL())
	if err != nil {
		return err
	}
	defer conn.Close(ctx)
	// The lines stay in memory, and out of the log.
	if err := conn.Exec(ctx, `SET temp_buffers = '2GB'; SET work_mem = '2GB';
		CREATE TABLE partner (k text PRIMARY KEY, v text NOT NULL);
		CREATE TEMPORARY TABLE lines (k text, v text, deleted boolean)`).Close(); err != nil {
		return err
	}
	apply := func(file *os.File) error {
		if _, err := conn.CopyFrom(ctx, file, "COPY lines FROM STDIN (FORMAT csv, HEADER)"); err != nil {
			return err
		}
		return conn.Exec(ctx, "ANALYZE lines; "+mergeStatement).Close()
	}
	if err := errors.Join(withFile(p.write, apply), conn.Exec(ctx, "TRUNCATE lines").Close(), conn.Exec(ctx, "VACUUM (FREEZE, ANALYZE) partner").Close()); err != nil {
		return err
	}
	p.edition++
	return withFile(p.write, func(file *os.File) error {
		return costed("postgres", "MERGE", pg, func() error { return apply(file) })
	})
}
