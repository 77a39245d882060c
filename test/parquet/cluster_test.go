package parquet

import (
	"bytes"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/parquet-go/parquet-go"
	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill"
	"github.com/tallowmere/waybill/internal/backups/blob"
	"github.com/tallowmere/waybill/internal/backups/blob/blobtest"
	"github.com/tallowmere/waybill/internal/backups/blob/s3test"
	"github.com/tallowmere/waybill/internal/base/fingerprint"
	"github.com/tallowmere/waybill/internal/node/server"
	"github.com/tallowmere/waybill/internal/node/server/servertest"
	"github.com/tallowmere/waybill/internal/programs/cli"
	"github.com/tallowmere/waybill/test/simulate"
)

// onRealTime names the tests that need no simulated time, and take flags.
var onRealTime []string

func TestMain(m *testing.M) {
	if err := os.Setenv("AWS_EC2_METADATA_DISABLED", "true"); err != nil {
		panic(err)
	}
	simulate.Main(m, onRealTime...)
}

// world is three nodes and a blob server.
type world struct {
	*servertest.Cluster
	t     *testing.T
	db    *waybill.DB
	blobs *blobtest.Faulty
	// bucket is the directory of the objects under endpoint.
	endpoint, bucket string
}

func start(t *testing.T, options ...func(*server.Config)) *world {
	w := &world{t: t, blobs: blobtest.NewFaulty(blob.Open)}
	endpoint, dir := s3test.Serve(t)
	w.endpoint, w.bucket = endpoint, filepath.Join(dir, "test")
	w.Cluster = servertest.Start(t, 3, func(cfg *server.Config) {
		cfg.Blobs = w.blobs.Open
		for _, option := range options {
			option(cfg)
		}
	})
	var err error
	w.db, err = waybill.Open(t.Context(), w.Endpoints())
	require.NoError(t, err)
	t.Cleanup(func() { w.db.Close() })
	return w
}

// url returns a place on the blob server, and the directory that holds its objects.
func (w *world) url(name string) (url, dir string) {
	return "s3://test/" + name + "?endpoint=" + w.endpoint, filepath.Join(w.bucket, name)
}

func (w *world) try(args ...string) (code int, stdout, stderr string) {
	var out, errs bytes.Buffer
	code = cli.Run(w.t.Context(), append(args, "--json", "--endpoints", strings.Join(w.Endpoints(), ",")), strings.NewReader(""), &out, &errs)
	return code, out.String(), errs.String()
}

// answer has the fields of any command's result that the tests look at.
type answer struct {
	Rows, Files                                uint64
	Fingerprint, Cursor, Until, Job, Timestamp string
	PartsLeft                                  int `json:"parts_left"`
}

func (w *world) run(args ...string) (a answer) {
	w.t.Helper()
	code, stdout, stderr := w.try(args...)
	require.Zero(w.t, code, stderr)
	require.NoError(w.t, json.Unmarshal([]byte(stdout), &a), stdout)
	return a
}

func (w *world) fails(code int, message string, args ...string) {
	w.t.Helper()
	got, _, stderr := w.try(args...)
	require.Contains(w.t, stderr, message)
	require.Equal(w.t, code, got, stderr)
}

func shipment(i int) []byte { return fmt.Appendf(nil, "shipment/%05d", i) }

// load imports shipments from, from+step and so on below to, with a note in each.
func (w *world) load(from, to, step int, note string, hold bool) waybill.JobID {
	result, err := w.db.ImportRows(w.t.Context(), func(yield func(waybill.Row, error) bool) {
		for i := from; i < to; i += step {
			if !yield(waybill.Row{Key: shipment(i), Value: fmt.Appendf(nil, `{"kilos":%d,"price":"%d.50","note":%q}`, i, i, note)}, nil) {
				return
			}
		}
	}, waybill.ImportOptions{OnExisting: waybill.ReplaceExisting, Hold: hold})
	require.NoError(w.t, err)
	return result.Job
}

const shipments = 3000

// fill makes a dozen ranges of shipments, and some rows that are no text.
func (w *world) fill() {
	for i := 1; i < 12; i++ {
		require.NoError(w.t, w.db.Split(w.t.Context(), shipment(i*shipments/12)))
	}
	w.load(0, shipments, 1, "first", false)
	for key, value := range map[string]string{"z\xff\x00": "\xfe\x00", "z-empty": "", "z-large": strings.Repeat("x", waybill.MaxValueBytes)} {
		_, err := w.db.Put(w.t.Context(), []byte(key), []byte(value))
		require.NoError(w.t, err)
	}
}

