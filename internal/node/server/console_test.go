package server_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill"
	"github.com/tallowmere/waybill/internal/backups/archive"
	"github.com/tallowmere/waybill/internal/backups/blob"
	"github.com/tallowmere/waybill/internal/backups/chain"
	"github.com/tallowmere/waybill/internal/base/hlc"
)

const consoleURL = "s3://test/chain"

// startBackedUp returns a cluster with a backup of one key.
func startBackedUp(t *testing.T) watched {
	w := startWatched(t)
	w.put("v")
	w.backUp()
	return w
}

func (w watched) store() blob.Store {
	store, err := w.blobs.Open(w.ctx, consoleURL)
	require.NoError(w.t, err)
	return store
}

func (w watched) backUp() {
	_, err := w.db.Backup(w.ctx, consoleURL, waybill.BackupOptions{})
	require.NoError(w.t, err)
}

func (w watched) remove(matches func(name string) bool) {
	var names []string
	for object, err := range w.store().List(w.ctx, "") {
		require.NoError(w.t, err)
		if matches(object.Name) {
			names = append(names, object.Name)
		}
	}
	require.NotEmpty(w.t, names)
	for _, name := range names {
		require.NoError(w.t, w.store().Delete(w.ctx, name))
	}
}

func (w watched) requireShownDamaged() {
	status, err := w.db.Status(w.ctx)
	require.NoError(w.t, err)
	require.Contains(w.t, fmt.Sprint(status.Problems), "is damaged")
	require.NotContains(w.t, w.await("/backups", "Damaged: "), "Restorable to any moment")
}

func TestConsoleCallsDamagedWhatStatusDoes(t *testing.T) {
	t.Run("a lost file", func(t *testing.T) {
		w := startBackedUp(t)
		w.remove(func(name string) bool { return strings.HasPrefix(name, "data/") })
		_, err := w.db.Backup(w.ctx, consoleURL, waybill.BackupOptions{})
		require.ErrorIs(t, err, waybill.ErrDamaged)
		w.requireShownDamaged()
	})
	t.Run("a lost last link", func(t *testing.T) {
		w := startBackedUp(t)
		before := map[string]bool{}
		for object, err := range w.store().List(w.ctx, "") {
			require.NoError(t, err)
			before[object.Name] = true
		}
		w.backUp()
		w.remove(func(name string) bool { return !before[name] || strings.Contains(name, "head") })
		w.requireShownDamaged()
	})
}

func TestConsoleAndBackupAgreeOnImports(t *testing.T) {
	w := startBackedUp(t)
	hold := func(key string) waybill.JobID {
		row := func(yield func(waybill.Row, error) bool) { yield(waybill.Row{Key: []byte(key)}, nil) }
		held, err := w.db.ImportRows(w.ctx, row, waybill.ImportOptions{Hold: true})
		require.NoError(t, err)
		return held.Job
	}
	aborted, late := hold("a"), hold("b")
	require.NoError(t, w.db.AbortImport(w.ctx, aborted))
	_, err := w.db.Restore(w.ctx, consoleURL, waybill.RestoreOptions{AsOf: waybill.Latest})
	require.Error(t, err, "the target is not empty")
	_, err = w.db.Restore(w.ctx, consoleURL, waybill.RestoreOptions{AsOf: 1, IntoPrefix: []byte("p/")})
	require.Error(t, err, "the time is not covered")
	w.backUp()
	_, err = w.db.CommitImport(w.ctx, late)
	require.NoError(t, err)

	require.Contains(t, w.await("/backups", "Restorable"), fmt.Sprintf("The import %d (undecided)", late), "no restore gives its rows")
	catalog, err := archive.Load(w.ctx, w.store())
	require.NoError(t, err)
	imports := w.await("/imports")
	for _, o := range chain.StatusesOf(catalog.Links()) {
		switch waybill.JobID(o.Import) {
		case late:
		case aborted:
			require.Regexp(t, fmt.Sprintf(`>%d<.*>aborted<.*\s*<td class="n">1\s.*%s`, aborted, hlc.Format(o.Decided())), imports)
		default:
			require.True(t, o.Restore, "job %d is a restore", o.Import)
		}
	}
}
