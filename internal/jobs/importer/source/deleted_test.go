package source

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill/api"
)

// gone is the value that read gives a deletion.
const gone = "(deleted)"

func TestMarkedRecordsDeleteTheirKeys(t *testing.T) {
	const live = `{"key":"a","value":"v"}` + "\n"
	for file, format := range map[string]*api.ImportFormat{
		live + `{"key":"k","value":"","deleted":true}`:                                         {},
		live + `{"key":"k","deleted":true}` + "\n" + `{"cursor":"c"}` + "\n" + `{"done":true}`: {},
		live + `{"key_base64":"aw==","value":"v","Deleted":1}`:                                 {},
		live + `{"key":"k","op":"CANCEL"}`:                                                     {DeleteIf: "op=CANCEL"},
		"key,value,deleted,cursor\na,v,,\nk,,true,\n,,,'-c\n":                                  {},
		"key;value; Deleted\na;v;FALSCH\nk;v;WAHR\n":                                           {DeleteIf: "deleted=WAHR"},
		"id,Op\na,\nk,CANCEL\n":                                                                {DeleteIf: "op=CANCEL", KeyTemplate: "{id}"},
		"id,op\na,KEEP\nk,\n":                                                                  {DeleteIf: `op=""`, KeyTemplate: "{id}"},
	} {
		rows, err := read(strings.NewReader(file), format)
		require.NoError(t, err, file)
		require.Len(t, rows, 2, file)
		require.Equal(t, []any{"a", false, "k", gone}, []any{rows[0].key, rows[0].value == gone, rows[1].key, rows[1].value}, file)
	}
}

func TestMarksThatAreNotPlainAreRefused(t *testing.T) {
	for _, c := range []struct{ file, deleteIf, want string }{
		{"key;value; Deleted\nk;v;WAHR\n", "", "line 2.*neither true nor false"},
		{`{"deleted":true}`, "", `no field "key"`},
		{`{"value":"v","cursor":"c"}`, "", `no field "key"`},
		{"key,value,op\nk,v,cancel\n", "op=CANCEL", "line 2.*only in case or spaces"},
		{"key,value,op\nk,v,CANCEL\n", "opp=CANCEL", `no column "opp"`},
		{`{"key":"k","value":"v","op":"CANCEL"}`, "opp=CANCEL", `no record of file has the field "opp"`},
		{"key,value\n", "op", "not COLUMN=VALUE"},
		{"key,value\n", "op==CANCEL", "not COLUMN=VALUE"},
	} {
		_, err := read(strings.NewReader(c.file), &api.ImportFormat{DeleteIf: c.deleteIf})
		require.True(t, api.HasCode(err, api.Code_INVALID), "%s: %v", c.file, err)
		require.Regexp(t, c.want, err.Error())
	}
}

func TestOtherFieldsNamedDeletedAreData(t *testing.T) {
	for file, template := range map[string]string{
		`{"key":"k","value":"v","deleted":false}`: "",
		`{"key":"k","value":"v","deleted":null}`:  "",
		`{"key":"k","value":{"deleted":true}}`:    "",
		"key,value,deleted\nk,v,\n":               "",
		"key,value,deleted\nk,v,FALSE\n":          "",
		`{"id":"k","deleted":true}`:               "{id}",
	} {
		rows, err := read(strings.NewReader(file), &api.ImportFormat{KeyTemplate: template})
		require.NoError(t, err, file)
		require.Len(t, rows, 1, file)
		require.NotEqual(t, gone, rows[0].value, file)
	}
}
