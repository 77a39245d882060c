package columns

import (
	"bytes"
	"fmt"
	"io"
	"log"
	"strings"
	"testing"

	"github.com/parquet-go/parquet-go"
	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill/internal/base/rows"
)

// cell returns the last column of a row's file.
func cell(t *testing.T, fields string, v rows.Entry) (parquet.Value, error) {
	layout, err := New(fields, false)
	require.NoError(t, err)
	var data bytes.Buffer
	file := layout.NewFile(&data)
	v.Key = []byte("k")
	if err := file.Add(&v); err != nil {
		return parquet.Value{}, err
	}
	require.NoError(t, file.Close())
	read := make([]parquet.Row, 1)
	if n, err := parquet.NewReader(bytes.NewReader(data.Bytes())).ReadRows(read); n != 1 {
		require.ErrorIs(t, err, io.EOF)
	}
	return read[0][len(read[0])-1], nil
}

// Bug 4026.
func TestNoBoundHidesANaN(t *testing.T) {
	layout, err := New("degrees=probe.degrees:float,kilos:int", false)
	require.NoError(t, err)
	var data bytes.Buffer
	file := layout.NewFile(&data)
	for _, degrees := range []string{`4.25`, `"NaN"`} {
		require.NoError(t, file.Add(&rows.Entry{Key: []byte("k"), Value: fmt.Appendf(nil, `{"probe":{"degrees":%s},"kilos":7}`, degrees)}))
	}
	require.NoError(t, file.Close())
	written, err := parquet.OpenFile(bytes.NewReader(data.Bytes()), int64(data.Len()))
	require.NoError(t, err)
	chunks := written.Metadata().RowGroups[0].Columns[len(fixedNames):]
	require.Empty(t, chunks[0].MetaData.Statistics.MaxValue)
	require.Zero(t, chunks[0].ColumnIndexOffset)
	require.NotEmpty(t, chunks[1].MetaData.Statistics.MaxValue)
}

func TestAFieldIsConvertedExactlyOrFailsWithItsKey(t *testing.T) {
	const refused, null = "refused", "<null>"
	for kind, cases := range map[string]map[string]string{
		"int": {
			`-9223372036854775808`: "-9223372036854775808", `9007199254740993`: "9007199254740993", `"007"`: "7", `7.0`: "7", `1e3`: "1000", `""`: null, `null`: null,
			`9223372036854775808`: refused, `7.5`: refused, `"0x10"`: refused, `"1/1"`: refused, `true`: refused, `[1]`: refused, `1e999999999`: refused,
		},
		"decimal(4,2)":  {`12.5`: "1250", `"-0.01"`: "-1", `"010"`: "1000", `99.990`: "9999", `100`: refused, `0.001`: refused, `"1,5"`: refused, `".-5"`: refused, `"1."`: refused},
		"decimal(20,0)": {`-1`: string(bytes.Repeat([]byte{0xff}, 16)), `1e20`: refused},
		"float":         {`0.5`: "0.5", `"-Infinity"`: "-Inf", `1e999`: refused, `"0x1p2"`: refused, `false`: refused},
		"bool":          {`true`: "true", `"FALSE"`: "false", `1`: refused},
		"string":        {`"a\nb"`: "a\nb", `""`: "", `1.50`: "1.50", `"\ufffd"`: "\ufffd", `"\ud800"`: refused, `{}`: refused},
		"json":          {`{"a": [1]}`: `{"a": [1]}`, `"x"`: `"x"`, `null`: null},
		"date":          {`"1969-12-31"`: "-1", `"2027-02-30"`: refused, `20270105`: refused},
		"timestamp":     {`"1970-01-01 09:00:01.5+09:00"`: "1500000", `"1970-01-01T00:00:00"`: refused, `"1970-01-01T00:00:00.0000001Z"`: refused},
		"timestamp_ns":  {`"1970-01-01T00:00:00.000000001Z"`: "1", `"1970-01-01T00:00:00.0000000001Z"`: refused, `"2500-01-01T00:00:00Z"`: refused},
	} {
		for member, want := range cases {
			got, err := cell(t, "absent:int, n=a*.b:c:"+kind, rows.Entry{Value: fmt.Appendf(nil, `{"ab":{"b:c":"x"},"a*":{"b:c":%s}}`, member)})
			if want == refused {
				require.ErrorContains(t, err, `the field "n" of key "k" is not`, "%s as %s", member, kind)
				continue
			}
			require.NoError(t, err, "%s as %s", member, kind)
			require.Equal(t, want, got.String(), "%s as %s", member, kind)
		}
	}
}

