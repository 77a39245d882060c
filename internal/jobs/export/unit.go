package export

import (
	"bytes"
	"context"
	"fmt"
	"iter"

	"github.com/tallowmere/waybill/api/chainpb"
	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/fingerprint"
	"github.com/tallowmere/waybill/internal/base/keys"
	"github.com/tallowmere/waybill/internal/base/rows"
	"github.com/tallowmere/waybill/internal/base/span"
	"github.com/tallowmere/waybill/internal/jobs/export/columns"
)

const (
	// FileBytes of rows end a file.
	FileBytes = 64 << 20
	// WriterBytes is what WriteUnit may hold: a file whose rows do not compress, twice while its buffer grows, and a row group.
	WriterBytes = 2*FileBytes + 24<<20
	// paceBytes is how much is read between two calls of a unit's pace.
	paceBytes = 256 << 10
)

// Reader yields what an export has of a span, each key's versions oldest first. A version is valid until the next.
// Every call for the same job and span must yield the same.
type Reader func(ctx context.Context, job *wire.ParquetJob, s span.Span) iter.Seq2[rows.Entry, error]

func filePrefix(id string) string { return "part-" + id + "-" }

func fileName(id string, unit, file uint32) string {
	return fmt.Sprintf("%s%06d-%04d.parquet", filePrefix(id), unit, file)
}

// WriteUnit stores a unit's rows, in no file if it has none. Unless pace is nil, it is told of the bytes that are read, and may wait.
func WriteUnit(ctx context.Context, to Store, read Reader, job *wire.ParquetJob, unit *wire.ParquetUnit, pace func(bytes int)) (*wire.ParquetWritten, error) {
	layout, err := columns.New(job.Spec.Fields, job.Spec.Text)
	if err != nil {
		return nil, err
	}
	w := &unitWriter{to: to, id: job.Id, layout: layout, written: &wire.ParquetWritten{Unit: unit.Number}}
	var sum fingerprint.Sum
	unpaced := 0
	for _, s := range unit.Spans {
		for v, err := range read(ctx, job, s.Span()) {
			if err != nil {
				return nil, err
			}
			if v.Key = keys.Bare(v.Key); !v.Deleted {
				sum.Add(v.Key, v.Value)
			}
			if err := w.add(ctx, &v, job.FileBytes); err != nil {
				return nil, err
			}
			if unpaced += len(v.Key) + len(v.Value); unpaced >= paceBytes && pace != nil {
				pace(unpaced)
				unpaced = 0
			}
		}
	}
	w.written.Fingerprint = chainpb.NewFingerprint(sum)
	return w.written, w.endFile(ctx)
}

type unitWriter struct {
	to      Store
	id      string
	layout  *columns.Layout
	written *wire.ParquetWritten
	// file is nil between two files.
	file   *columns.File
	buffer bytes.Buffer
}

func (w *unitWriter) add(ctx context.Context, v *rows.Entry, fileBytes uint64) error {
	if w.file == nil {
		w.file = w.layout.NewFile(&w.buffer)
	}
	w.written.Rows++
	if err := w.file.Add(v); err != nil || w.file.Size() < fileBytes {
		return err
	}
	return w.endFile(ctx)
}

func (w *unitWriter) endFile(ctx context.Context) error {
	if w.file == nil {
		return nil
	}
	if err := w.file.Close(); err != nil {
		return err
	}
	name := fileName(w.id, w.written.Unit, w.written.Files)
	w.file, w.written.Files, w.written.Bytes = nil, w.written.Files+1, w.written.Bytes+uint64(w.buffer.Len())
	defer w.buffer.Reset()
	return w.to.Put(ctx, name, w.buffer.Bytes())
}

// writeEmpty gives an export with no rows a file, from which a reader learns the columns.
func writeEmpty(ctx context.Context, to Store, job *wire.ParquetJob) error {
	layout, err := columns.New(job.Spec.Fields, job.Spec.Text)
	if err != nil {
		return err
	}
	w := &unitWriter{to: to, id: job.Id, written: &wire.ParquetWritten{}}
	w.file = layout.NewFile(&w.buffer)
	return w.endFile(ctx)
}
