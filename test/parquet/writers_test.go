//go:build duckdb

package parquet

import (
	"bytes"
	"context"
	"encoding/json"
	"flag"
	"fmt"
	"io"
	"io/fs"
	"math/big"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/internal/jobs/importer/source"
)

var (
	firstSeed = flag.Int("seed", 0, "the first seed of the random tables")
	rounds    = flag.Int("rounds", 1, "how many times the usual number of random tables to try")
)

func init() { onRealTime = append(onRealTime, "TestRandomTablesOfRealWritersImportAsThoseReadThem") }

func TestRandomTablesOfRealWritersImportAsThoseReadThem(t *testing.T) {
	for writer, cases := range map[string]int{
		"pyarrow": 150, "duckdb": 100, "polars": 50, "pandas": 15, "fastparquet": 50, "partitions": 16, "spark": 6,
		"edges": 24, "odd-partitions": 1, "sparse": 3,
	} {
		t.Run(writer, func(t *testing.T) {
			t.Parallel()
			dir, script, count := t.TempDir(), "writers/write.py", cases**rounds
			if writer == "spark" {
				script = "writers/spark.py"
			}
			printed, err := exec.Command("python", "-B", script, dir, writer, fmt.Sprint(*firstSeed), fmt.Sprint(count)).CombinedOutput()
			require.NoError(t, err, "%s", printed)
			for seed := *firstSeed; seed < *firstSeed+count; seed++ {
				t.Run(fmt.Sprint(seed), func(t *testing.T) { compareCase(t, filepath.Join(dir, fmt.Sprint(seed))) })
			}
		})
	}
}

// compareCase reads a folder's files in ample room, and in the least that takes them, where their columns take turns.
func compareCase(t *testing.T, dir string) {
	lines, err := os.ReadFile(filepath.Join(dir, "rows.jsonl"))
	require.NoError(t, err)
	want := map[string]map[string]any{}
	for line := range bytes.Lines(lines) {
		row := exactly(t, line)
		want[fmt.Sprint(row["id"].(number))] = row
	}
	require.NotEmpty(t, want)
	var files []*api.ImportSpec_Input
	require.NoError(t, filepath.WalkDir(dir, func(name string, _ fs.DirEntry, err error) error {
		if strings.HasSuffix(name, ".parquet") {
			files = append(files, &api.ImportSpec_Input{Name: name})
		}
		return err
	}))
	ample, err := importIn(source.NewRoom(1<<30, 0, 0), files)
	require.NoError(t, err)
	require.Len(t, ample, len(want))
	for key, value := range ample {
		got := exactly(t, []byte(value))
		for name, field := range want[key] {
			require.Equal(t, field, got[name], "the field %s of row %s", name, key)
		}
		require.Len(t, got, len(want[key]), value)
	}
	for room := int64(64); ; room *= 2 {
		tight, err := importIn(source.NewRoom(room, 0, 0), files)
		if err == nil {
			require.Equal(t, ample, tight)
			return
		}
		require.ErrorContains(t, err, "smaller row groups")
	}
}

// importIn returns the values by the column id.
func importIn(room *source.Room, files []*api.ImportSpec_Input) (map[string]string, error) {
	format, err := source.NewFormat(&api.ImportFormat{KeyTemplate: "{id}"})
	if err != nil {
		return nil, err
	}
	var mu sync.Mutex
	rows := map[string]string{}
	emit := func(batch *api.ImportRows) error {
		mu.Lock()
		defer mu.Unlock()
		return source.Unpack(batch, func(key, value []byte, _ bool, _ uint64) error {
			if rows[string(key)] != "" {
				return fmt.Errorf("the row %s came twice", key)
			}
			rows[string(key)] = string(value)
			return nil
		})
	}
	for _, file := range files {
		data, err := os.ReadFile(file.Name)
		if err != nil {
			return nil, err
		}
		seek := func(read func(io.ReaderAt, int64) error) error { return read(bytes.NewReader(data), int64(len(data))) }
		in := source.Input{Name: file.Name, Emit: emit, Seek: seek, TextFolders: source.TextFolders(files)}
		if err := format.ReadIn(context.Background(), room, in, bytes.NewReader(data)); err != nil {
			return nil, err
		}
	}
	return rows, nil
}

// number is the same for all ways to write one, but tells -0 from 0.
type number string

func exactly(t *testing.T, object []byte) map[string]any {
	decoder := json.NewDecoder(bytes.NewReader(object))
	decoder.UseNumber()
	var row map[string]any
	require.NoError(t, decoder.Decode(&row), "%s", object)
	return withExactNumbers(row).(map[string]any)
}

func withExactNumbers(value any) any {
	switch v := value.(type) {
	case json.Number:
		size, negative := strings.CutPrefix(v.String(), "-")
		exact, _ := new(big.Rat).SetString(size)
		if negative {
			return number("-" + exact.RatString())
		}
		return number(exact.RatString())
	case []any:
		for i := range v {
			v[i] = withExactNumbers(v[i])
		}
	case map[string]any:
		for name := range v {
			v[name] = withExactNumbers(v[name])
		}
	}
	return value
}
