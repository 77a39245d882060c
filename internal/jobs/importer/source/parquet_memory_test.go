package source

import (
	"bytes"
	"context"
	"encoding/base64"
	"encoding/binary"
	"fmt"
	"io"
	"runtime"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/parquet-go/parquet-go"
	"github.com/parquet-go/parquet-go/deprecated"
	"github.com/parquet-go/parquet-go/format"
	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill/api"
)

func liveBytes() int64 {
	var stats runtime.MemStats
	runtime.GC()
	runtime.GC() // The second empties the pools.
	runtime.ReadMemStats(&stats)
	return int64(stats.HeapAlloc)
}

// heldAtFirstRows returns how much more memory is live once a reader has made its first batch of rows.
func heldAtFirstRows(t *testing.T, room *Room, file []byte) (held int64) {
	format, err := NewFormat(keyedByID)
	require.NoError(t, err)
	enough := api.Errorf(api.Code_REFUSED, "enough")
	before := liveBytes()
	err = format.ReadIn(context.Background(), room, Input{
		Seek: func(read func(io.ReaderAt, int64) error) error { return read(bytes.NewReader(file), int64(len(file))) },
		Emit: func(*api.ImportRows) error {
			held = liveBytes() - before
			return enough
		},
	}, bytes.NewReader(file))
	require.ErrorIs(t, err, enough)
	return held
}

// Bug 4040.
func TestAReaderOfParquetHoldsNoMoreThanItsRoom(t *testing.T) {
	const roomBytes, beside = 8 << 20, 24 << 20
	fewValues, largePages := made{rows: 1_000_000}, made{rows: 100_000}
	for i := range 100 {
		e := element(fmt.Sprint("f", i), format.Int64)
		fewValues.columns = append(fewValues.columns, madeColumn{element: e, word: make([]byte, 8)})
		largePages.columns = append(largePages.columns, madeColumn{element: e, data: make([]byte, 8*largePages.rows)})
	}
	type prefixed struct {
		ID   int    `parquet:"id"`
		Text string `parquet:"text,delta"`
	}
	records, text := make([]prefixed, 1000), strings.Repeat("x", 64<<10)
	for i := range records {
		records[i] = prefixed{i, text}
	}
	manyGroups := made{rows: 1, change: func(f *format.FileMetaData) {
		empty := format.RowGroup{Columns: f.RowGroups[0].Columns}
		for range 100_000 {
			f.RowGroups = append(f.RowGroups, empty)
		}
	}}
	for name, file := range map[string][]byte{
		"few values": fewValues.bytes(t), "large pages": largePages.bytes(t), "many groups": manyGroups.bytes(t),
		"shared prefixes": parquetOf(t, records, parquet.PageBufferSize(1<<30)),
	} {
		require.Less(t, heldAtFirstRows(t, NewRoom(roomBytes, 0, 0), file), int64(roomBytes+beside), name)
	}
}

func TestColumnsThatTakeTurnsGiveTheSameRows(t *testing.T) {
	type load struct {
		ID    int      `parquet:"id,delta"`
		Depot string   `parquet:"depot,dict"`
		Note  *string  `parquet:"note,delta"`
		Kilos float64  `parquet:"kilos,split"`
		Legs  []int32  `parquet:"legs,list"`
		Ports []string `parquet:"ports,plain"`
	}
	records := make([]load, 3000)
	for i := range records {
		records[i] = load{i, fmt.Sprint("depot ", i%700), nil, float64(i) / 7, []int32{int32(i), -1, 2}[:i%4], []string{"Hull", "Oslo"}[:i%3]}
		if i%5 == 0 {
			records[i].Note = new(strings.Repeat(fmt.Sprint(i), i%1000))
		}
	}
	file := parquetOf(t, records, parquet.PageBufferSize(8<<10), parquet.Compression(&parquet.Zstd))
	want, err := readColumns(file, keyedByID)
	require.NoError(t, err)
	require.Len(t, want, len(records))
	got, err := readSeeking(NewRoom(16<<10, 0, 0), file, bytes.NewReader(file), keyedByID)
	require.NoError(t, err)
	require.Equal(t, want, got)
}

