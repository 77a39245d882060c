package source

import (
	"bytes"
	"cmp"
	"compress/gzip"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/iotest"

	"github.com/klauspost/compress/zstd"
	"github.com/stretchr/testify/require"
	"golang.org/x/text/encoding/unicode"

	"github.com/tallowmere/waybill/api"
)

type row struct {
	key, value string
	line       uint64
}

func read(file io.Reader, spec *api.ImportFormat) ([]row, error) {
	format, err := NewFormat(spec)
	if err != nil {
		return nil, err
	}
	var mu sync.Mutex
	var rows []row
	err = format.Read(Input{Name: "file", Emit: func(batch *api.ImportRows) error {
		mu.Lock()
		defer mu.Unlock()
		return Unpack(batch, func(key, value []byte, deleted bool, line uint64) error {
			if deleted {
				value = []byte(gone)
			}
			rows = append(rows, row{string(key), string(value), line})
			return nil
		})
	}}, file)
	slices.SortFunc(rows, func(a, b row) int { return cmp.Compare(a.line, b.line) })
	return rows, err
}

const bzipped = "\x42\x5a\x68\x39\x31\x41\x59\x26\x53\x59\xd1\x05\xc3\xfb\x00\x00\x05\xdd\x80\x00\x10\x00\x04\x20\x00\x00\x04\x06\x60\xc4\x00\x20\x00\x31\x00\xd3\x4d\x04\x11\xe5\x3c\xa7\xa4\x43\xc0\xbc\x41\x17\x32\x3d\x17\x72\x45\x38\x50\x90\xd1\x05\xc3\xfb"

func gzipped(text string) string {
	var out bytes.Buffer
	w := gzip.NewWriter(&out)
	_, _ = io.WriteString(w, text)
	_ = w.Close()
	return out.String()
}

func zstdOf(text string) string {
	w, _ := zstd.NewWriter(nil)
	return string(w.EncodeAll([]byte(text), nil))
}

func utf16(order unicode.Endianness, mark unicode.BOMPolicy, text string) string {
	encoded, _ := unicode.UTF16(order, mark).NewEncoder().String(text)
	return encoded
}

func TestFilesAsPeopleSaveThemReadLikeACleanOne(t *testing.T) {
	const clean = "key,value\n007,\"two\nlines, \"\"quoted\"\"\"\nzürich,\n"
	crlf := strings.ReplaceAll(clean, "\n", "\r\n")
	body := strings.TrimPrefix(clean, "key,value\n")
	const jsonl = `{"key":"007","value":"two\nlines, \"quoted\""}` + "\n" + `{"value":"","key":"z\u00fcrich"}`
	for name, text := range map[string]string{
		"clean":             clean,
		"no last line end":  strings.TrimSuffix(clean, "\n"),
		"CRLF":              crlf,
		"BOM":               "\ufeff" + crlf,
		"UTF-16LE":          utf16(unicode.LittleEndian, unicode.UseBOM, crlf),
		"UTF-16BE":          utf16(unicode.BigEndian, unicode.UseBOM, clean),
		"gzip":              gzipped("\ufeff" + clean),
		"joined gzip":       gzipped("key,value\n") + gzipped(body),
		"padded gzip":       gzipped("key,value\n") + gzipped(body) + strings.Repeat("\x00", 100_000),
		"zstd":              zstdOf(clean),
		"CR":                strings.ReplaceAll(clean, "\n", "\r"),
		"CR, LF in cells":   strings.Replace(strings.ReplaceAll(clean, "\n", "\r"), "two\r", "two\n", 1),
		"CR CR LF":          strings.ReplaceAll(clean, "\n", "\r\r\n"),
		"joined JSON Lines": "\ufeff" + strings.ReplaceAll(jsonl, "\n", "\n\ufeff"),
		"header style":      ` Key , "VALUE"` + "\n" + body,
		"spaced":            "key, value\n" + strings.Replace(body, ",", ", ", 1),
		"title":             "Night's \"drop\",\n\n,\nkey,value\n" + body + ",\n  \n",
		"semicolons":        "sep=;\nkey;value\n007;\"two\nlines, \"\"quoted\"\"\"\nzürich;\n",
		"tabs":              "value\tkey\n\"two\nlines, \"\"quoted\"\"\"\t007\n\tzürich\n",
		"empty columns":     ",key,value,\n,007,\"two\nlines, \"\"quoted\"\"\",\n,zürich,,\n",
		"JSON Lines":        jsonl,
		"JSON Lines, BOM":   "\ufeff\r\n" + strings.ReplaceAll(strings.ReplaceAll(jsonl, "\n", "\r\n\r\n"), `"key"`, `"Key"`),
	} {
		t.Run(name, func(t *testing.T) {
			rows, err := read(strings.NewReader(text), nil)
			require.NoError(t, err)
			require.Len(t, rows, 2)
			require.Equal(t, []string{"007", "two\nlines, \"quoted\"", "zürich", ""}, []string{rows[0].key, rows[0].value, rows[1].key, rows[1].value})
		})
	}
}

