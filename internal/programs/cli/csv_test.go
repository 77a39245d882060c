package cli_test

import (
	"encoding/csv"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func (s shell) csv(args ...string) [][]string {
	s.t.Helper()
	records, err := csv.NewReader(strings.NewReader(s.ok(append(args, "--csv")...))).ReadAll()
	require.NoError(s.t, err)
	return records
}

func TestCSVKeepsTextAsText(t *testing.T) {
	s := clusterShell(t)
	want := [][]string{{"key", "value"}}
	for i, c := range [][2]string{
		{"plain, \"quoted\"\nZürich", "plain, \"quoted\"\nZürich"}, {"", ""}, {"12.5", "12.5"}, {"a=b", "a=b"},
		{"=1+1", "'=1+1"}, {"+44 20", "'+44 20"}, {"-2+3", "'-2+3"}, {"@SUM(A1)", "'@SUM(A1)"}, {"\t=1", "'\t=1"}, {"  =1", "'  =1"},
		{"007", "'007"}, {"1234567890123456789", "'1234567890123456789"}, {"12E3", "'12E3"},
		{"12345678901234567.89", "'12345678901234567.89"}, {"123456789012.34", "123456789012.34"}, {"1.5e-3", "'1.5e-3"},
		{"a;=1+1", "base64:YTs9MSsx"}, {"a\t@SUM(A1)", "base64:YQlAU1VNKEExKQ=="}, {"a;-5; b", "a;-5; b"},
		{"'tis", "''tis"}, {"\xff", "base64:/w=="}, {"base64:/w==", "'base64:/w=="},
	} {
		key := fmt.Sprintf("=%02d", i)
		s.ok("put", "--", key, c[0])
		want = append(want, []string{"'" + key, c[1]})
	}
	require.Equal(t, want, s.csv("scan"))
	require.Equal(t, want[:1], s.csv("scan", "--prefix", "none"))
	s.fails(2, "invalid", "scan", "--csv")
	stdout, _ := s.run(1, "scan", "--csv", "--as-of", "1")
	require.Empty(t, stdout)
}

func TestEveryListHasCSV(t *testing.T) {
	s := clusterShell(t)
	require.Len(t, s.csv("job", "list"), 1)
	url, _ := backupBucket(t)
	put := s.fields("put", "a", "1")["timestamp"]
	s.ok("delete", "a")
	s.ok("put", "b", "2")
	s.ok("backup", "create", url)

	history := s.csv("history", "a")
	require.Equal(t, []string{"time", "timestamp", "value", "deleted"}, history[0][:4])
	require.Equal(t, []string{"", "true"}, history[1][2:4])
	require.Equal(t, []string{"'" + put, "1", ""}, history[2][1:4])
	for _, at := range history[2][:2] {
		require.Equal(t, "1\n", s.ok("get", "a", "--as-of", at))
	}
	require.Equal(t, history, s.csv("backup", "history", url, "a"))

	for command, column := range map[string]string{
		"get b": "time", "fingerprint": "rows", "job list": "state", "node list": "address", "range list": "leaseholder", "settings get": "name",
		"backup list URL": "end", "backup windows URL": "start", "backup scan URL --as-of latest": "value", "backup diff URL --since " + put: "before",
	} {
		records := s.csv(strings.Fields(strings.Replace(command, "URL", url, 1))...)
		require.Greater(t, len(records), 1, command)
		require.Contains(t, records[0], column, command)
	}
}

func TestCSVHasEachOfAValuesFieldsUnderItsOwnName(t *testing.T) {
	s := clusterShell(t)
	s.ok("put", "a1", `{"label":"Leith","label_base64":"JVBERi0x","sum":1234567890123456.78}`)
	require.Equal(t, [][]string{{"key", "label", "label_base64", "sum"}, {"a1", "Leith", "JVBERi0x", "'1234567890123456.78"}},
		s.csv("scan", "--fields", "label,label_base64,sum"))
	s.fails(2, "invalid", "scan", "--fields", "key_base64")
}

func TestCSVOfChangesNamesTheirAuthors(t *testing.T) {
	s := startSecured(t)
	since := strings.TrimSpace(s.ok(s.as("read", "now")...))
	s.ok(s.as("admin", "cert", "create", "--role", "write", "--name", "billing", "--out", s.dirs["write"])...)
	s.ok(s.as("write", "put", "k", "v")...)
	records := s.csv(s.as("read", "changes", "--since", since)...)
	require.Contains(t, records[0], "author")
	require.Equal(t, "billing", records[1][slices.Index(records[0], "author")])
}

func TestCSVHasEveryFieldThatJSONHas(t *testing.T) {
	s := clusterShell(t)
	url, _ := backupBucket(t)
	file := filepath.Join(t.TempDir(), "rows.csv")
	require.NoError(t, os.WriteFile(file, []byte("key,value\nimported,1\n"), 0o600))
	s.ok("put", "a", "1", "--id", "first")
	s.ok("backup", "create", url)
	since := strings.TrimSpace(s.ok("now"))
	s.ok("import", "run", file)
	s.ok("put", "\xff", "\xfe")
	job := strings.TrimSpace(s.ok("purge", "--prefix", "none", "--detach"))
	for _, command := range []string{
		"job wait JOB", "job show JOB", "version", "now", "put b 2", "delete a", "get b", "txn status first", "count", "fingerprint", "scan", "history a", "history imported",
		"changes --since T", "revert --to T --dry-run", "import run FILE --on-existing skip", "purge --prefix b --dry-run",
		"backup create URL", "backup list URL", "backup windows URL", "backup verify URL", "backup get URL b", "backup scan URL --as-of latest", "backup history URL imported",
		"backup changes URL --since T", "backup diff URL --since T", "backup fingerprint URL --as-of latest", "backup imports URL", "backup events URL",
		"restore URL --as-of latest --into-prefix copy/ --dry-run", "backup compact URL", "backup expire URL --before -1h",
		"job list", "events", "backup schedule set URL", "backup schedule list", "purge schedule set --prefix old/ --older-than 30d", "purge schedule list",
		"node list", "node undrain 1", "range split m", "range list", "range check", "settings set history 9h", "settings get", "top",
	} {
		s.requireSameFields(strings.Fields(strings.NewReplacer("URL", url, "FILE", file, "JOB", job, " T", " "+since).Replace(command))...)
	}
	for _, order := range [][]string{{"import", "commit"}, {"import", "abort"}, {"job", "cancel"}} {
		held := s.jobFields(0, "import", "run", file, "--hold", "--on-existing", "replace")["job"]
		s.requireSameFields(append(order, fmt.Sprint(held))...)
	}
	standby := clusterShell(t)
	standby.ok("standby", "start", url)
	standby.requireSameFields("standby", "promote", "--drill")
	standby.requireSameFields("standby", "status")
}

func TestCSVOfCertificatesHasEveryFieldThatJSONHas(t *testing.T) {
	s := startSecured(t)
	s.requireSameFields(s.as("admin", "cert", "create", "--role", "write", "--name", "billing", "--out", s.dirs["write"])...)
	s.requireSameFields(s.as("admin", "cert", "revoke", filepath.Join(s.dirs["write"], "client.crt"))...)
	s.requireSameFields(s.as("admin", "cert", "revoked")...)
	s.requireSameFields(s.as("admin", "status")...)
}

// requireSameFields runs a command under --json, and again under --csv.
func (s shell) requireSameFields(args ...string) {
	s.t.Helper()
	command := strings.Join(args, " ")
	objects, records := s.ok(append(args, "--json")...), s.csv(args...)
	require.NotEmpty(s.t, objects, command)
	if objects == "{}\n" {
		return
	}
	require.Greater(s.t, len(records), strings.Count(objects, "\n"), command)
	for line := range strings.Lines(objects) {
		var object map[string]any
		require.NoError(s.t, json.Unmarshal([]byte(line), &object), command)
		for field := range object {
			require.Contains(s.t, records[0], strings.TrimSuffix(field, "_base64"), command)
		}
	}
}