func TestAPageThatWouldTakeAQuarterOfTheHeapIsRefused(t *testing.T) {
	file := made{rows: 1, columns: []madeColumn{{element: element("v", format.Int64), data: make([]byte, 65<<20)}}, change: func(f *format.FileMetaData) {
		f.RowGroups[0].Columns[1].MetaData.Codec = format.Snappy
	}}.bytes(t)
	const heap = 512 << 20
	_, err := readSeeking(NewRoom(heap/8, 0, 0), file, bytes.NewReader(file), keyedByID)
	require.ErrorContains(t, err, "needs 130 MiB to decompress one column's pages at once, and the limit is 128")
}

func TestParquetThatWouldExhaustAReaderIsRefused(t *testing.T) {
	longWords := made{rows: 1}
	for i := range 20 {
		word := append(binary.LittleEndian.AppendUint32(nil, api.MaxValueBytes), make([]byte, api.MaxValueBytes)...)
		longWords.columns = append(longWords.columns, madeColumn{element: element(fmt.Sprint("f", i), format.ByteArray), word: word})
	}
	// Each byte opens a struct within the last.
	const depth = 20 << 20
	endless := append(binary.LittleEndian.AppendUint32([]byte(parquetStart+"\x9c"+strings.Repeat("\x1c", depth)), depth+1), parquetStart...)
	for message, file := range map[string][]byte{
		"over the limit of 1048576 bytes": longWords.bytes(t),
		"damaged":                         endless,
		"a schema and notes that take":    made{rows: 1, notes: map[string]string{pandasNote: strings.Repeat(" ", 33<<20)}}.bytes(t),
	} {
		_, err := readColumns(file, keyedByID)
		require.ErrorContains(t, err, message)
	}
}

// staggered has columns that each have one long text, in another row than the others. The rest of a column is short.
func staggered(t *testing.T, columns, longBytes int, short parquet.Value, text parquet.Node) []byte {
	fields := parquet.Group{"id": parquet.Leaf(parquet.Int64Type)}
	for i := range columns {
		fields[fmt.Sprintf("f%03d", i)] = parquet.Optional(text)
	}
	var file bytes.Buffer
	w := parquet.NewWriter(&file, parquet.NewSchema("root", fields), parquet.Compression(&parquet.Zstd), parquet.DataPageStatistics(false),
		parquet.PageBufferSize(2*longBytes))
	long := parquet.ByteArrayValue(bytes.Repeat([]byte("x"), longBytes))
	for id := range columns {
		var values parquet.Row
		for i := range columns {
			switch {
			case i == id:
				values = append(values, long.Level(0, 1, i))
			case short.IsNull():
				values = append(values, short.Level(0, 0, i))
			default:
				values = append(values, short.Level(0, 1, i))
			}
		}
		_, err := w.WriteRows([]parquet.Row{append(values, parquet.Int64Value(int64(id)).Level(0, 0, columns))})
		require.NoError(t, err)
	}
	require.NoError(t, w.Close())
	return file.Bytes()
}

// Bug 4290.
func TestLongValuesOfDifferentRowsDoNotCountTogether(t *testing.T) {
	const columns = 24
	for _, short := range []parquet.Value{parquet.NullValue(), parquet.ByteArrayValue([]byte("y"))} {
		for _, text := range []parquet.Node{parquet.String(), parquet.Encoded(parquet.String(), &parquet.RLEDictionary)} {
			file := staggered(t, columns, 800_000, short, text)
			want, err := readColumns(file, keyedByID)
			require.NoError(t, err)
			require.Len(t, want, columns)
			inTurns, err := readSeeking(NewRoom(2<<20, 0, 0), file, bytes.NewReader(file), keyedByID)
			require.NoError(t, err)
			require.True(t, slices.Equal(want, inTurns))
		}
	}
}

