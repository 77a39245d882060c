package slips

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill"
)

// These scenes follow the runbook's "Full disk", "Backup storage down" and "Accidental delete", which give nothing up.

func (r *run) backUp() waybill.Link {
	link, err := r.db.Backup(r.ctx, r.BackupURL(), waybill.BackupOptions{})
	require.NoError(r.t, err)
	return link
}

// checkBackup requires a new link to have every write.
func (r *run) checkBackup() {
	r.end()
	r.backUp()
	r.must("backup", "verify", r.BackupURL())
	chain, err := waybill.OpenArchive(r.ctx, r.BackupURL())
	require.NoError(r.t, err)
	r.checkRows(chain.Scan(r.ctx, waybill.Latest, nil))
	r.begin(r.t, r.db)
}

func (r *run) storage() string { return filepath.Join(r.dir, "blob") }

func (r *run) copyOfStorage() string {
	other := r.t.TempDir()
	r.Blob.Kill()
	require.NoError(r.t, os.CopyFS(other, os.DirFS(r.storage())))
	require.NoError(r.t, r.Blob.Start())
	return other
}

func (r *run) swapStorage(other string) {
	r.Blob.Kill()
	r.swap(r.storage(), other)
	require.NoError(r.t, r.Blob.Start())
}

func historyCutBeforeTheBackup(r *run) {
	r.backUp()
	r.awaitWrites()
	r.must("settings", "set", "history", "2s")
	r.pauseUpTo(10 * time.Second)
	r.checkBackup()
	r.must("settings", "set", "history", "1h")
}

func wrongBackupReleased(r *run) {
	r.backUp()
	r.Blob.Kill()
	r.interrupt("backup", "create", r.BackupURL())
	r.try("backup", "release", r.BackupURL())
	r.awaitWrites()
	require.NoError(r.t, r.Blob.Start())
	r.checkBackup()
}

// The storage first comes back on an earlier copy of its volume.
func storageReturnsOutdated(r *run) {
	r.backUp()
	other := r.copyOfStorage()
	r.awaitWrites()
	r.backUp()
	r.swapStorage(other)
	r.awaitWrites()
	r.fails("backup", "create", r.BackupURL())
	r.swapStorage(other)
	r.checkBackup()
}

// deleteByMistake puts some rows that the load must find in a span of their own, and deletes them after a backup.
func (r *run) deleteByMistake() (before string) {
	for i := range 20 {
		r.write(r.ctx, r.db, [2]string{fmt.Sprint("shipment/a", i), fmt.Sprint("shipment/b", i)})
	}
	before = fmt.Sprint(uint64(r.backUp().End))
	r.must("purge", "--prefix", "shipment/")
	r.awaitWrites()
	return before
}

func revertRepeated(r *run) {
	before := r.deleteByMistake()
	// A variable of the shell is not set.
	r.fails("revert", "--prefix", "", "--to", before)
	r.fails("revert", "--prefix", "shipment/", "--to", "")
	revert := []string{"revert", "--prefix", "shipment/", "--to", before}
	r.interrupt(revert...)
	r.must(revert...)
	r.must(revert...)
}

func rowsImportedTwice(r *run) {
	rows, file := r.must("backup", "scan", r.BackupURL(), "--prefix", "shipment/", "--as-of", r.deleteByMistake(), "--json"), filepath.Join(r.t.TempDir(), "rows.jsonl")
	load := []string{"import", "run", file, "--on-existing", "skip"}
	require.NoError(r.t, os.WriteFile(file, rows[:bytes.LastIndex(rows, []byte("shipment/"))], 0o600))
	r.fails(load...)
	require.NoError(r.t, os.WriteFile(file, rows, 0o600))
	r.interrupt(load...)
	r.await(load...)
	r.await(load...)
}
