package cli_test

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// Bug 4026.
func TestScanAltersNoByteOfAField(t *testing.T) {
	s := clusterShell(t)
	s.ok("put", "a", "{\"to\":{\"name\":\"M\xfcller\\t\"}}")
	s.ok("put", "b", `{"to":{"name":"\ud83d \ud83d\ude00 \\ud83d \u00fc"}}`)
	scan := func(args ...string) string { return s.ok(append([]string{"scan", "--fields", "to.name"}, args...)...) }
	require.Equal(t, `a	"M\xfcller\t"`+"\n"+`b	"\xed\xa0\xbd 😀 \\ud83d ü"`+"\n", scan())
	require.Equal(t, "key,to.name\na,base64:TfxsbGVyCQ==\nb,base64:7aC9IPCfmIAgXHVkODNkIMO8\n", scan("--csv"))
	require.Equal(t, `{"key":"a","to.name_base64":"TfxsbGVyCQ=="}`+"\n"+`{"key":"b","to.name":"\ud83d \ud83d\ude00 \\ud83d \u00fc"}`+"\n", scan("--json"))
}