func TestRecordsBecomeRows(t *testing.T) {
	template := &api.ImportFormat{KeyTemplate: "s/{id}/{{{seq}}}"}
	for _, c := range []struct {
		text   string
		format *api.ImportFormat
		want   []row
	}{
		{"", &api.ImportFormat{Syntax: "jsonl"}, nil},
		{"key,value\n", nil, nil},
		{bzipped, &api.ImportFormat{KeyTemplate: "f/{id}"}, []row{{"f/1", `{"id":"1","depot":"Leith"}`, 2}}},
		{"\"\",id,seq\n0,1,2\n", template, []row{{"s/1/{2}", `{"id":"1","seq":"2"}`, 2}}},
		{"Title\n\nkey,value\na,\"1\n2\"\n\n b , 2 \n", nil, []row{{"a", "1\n2", 4}, {" b ", " 2 ", 7}}},
		{"key,key_base64,value_base64\n,/wA=,AAE=\na,,\n", nil, []row{{"\xff\x00", "\x00\x01", 2}, {"a", "", 3}}},
		{"key,value\nb,caf\xe9\n", &api.ImportFormat{Encoding: "windows-1252"}, []row{{"b", "café", 2}}},
		{"key:value\na:1,2\n", &api.ImportFormat{Delimiter: ":"}, []row{{"a", "1,2", 2}}},
		{"ID,seq,Note\n007,01,\"<a>\t\"\"b\"\"\"\n", template, []row{{"s/007/{01}", `{"ID":"007","seq":"01","Note":"<a>\t\"b\""}`, 2}}},
		{`{"id": 12345678901234567890, "seq":"a", "n":[1.50]} `, template, []row{{"s/12345678901234567890/{a}", `{"id": 12345678901234567890, "seq":"a", "n":[1.50]}`, 1}}},
		{"\n" + `{"key":7,"value":{"a": 1}}` + "\n" + `{"key_base64":"/w==","value":"\ufffd"}`, nil, []row{{"7", `{"a": 1}`, 2}, {"\xff", "\ufffd", 3}}},
	} {
		rows, err := read(strings.NewReader(c.text), c.format)
		require.NoError(t, err, c.text)
		require.Equal(t, c.want, rows)
	}
}

