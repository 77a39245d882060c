package columns

import (
	"bytes"
	"fmt"
	"io"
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

func TestOnlyADeletionMayLackAnObjectForItsFields(t *testing.T) {
	got, err := cell(t, "a:int", rows.Entry{Deleted: true})
	require.NoError(t, err)
	require.True(t, got.IsNull())
	for _, value := range []string{``, `7`, `[1]`, `{"a":1`, `{"a":1} x`, "{\"b\":\"\xff\"}"} {
		_, err := cell(t, "a:int", rows.Entry{Value: []byte(value)})
		require.ErrorContains(t, err, `the value of key "k" is no JSON object`, value)
	}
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
