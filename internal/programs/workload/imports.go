package workload

import (
	"context"
	"encoding/base64"
	"fmt"
	"iter"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/tallowmere/waybill"
	"github.com/tallowmere/waybill/internal/backups/blob"
	"github.com/tallowmere/waybill/internal/programs/workload/driver"
	"github.com/tallowmere/waybill/internal/programs/workload/team"
)

const (
	importFileBytes = 128 << 20
	uploadsAtOnce   = 4
	csvHeader       = "key,value_base64\n"
)

// prepareImports has several clients write their rows to files beside the chain. They do so before the traffic, which
// their cores would otherwise hold up.
func (r *run) prepareImports(ctx context.Context) error {
	if r.Quiet || r.team.Size == 1 {
		return nil
	}
	r.chain.inputs = map[string][]blob.Location{}
	for _, step := range []string{StepAbort, StepCommit} {
		if r.skips(step) {
			continue
		}
		mine, err := r.writeFiles(ctx, step, r.rowsOf(step))
		if err != nil {
			return fmt.Errorf("write the files to import: %w", err)
		}
		all, err := team.Gather(ctx, r.team, mine)
		if err != nil {
			return err
		}
		r.chain.inputs[step] = slices.Concat(all...)
		r.Logf("wrote %d files to import", len(r.chain.inputs[step]))
	}
	return nil
}

func (r *run) rowsOf(step string) iter.Seq2[[]byte, []byte] {
	if step == StepAbort {
		return r.ledger.AbortedImport()
	}
	rows, _ := r.ledger.CommittedImport()
	return rows
}

// runImport makes one import of all clients' rows for a step. A lone client streams them. Otherwise the nodes read
// the files in parallel.
func (r *run) runImport(ctx context.Context, step string, options waybill.ImportOptions) (waybill.ImportResult, error) {
	if r.team.Size == 1 {
		options.Repeatable = true
		return driver.PatientlyGet(ctx, func(ctx context.Context) (waybill.ImportResult, error) {
			return r.db.ImportRows(ctx, importRows(r.rowsOf(step)), options)
		})
	}
	return team.Once(ctx, r.team, func() (waybill.ImportResult, error) {
		var urls []string
		for _, file := range r.chain.inputs[step] {
			urls = append(urls, file.String())
			defer r.removeFile(ctx, file)
		}
		return driver.PatientlyGet(ctx, func(ctx context.Context) (waybill.ImportResult, error) { return r.db.ImportFiles(ctx, urls, options) })
	})
}

// writeFiles stores rows as CSV, on each of the chain's servers in turn.
func (r *run) writeFiles(ctx context.Context, step string, rows iter.Seq2[[]byte, []byte]) (files []blob.Location, err error) {
	location, err := blob.ParseURL(r.chain.url)
	if err != nil {
		return nil, err
	}
	location.Path += "-input"
	servers := location.Servers()
	uploads, ctx := errgroup.WithContext(ctx)
	uploads.SetLimit(uploadsAtOnce)
	upload := func(text []byte) {
		file := servers[(r.team.Index*len(servers)/r.team.Size+len(files))%len(servers)]
		dir, name := file, fmt.Sprintf("%s-%d-%d.csv", step, r.team.Index, len(files))
		file.Path = dir.Key(name)
		files = append(files, file)
		uploads.Go(func() error {
			store, err := r.openBlobs(ctx, dir)
			if err != nil {
				return err
			}
			return store.Put(ctx, name, text)
		})
	}
	text := []byte(csvHeader)
	for key, value := range rows {
		if len(text) >= importFileBytes {
			upload(text)
			if ctx.Err() != nil {
				break
			}
			text = append(make([]byte, 0, cap(text)), csvHeader...)
		}
		text = append(base64.StdEncoding.AppendEncode(append(append(text, key...), ','), value), '\n')
	}
	upload(text)
	return files, uploads.Wait()
}

func (r *run) removeFile(ctx context.Context, file blob.Location) {
	dir, name := file.Split()
	if store, err := r.openBlobs(ctx, dir); err == nil {
		_ = store.Delete(ctx, name) // one that stays behind only takes space
	}
}

func importRows(rows iter.Seq2[[]byte, []byte]) iter.Seq2[waybill.Row, error] {
	return func(yield func(waybill.Row, error) bool) {
		for key, value := range rows {
			if !yield(waybill.Row{Key: key, Value: value}, nil) {
				return
			}
		}
	}
}
