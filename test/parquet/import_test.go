package parquet

import (
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/parquet-go/parquet-go"
	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/internal/base/protocol"
	"github.com/tallowmere/waybill/internal/node/server"
)

// store puts a file of one row in the bucket, and returns its URL and its path.
func (w *world) store(name string, id int) (url, file string) {
	type load struct {
		ID int `parquet:"id"`
	}
	url, file = w.url(name)
	require.NoError(w.t, os.MkdirAll(filepath.Dir(file), 0o777))
	require.NoError(w.t, parquet.WriteFile(file, []load{{id}}))
	return url, file
}

// Bug 4006.
func TestAColumnInTheFoldersHasOneTypeWhoeverReadsItsFiles(t *testing.T) {
	w := start(t)
	first, _ := w.store("year=2026/zip=12345/data", 1)
	_, second := w.store("year=2027/zip=67890/data.parquet", 2)
	third, _ := w.store("year=2027/zip=01234/data.parquet", 3)
	w.run("import", "run", first, second, third, "--key", "load/{id}")
	for key, want := range map[string]string{
		"load/1": `{"id":1,"year":2026,"zip":"12345"}`, "load/2": `{"id":2,"year":2027,"zip":"67890"}`, "load/3": `{"id":3,"year":2027,"zip":"01234"}`,
	} {
		value, err := w.db.Get(t.Context(), []byte(key))
		require.NoError(t, err)
		require.Equal(t, want, string(value))
	}
}

func oneEarlierNode(cfg *server.Config) {
	if slices.Index(cfg.Join, cfg.Listener.Addr().String()) == 0 {
		cfg.Protocol = protocol.Versions{Oldest: protocol.Oldest, Newest: protocol.V7}
	}
}

// Bug 4081.
func TestNoNodeReadsParquetBesideOneOfAnEarlierRelease(t *testing.T) {
	w := start(t, oneEarlierNode)
	named, file := w.store("named.parquet", 1)
	unnamed, _ := w.store("unnamed", 2)
	for range 6 {
		w.fails(1, "needs protocol version 8", "import", "run", named, "--key", "load/{id}")
		w.fails(1, "needs protocol version 8", "import", "run", unnamed, "--key", "load/{id}")
	}
	require.EqualValues(t, 1, w.run("import", "run", file, "--key", "load/{id}").Rows)
}

func TestNoNodeReadsParquetBesideACallerThatReadsSomeByEarlierRules(t *testing.T) {
	w := start(t)
	url, file := w.store("data.parquet", 1)
	conn, err := w.KV(0).Router().Conn(t.Context(), w.KV(1).Router().Node().Self)
	require.NoError(t, err)
	imports := api.NewImportsClient(conn)
	spec := &api.ImportSpec{Inputs: []*api.ImportSpec_Input{{Name: url}}}
	_, err = imports.CheckImport(t.Context(), spec)
	require.NoError(t, err)
	spec.Inputs = append(spec.Inputs, &api.ImportSpec_Input{Name: file, Streamed: true})
	_, err = imports.CheckImport(t.Context(), spec)
	require.ErrorContains(t, err, "an earlier release's rules")
}

// Bug 4082.
func TestAnExportsFolderImportsIfItIsWhole(t *testing.T) {
	w := start(t)
	w.fill()
	url, dir := w.url("day-1")
	exported := w.run("export", url)
	all, err := filepath.Glob(filepath.Join(dir, "*"))
	require.NoError(t, err)
	require.Equal(t, append([]string{filepath.Join(dir, "_manifest.json")}, parquetFiles(t, dir)...), all)
	check := []string{"import", "run", "--dry-run", "--on-existing", "replace"}
	require.Equal(t, exported.Rows, w.run(append(check, dir)...).Rows)
	require.Equal(t, exported.Rows, w.run(append(check, all...)...).Rows)

	require.NoError(t, os.Rename(all[0], filepath.Join(dir, "manifest.json")))
	require.Equal(t, exported.Rows, w.run(append(check, dir)...).Rows)
	_, stray := w.store("day-1/stray.parquet", 1)
	w.fails(1, "is no file of the export", append(check, dir)...)
	require.NoError(t, os.Rename(stray, all[1]))
	w.fails(1, "bytes that its export's manifest lists", append(check, dir)...)
	w.fails(1, "no whole export", append(check, w.bucket)...)
}

func TestAJobBesideAnEarlierReleaseGivesTheManifestThatOnesName(t *testing.T) {
	w := start(t, oneEarlierNode)
	url, dir := w.url("day-1")
	w.run("export", url)
	require.FileExists(t, filepath.Join(dir, "manifest.json"))
	w.fails(1, "manifest.json", "export", url)
}
