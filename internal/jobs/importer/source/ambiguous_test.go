package source

import (
	"encoding/csv"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill/api"
)

// assertRefused takes files, each with a part of the error that it must get.
func assertRefused(t *testing.T, format *api.ImportFormat, files map[string]string) {
	t.Helper()
	for text, want := range files {
		rows, err := read(strings.NewReader(text), format)
		assert.ErrorContains(t, err, want, "%.80q gave %.200v", text, fmt.Sprint(rows))
	}
}

func assertRows(t *testing.T, format *api.ImportFormat, text string, want ...row) {
	t.Helper()
	rows, err := read(strings.NewReader(text), format)
	if assert.NoError(t, err, "%q", text) {
		assert.Equal(t, want, rows, "%q", text)
	}
}

func TestRecordWithACellMoreOrLessThanTheOthersIsRefused(t *testing.T) {
	assertRefused(t, nil, map[string]string{
		"key,value,note\na,1,\nb,1,250,\n":       "line 3: the header has 3 columns",
		"key,value,deleted\nb,2,1,\n":            "line 2: the header has 3 columns",
		"key,value,note,\na,1,\nb,1,250,\n":      "line 3: the header has 3 columns",
		"key,value,note,,\na,1,,,\nb,1,250,,,\n": "line 3: the header has 3 columns",
		"key,value,note,\na,1,x,\nb,x,\n":        "line 3: the header has 4 columns",
		"key,value,note\n1,a,v,\n2,b,w,\n":       "line 2: the header has 3 columns",
	})
	assertRows(t, nil, "key,value,\na,1\n", row{"a", "1", 2})
	assertRows(t, nil, "key,value,,\na,1,,\n", row{"a", "1", 2})
}

func TestSecondLineThatCouldBeTheHeaderIsRefused(t *testing.T) {
	const rival = ": this line could be the header, and so could line 1"
	assertRefused(t, byID, map[string]string{
		"Sorted by:,id\n\nid,city\n1,Leith\n": "line 3" + rival,
		"ID,Weight (kg)\nid,weight\n1,20\n":   "line 2" + rival,
	})
	assertRefused(t, nil, map[string]string{
		"Key,Value,Remove?\nkey,value,deleted\na,,true\n":                        "line 2" + rival,
		"key,value\n" + strings.Repeat("a,1\n", 60) + "key,value_base64\nb,MQ==": "line 62" + rival,
	})
}

func TestFlagsSettleWhatAFileLeavesOpen(t *testing.T) {
	assertRows(t, &api.ImportFormat{KeyTemplate: "{id}", HeaderLine: 3}, "Sorted by:,id\n\nid,city\n1,Leith\n", row{"1", `{"id":"1","city":"Leith"}`, 4})
	assertRows(t, &api.ImportFormat{KeyTemplate: "{id}", HeaderLine: 1}, "id,country\n1,ID\n", row{"1", `{"id":"1","country":"ID"}`, 2})
	assertRefused(t, &api.ImportFormat{HeaderLine: 2}, map[string]string{"key,value\na,1\n": "line 2: taken as the header"})
	assertRows(t, &api.ImportFormat{KeepMarks: true}, "key,value\na,'007\n", row{"a", "'007", 2})
}

func TestConditionOnDeletedHidesNoOtherMark(t *testing.T) {
	german := &api.ImportFormat{DeleteIf: "deleted=WAHR"}
	assertRows(t, german, "key,value,deleted\nb,,WAHR\nc,1,FALSCH\n", row{"b", gone, 2}, row{"c", "1", 3})
	for _, mark := range []string{"WAHR", "2", "0"} {
		assertRefused(t, &api.ImportFormat{DeleteIf: "deleted=" + mark}, map[string]string{
			"key,value,deleted\na,,1\nb,," + mark: "line 2: the field \"deleted\" is true",
		})
	}
	assertRefused(t, german, map[string]string{
		"key,value,deleted\na,1,FALSCH\nb,,VRAI\n":                                   "line 3: the field \"deleted\" is neither",
		`{"key":"a","value":"1"}` + "\n" + `{"key":"b","value":"","deleted":"VRAI"}`: "line 2: the field \"deleted\" is neither",
		"key,value,deleted\na,,VRAI\n":                                               "line 2: the field \"deleted\" is neither",
		"key,value,deleted\na,,WAHR\nb,,VRAI\n":                                      "line 3: the field \"deleted\" is neither",
	})
	assertRefused(t, &api.ImportFormat{DeleteIf: "deleted=WAHR", KeyTemplate: "{id}"}, map[string]string{"id,deleted\na,TRUE\n": "line 2: the field \"deleted\" is true"})
}

func TestConditionNeedsAValue(t *testing.T) {
	for _, quoted := range []string{`op="CANCEL"`, `op='CANCEL'`, `op=" CANCEL "`, `op=“CANCEL”`} {
		assertRefused(t, &api.ImportFormat{DeleteIf: quoted}, map[string]string{"key,value,op\na,,CANCEL\n": "by quotes"})
	}
	assertRefused(t, &api.ImportFormat{DeleteIf: "op="}, map[string]string{"key,value,op\na,1,\n": "is a variable unset?"})
	assertRows(t, &api.ImportFormat{DeleteIf: "after=null"}, `{"key":"a","value":"1","after":null}`, row{"a", gone, 1})
}

