package source

import (
	"bytes"
	"context"
	"encoding/binary"
	"fmt"
	"io"
	"runtime"
	"strings"
	"testing"

	"github.com/parquet-go/parquet-go"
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
