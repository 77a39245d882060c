package e2e

import (
	"archive/zip"
	"encoding/base64"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/internal/network/rpc"
)

// Rows and files have markedValue, and credentials markedSecret. markedKey encrypts a backup.
const (
	markedValue  = "Vq7planted"
	markedSecret = "Sq7planted"
	markedKey    = "5ec2e75ec2e75ec2e75ec2e75ec2e75ec2e75ec2e75ec2e75ec2e75ec2e75ec2"
)

// badFiles has what no import takes, by the file's name.
var badFiles = map[string]string{
	"quote.csv": "key,value\na,\"$V\n", "cells.csv": "key,value\na,$V,$V\n", "headless.csv": "a,$V\nb,$V\n", "mark.csv": "key,value,deleted\na,1,$V\n",
	"binary.csv": "key,value_base64\na,$V!\n", "twice.csv": "key,value\na,$V\na,$V$V\n", "existing.csv": "key,value\nrow/1,$V\n", "keyless.csv": "key,value\n,$V\n",
	"syntax.jsonl": `{"key":"a","value":$V}`, "cut.jsonl": `{"key":"a","value":"$V`, "list.jsonl": `["$V"]`, "fields.jsonl": `{"id":"a","text":"$V"}`,
	"long.jsonl": `{"key":"a","value":"` + strings.Repeat("$V", 110_000) + `"}`, "plain.csv.gz": "\x1f\x8b$V", "unknown": "$V\x00$V",
}

// failures has a command of each kind that must fail, after some that set the stage.
const failures = `
fails() { code=0; waybill "$@" || code=$?; [ $code = 1 ] || [ $code = 3 ] || { echo "exit code $code: $*"; exit 1; }; }
waybill put row/1 "$V"
waybill backup create "$URL"
waybill backup create "$SEALED"
waybill put row/2 "$V" --id first
waybill backup create "$URL"

fails put row/2 "$V$V" --id first
fails put row/1 --value-file "$DROP/long.jsonl"
echo '{"if":[{"key":"row/1","value":"'$V$V'"}],"then":[{"delete":{"key":"row/1"}}]}' | fails txn --id second
echo '{"then":[{"add":{"key":"row/1","delta":1}}]}' | fails txn
fails revert --prefix row/ --to -1h
fails settings set history "$S"

for file in "$DROP"/*; do
	fails import run "s3://backups/drop/${file##*/}?${URL#*\?}" &
	started="$started $!"
done
for each in $started; do wait "$each"; done
fails import run "$DROP/twice.csv"
fails import run "$DROP/existing.csv"
fails import run "s3://backups/drop/headless.csv?${URL#*\?}" --key '{id}'
waybill import abort "$(waybill purge --prefix row/ --hold --detach)"
fails restore "$URL" --as-of latest
fails standby start "$URL"

for url in "s3://id:$S@backups/x?${URL#*\?}" "$URL&secret_access_key=$S" "s3://backups/x?endpoint=http://id:$S@${URL##*/}"; do
	fails backup create "$url"
	fails import run "$url"
	fails restore "$url" --as-of latest
done

spoil() { find "$BLOBS/backups" -type f ! -path "$DROP/*" "$@" | while read -r object; do echo "$V$V$V" > "$object"; done; }
for url in "$URL" "$SEALED"; do
	spoil ! -path '*/links/*' ! -name owner
	fails restore "$url" --as-of latest --into-prefix copy/
done
spoil
for url in "$URL" "$SEALED"; do
	fails backup compact "$url"
	fails backup expire "$url" --before -1s
	fails backup create "$url"
done
`