func TestRecordWithNoKeyIsNotTakenForAFeedsPosition(t *testing.T) {
	assertRefused(t, nil, map[string]string{
		"key,value,title,done\n,,Call the port,true\n": "line 2: the key is empty",
		`{"key":null,"done":true}`:                     "line 1: the key is null",
		`{"id":7,"cursor":"page2"}`:                    `line 1: there is no field "key"`,
	})
	assertRows(t, nil, `{"resolved":"1","cursor":"c"}`+"\n"+`{"done":true}`)
}

func TestLeftoversOfCrashesAndOtherToolsAreNotStored(t *testing.T) {
	assertRefused(t, nil, map[string]string{
		"key,value\na,1" + strings.Repeat("\x00", 4096) + "9\nz,2\n": "line 2: it has a NUL byte",
		"\x00\x00\nkey,value\na,1\n":                                 "line 1: it has a NUL byte",
		"key,value\n\n---,-----\n":                                   "line 3: this line looks like a rule",
		"key,value\na,1\x00":                                         "line 2: it has a NUL byte",
		"key,value,deleted;;\na,,true;;\n":                           "line 1: the column \"deleted;;\" has another delimiter",
		"key,value\n---,-----\na,1\n":                                "line 2: this line looks like a rule",
	})
	assertRefused(t, byID, map[string]string{"id\n1\n2\n(2 rows)\n": "line 4: this last line looks like a row of totals"})
	assertRows(t, nil, "\ufeff\ufeffdeleted,key,value\ntrue,a,\n", row{"a", gone, 2})
	assertRows(t, nil, "\"\ufeffdeleted\",key,value\ntrue,a,\n", row{"a", gone, 2})
}

func TestNoErrorQuotesAValue(t *testing.T) {
	const secret = "Zq4111"
	for text, deleteIf := range map[string]string{
		"a,%s\n": "", "value,key\n%s\n": "", "value,key\n%s,a,b\n": "", "key,value,deleted\na,1,%s\n": "", `{"key":"a","value":"%s",}`: "",
		`{"key":"a","value":%s}`: "", "key,value,op\na,1,%s\n": "op=zQ4111",
	} {
		_, err := read(strings.NewReader(fmt.Sprintf(text, secret)), &api.ImportFormat{DeleteIf: deleteIf})
		require.Error(t, err, text)
		assert.NotContains(t, err.Error(), secret[:1])
	}
}

func TestPrintedCSVImportsAsTheSameRowOrIsRefused(t *testing.T) {
	random := rand.New(rand.NewPCG(14, 29))
	pieces := []string{"a", "007", "-5", " ", "\u00a0", "\n", "\r", "\r\n", ",", `"`, "'", "=", "\x00", "\xff", "\ufeff", "base64:"}
	text := func(least int) (s string) {
		for range least + random.IntN(3) {
			s += pieces[random.IntN(len(pieces))]
		}
		return s
	}
	passed := 0
	for i := range 3000 {
		key, value := text(1), text(0)
		var file strings.Builder
		require.NoError(t, csv.NewWriter(&file).WriteAll([][]string{{"key", "value"}, {SpreadsheetCell(key), SpreadsheetCell(value)}}))
		if rows, err := read(strings.NewReader(file.String()), &api.ImportFormat{Quoting: []string{"", quotingOn}[i%2]}); err == nil {
			require.Equal(t, []row{{key, value, 2}}, rows, "%q", &file)
			passed++
		}
	}
	require.Greater(t, passed, 200)
}

// strictRows reads a file of keys, values and notes by RFC 4180 alone.
func strictRows(text string) (rows []row, err error) {
	records, err := csv.NewReader(strings.NewReader(text)).ReadAll()
	if err != nil {
		return nil, err
	}
	key, value := slices.Index(records[0], "key"), slices.Index(records[0], "value")
	for _, cells := range records[1:] {
		rows = append(rows, row{key: cells[key], value: cells[value]})
	}
	return rows, nil
}

func TestFileSpoiltInOnePlaceIsRefusedOrReadStrictly(t *testing.T) {
	const header = "key,value,note\n"
	random, passed := rand.New(rand.NewPCG(13, 8)), 0
	pick := func(of ...string) string { return of[random.IntN(len(of))] }
	for range 3000 {
		body := ""
		for i := range 1 + random.IntN(4) {
			body += fmt.Sprintf("k%d,%s,%s\n", i, pick("1250", "", `"a,b"`, `"say ""hi"""`), pick("", "", "late"))
		}
		at := random.IntN(len(body))
		text := header + body[:at] + pick("", ",", ",,", `"`, "\n", "\r", "x") + body[min(at+random.IntN(3), len(body)):]
		rows, err := read(strings.NewReader(text), nil)
		if err != nil {
			require.Regexp(t, `file line \d+: `, err.Error())
			continue
		}
		for i := range rows {
			rows[i].line = 0
		}
		// Records whose cells are all blank are skipped, however many they have.
		lines := slices.DeleteFunc(strings.SplitAfter(text, "\n"), func(line string) bool { return strings.Contains(line, ",") && strings.Trim(line, ",\r\n") == "" })
		want, err := strictRows(text)
		if err != nil || len(want) != len(rows) {
			want, err = strictRows(strings.Join(lines, ""))
		}
		require.NoError(t, err, "%q gave %q", text, fmt.Sprint(rows))
		require.Equal(t, want, rows, "%q", text)
		passed++
	}
	require.Greater(t, passed, 500)
}
