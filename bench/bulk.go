package main

import (
	"bufio"
	"context"
	"encoding/base64"
	"encoding/binary"
	"errors"
	"fmt"
	"iter"
	"math/rand/v2"
	"os"
	"slices"

	"github.com/jackc/pgx/v5/pgconn"
	"golang.org/x/sync/errgroup"

	"github.com/tallowmere/waybill"
	"github.com/tallowmere/waybill/bench/system"
	"github.com/tallowmere/waybill/internal/programs/workload/ledger"
)

const (
	bulkPrefix = "shipment/"
	valueBytes = 256
	batchRows  = 1000
)

func bulkKey(prefix string, i int) []byte { return fmt.Appendf(nil, "%s%015d", prefix, i) }

// bulkValue is text that compresses about 2:1. Its size is a multiple of 64.
func bulkValue(random *rand.Rand, size int) []byte {
	noise := make([]byte, 0, size*3/8)
	for len(noise) < cap(noise) {
		noise = binary.LittleEndian.AppendUint64(noise, random.Uint64())
	}
	half := base64.URLEncoding.AppendEncode(make([]byte, 0, size), noise)
	return append(half, half...)
}

// bulkRows yields the same rows each time, unsorted.
func (b *bench) bulkRows(prefix string) iter.Seq[ledger.Row] {
	return func(yield func(ledger.Row) bool) {
		random := rand.New(rand.NewPCG(b.seed, 0))
		for _, i := range random.Perm(b.rows) {
			if !yield(ledger.Row{Key: bulkKey(prefix, i), Value: bulkValue(random, valueBytes)}) {
				return
			}
		}
	}
}

// withCSV calls use with a file of the bulk rows.
func (b *bench) withCSV(prefix string, use func(file *os.File) error) error {
	return withFile(func(w *bufio.Writer) {
		fmt.Fprintln(w, "key,value")
		for row := range b.bulkRows(prefix) {
			fmt.Fprintf(w, "%s,%s\n", row.Key, row.Value)
		}
	}, use)
}

// withFile calls use with a temporary CSV file that write has filled.
func withFile(write func(*bufio.Writer), use func(file *os.File) error) error {
	file, err := os.CreateTemp("", "bench-*.csv")
	if err != nil {
		return err
	}
	defer os.Remove(file.Name())
	defer file.Close()
	w := bufio.NewWriter(file)
	write(w)
	// The sync keeps the file's own writing out of the time of what reads it.
	if err := errors.Join(w.Flush(), file.Sync()); err != nil {
		return err
	}
	if _, err := file.Seek(0, 0); err != nil {
		return err
	}
	return use(file)
}

// loadRows writes rows in batches, several at a time.
func loadRows(ctx context.Context, store ledger.Store, rows []ledger.Row) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(16)
	for batch := range slices.Chunk(rows, batchRows) {
		group.Go(func() error { return store.Load(ctx, batch) })
	}
	return group.Wait()
}

func (b *bench) bulk(ctx context.Context) error {
	b.systems = slices.DeleteFunc(b.systems, func(name string) bool { return name == "postgres-pipelined" })
	return b.each(ctx, func(name string, s system.System) error {
		switch s := s.(type) {
		case *system.Waybill:
			return b.bulkWaybill(ctx, s)
		case *system.Postgres:
			return b.bulkPostgres(ctx, s)
		case *system.Etcd:
			return b.bulkEtcd(ctx, s)
		default:
			return fmt.Errorf("%s has no bulk tools", name)
		}
	})
}

func (b *bench) importCSV(ctx context.Context, w *system.Waybill, measure, prefix string, hold bool) (result waybill.ImportResult, err error) {
	err = b.withCSV(prefix, func(file *os.File) error {
		return timed("waybill", measure, func() (err error) {
			result, err = w.DB.ImportFiles(ctx, []string{file.Name()}, waybill.ImportOptions{Hold: hold})
			return err
		})
	})
	if err == nil && result.Rows != uint64(b.rows) {
		err = fmt.Errorf("imported %d rows of %d", result.Rows, b.rows)
	}
	return result, err
}