// An import of CSV stores the column route.eta under that very name.
func TestAFieldIsTheOneThatAnIndexFinds(t *testing.T) {
	for value, want := range map[string]string{
		`{"route":{"eta":1}}`: "1", `{"route.eta":"2"}`: "2", `{"route":"sea","route.eta":3}`: "3", `{"route":[{"eta":4}]}`: "<null>", `{"routes":{"eta":5}}`: "<null>",
	} {
		got, err := cell(t, "route.eta:int", rows.Entry{Value: []byte(value)})
		require.NoError(t, err, value)
		require.Equal(t, want, got.String(), value)
	}
	for _, value := range []string{`{"route":{"eta":1,"eta":2}}`, `{"route":{"eta":1},"route":{}}`, `{"route":{"eta":1},"route.eta":2}`} {
		_, err := cell(t, "route.eta:int", rows.Entry{Value: []byte(value)})
		require.ErrorContains(t, err, `the field "route.eta" of key "k" is given twice`, value)
	}
}

func TestOnlyADeletionMayLackAnObjectForItsFields(t *testing.T) {
	got, err := cell(t, "a:int", rows.Entry{Deleted: true})
	require.NoError(t, err)
	require.True(t, got.IsNull())
	for _, value := range []string{``, `7`, `[1]`, `{"a":1`, `{"a":1} x`, "{\"b\":\"\xff\"}"} {
		_, err := cell(t, "a:int", rows.Entry{Value: []byte(value)})
		require.ErrorContains(t, err, `the value of key "k" is no JSON object`, value)
	}
}

// The library logs a warning for a short decimal in a wide type, which would land among a command's JSON errors.
func TestNoDecimalIsWarnedOf(t *testing.T) {
	var logged bytes.Buffer
	defer log.SetOutput(log.Writer())
	log.SetOutput(&logged)
	for precision := 1; precision <= narrowDigits; precision++ {
		lowest := "-" + strings.Repeat("9", precision)
		got, err := cell(t, fmt.Sprintf("a:decimal(%d,0)", precision), rows.Entry{Value: []byte(`{"a":` + lowest + `}`)})
		require.NoError(t, err)
		require.Equal(t, lowest, got.String())
	}
	require.Empty(t, logged.String())
}

func TestAVersionKeepsItsAuthor(t *testing.T) {
	got, err := cell(t, "", rows.Entry{Author: []byte("billing")})
	require.NoError(t, err)
	require.Equal(t, "billing", got.String())
}

func TestBadFieldsAreRefused(t *testing.T) {
	for fields, message := range map[string]string{
		"kilos": "no list of", "a:int,,b:int": "no list of", "a..b:int": "stray dot", "a:decimal(39,0)": "is none of", "a:decimal(2,3)": "is none of",
		"Timestamp:int": "other=Timestamp:int", "a:int,A:int": "already",
	} {
		_, err := New(fields, false)
		require.ErrorContains(t, err, message, fields)
	}
}

// Bug 4044. A node holds a whole file in memory, and reckons with the size of its rows.
func TestLongFieldsMakeAFileNoLargerThanItsRows(t *testing.T) {
	for _, fields := range []string{"scan:string", "scan:json"} {
		layout, err := New(fields, false)
		require.NoError(t, err)
		var data bytes.Buffer
		file := layout.NewFile(&data)
		for i := range 20 {
			scan := strings.Repeat(string(rune('a'+i)), 900_000)
			require.NoError(t, file.Add(&rows.Entry{Key: []byte{byte(i)}, Value: fmt.Appendf(nil, `{"scan":%q}`, scan)}))
		}
		require.NoError(t, file.Close())
		require.Less(t, data.Len(), int(file.Size())/4, "%s: these rows compress to almost nothing, beside two bounds for each row group", fields)
	}
}
