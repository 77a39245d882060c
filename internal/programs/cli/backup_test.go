package cli_test

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill"
	"github.com/tallowmere/waybill/internal/backups/blob/s3test"
)

// backupBucket starts a blob server, and returns a backup URL on it and the directory of its bucket.
func backupBucket(t *testing.T) (url, bucket string) {
	endpoint, dir := s3test.Serve(t)
	return "s3://backups/ledger?endpoint=" + endpoint, filepath.Join(dir, "backups")
}

type printedLink struct {
	Chain, Link, Bytes   int
	Start, End, Manifest string
	Introduced           []map[string]string
}

// decoded runs a command that may report its progress, and decodes what it prints.
func decoded[T any](s shell, args ...string) (printed T) {
	s.t.Helper()
	stdout, _ := s.run(0, append(args, "--json")...)
	require.NoError(s.t, json.Unmarshal([]byte(stdout), &printed), stdout)
	return printed
}

func TestBackupCommands(t *testing.T) {
	url, bucket := backupBucket(t)
	s, offline := clusterShell(t), silentShell(t)
	offline.fails(1, "not_covered", "backup", "verify", url)
	s.fails(1, "invalid", "backup", "create", "/not/a/url")

	first := s.fields("put", "k/1", "one")["timestamp"]
	s.ok("put", "k/2", "two")
	s.ok("put", "other", "out of scope")
	full := decoded[printedLink](s, "backup", "create", url, "--prefix", "k/")
	require.Equal(t, []map[string]string{{"from": "k/", "to": "k0"}}, full.Introduced)
	require.Positive(t, full.Bytes)
	s.ok("delete", "k/1")
	changed := s.fields("put", "k/2", "changed")["timestamp"]
	next := decoded[printedLink](s, "backup", "create", url)
	require.Equal(t, printedLink{full.Chain, 1, next.Bytes, full.End, next.End, next.Manifest, []map[string]string{}}, next)

	require.Equal(t, 2, strings.Count(offline.ok("backup", "list", url, "--json"), `"manifest":"ledger/`))
	require.Equal(t, map[string]string{"start": full.Start, "end": next.End}, offline.fields("backup", "windows", url))
	require.Contains(t, offline.ok("backup", "verify", url), "2 links, 4 versions")
	chain, err := waybill.OpenArchive(t.Context(), url)
	require.NoError(t, err)
	var read uint64
	verified, err := chain.VerifyWatching(t.Context(), func(n uint64) { read = n })
	require.NoError(t, err)
	require.GreaterOrEqual(t, read, verified.Bytes)
	for _, query := range [][]string{
		{"get", "k/1", "--as-of", first},
		{"scan", "--prefix", "k/", "--as-of", full.End},
		{"scan", "--prefix", "k/", "--as-of", full.End, "--limit", "1"},
		{"fingerprint", "--prefix", "k/", "--as-of", next.End},
		{"history", "k/1"},
	} {
		query = append(query, "--json")
		require.Equal(t, s.ok(query...), offline.ok(append([]string{"backup", query[0], url}, query[1:]...)...), query)
	}
	require.Equal(t, jsonLines(`{"key":"k/1","deleted":true,"before":"one"}`, `{"key":"k/2","value":"changed","timestamp":"`+changed+`","before":"two"}`),
		offline.ok("backup", "diff", url, "--since", full.End, "--until", "latest", "--json"))
	offline.fails(3, "not_found", "backup", "get", url, "k/1", "--as-of", "latest")
	offline.fails(1, "not_covered", "backup", "get", url, "other")
	offline.fails(1, "not_covered", "backup", "scan", url, "--as-of", "9999-01-01T00:00:00Z")

	s.fails(2, "invalid", "restore", url)
	restored := decoded[struct {
		Job, Fingerprint string
		AsOf             string `json:"as_of"`
		Rows             int
	}](s, "restore", url, "--as-of", "latest", "--into-prefix", "copy/")
	require.Equal(t, next.End, restored.AsOf)
	require.JSONEq(t, fmt.Sprintf(`{"rows":%d,"fingerprint":%q}`, restored.Rows, restored.Fingerprint), s.ok("fingerprint", "--prefix", "copy/", "--json"))
	require.Equal(t, "copy/k/2\tchanged\n", s.ok("scan", "--prefix", "copy/"))

	require.NoError(t, os.Remove(filepath.Join(bucket, next.Manifest)))
	require.Contains(t, offline.fails(1, "damaged", "backup", "verify", url), filepath.Base(next.Manifest))
	listed, failure := offline.run(1, "backup", "list", url, "--json")
	require.Equal(t, 1, strings.Count(listed, "\n"))
	require.Contains(t, failure, `"code":"damaged"`)
	s.run(1, "restore", url, "--as-of", "latest", "--into-prefix", "again/")
	require.Empty(t, s.ok("scan", "--prefix", "again/"))
	s.run(0, "job", "wait", s.fields("backup", "create", url, "--full", "--detach")["job"])
	require.Equal(t, "changed\n", offline.ok("backup", "get", url, "k/2", "--as-of", next.End), "a new chain covers what the damage lost")
	_, warning := offline.run(0, "backup", "list", url)
	require.Contains(t, warning, filepath.Base(next.Manifest))
}

