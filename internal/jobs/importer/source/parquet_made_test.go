package source

import (
	"bytes"
	"encoding/binary"
	"math/big"
	"testing"

	"github.com/parquet-go/parquet-go/deprecated"
	"github.com/parquet-go/parquet-go/encoding/thrift"
	"github.com/parquet-go/parquet-go/format"
	"github.com/stretchr/testify/require"
)

// made describes a file of one row group, with pages that the library's writer would not make. It gets the column id, from 0 on.
type made struct {
	rows    int
	columns []madeColumn
	notes   map[string]string
	// change, unless nil, is given the footer.
	change func(*format.FileMetaData)
}

// madeColumn is a required one, with one page of data.
type madeColumn struct {
	element  format.SchemaElement
	encoding format.Encoding
	data     []byte
	// word, unless nil, is the only one of a dictionary.
	word []byte
	// onlyNulls makes it an optional one, whose page is as Spark's writer of version 2 leaves it with Snappy.
	onlyNulls bool
}

func valid[T any](v T) thrift.Null[T] { return thrift.Null[T]{V: v, Valid: true} }

func element(name string, stored format.Type, annotation ...deprecated.ConvertedType) format.SchemaElement {
	e := format.SchemaElement{Name: name, Type: valid(stored), RepetitionType: valid(format.Required)}
	for _, a := range annotation {
		e.ConvertedType = valid(a)
	}
	return e
}

func plainColumn[T any](e format.SchemaElement, values ...T) madeColumn {
	data, _ := binary.Append(nil, binary.LittleEndian, values) // They are of a fixed size.
	return madeColumn{element: e, data: data}
}

// deltaColumn is as DuckDB writes it, with differences that do not wrap at 32 bits. It takes up to 257 values.
func deltaColumn(e format.SchemaElement, values ...int64) madeColumn {
	var least int64
	for i := range values[1:] {
		least = min(least, values[i+1]-values[i])
	}
	width := 0
	for i := range values[1:] {
		width = max(width, new(big.Int).SetUint64(uint64(values[i+1]-values[i]-least)).BitLen())
	}
	packed := make([]byte, 32*width)
	for bit := range width * len(values[1:]) {
		step := uint64(values[bit/width+1] - values[bit/width] - least)
		packed[bit/8] |= byte(step>>(bit%width)&1) << (bit % 8)
	}
	data := binary.AppendVarint(binary.AppendVarint(uvarints(2048, 8, len(values)), values[0]), least)
	return madeColumn{element: e, encoding: format.DeltaBinaryPacked, data: append(append(data, byte(width), 0, 0, 0, 0, 0, 0, 0), packed...)}
}

func uvarints(numbers ...int) (data []byte) {
	for _, n := range numbers {
		data = binary.AppendUvarint(data, uint64(n))
	}
	return data
}

func (m made) bytes(t *testing.T) []byte {
	file := bytes.NewBufferString(parquetStart)
	write := func(part any, data []byte) {
		packed, err := thrift.Marshal(new(thrift.CompactProtocol), part)
		require.NoError(t, err)
		file.Write(append(packed, data...))
	}
	page := func(header format.PageHeader, data []byte) {
		header.UncompressedPageSize, header.CompressedPageSize = int32(len(data)), int32(len(data))
		write(&header, data)
	}
	// Each id is one more than the last, so the only block has that least difference and a width of zero.
	ids := madeColumn{element: element("id", format.Int64), encoding: format.DeltaBinaryPacked, data: uvarints(1<<30, 1, m.rows, 0, 2, 0)}
	footer := format.FileMetaData{NumRows: int64(m.rows), Schema: []format.SchemaElement{{Name: "root", NumChildren: valid(int32(1 + len(m.columns)))}}}
	group := format.RowGroup{NumRows: int64(m.rows)}
	for _, c := range append([]madeColumn{ids}, m.columns...) {
		chunk := format.ColumnMetaData{Type: c.element.Type.V, NumValues: int64(m.rows), DataPageOffset: int64(file.Len())}
		if c.word != nil {
			page(format.PageHeader{Type: format.DictionaryPage, DictionaryPageHeader: valid(format.DictionaryPageHeader{NumValues: 1})}, c.word)
			c.encoding, c.data = format.RLEDictionary, uvarints(0, 2*m.rows)
		}
		if c.onlyNulls {
			levels := uvarints(2*m.rows, 0)
			c.element.RepetitionType, chunk.Codec = valid(format.Optional), format.Snappy
			page(format.PageHeader{Type: format.DataPageV2, DataPageHeaderV2: valid(format.DataPageHeaderV2{
				NumValues: int32(m.rows), NumNulls: int32(m.rows), NumRows: int32(m.rows), DefinitionLevelsByteLength: int32(len(levels)),
			})}, levels)
		} else {
			page(format.PageHeader{DataPageHeader: valid(format.DataPageHeader{NumValues: int32(m.rows), Encoding: c.encoding})}, c.data)
		}
		chunk.TotalCompressedSize = int64(file.Len()) - chunk.DataPageOffset
		chunk.TotalUncompressedSize, chunk.PathInSchema = chunk.TotalCompressedSize, []string{c.element.Name}
		footer.Schema, group.Columns = append(footer.Schema, c.element), append(group.Columns, format.ColumnChunk{MetaData: chunk})
	}
	footer.RowGroups = []format.RowGroup{group}
	for key, value := range m.notes {
		footer.KeyValueMetadata = append(footer.KeyValueMetadata, format.KeyValue{Key: key, Value: value})
	}
	if m.change != nil {
		m.change(&footer)
	}
	start := file.Len()
	write(&footer, nil)
	return append(binary.LittleEndian.AppendUint32(file.Bytes(), uint32(file.Len()-start)), parquetStart...)
}
