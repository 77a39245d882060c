package source

import (
	"fmt"
	"math"
	"slices"
	"strings"
	"testing"

	"github.com/parquet-go/parquet-go/deprecated"
	"github.com/parquet-go/parquet-go/format"
	"github.com/stretchr/testify/require"
	"github.com/tidwall/gjson"

	"github.com/tallowmere/waybill/api"
)

// The files here are made by hand. test/parquet has the real writers make the same kinds.

// imported returns the JSON of each row's field v.
func imported(t *testing.T, file made) (values []string) {
	t.Helper()
	rows, err := readColumns(file.bytes(t), keyedByID)
	require.NoError(t, err)
	for _, r := range rows {
		values = append(values, gjson.Get(r.value, "v").Raw)
	}
	return values
}

func oneColumn(rows int, c madeColumn, notes map[string]string) made {
	return made{rows: rows, columns: []madeColumn{c}, notes: notes}
}

// Bugs 4005 and 4081.
func TestDifferencesOfAnyWidthGiveTheFilesIntegers(t *testing.T) {
	for _, c := range []struct {
		element format.SchemaElement
		values  []int64
	}{
		{element("v", format.Int32), []int64{107500000, -1579000000, 1747000000, math.MinInt32, math.MaxInt32, 0}},
		{element("v", format.Int32, deprecated.Uint32), []int64{3000000000, 0, math.MaxUint32, 1}},
		{element("v", format.Int64), []int64{math.MaxInt64, 0, math.MinInt64, math.MaxInt64, -1}},
		{element("v", format.Int32), []int64{7}},
	} {
		got := imported(t, oneColumn(len(c.values), deltaColumn(c.element, c.values...), nil))
		require.Equal(t, fmt.Sprint(c.values), fmt.Sprint(got))
	}
}

// Bug 4081.
func TestTheHabitsOfWritersAreNoDamage(t *testing.T) {
	require.Equal(t, []string{"null", "null"}, imported(t, oneColumn(2, madeColumn{element: element("v", format.Float), onlyNulls: true}, nil)))
	for name, change := range map[string]func(*format.FileMetaData){
		"no count of rows":  func(f *format.FileMetaData) { f.NumRows = 0 },
		"no size of pages":  func(f *format.FileMetaData) { f.RowGroups[0].Columns[1].MetaData.TotalUncompressedSize = 0 },
		"headers uncounted": func(f *format.FileMetaData) { f.RowGroups[0].Columns[1].MetaData.TotalCompressedSize = 16 },
	} {
		file := oneColumn(2, plainColumn[int64](element("v", format.Int64), 10, 20), nil)
		file.change = change
		require.Equal(t, []string{"10", "20"}, imported(t, file), name)
	}
}

// Bug 4026.
func TestTimesOfAllUnitsSortAsText(t *testing.T) {
	const noon = 1798804800000
	millis := imported(t, oneColumn(3, plainColumn[int64](element("v", format.Int64, deprecated.TimestampMillis), noon, noon+250, noon+500), nil))
	micros := imported(t, oneColumn(2, plainColumn[int64](element("v", format.Int64, deprecated.TimestampMicros), noon*1000, noon*1000+250001), nil))
	require.Equal(t, `"2027-01-01T12:00:00.000000000Z"`, millis[0])
	require.Equal(t, millis[0], micros[0])
	require.True(t, slices.IsSorted([]string{millis[0], millis[1], micros[1], millis[2]}))
}