func (b *bench) bulkWaybill(ctx context.Context, w *system.Waybill) error {
	if _, err := b.importCSV(ctx, w, "import", bulkPrefix, false); err != nil {
		return err
	}
	url := w.Cluster.BackupURL()
	if err := b.fullBackup(ctx, w, "backup", url); err != nil {
		return err
	}
	if err := b.restore(ctx, w, "restore", url); err != nil {
		return err
	}
	held, err := b.importCSV(ctx, w, "held-import", "aborted/", true)
	if err != nil {
		return err
	}
	return timed("waybill", "abort", func() error { return w.DB.AbortImport(ctx, held.Job) })
}

func (b *bench) fullBackup(ctx context.Context, w *system.Waybill, measure, url string) error {
	return timed("waybill", measure, func() error {
		_, err := w.DB.Backup(ctx, url, waybill.BackupOptions{Span: new(waybill.Prefix(bulkPrefix))})
		return err
	})
}

// restore restores a backup's end into a new cluster, and compares that with the idle source.
func (b *bench) restore(ctx context.Context, source *system.Waybill, measure, url string) error {
	want, err := source.DB.Fingerprint(ctx, waybill.Prefix(bulkPrefix))
	if err != nil {
		return err
	}
	target, err := b.StartWaybill(ctx, false)
	if err != nil {
		return err
	}
	defer target.Close()
	err = timed("waybill", measure, func() error {
		_, err := target.DB.Restore(ctx, url, waybill.RestoreOptions{AsOf: waybill.Latest})
		return err
	})
	if err != nil {
		return err
	}
	got, err := target.DB.Fingerprint(ctx, waybill.Span{})
	if err == nil && got != want {
		return fmt.Errorf("%s gave %v instead of %v, so no figure counts", measure, got, want)
	}
	return err
}

func (b *bench) bulkPostgres(ctx context.Context, p *system.Postgres) error {
	if _, err := p.Query(ctx, "CREATE TABLE bulk (k text PRIMARY KEY, v text NOT NULL)"); err != nil {
		return err
	}
	conn, err := pgconn.Connect(ctx, p.URL())
	if err != nil {
		return err
	}
	defer conn.Close(ctx)
	err = b.withCSV(bulkPrefix, func(file *os.File) error {
		return timed("postgres", "COPY", func() error {
			_, err := conn.CopyFrom(ctx, file, "COPY bulk FROM STDIN (FORMAT csv, HEADER)")
			return err
		})
	})
	if err != nil {
		return err
	}
	// Otherwise the dump would pay for marking the new rows as committed.
	if _, err := p.Query(ctx, "VACUUM (FREEZE, ANALYZE) bulk"); err != nil {
		return err
	}
	// Its default compression makes pg_dump several times slower.
	err = timed("postgres", "pg_dump", func() error {
		return p.Run(ctx, "pg_dump", "--dbname", p.URL(), "--table=bulk", "--format=custom", "--compress=none", "--file=dump")
	})
	if err != nil {
		return err
	}
	if _, err := p.Query(ctx, "DROP TABLE bulk"); err != nil {
		return err
	}
	return timed("postgres", "pg_restore", func() error { return p.Run(ctx, "pg_restore", "--dbname", p.URL(), "dump") })
}

func (b *bench) bulkEtcd(ctx context.Context, e *system.Etcd) error {
	if err := loadRows(ctx, e.Store(), slices.Collect(b.bulkRows(bulkPrefix))); err != nil {
		return err
	}
	if err := timed("etcd", "snapshot", func() error { return e.Save(ctx) }); err != nil {
		return err
	}
	return timed("etcd", "restore-one-member", e.Restore)
}
