package cli_test

import (
	"encoding/json"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func (s shell) importFile(text string) string {
	path := filepath.Join(s.t.TempDir(), "rows.csv")
	require.NoError(s.t, os.WriteFile(path, []byte(text), 0o600))
	return path
}

// jobFields returns the one object that a command prints, whatever progress it shows meanwhile.
func (s shell) jobFields(wantCode int, args ...string) (fields map[string]any) {
	s.t.Helper()
	stdout, _ := s.run(wantCode, append(args, "--json")...)
	require.NoError(s.t, json.Unmarshal([]byte(stdout), &fields), stdout)
	return fields
}

func TestImportWithKeyTemplate(t *testing.T) {
	s := clusterShell(t)
	run := []string{"import", "run", s.importFile("id;seq\r\n007;1\r\n"), "--key", "shipment/{id}/{seq}"}
	preview := s.jobFields(0, append(run, "--dry-run")...)
	require.EqualValues(t, 1, preview["rows"])
	require.NotContains(t, preview, "timestamp")
	s.fails(3, "not_found", "get", "shipment/007/1")

	done := s.jobFields(0, run...)
	row := s.fields("get", "shipment/007/1")
	require.Equal(t, `{"id":"007","seq":"1"}`, row["value"])
	require.Equal(t, done["timestamp"], row["timestamp"])

	require.Contains(t, s.fails(1, "already_exists", run...), `line 2: key "shipment/007/1"`)
	require.EqualValues(t, 1, s.jobFields(0, append(run, "--on-existing", "skip")...)["skipped"])
}

func TestImportOfDuplicatesAndExistingKeys(t *testing.T) {
	s := clusterShell(t)
	run := []string{"import", "run", s.importFile("key,value\nk,first\nk,last\n")}
	require.Contains(t, s.fails(1, "invalid", run...), `line 3: key "k" is a duplicate`)
	for _, keep := range []string{"first", "last"} {
		require.EqualValues(t, 1, s.jobFields(0, append(run, "--on-duplicate", keep, "--on-existing", "replace")...)["duplicates"])
		require.Equal(t, keep+"\n", s.ok("get", "k"))
	}
}

func TestHeldImportsAndTheirJobs(t *testing.T) {
	s := clusterShell(t)
	file := s.importFile("key,value\na,1\n")
	aborted := s.jobFields(0, "import", "run", file, "--hold")["job"].(string)
	require.Equal(t, "held", s.jobFields(0, "job", "wait", aborted)["state"])
	s.fields("put", "a", "2")
	s.fields("delete", "a")
	require.Empty(t, s.jobFields(0, "import", "abort", aborted))
	require.Equal(t, "cancelled", s.jobFields(0, "job", "cancel", aborted)["state"])
	require.Equal(t, "cancelled", s.jobFields(1, "job", "wait", aborted)["state"])
	s.fails(1, "refused", "import", "commit", aborted)

	detached := s.jobFields(0, "import", "run", file, "--hold", "--detach")
	require.Len(t, detached, 1)
	committed := detached["job"].(string)
	require.Equal(t, s.jobFields(0, "import", "commit", committed), s.jobFields(0, "import", "commit", committed))
	s.fails(1, "refused", "import", "abort", committed)
	s.fails(1, "refused", "job", "cancel", committed)
	require.Equal(t, "succeeded", s.jobFields(0, "job", "show", committed)["state"])
	require.Equal(t, 2, strings.Count(s.ok("job", "list", "--json"), `"kind":"import"`))
	s.fails(1, "not_found", "job", "show", "12345")
}

func TestImportUsageIsCheckedBeforeConnecting(t *testing.T) {
	s := silentShell(t)
	s.fails(2, "invalid", "import", "run")
	s.fails(2, "invalid", "import", "run", "rows.csv", "--on-existing", "merge")
	s.fails(2, "invalid", "import", "run", "rows.csv", "--key", "{id")
	s.fails(2, "invalid", "import", "commit", "yesterday")
}