// Bug 4006.
func TestValuesThatTheFooterExplainsAreAsTheirWriterReadsThem(t *testing.T) {
	const hour = 3600_000_000
	// Arrow's schema of (id: int64, v: duration[us]).
	const arrow = "/////6gAAAAQAAAAAAAKAAwABgAFAAgACgAAAAABBAAMAAAACAAIAAAABAAIAAAABAAAAAIAAABEAAAABAAAANT///8AAAESEAAAABgAAAAEAAAAAAAAAAEA" +
		"AAB2AAYACAAGAAYAAAAAAAIAEAAUAAgABgAHAAwAAAAQABAAAAAAAAECEAAAABwAAAAEAAAAAAAAAAIAAABpZAAACAAMAAgABwAIAAAAAAAAAUAAAAA="
	longTimes := plainColumn[int64](element("v", format.Int64, deprecated.TimeMicros), 26*hour, -hour-1)
	counts := plainColumn[int64](element("v", format.Int64), 90_000_000, -1)
	oldDays := plainColumn[int32](element("v", format.Int32, deprecated.Date), -719164, -141428)
	index := func(name string, stop int) map[string]string {
		return map[string]string{pandasNote: fmt.Sprintf(`{"index_columns":[{"kind":"range","name":%q,"start":5001,"stop":%d,"step":-3}]}`, name, stop)}
	}
	timedeltas := oneColumn(2, longTimes, map[string]string{pandasNote: `{"columns":[{"name":"v","numpy_type":"timedelta64[ns]"}]}`})
	timedeltas.change = func(f *format.FileMetaData) { f.CreatedBy = "fastparquet-python" }
	for name, c := range map[string]struct {
		file made
		want string
	}{
		"long times":       {oneColumn(2, longTimes, nil), `"26:00:00.000000000" "-01:00:00.000001000"`},
		"timedeltas":       {timedeltas, `93600 -3600.000001`},
		"Arrow's duration": {oneColumn(2, counts, map[string]string{arrowNote: arrow}), `90 -0.000001`},
		"a stale note":     {oneColumn(2, oldDays, map[string]string{arrowNote: arrow}), `"0000-12-30" "1582-10-14"`},
		"Spark's interval": {oneColumn(2, counts, map[string]string{sparkSchemaNote: `{"fields":[{"name":"v","type":"interval day"}]}`}), `90 -0.000001`},
		"Spark 2":          {oneColumn(2, oldDays, map[string]string{sparkVersionNote: "2.4.8"}), `"0001-01-01" "1582-10-04"`},
		"Spark 3, legacy":  {oneColumn(2, oldDays, map[string]string{sparkVersionNote: "3.5.1", sparkCalendarNote: ""}), `"0001-01-01" "1582-10-04"`},
		"Spark 3":          {oneColumn(2, oldDays, map[string]string{sparkVersionNote: "3.5.1"}), `"0000-12-30" "1582-10-14"`},
		"an index":         {made{rows: 2, notes: index("v", 4995)}, `5001 4998`},
		"another's index":  {made{rows: 2, notes: index("v", 5000)}, ` `},
		"a column's name":  {oneColumn(2, counts, index("v", 4995)), `90000000 -1`},
	} {
		require.Equal(t, c.want, strings.Join(imported(t, c.file), " "), name)
	}

	timedeltas.notes[pandasNote] = strings.Replace(timedeltas.notes[pandasNote], "[ns]", "[s]", 1)
	_, err := readColumns(timedeltas.bytes(t), keyedByID)
	require.ErrorContains(t, err, "cast it to timedelta64[us]")

	notes := map[string]string{sparkVersionNote: "3.5.1", sparkCalendarNote: "", sparkZoneNote: "UTC"}
	oldTime := oneColumn(1, plainColumn[int64](element("v", format.Int64, deprecated.TimestampMicros), -719164*24*hour+1), notes)
	require.Equal(t, []string{`"0001-01-01T00:00:00.000001000Z"`}, imported(t, oldTime))
	notes[sparkZoneNote] = "Asia/Tokyo"
	_, err = readColumns(oldTime.bytes(t), keyedByID)
	require.ErrorContains(t, err, "set to CORRECTED")
}

// Bug 4006.
func TestFoldersThatNameAColumnAddIt(t *testing.T) {
	file := made{rows: 1}.bytes(t)
	for name, want := range map[string]string{
		"loads/depot=Hull/year=2027/a=b.parquet":             `{"id":0,"depot":"Hull","year":2027}`,
		"s3://b/depot=a%252Fb/f.parquet?endpoint=http://h/x": `{"id":0,"depot":"a/b"}`,
		"depot=100%/zip=12345/n=007/f.parquet":               `{"id":0,"depot":"100%","zip":"12345","n":"007"}`,
		"depot=" + nullFolder + "/id=5/f.parquet":            `{"id":0,"depot":null}`,
		"ID=5/f.parquet":           `{"id":0,"ID":5}`,
		"a=1/a=2/b=3/../f.parquet": `{"id":0,"a":2}`,
	} {
		in := Input{Name: name, TextFolders: TextFolders([]*api.ImportSpec_Input{{Name: name}, {Name: "zip=AB1/year=" + nullFolder + "/g.parquet"}})}
		rows, err := readInput(NewRoom(maxFieldBytes, 0, 0), in, file, strings.NewReader(string(file)), keyedByID)
		require.NoError(t, err, name)
		require.Equal(t, []row{{"0", want, 1}}, rows, name)
	}
	rows, err := readInput(NewRoom(maxFieldBytes, 0, 0), Input{Name: "depot=Hull/op=CANCEL/f"}, file, strings.NewReader(string(file)),
		&api.ImportFormat{KeyTemplate: "{depot}/{id}", DeleteIf: "op=CANCEL"})
	require.NoError(t, err)
	require.Equal(t, []row{{"Hull/0", gone, 1}}, rows)
}