func TestBackupUpkeepCommands(t *testing.T) {
	url, _ := backupBucket(t)
	s := clusterShell(t)
	s.fails(1, "not_covered", "backup", "compact", url)
	s.fails(1, "not_covered", "backup", "expire", url, "--before", "-1h")
	var links []printedLink
	for i := range 3 {
		s.ok("put", "k", fmt.Sprint(i))
		links = append(links, decoded[printedLink](s, "backup", "create", url))
	}
	require.Equal(t, struct{ Merged, Reads int }{1, 1}, decoded[struct{ Merged, Reads int }](s, "backup", "compact", url))
	require.Equal(t, "1\n", s.ok("backup", "get", url, "k", "--as-of", links[1].End))

	require.Contains(t, s.ok("backup", "expire", url, "--before", links[1].End), "would merge the links of chain 1 up to 1")
	require.Equal(t, links[1].End, decoded[struct{ Base printedLink }](s, "backup", "expire", url, "--before", links[1].End, "--yes").Base.Start)
	require.Equal(t, "1\n", s.ok("backup", "get", url, "k", "--as-of", links[1].End))
	s.fails(1, "not_covered", "backup", "get", url, "k", "--as-of", links[0].End)

	full := decoded[printedLink](s, "backup", "create", url, "--full")
	s.fails(2, "invalid", "backup", "expire", url)
	require.Contains(t, s.ok("backup", "expire", url, "--before", full.End), "add --yes")
	require.Equal(t, links[1].End, s.fields("backup", "windows", url)["start"])
	require.Equal(t, []int{1}, decoded[struct{ Chains []int }](s, "backup", "expire", url, "--before", full.End, "--yes").Chains)
	require.Equal(t, map[string]string{"start": full.Start, "end": full.End}, s.fields("backup", "windows", url))
	require.JSONEq(t, `{"released":true}`, s.ok("backup", "release", url, "--json"))

	s.fails(1, "invalid", "backup", "schedule", "set", url, "--every", "1ms")
	s.ok("backup", "schedule", "set", url)
	require.Contains(t, s.ok("backup", "schedule", "list", "--json"), `"every":"1h0m0s","full_every":"168h0m0s"`)
	s.ok("backup", "schedule", "set", url, "--every", "2h", "--full-every", "48h")
	require.Contains(t, s.ok("backup", "schedule", "list", "--json"), `"every":"2h0m0s","full_every":"48h0m0s"`)
	require.JSONEq(t, `{"removed":true}`, s.ok("backup", "schedule", "remove", url, "--json"))
	require.JSONEq(t, `{"removed":false}`, s.ok("backup", "schedule", "remove", url, "--json"))
	require.Empty(t, s.ok("backup", "schedule", "list", "--json"))
}

func TestStripedEncryptedBackupNeedsItsKeyAndShowsItNowhere(t *testing.T) {
	url, _ := backupBucket(t)
	second, secondDir := s3test.Serve(t)
	url += "&endpoint=" + second + "&encrypt=true"
	key, keyFile := strings.Repeat("5a", 32), filepath.Join(t.TempDir(), "keys")
	t.Setenv("WAYBILL_BACKUP_KEY_FILE", key)
	s := clusterShell(t)
	require.NotContains(t, s.fails(1, "permission_denied", "backup", "create", url), key)

	t.Setenv("WAYBILL_BACKUP_KEY_FILE", keyFile)
	require.NoError(t, os.WriteFile(keyFile, []byte(key+"\n"), 0o600))
	for i := 0; len(objectsIn(secondDir)) == 0; i++ {
		s.ok("put", fmt.Sprint("k", i), "secret")
		s.run(0, "backup", "create", url)
	}
	s.run(0, "restore", url, "--as-of", "latest", "--into-prefix", "copy/")
	require.Equal(t, "secret\n", s.ok("get", "copy/k0"))
	require.NotContains(t, s.ok("job", "list", "--json"), key)

	require.NoError(t, os.WriteFile(keyFile, []byte(key[2:]), 0o600))
	require.NotContains(t, s.fails(1, "permission_denied", "backup", "get", url, "k0"), key[2:])
}

func objectsIn(dir string) []string {
	names, _ := filepath.Glob(filepath.Join(dir, "backups", "ledger", "data", "*", "*.pack"))
	return names
}
