package columns

import (
	"io"
	"unicode/utf8"

	"github.com/parquet-go/parquet-go"
	"github.com/parquet-go/parquet-go/compress/zstd"
	"github.com/tidwall/gjson"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/internal/base/jsonfield"
	"github.com/tallowmere/waybill/internal/base/rows"
)

const (
	// Values go to their columns in batches of so many rows or bytes.
	batchRows, batchBytes = 256, 128 << 10
	// groupBytes of rows end a row group, which is kept in memory until then.
	groupBytes = 16 << 20
	// cellBytes is what a column may add to a row beyond its text.
	cellBytes = 8
)

var codec = &zstd.Codec{Level: zstd.SpeedFastest}

// File writes one Parquet file. Its bytes depend only on its rows.
type File struct {
	*Layout
	writer *parquet.GenericWriter[any]
	// batch has values for each column, and held the bytes of keys, values and authors that they point to.
	batch [][]parquet.Value
	held  []byte
	// searches is room for a row's, one for each field.
	searches []jsonfield.Search
	// size is that of all rows. The last batch and the last row group ended at batched and grouped.
	size, batched, grouped uint64
}

// NewFile starts a file. Its pages are plain and of version 1, which every reader takes.
func (l *Layout) NewFile(to io.Writer) *File {
	options := []parquet.WriterOption{
		l.schema, parquet.Compression(codec), parquet.DefaultEncoding(&parquet.Plain), parquet.DataPageVersion(1),
		parquet.WriteBufferSize(0), parquet.SkipPageBounds("value"), parquet.SkipPageStatistics("value"),
	}
	for _, f := range l.fields {
		// Bounds leave NaN out, and DuckDB would skip such rows by them. Whether one will come is not known yet.
		if f.node.Type().Kind() == parquet.Double {
			options = append(options, parquet.SkipPageBounds(f.name), parquet.SkipPageStatistics(f.name))
		}
		// A page's header has its bounds whole and uncompressed, and a long text is a page by itself. The column index has short ones.
		if f.node.Type().Kind() == parquet.ByteArray {
			options = append(options, parquet.SkipPageStatistics(f.name))
		}
	}
	writer := parquet.NewGenericWriter[any](to, options...)
	return &File{Layout: l, writer: writer, batch: make([][]parquet.Value, len(fixedNames)+len(l.fields))}
}

// Size returns how many bytes the rows so far take before compression.
func (f *File) Size() uint64 { return f.size }

// Add copies a version, whose key is as users see it. After an error the file is of no use.
func (f *File) Add(v *rows.Entry) error {
	if f.text && (!utf8.Valid(v.Key) || !utf8.Valid(v.Value)) {
		return api.Errorf(api.Code_INVALID, "key %q or its value is not UTF-8, and so fits no string column; export without --text", v.Key)
	}
	value, author := parquet.NullValue(), parquet.NullValue()
	if !v.Deleted {
		value = f.hold(v.Value)
	}
	if len(v.Author) > 0 {
		author = f.hold(v.Author)
	}
	f.required(0, f.hold(v.Key))
	f.optional(1, value)
	f.required(2, parquet.Int64Value(int64(v.Timestamp)))
	f.required(3, parquet.BooleanValue(v.Deleted))
	f.optional(4, author)
	if err := f.addFields(v, value.ByteArray()); err != nil {
		return err
	}
	f.size += uint64(len(v.Key) + len(v.Value) + len(v.Author) + cellBytes*len(f.batch))
	if len(f.batch[0]) < batchRows && f.size-f.batched < batchBytes {
		return nil
	}
	if err := f.endBatch(); err != nil || f.size-f.grouped < groupBytes {
		return err
	}
	f.grouped = f.size
	return f.writer.Flush()
}

// addFields takes the held copy of the version's value, into which cells may point. It quotes no value in its errors, which are
// stored with the job and logged.
func (f *File) addFields(v *rows.Entry, held []byte) error {
	if len(f.fields) == 0 {
		return nil
	}
	f.searches = f.searches[:0]
	for i := range f.fields {
		f.searches = append(f.searches, jsonfield.Search{Path: f.fields[i].path})
	}
	if !v.Deleted && (!utf8.Valid(held) || !jsonfield.Find(held, f.searches)) {
		return api.Errorf(api.Code_INVALID, "the value of key %q is no JSON object, and so has no fields; export a span that has only such values", v.Key)
	}
	for i := range f.fields {
		field, cell := &f.fields[i], parquet.NullValue()
		if err := f.searches[i].Err; err != nil {
			return api.Errorf(api.Code_INVALID, "the field %q of key %q %v", field.name, v.Key, err)
		}
		if member := &f.searches[i].Found; member.Type != gjson.Null {
			var fits bool
			if cell, fits = field.convert(member); !fits {
				return api.Errorf(api.Code_INVALID, "the field %q of key %q is not %s", field.name, v.Key, field.wants)
			}
			f.size += uint64(len(member.Raw))
		}
		f.optional(len(fixedNames)+i, cell)
	}
	return nil
}

// hold copies bytes. If held must grow for that, earlier values keep its old array alive.
func (f *File) hold(data []byte) parquet.Value {
	f.held = append(f.held, data...)
	return parquet.ByteArrayValue(f.held[len(f.held)-len(data):])
}

func (f *File) required(column int, v parquet.Value) {
	f.batch[column] = append(f.batch[column], v.Level(0, 0, column))
}

func (f *File) optional(column int, v parquet.Value) {
	defined := 1
	if v.IsNull() {
		defined = 0
	}
	f.batch[column] = append(f.batch[column], v.Level(0, defined, column))
}

func (f *File) endBatch() error {
	if len(f.batch[0]) == 0 {
		return nil // The library would make an invalid pointer from an empty slice.
	}
	for i, column := range f.writer.ColumnWriters() {
		if _, err := column.WriteRowValues(f.batch[i]); err != nil {
			return err
		}
		f.batch[i] = f.batch[i][:0]
	}
	f.held, f.batched = f.held[:0], f.size
	return nil
}

// Close writes the rest of the file.
func (f *File) Close() error {
	if err := f.endBatch(); err != nil {
		return err
	}
	return f.writer.Close()
}