// churn overwrites and deletes shipments, around a committed import, an aborted one, and one that stays held.
func (w *world) churn() (held waybill.JobID) {
	ctx, random := w.t.Context(), rand.New(rand.NewPCG(1, 2))
	aborted := w.load(0, 2*shipments, 2, "aborted", true)
	for i := range 200 {
		key := shipment(random.IntN(100) * shipments / 100)
		_, err := w.db.Put(ctx, key, fmt.Appendf(nil, `{"kilos":%d}`, i))
		if err == nil && i%3 == 0 {
			_, err = w.db.Delete(ctx, key)
		}
		require.NoError(w.t, err)
	}
	require.NoError(w.t, w.db.AbortImport(ctx, aborted))
	w.load(0, shipments, 7, "second", false)
	return w.load(1, 2*shipments, 3, "held", true)
}

type version struct {
	Key       []byte `parquet:"key"`
	Value     []byte `parquet:"value,optional"`
	Timestamp int64  `parquet:"timestamp"`
	Deleted   bool   `parquet:"deleted"`
}

// byKey has each key's versions in the order in which they came.
type byKey map[string][]string

func (b byKey) add(key, value []byte, at waybill.Timestamp, deleted bool) {
	b[string(key)] = append(b[string(key)], fmt.Sprintf("%d %t %s", at, deleted, value))
}

func parquetFiles(t *testing.T, dir string) []string {
	files, err := filepath.Glob(filepath.Join(dir, "*.parquet"))
	require.NoError(t, err)
	return files
}

// readExport returns an export's rows, after checking that its directory has what the manifest and the result say, and no more.
func readExport(t *testing.T, dir string, result answer) byKey {
	t.Helper()
	var manifest struct {
		Rows                uint64
		Fingerprint, Cursor string
		Files               []struct {
			Name  string
			Bytes int64
		}
	}
	data, err := os.ReadFile(filepath.Join(dir, "_manifest.json"))
	require.NoError(t, err)
	require.NoError(t, json.Unmarshal(data, &manifest))
	entries, err := os.ReadDir(dir)
	require.NoError(t, err)
	require.Len(t, entries, len(manifest.Files)+1)
	require.Len(t, manifest.Files, int(result.Files))
	found, rows := byKey{}, uint64(0)
	var sum fingerprint.Sum
	for _, file := range manifest.Files {
		data, err := os.ReadFile(filepath.Join(dir, file.Name))
		require.NoError(t, err)
		versions, err := parquet.Read[version](bytes.NewReader(data), file.Bytes)
		require.NoError(t, err)
		for _, v := range versions {
			found.add(v.Key, v.Value, waybill.Timestamp(v.Timestamp), v.Deleted)
			rows++
			if !v.Deleted {
				sum.Add(v.Key, v.Value)
			}
		}
	}
	require.Equal(t, []any{rows, sum.String(), result.Cursor}, []any{manifest.Rows, manifest.Fingerprint, manifest.Cursor})
	require.Equal(t, []any{rows, sum.String()}, []any{result.Rows, result.Fingerprint})
	return found
}

func (w *world) time(text string) (at waybill.Timestamp) {
	require.NoError(w.t, at.UnmarshalText([]byte(text)))
	return at
}

func (w *world) state(asOf string) byKey {
	want := byKey{}
	for row, err := range w.db.AsOf(w.time(asOf)).Scan(w.t.Context(), waybill.Span{}) {
		require.NoError(w.t, err)
		want.add(row.Key, row.Value, row.Timestamp, false)
	}
	return want
}

func (w *world) changes(cursor, until string) byKey {
	want := byKey{}
	for e, err := range w.db.Feed(w.t.Context(), waybill.Span{}, waybill.FeedOptions{Cursor: waybill.Cursor(cursor), Until: w.time(until)}) {
		require.NoError(w.t, err)
		if e.Resolved == 0 {
			want.add(e.Key, e.Value, e.Timestamp, e.Deleted)
		}
	}
	return want
}

// everyWay returns the four ways to export. Each takes further flags, and returns the result and the directory of the files.
func (w *world) everyWay(backup string) map[string]func(flags ...string) (answer, string) {
	count := 0
	way := func(toURL bool, command ...string) func(...string) (answer, string) {
		return func(flags ...string) (answer, string) {
			count++
			dest, dir := w.url(fmt.Sprint("export-", count))
			if !toURL {
				dest = dir
			}
			return w.run(append(append(command[:len(command):len(command)], dest), flags...)...), dir
		}
	}
	return map[string]func(...string) (answer, string){
		"job": way(true, "export"), "directory": way(false, "export"),
		"backup to a URL": way(true, "backup", "export", backup), "backup to a directory": way(false, "backup", "export", backup),
	}
}
