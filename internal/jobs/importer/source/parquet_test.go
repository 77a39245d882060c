package source

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"io"
	"os"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/parquet-go/parquet-go"
	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill/api"
)

func readSeeking(room *Room, file []byte, at io.ReaderAt, spec *api.ImportFormat) ([]row, error) {
	return readInput(room, Input{Name: "file.parquet"}, file, at, spec)
}

func readInput(room *Room, in Input, file []byte, at io.ReaderAt, spec *api.ImportFormat) ([]row, error) {
	format, err := NewFormat(spec)
	if err != nil {
		return nil, err
	}
	var mu sync.Mutex
	var rows []row
	in.Seek = func(read func(io.ReaderAt, int64) error) error { return read(at, int64(len(file))) }
	in.Emit = func(batch *api.ImportRows) error {
		mu.Lock()
		defer mu.Unlock()
		return Unpack(batch, func(key, value []byte, deleted bool, line uint64) error {
			if deleted {
				value = []byte(gone)
			}
			rows = append(rows, row{string(key), string(value), line})
			return nil
		})
	}
	err = format.ReadIn(context.Background(), room, in, bytes.NewReader(file))
	slices.SortFunc(rows, func(a, b row) int { return cmp.Compare(a.line, b.line) })
	return rows, err
}

func readColumns(file []byte, spec *api.ImportFormat) ([]row, error) {
	return readSeeking(NewRoom(maxFieldBytes, 0, 0), file, bytes.NewReader(file), spec)
}

func fixture(t *testing.T, name string) []byte {
	data, err := os.ReadFile("testdata/" + name)
	require.NoError(t, err)
	return data
}

func parquetOf[T any](t *testing.T, records []T, options ...parquet.WriterOption) []byte {
	var file bytes.Buffer
	require.NoError(t, parquet.Write(&file, records, options...))
	return file.Bytes()
}

var keyedByID = &api.ImportFormat{KeyTemplate: "{id}"}

func TestEveryTypeOfDuckDBImportsExactly(t *testing.T) {
	rows, err := readColumns(fixture(t, "duckdb.parquet"), keyedByID)
	require.NoError(t, err)
	require.Equal(t, []row{
		{"1", `{"id":1,"text":"a \"b\"\nü<","bytes":"/wA=","yes":true,"tiny":-128,"u32":4294967295,"u64":18446744073709551615,"single":0.1,"double":1e+300,` +
			`"small":-0.05,"medium":1234567890123.450,"large":-1234567890123456789012345678.0123456789,"day":"1969-12-31","clock":"23:59:59.000001000",` +
			`"local":"1969-12-31T23:59:59.999999000","zoned":"2027-01-05T00:30:00.000000000Z","fine":"2027-01-05T09:30:00.123456789",` +
			`"span":{"months":1,"days":2,"milliseconds":3000},"uuid":"c4ca4238-a0b9-2382-0dcc-509a6f75849b","mood":"late","json":{"a":[1,2.50]},` +
			`"lists":[[1,null],[],null],"route":{"to":"Oslo","legs":[{"km":1},null,{"km":null}]},"map":{"1":["x"],"2":null}}`, 1},
		{"2", `{"id":2,"text":null,"bytes":null,"yes":null,"tiny":null,"u32":null,"u64":null,"single":null,"double":null,"small":null,"medium":null,` +
			`"large":null,"day":null,"clock":null,"local":null,"zoned":null,"fine":null,"span":null,"uuid":null,"mood":null,"json":null,` +
			`"lists":null,"route":null,"map":null}`, 2},
		{"3", `{"id":3,"text":"","bytes":null,"yes":null,"tiny":null,"u32":null,"u64":null,"single":"NaN","double":"-Infinity","small":null,"medium":null,` +
			`"large":null,"day":"infinity","clock":"24:00:00.000000000","local":"-infinity","zoned":null,"fine":null,"span":null,"uuid":null,"mood":null,"json":null,` +
			`"lists":[],"route":{"to":null,"legs":[]},"map":{}}`, 3},
	}, rows)
}

func TestEveryTypeOfArrowImportsExactly(t *testing.T) {
	for _, name := range []string{"arrow.parquet", "arrow_v2.parquet", "arrow_spark.parquet"} {
		rows, err := readColumns(fixture(t, name), keyedByID)
		require.NoError(t, err, name)
		first, second := `,"tags":{"a":{"n":1},"b":null}}`, `,"tags":null}`
		if name == "arrow_v2.parquet" {
			first, second = "}", "}"
		}
		require.Equal(t, []row{
			{"1", `{"id":1,"nothing":null,"depot":"Oslo","half":-1.5,"price":-0.50,"vast":1` + strings.Repeat("0", 50) + `,"seen":"2027-01-05T09:30:00.005000000Z` +
				`","clock":"09:30:01.000000000","fixed":"/wA=","pair":[1,2]` + first, 1},
			{"2", `{"id":2,"nothing":null,"depot":null,"half":null,"price":128.00,"vast":null,"seen":null,"clock":null,"fixed":null,"pair":[3,null]` + second, 2},
		}, rows, name)
	}
}

// Bug 2540.
func TestArrowsListsOfStructsImportFromPagesOfVersion2(t *testing.T) {
	rows, err := readColumns(fixture(t, "arrow_v2_structs.parquet"), keyedByID)
	require.NoError(t, err)
	require.Equal(t, []row{{"1", `{"id":1,"tags":{"a":{"n":1},"b":null}}`, 1}, {"2", `{"id":2,"tags":null}`, 2}}, rows)

	rows, err = readColumns(fixture(t, "arrow_v2_pages.parquet"), keyedByID)
	require.NoError(t, err)
	require.Len(t, rows, 500)
	for i, got := range rows {
		legs := []string{`null`, `[]`, `[null,{"km":null}]`, fmt.Sprintf(`[{"km":%d}]`, i)}[i%4]
		if 100 <= i && i < 300 {
			legs = `null`
		}
		require.Equal(t, fmt.Sprintf(`{"id":%d,"legs":%s}`, i, legs), got.value)
	}
}