func TestNoValueOrSecretIsKeptOutsideTheData(t *testing.T) {
	t.Parallel()
	dir, work := t.TempDir(), t.TempDir()
	keyFile := filepath.Join(work, "backup.key")
	require.NoError(t, os.WriteFile(keyFile, []byte(markedKey+"\n"), 0o600))
	credentials := []string{"AWS_ACCESS_KEY_ID=id", "AWS_SECRET_ACCESS_KEY=" + markedSecret, "AWS_SESSION_TOKEN=" + markedSecret, "WAYBILL_BACKUP_KEY_FILE=" + keyFile}
	startProgram(t, "env", append(credentials, binary, "dev", "--dir", dir, "--port", "0")...)
	c := awaitCluster(t, dir)
	drop := filepath.Join(c.Blob.Dir, "backups", "drop")
	require.NoError(t, os.MkdirAll(drop, 0o700))
	for name, text := range badFiles {
		require.NoError(t, os.WriteFile(filepath.Join(drop, name), []byte(strings.ReplaceAll(text, "$V", markedValue)), 0o600))
	}
	run := func(commands string) string {
		return paste(t, work, commands, append(credentials, "WAYBILL_ENDPOINTS="+strings.Join(c.Endpoints, ","), "V="+markedValue, "S="+markedSecret,
			"URL="+c.BackupURL, "SEALED="+strings.Replace(c.BackupURL, "?", "-sealed?encrypt=true&", 1), "DROP="+drop, "BLOBS="+c.Blob.Dir)...)
	}
	run(failures)
	failOverHTTP(t, c.Nodes[0].HTTP)
	failOverGRPC(t, c.Nodes[0].Address, strings.Replace(c.BackupURL, "//", "//id:"+markedSecret+"@", 1))

	records := run("waybill job list --json; waybill events --json; waybill top --json; waybill status --json || :; waybill debug bundle report.zip")
	for _, kept := range []string{"quote.csv", "existing.csv", "StartBackup failed", "damaged"} {
		require.Contains(t, records, kept)
	}
	for _, kind := range []string{"import", "restore", "standby", "backup", "compaction", "expiry"} {
		require.Regexp(t, kind+` \d+ failed`, records)
	}
	assertUnmarked(t, "the records", records, markedValue)
	bundle, err := zip.OpenReader(filepath.Join(work, "report.zip"))
	require.NoError(t, err)
	defer bundle.Close()
	require.Contains(t, searchFiles(t, bundle, func(string) bool { return true }), "node1/log.txt")
	require.NotEmpty(t, searchFiles(t, os.DirFS(dir), func(name string) bool { return strings.HasSuffix(name, ".log") && !strings.Contains(name, "/data/") }))
	for _, n := range c.Nodes {
		for _, page := range []string{"/", "/ranges", "/top", "/jobs", "/imports", "/backups", "/metrics"} {
			resp, err := http.Get("http://" + n.HTTP + page)
			require.NoError(t, err)
			text, err := io.ReadAll(resp.Body)
			require.NoError(t, errors.Join(err, resp.Body.Close()))
			require.Equal(t, http.StatusOK, resp.StatusCode, page)
			assertUnmarked(t, page, string(text), markedValue)
		}
	}
}

func failOverHTTP(t *testing.T, address string) {
	for _, path := range []string{"get", "scan", "count", "changes", "txn", "lock", "txn/status"} {
		for _, body := range []string{`$V`, `{"value":"$V"}`, `{"as_of":"$V"}`, `{"then":[{"put":{"key":"","value":"$V"}}]}`} {
			resp, err := http.Post("http://"+address+"/v1/"+path, "application/json", strings.NewReader(strings.ReplaceAll(body, "$V", markedValue)))
			require.NoError(t, err)
			require.NoError(t, resp.Body.Close())
			require.Equal(t, http.StatusBadRequest, resp.StatusCode)
		}
	}
}

// failOverGRPC sends a node the URL that the command would have refused by itself.
func failOverGRPC(t *testing.T, address, url string) {
	conn, err := rpc.Dial(address, rpc.Options{})
	require.NoError(t, err)
	defer conn.Close()
	ctx, backups := t.Context(), api.NewBackupsClient(conn)
	fails := func(_ any, err error) { require.Error(t, err) }
	fails(backups.StartBackup(ctx, &api.StartBackupRequest{Job: 1 << 40, Url: url}))
	fails(backups.SetSchedule(ctx, &api.BackupSchedule{Url: url, Every: int64(time.Hour)}))
	fails(api.NewRestoresClient(conn).StartRestore(ctx, &api.StartRestoreRequest{Job: 1<<40 + 1, Url: url}))
	fails(api.NewStandbyClient(conn).StartStandby(ctx, &api.StartStandbyRequest{Job: 1<<40 + 2, Url: url}))
}

// searchFiles looks for secrets in all files, and for values in those that are no part of the data. It returns the names of the latter.
func searchFiles(t *testing.T, files fs.FS, outsideData func(name string) bool) (names []string) {
	require.NoError(t, fs.WalkDir(files, ".", func(name string, _ fs.DirEntry, _ error) error {
		text, _ := fs.ReadFile(files, name) // It may be a directory, or its node may just have removed it.
		if outsideData(name) {
			names = append(names, name)
			assertUnmarked(t, name, string(text), markedValue)
		} else {
			assertUnmarked(t, name, string(text))
		}
		return nil
	}))
	return names
}

// assertUnmarked looks for the secrets and any other marks, in each form that Go prints bytes in.
func assertUnmarked(t *testing.T, where, text string, others ...string) {
	for _, mark := range append(others, markedSecret, markedKey) {
		whole := []byte(mark[:9]) // Base64 of these does not depend on what follows.
		for _, form := range []string{mark, strings.ToLower(mark), hex.EncodeToString(whole), base64.StdEncoding.EncodeToString(whole), strings.Trim(fmt.Sprintf("%d", whole), "[]")} {
			if i := strings.Index(text, form); i >= 0 {
				assert.Fail(t, "a mark has leaked", "%s: %q", where, text[max(0, i-200):i+len(form)])
			}
		}
	}
}