// Bug 4298.
func TestAColumnKeepsNoLongValueOfAnEarlierRow(t *testing.T) {
	const columns, roomBytes, beside = 80, 4 << 20, 24 << 20
	file := staggered(t, columns, 800_000, parquet.NullValue(), parquet.Encoded(parquet.String(), &parquet.DeltaByteArray))
	format, err := NewFormat(keyedByID)
	require.NoError(t, err)
	before := liveBytes()
	var held int64
	require.NoError(t, format.ReadIn(context.Background(), NewRoom(roomBytes, 0, 0), Input{
		Seek: func(read func(io.ReaderAt, int64) error) error { return read(bytes.NewReader(file), int64(len(file))) },
		Emit: func(*api.ImportRows) error {
			held = max(held, liveBytes()-before)
			return nil
		},
	}, bytes.NewReader(file)))
	require.Less(t, held, int64(roomBytes+beside))
}

// Bug 4296.
func TestTheOverlappingTextsOfAnArrowNoteAreNotCopied(t *testing.T) {
	const entries = 50_000
	var note []byte
	words := func(values ...int) {
		for _, v := range values {
			note = binary.LittleEndian.AppendUint32(note, uint32(v))
		}
	}
	// The lists of slots of a message, a schema, a field and an entry start at 4, 16, 24 and 44. Each word has two numbers.
	words(52, 10, 0, 4, 8, 4<<16, 18, 8, 0, 0, 4, 8, 4|8<<16)
	words(52-4, 4, 60-16, 4, 1, 4)
	// The field has its entries, and the name id.
	words(76-24, 16, 4, 2, 'i'|'d'<<8, entries)
	tables := len(note) + 4*entries
	for i := range entries {
		words(tables + 12*i - len(note))
	}
	text := tables + 12*entries
	for range entries {
		words(len(note)-44, text-len(note)-4, text-len(note)-8)
	}
	note = append(note, bytes.Repeat([]byte{1}, 5000)...)
	file := made{rows: 1, notes: map[string]string{arrowNote: base64.StdEncoding.EncodeToString(note)}}.bytes(t)

	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	rows, err := readColumns(file, keyedByID)
	runtime.ReadMemStats(&after)
	require.NoError(t, err)
	require.Len(t, rows, 1)
	require.Less(t, after.TotalAlloc-before.TotalAlloc, uint64(100<<20))
}

type countedFile struct {
	io.ReaderAt
	bytes atomic.Int64
}

func (c *countedFile) ReadAt(p []byte, offset int64) (int, error) {
	c.bytes.Add(int64(len(p)))
	return c.ReaderAt.ReadAt(p, offset)
}

// Bug 4291.
func TestNarrowColumnsLeaveTheRoomToWideOnes(t *testing.T) {
	const textBytes = 4000
	table := made{rows: 1000}
	texts := bytes.Repeat(append(binary.LittleEndian.AppendUint32(nil, textBytes), strings.Repeat("x", textBytes)...), table.rows)
	for i := range 4 {
		table.columns = append(table.columns, madeColumn{element: element(fmt.Sprint("t", i), format.ByteArray, deprecated.UTF8), data: texts})
	}
	for i := range 400 {
		table.columns = append(table.columns, madeColumn{element: element(fmt.Sprint("f", i), format.Boolean), data: make([]byte, table.rows/8)})
	}
	file := table.bytes(t)
	counted := &countedFile{ReaderAt: bytes.NewReader(file)}
	rows, err := readSeeking(NewRoom(4<<20, 0, 0), file, counted, keyedByID)
	require.NoError(t, err)
	require.Len(t, rows, table.rows)
	require.Less(t, counted.bytes.Load(), int64(8*len(file)))
}