func TestBadFilesGetAMessageWithLineAndCause(t *testing.T) {
	const ok = `{"key":"a","value":"1"}` + "\n"
	for _, c := range []struct{ text, template, want string }{
		{"a,1\nb,2\n", "", `file line 1: taken as the header, it has 2 columns, and there is no field "key"`},
		{"a,1\nkey,value\n", "", "line 1: this looks like data"},
		{"key,value,Key\n", "", `two columns are named "Key"`},
		{"key,value\na,1\nb\n", "", `line 3: the header has 2 columns, and this line has 1`},
		{"key,value\na,1,5\n", "", "line 2: the header has 2 columns"},
		{"key,value\na,1\nkey,value\n", "", "line 3: this line repeats the header"},
		{"key,value\na,1\nb,\"open\nc,3\n", "", "line 3: extraneous or missing \""},
		{"key,value\na,\"" + strings.Repeat("x\n", maxRecordBytes), "", "line 2: the record is longer than"},
		{" \n", "", "file is empty"},
		{"\ufeffid,depot\r\n1,Leith\r\n\ufeffid,depot\r\n2,Hull\r\n", "{id}", "line 3: this line repeats the header"},
		{"\"id\",depot\n1,Leith\n\ufeff\"id\",depot\n2,Hull\n", "{id}", "line 3: this line repeats the header"},
		{"id,depot\n1,Leith\nDepot, ID,\nHull,2\n", "{id}", "line 3: this line repeats the header"},
		{"id,depot\n1,Leith\n\ufeff2,Hull\n", "{id}", "line 3: this line starts with a byte-order mark"},
		{"key,value,note\nb,2,y\na,1\rc,3\n", "", "line 3: some lines end with a bare carriage return"},
		{"key,value\n\ra,1\n\rb,2\n\r", "", "line 2: some lines end with a bare carriage return"},
		{"id,depot\n1,Leith\n\r\n\r2,Hull\n", "{id}", "line 4: some lines end with a bare carriage return"},
		{"key,value\na,1\nb,2\r\r\n", "", "line 3: some lines end with a bare carriage return"},
		{gzipped("key,value\n") + "\x00\x00a,1\n", "", "more after its gzip data"},
		{bzipped[:30], "", "is cut off"},
		{"\xfd7zXZ\x00\x00", "", "compressed with xz"},
		{`{"id":null}`, "{id}", `the field "id" is null`},
		{"id,x\n1,2\n3,4\nTotal,6\n\n", "{id}", "line 4: this last line looks like a row of totals"},
		{"key,value\n,1\n", "", "line 2: the key is empty"},
		{"key,value\n" + strings.Repeat("k", 4097) + ",1\n", "", "has 4097 bytes, and the limit is 4096"},
		{"key,value\nbig," + strings.Repeat("v", 1<<20+1), "", `line 2: the value of key "big" has 1048577 bytes`},
		{"key,value\na,caf\xe9\n", "", "line 2: the text is not UTF-8"},
		{"key,value_base64\na,!\n", "", `line 2: key "a": value_base64 is not standard base64`},
		{utf16(unicode.LittleEndian, unicode.IgnoreBOM, "key,value\n"), "", "--encoding utf-16le"},
		{"PK\x03\x04\x00", "", "workbook"},
		{gzipped("key,value\na,1\n")[:30], "", "is cut off"},
		{"id,x\n1,2\n,3\n", "{id}", `line 3: the field "id" is empty`},
		{",id\nLeith,1\n", "{id}", "line 2: column 1 has data but no name"},
		{ok + `{"key":"b"}`, "", `line 2: there is no field "value"`},
		{ok + `{"key":"b","value":null}`, "", "line 2: the value is null"},
		{ok + `{"key":"b","value":"\ud800"}`, "", "surrogate"},
		{ok + `{"key":["b"],"value":""}`, "", "must be a string or a number"},
		{ok + `{"key":"b","key_base64":"Yg==","value":""}`, "", "both key and key_base64"},
		{ok + "null", "", "line 2: this is not one whole JSON object"},
		{"[" + ok + "]", "", "JSON array"},
		{strings.Repeat(ok, 50_000) + "{\n" + strings.Repeat(ok+"}\n", 50_000), "", "line 50001: "},
		{ok, "{id", "stray brace"},
		{ok, "id", "names no field"},
	} {
		_, err := read(strings.NewReader(c.text), &api.ImportFormat{KeyTemplate: c.template})
		require.ErrorContains(t, err, c.want)
		require.True(t, api.HasCode(err, api.Code_INVALID), err)
	}
}

// Decoders put U+FFFD in place of what they cannot decode, and report nothing.
func TestTextThatIsMalformedInItsEncodingIsRefused(t *testing.T) {
	start := utf16(unicode.LittleEndian, unicode.UseBOM, "key,value\na,1\nb,")
	for _, c := range []struct{ text, encoding string }{
		{"key,value\na,1\nb,\x81\n", "windows-1252"},
		{"key,value\na,1\nb,\x82\n", "shift_jis"},
		{`{"key":"a","value":"1"}` + "\n\n" + `{"key":"b","value":"` + "\xff" + `"}`, "euc-kr"},
		{start + "\x00\xd8\n\x00", ""},
		{start + "2", ""},
	} {
		rows, err := read(strings.NewReader(c.text), &api.ImportFormat{Encoding: c.encoding})
		require.ErrorContains(t, err, "line 3: the text is not", "%q", rows)
	}
	for _, encoding := range []string{"", "windows-1252"} {
		rows, err := read(strings.NewReader("\ufeffkey,value\na,\ufffd"), &api.ImportFormat{Encoding: encoding})
		require.NoError(t, err)
		require.Equal(t, []row{{"a", "\ufffd", 2}}, rows)
	}
}

