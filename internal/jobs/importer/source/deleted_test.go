package source

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill/api"
)

func TestARowMarkedAsDeletedIsRefused(t *testing.T) {
	const live = `{"key":"a","value":"v"}` + "\n"
	for _, file := range []string{
		live + `{"key":"k","value":"","deleted":true}`,
		live + `{"key":"k","deleted":true}`,
		live + `{"key":"k","value":"v","Deleted":1}`,
		"key,value,deleted\nk,,true\n",
		"key;value; Deleted\nk;v;WAHR\n",
	} {
		_, err := read(strings.NewReader(file), &api.ImportFormat{})
		require.True(t, api.HasCode(err, api.Code_INVALID), "%s: %v", file, err)
		require.Regexp(t, "2.*marked as deleted", err.Error())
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
	}
}