func TestParquetFollowsTheRulesOfOtherFiles(t *testing.T) {
	type plain struct {
		Key     string  `parquet:" KEY"`
		Value   *[]byte `parquet:"value"`
		Deleted bool    `parquet:"deleted"`
		Op      string  `parquet:"op"`
	}
	records := []plain{{Key: "a", Value: new([]byte("\xff"))}, {Key: "b", Deleted: true}, {Key: "c/d", Value: new([]byte{}), Op: "CANCEL"}}
	file := parquetOf(t, records, parquet.MaxRowsPerRowGroup(1))
	rows, err := readColumns(file, nil)
	require.NoError(t, err)
	require.Equal(t, []row{{"a", "\xff", 1}, {"b", gone, 2}, {"c/d", "", 3}}, rows)
	rows, err = readColumns(file, &api.ImportFormat{DeleteIf: "op=CANCEL"})
	require.NoError(t, err)
	require.Equal(t, row{"c/d", gone, 3}, rows[2])

	type nested struct {
		Key   int64   `parquet:"key"`
		Value []int32 `parquet:"value"`
	}
	rows, err = readColumns(parquetOf(t, []nested{{7, []int32{1, 2}}, {8, nil}}), nil)
	require.NoError(t, err)
	require.Equal(t, []row{{"7", "[1,2]", 1}, {"8", "[]", 2}}, rows)

	duck := fixture(t, "duckdb.parquet")
	for message, bad := range map[string]struct {
		file []byte
		spec *api.ImportFormat
	}{
		"file.parquet row 4: the value is null":                       {parquetOf(t, append(records, plain{Key: "e"})), nil},
		`row 1: the column " KEY" is of strings, and has one that is`: {parquetOf(t, []plain{{Key: "\xff"}}), nil},
		`row 3: the field "key" holds the key's separator`:            {file, &api.ImportFormat{KeyTemplate: "x/{key}"}},
		`there is no field "id"`:                                      {parquetOf(t, []plain{}), keyedByID},
		`there is no column "kind", which --delete-if needs`:          {file, &api.ImportFormat{DeleteIf: "kind=x"}},
		`row 2: the field "day" is null`:                              {duck, &api.ImportFormat{KeyTemplate: "{day}"}},
		`the column "route" must hold strings or numbers`:             {duck, &api.ImportFormat{KeyTemplate: "{route}"}},
		`there is no field "key"`:                                     {duck, nil},
		"is cut off":                                                  {duck[:len(duck)-1], keyedByID},
		"or no Parquet file":                                          {nil, nil},
		"with no other --format":                                      {duck, &api.ImportFormat{Syntax: "jsonl"}},
	} {
		_, err := readColumns(bad.file, bad.spec)
		require.ErrorContains(t, err, message)
		require.True(t, api.HasCode(err, api.Code_INVALID), err)
	}
	_, err = read(bytes.NewReader(duck), keyedByID)
	require.ErrorContains(t, err, "cannot come through a pipe")
	_, err = read(strings.NewReader(gzipped(string(duck))), keyedByID)
	require.ErrorContains(t, err, "give it uncompressed")
}

func TestADamagedParquetFileIsRefusedOrHasAllItsRows(t *testing.T) {
	sound := fixture(t, "arrow_v2.parquet")
	for i := 0; i < len(sound); i += 7 {
		file := bytes.Clone(sound)
		file[i] ^= 1 << (i % 8)
		if rows, err := readColumns(file, keyedByID); err != nil {
			require.True(t, api.HasCode(err, api.Code_INVALID), "byte %d: %v", i, err)
		} else {
			require.Len(t, rows, 2, "byte %d", i)
		}
	}
}

// failingBelow is storage that fails for the start of a file, where its pages are.
type failingBelow struct {
	io.ReaderAt
	offset int64
}

func (f failingBelow) ReadAt(p []byte, offset int64) (int, error) {
	if offset > 0 && offset < f.offset {
		return 0, api.Errorf(api.Code_UNAVAILABLE, "the server is down")
	}
	return f.ReaderAt.ReadAt(p, offset)
}

func TestAFailureToReadParquetIsNotBlamedOnTheFile(t *testing.T) {
	file := fixture(t, "duckdb.parquet")
	for _, below := range []int{100, len(file)} {
		_, err := readSeeking(NewRoom(maxFieldBytes, 0, 0), file, failingBelow{bytes.NewReader(file), int64(below)}, keyedByID)
		require.True(t, api.HasCode(err, api.Code_UNAVAILABLE), err)
	}
}

func TestALargeRowGroupIsReadUnlessItsPagesAreLarge(t *testing.T) {
	type plain struct {
		Key   string `parquet:"key"`
		Value string `parquet:"value"`
	}
	var records []plain
	for i := range 5000 {
		records = append(records, plain{fmt.Sprint(i), strings.Repeat("x", 1000)})
	}
	room := NewRoom(1<<20, 0, 1<<20)
	file := parquetOf(t, records, parquet.PageBufferSize(100<<10))
	rows, err := readSeeking(room, file, bytes.NewReader(file), nil)
	require.NoError(t, err)
	require.Len(t, rows, len(records))

	file = parquetOf(t, records, parquet.PageBufferSize(10<<20))
	_, err = readSeeking(room, file, bytes.NewReader(file), nil)
	require.ErrorContains(t, err, "smaller row groups")
}
