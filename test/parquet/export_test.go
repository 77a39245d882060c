package parquet

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestEveryWayToExportGivesTheScanAndTheFeedBesideHeldAndAbortedImports(t *testing.T) {
	w := start(t)
	backup, _ := w.url("backup")
	w.fill()
	first := w.run("now").Timestamp
	w.run("backup", "create", backup)
	held := w.churn()
	second := w.run("now").Timestamp
	w.run("backup", "create", backup)
	w.run("import", "commit", held.String())
	w.run("backup", "create", backup)
	for name, export := range w.everyWay(backup) {
		state, dir := export("--as-of", first)
		require.Equal(t, w.state(first), readExport(t, dir, state), name)

		later, dir := export("--as-of", second)
		require.Equal(t, w.state(second), readExport(t, dir, later), name)
		require.Equal(t, w.run("fingerprint", "--as-of", second).Fingerprint, later.Fingerprint, name)

		changes, dir := export("--since", first, "--until", second)
		want := w.changes(state.Cursor, second)
		require.Equal(t, want, readExport(t, dir, changes), name)
		require.NotContains(t, fmt.Sprint(want), "aborted")
		require.NotContains(t, fmt.Sprint(want), "held")

		rest, dir := export("--cursor", changes.Cursor)
		require.Equal(t, w.changes(later.Cursor, rest.Until), readExport(t, dir, rest), name)
		require.EqualValues(t, 2*shipments/3, rest.Rows, name)

		all, dir := export("--cursor", state.Cursor)
		require.Equal(t, w.changes(state.Cursor, all.Until), readExport(t, dir, all), name)

		none, dir := export("--cursor", all.Cursor)
		require.Empty(t, readExport(t, dir, none), name)
		require.EqualValues(t, 1, none.Files, "a reader learns the columns from a file")

		some, _ := export("--prefix", "shipment/001")
		require.Equal(t, w.run("fingerprint", "--prefix", "shipment/001").Fingerprint, some.Fingerprint, name)
	}
}

func TestExportsOfAStateAndItsChangesImportAsTheLaterState(t *testing.T) {
	w := start(t)
	w.fill()
	stateURL, stateDir := w.url("state")
	state := w.run("export", stateURL)
	w.run("import", "abort", w.churn().String())
	changesDir := filepath.Join(t.TempDir(), "changes")
	w.run("export", changesDir, "--cursor", state.Cursor)
	want := w.run("fingerprint")

	w.run("purge", "--from", "a")
	var urls []string
	for _, file := range parquetFiles(t, stateDir) {
		url, _ := w.url("state/" + filepath.Base(file))
		urls = append(urls, url)
	}
	require.Equal(t, state.Rows, w.run(append([]string{"import", "run"}, urls...)...).Rows)
	require.Equal(t, state.Fingerprint, w.run("fingerprint").Fingerprint)
	w.run(append([]string{"import", "run", "--on-existing", "replace", "--on-duplicate", "last"}, parquetFiles(t, changesDir)...)...)
	require.Equal(t, want, w.run("fingerprint"))
	w.fails(1, " row 1: key ", append([]string{"import", "run"}, urls...)...)
}

func TestPartsOfABackupsExportShareOneTimeAndTheLastWritesTheManifest(t *testing.T) {
	w := start(t)
	backup, _ := w.url("backup")
	w.fill()
	w.run("backup", "create", backup)
	want := w.run("backup", "fingerprint", backup)
	dest, dir := w.url("parts")
	part := func(i int) []string { return []string{"backup", "export", backup, dest, "--part", fmt.Sprint(i, "/3")} }

	require.Equal(t, 2, w.run(part(2)...).PartsLeft)
	w.churn()
	w.run("backup", "create", backup)
	require.Equal(t, 1, w.run(part(1)...).PartsLeft)
	require.Equal(t, 1, w.run(part(1)...).PartsLeft, "a part may be run again")
	require.NoFileExists(t, filepath.Join(dir, "_manifest.json"))
	w.fails(1, "already_exists", append(part(3), "--text")...)

	whole := w.run(part(3)...)
	require.Zero(t, whole.PartsLeft)
	require.Equal(t, want.Fingerprint, whole.Fingerprint)
	require.Equal(t, w.state(whole.Until), readExport(t, dir, whole))
	w.fails(1, "needs an empty one", part(3)...)
}

func TestAnExportThatFailsNamesTheCauseAndLeavesNothing(t *testing.T) {
	w := start(t)
	backup, _ := w.url("backup")
	w.fill()
	w.run("put", string(shipment(shipments-1)), `{"kilos":"heavy"}`)
	w.run("backup", "create", backup)
	url, dir := w.url("export")
	for _, command := range [][]string{{"export", url}, {"export", dir}, {"backup", "export", backup, url}, {"backup", "export", backup, dir}} {
		for message, flags := range map[string][]string{
			`the field \"kilos\" of key \"shipment/02999\" is not a whole number`: {"--prefix", "shipment/", "--fields", "kilos:int"},
			"is no JSON object": {"--fields", "note:string"},
			"is not UTF-8":      {"--text"},
			"not_covered":       {"--as-of", "1999-01-01T00:00:00Z"},
			"invalid":           {"--cursor", "nonsense"},
		} {
			w.fails(1, message, slices.Concat(command, flags)...)
			left, _ := os.ReadDir(dir)
			require.Empty(t, left, "%s %s", command, flags)
		}
		w.fails(2, "is none of", append(command, "--fields", "kilos:number")...)
		w.fails(2, "--until goes with", append(command, "--until", "-1s")...)
	}

	whole := w.run("export", url)
	for _, dest := range []string{url, dir, backup} {
		w.fails(1, "needs an empty one", "export", dest)
	}
	readExport(t, dir, whole)
	w.run("backup", "verify", backup)
}