func TestRecordsThatSpanChunksKeepTheirLines(t *testing.T) {
	text, line := []byte("\"key\n\",value\n"), uint64(3)
	var want []row
	for i := 0; len(text) < 6*batchBytes; i++ {
		repeats := i * i % 997
		if i == 500 {
			repeats = batchBytes / 3
		}
		want = append(want, row{fmt.Sprint(i), strings.Repeat("a,\"\n", repeats), line})
		text, line = fmt.Appendf(text, "%d,\"%s\"\n", i, strings.Repeat("a,\"\"\n", repeats)), line+uint64(repeats)+1
	}
	rows, err := read(bytes.NewReader(text), nil)
	require.NoError(t, err)
	require.True(t, slices.Equal(want, rows))

	_, err = read(bytes.NewReader(slices.Concat(text, []byte("bare,5\" disk\n"), text)), nil)
	require.ErrorContains(t, err, fmt.Sprintf("line %d: bare \"", line))
}

// Other systems have reported success for imports that took a failed read for the end of the file.
func TestFailedReadIsNotTheEndOfTheFile(t *testing.T) {
	for _, text := range []string{"key,value\n" + strings.Repeat("a,1\n", 50_000), strings.Repeat(`{"key":"a","value":"1"}`+"\n", 5000)} {
		for _, size := range []int{5, len(text) - 2, len(text)} {
			_, err := read(io.MultiReader(strings.NewReader(text[:size]), iotest.ErrReader(errors.New("bad sector"))), nil)
			require.ErrorContains(t, err, "bad sector")
		}
	}
}

func TestMalformedBatchIsRefused(t *testing.T) {
	for _, batch := range []*api.ImportRows{
		{Data: []byte("ab"), KeySizes: []uint32{1}, ValueSizes: []uint32{2}, Lines: []uint64{1}},
		{Data: []byte("abc"), KeySizes: []uint32{1}, ValueSizes: []uint32{1}, Lines: []uint64{1}},
		{Data: []byte("ab"), KeySizes: []uint32{1}, Lines: []uint64{1}},
	} {
		require.ErrorIs(t, Unpack(batch, func(_, _ []byte, _ bool, _ uint64) error { return nil }), errMalformedBatch)
	}
}

func FuzzRead(f *testing.F) {
	f.Add("key;value\n\"a\";1\n", "")
	f.Add("x\nid,n\n1,2\n", "p/{id}")
	f.Add(`{"key":"a","value":[1]}`, "")
	f.Fuzz(func(t *testing.T, text, template string) {
		rows, err := read(strings.NewReader(text), &api.ImportFormat{KeyTemplate: template})
		require.True(t, err == nil || api.HasCode(err, api.Code_INVALID), err)
		for _, r := range rows {
			require.NoError(t, CheckRow([]byte(r.key), []byte(r.value)))
		}
	})
}

func BenchmarkRead(b *testing.B) {
	const rows = 200_000
	for name, c := range map[string]struct{ head, line, template string }{
		"csv":          {"key,value\n", "shipment/%012d,%0128d\n", ""},
		"csv-template": {"id,note\n", "%012d,%0128d\n", "shipment/{id}"},
		"jsonl":        {"", `{"key":"shipment/%012d","value":"%0128d"}` + "\n", ""},
	} {
		b.Run(name, func(b *testing.B) {
			text := []byte(c.head)
			for i := range rows {
				text = fmt.Appendf(text, c.line, i, i)
			}
			format, err := NewFormat(&api.ImportFormat{KeyTemplate: c.template})
			require.NoError(b, err)
			for b.Loop() {
				require.NoError(b, format.Read(Input{Emit: func(*api.ImportRows) error { return nil }}, bytes.NewReader(text)))
			}
			b.ReportMetric(float64(rows*b.N)/b.Elapsed().Seconds(), "rows/s")
		})
	}
}