func writtenBy(writer string, file made) made {
	file.change = func(f *format.FileMetaData) { f.CreatedBy = writer }
	return file
}

func importedAs(t *testing.T, name string, file made, others ...string) ([]row, error) {
	inputs := []*api.ImportSpec_Input{{Name: name}}
	for _, other := range others {
		inputs = append(inputs, &api.ImportSpec_Input{Name: other})
	}
	data := file.bytes(t)
	return readInput(NewRoom(maxFieldBytes, 0, 0), Input{Name: name, TextFolders: TextFolders(inputs)}, data, strings.NewReader(string(data)), keyedByID)
}

// Bug 4292.
func TestAnIndexThatAFileHasOnlyAPartOfIsRefused(t *testing.T) {
	notes := map[string]string{pandasNote: `{"index_columns":[{"kind":"range","name":"v","start":5001,"stop":5003,"step":1}]}`}
	_, err := importedAs(t, "f.parquet", made{rows: 1, notes: notes})
	require.ErrorContains(t, err, "reset_index()")
	_, err = importedAs(t, "t/part.1.parquet", writtenBy("fastparquet-python", made{rows: 2, notes: notes}))
	require.ErrorContains(t, err, "reset_index()")
	appended := writtenBy("fastparquet-python", made{rows: 3, notes: notes})
	require.Equal(t, []string{"5001", "5002", "5003"}, imported(t, appended))
}

// Bug 4293.
func TestOnlyDuckDBsLargestTimesAreInfinite(t *testing.T) {
	e := element("v", format.Int64)
	e.LogicalType.Value = &format.TimestampType{Unit: format.TimeUnit{Value: &format.NanoSeconds{}}}
	file := oneColumn(2, plainColumn[int64](e, math.MaxInt64, -math.MaxInt64), nil)
	require.Equal(t, []string{`"2262-04-11T23:47:16.854775807"`, `"1677-09-21T00:12:43.145224193"`}, imported(t, file))
	require.Equal(t, []string{`"infinity"`, `"-infinity"`}, imported(t, writtenBy("DuckDB version v1.5.1", file)))
}

// Bug 4295.
func TestAFolderOfNULLIsTextUnlessDuckDBWroteIt(t *testing.T) {
	for writer, want := range map[string]string{"DuckDB": `{"id":0,"z":5}`, "parquet-cpp-arrow": `{"id":0,"z":"5"}`} {
		rows, err := importedAs(t, "z=5/f.parquet", writtenBy(writer, made{rows: 1}), "z=NULL/f.parquet")
		require.NoError(t, err)
		require.Equal(t, []row{{"0", want, 1}}, rows, writer)
	}
}

// Bug 4295.
func TestColumnsOfOneNameHaveTheirOwnMeanings(t *testing.T) {
	counts := plainColumn[int64](element("v", format.Int64), 7)
	notes := map[string]string{sparkSchemaNote: `{"fields":[{"name":"v","type":"interval day"},{"name":"v","type":"long"}]}`}
	rows, err := importedAs(t, "f.parquet", made{rows: 1, columns: []madeColumn{counts, counts}, notes: notes})
	require.NoError(t, err)
	require.Equal(t, []row{{"0", `{"id":0,"v":0.000007,"v":7}`, 1}}, rows)
}

// Bug 4297.
func TestFastparquetsValuesAreAsItReadsThem(t *testing.T) {
	type int96 struct {
		Nanoseconds int64
		Day         int32
	}
	days, nanoseconds := floorDivide(math.MinInt64, 1e9*secondsPerDay)
	padded := element("v", format.FixedLenByteArray, deprecated.UTF8)
	padded.TypeLength = valid[int32](4)
	notes := map[string]string{pandasNote: `{"columns":[{"name":"v","numpy_type":"int8"}]}`}
	for want, c := range map[string]madeColumn{
		`null`:  plainColumn(element("v", format.Int96), int96{nanoseconds, int32(days + julianDayOf1970)}),
		`"ab"`:  {element: padded, data: []byte("ab\x00\x00")},
		`93600`: plainColumn[int64](element("v", format.Int64, deprecated.TimeMicros), 93600e6),
	} {
		require.Equal(t, []string{want}, imported(t, writtenBy("fastparquet-python", oneColumn(1, c, notes))))
	}
}
