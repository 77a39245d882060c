//go:build duckdb

package parquet

import (
	"fmt"
	"math/big"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// duck returns what DuckDB prints for some statements, with bars between the columns.
func duck(t *testing.T, format string, args ...any) string {
	t.Helper()
	printed, err := exec.Command("duckdb", "-list", "-noheader", "-c", fmt.Sprintf(format, args...)).CombinedOutput()
	require.NoError(t, err, "%s", printed)
	return strings.TrimSpace(string(printed))
}

// duckSum has DuckDB work out the fingerprint of a table with the columns key and value, as four sums of 32 bits each.
func duckSum(t *testing.T, table string) answer {
	printed := duck(t, `SELECT count(*), %s FROM (SELECT sha256(unhex(printf('%%08x', octet_length(key))) || key || value) AS digest FROM %s)`,
		`sum(('0x' || digest[1:8])::BIGINT), sum(('0x' || digest[9:16])::BIGINT), sum(('0x' || digest[17:24])::BIGINT), sum(('0x' || digest[25:32])::BIGINT)`, table)
	var rows uint64
	var words [4]int64
	_, err := fmt.Sscanf(printed, "%d|%d|%d|%d|%d", &rows, &words[0], &words[1], &words[2], &words[3])
	require.NoError(t, err, printed)
	total := new(big.Int)
	for _, word := range words {
		total.Lsh(total, 32).Add(total, big.NewInt(word))
	}
	return answer{Rows: rows, Fingerprint: fmt.Sprintf("%032x", total.Mod(total, new(big.Int).Lsh(big.NewInt(1), 128)))}
}

func TestDuckDBReadsEveryExportAndAgreesWithTheFingerprint(t *testing.T) {
	w := start(t)
	backup, _ := w.url("backup")
	w.fill()
	first := w.run("now").Timestamp
	w.run("backup", "create", backup)
	w.churn()
	w.run("backup", "create", backup)
	want := w.run("fingerprint")
	for name, export := range w.everyWay(backup) {
		_, dir := export()
		require.Equal(t, want, duckSum(t, fmt.Sprintf("'%s/*.parquet'", dir)), name)

		state, stateDir := export("--as-of", first)
		changes, changesDir := export("--cursor", state.Cursor)
		require.Equal(t, want, duckSum(t, fmt.Sprintf(`(SELECT * FROM read_parquet(['%s/*.parquet', '%s/*.parquet'])
			QUALIFY row_number() OVER (PARTITION BY key ORDER BY timestamp DESC) = 1 AND NOT deleted)`, stateDir, changesDir)), name)

		_, dir = export("--cursor", changes.Cursor)
		require.Equal(t, "0", duck(t, "SELECT count(deleted) FROM '%s/*.parquet'", dir), name)
	}
}

// A table of every type that --fields has goes in as DuckDB writes it, and must come out as the same table.
func TestDuckDBsFilesComeBackFromAnImportAndAnExportUnchanged(t *testing.T) {

	w := start(t)
	require.NoError(t, os.MkdirAll(w.bucket, 0o777))
	const table = `SELECT i AS id, if(i % 5 = 0, NULL, 'Zürich "' || i || chr(10)) AS depot, (hash(i) >> 1)::BIGINT * (1 - i % 2 * 2) AS big,
		if(i % 7 = 0, NULL, (i - 9000) / 7) AS ratio, ((i - 9000) * 0.37)::DECIMAL(12,2) AS price,
		((i - 9000) * 12345678901234567890.0123456789)::DECIMAL(38,10) AS vast, i % 3 = 0 AS late, DATE '1960-01-01' + i::INT AS day,
		make_timestamptz((hash(i) >> 13)::BIGINT) AS seen,
		{'to': 'port ' || i % 9, 'legs': if(i % 4 = 0, NULL, range(i % 4 - 1))} AS route FROM range(20000) r(i)`
	for i, options := range []string{"", ", COMPRESSION zstd, ROW_GROUP_SIZE 4096", ", COMPRESSION gzip, PARQUET_VERSION v2", ", COMPRESSION lz4", ", COMPRESSION brotli"} {
		url, file := w.url(fmt.Sprint(i, ".parquet"))
		duck(t, "COPY (%s) TO '%s' (FORMAT parquet%s)", table, file, options)
		prefix, dir := fmt.Sprint(i, "/"), filepath.Join(t.TempDir(), "export")
		require.EqualValues(t, 20000, w.run("import", "run", []string{url, file}[i%2], "--key", prefix+"{id:08d}").Rows)
		w.run("export", dir, "--prefix", prefix, "--text", "--fields",
			"id:int,depot:string,big:int,ratio:float,price:decimal(12,2),vast:decimal(38,10),late:bool,day:date,seen:timestamp,port=route.to:string,legs=route.legs:json")
		back := fmt.Sprintf("SELECT id, depot, big, ratio, price, vast, late, day, seen, {'to': port, 'legs': legs::BIGINT[]} AS route FROM '%s/*.parquet' "+
			"WHERE key = printf('%s%%08d', id)", dir, prefix)
		require.Equal(t, duck(t, "SELECT column_type FROM (DESCRIBE FROM '%s')", file), duck(t, "SELECT column_type FROM (DESCRIBE %s)", back))
		require.Equal(t, "20000|0", duck(t, "SELECT (SELECT count(*) FROM (%s)), (SELECT count(*) FROM (FROM '%s' EXCEPT ALL %[1]s))", back, file), options)
	}
}

func TestDuckDBsKeysAndValuesImportWithTheirFingerprint(t *testing.T) {
	w := start(t)
	file := filepath.Join(t.TempDir(), "rows")
	duck(t, "COPY (SELECT unhex(md5(i::VARCHAR)) AS key, repeat(unhex(md5((-i)::VARCHAR)), i %% 20) AS value FROM range(130000) r(i)) TO '%s' (FORMAT parquet)", file)
	w.run("import", "run", file)
	require.Equal(t, duckSum(t, fmt.Sprintf("read_parquet('%s')", file)), w.run("fingerprint"))
}
