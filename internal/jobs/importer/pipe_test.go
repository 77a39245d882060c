//go:build unix

package importer_test

import (
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill"
)

// pipe returns a named pipe whose producer ends after some text.
func (e *env) pipe(text string) []string {
	path := filepath.Join(e.TempDir(), "rows")
	require.NoError(e, syscall.Mkfifo(path, 0o600))
	written := make(chan error, 1)
	go func() { written <- os.WriteFile(path, []byte(text), 0o600) }()
	e.Cleanup(func() { // The producer waits until the pipe is opened.
		reader, err := os.OpenFile(path, os.O_RDWR, 0)
		require.NoError(e, err)
		defer reader.Close()
		require.NoError(e, <-written)
	})
	return []string{path}
}

// P6.
func TestPipeWhoseProducerMayHaveDiedReplacesNoSpanAndCutsNoRow(t *testing.T) {
	e := start(t, 1)
	e.put("k1", "old", "k2", "old")
	replace := waybill.ImportOptions{ReplaceSpan: new(waybill.Prefix("k"))}
	_, err := e.db.ImportFiles(e.ctx, e.pipe("key,value\nk1,new\n"), replace)
	require.ErrorContains(t, err, "--hold")
	_, err = e.db.ImportFiles(e.ctx, e.pipe("key,value\nk1,new\nk2,ne"), waybill.ImportOptions{OnExisting: waybill.ReplaceExisting})
	require.ErrorContains(t, err, "within a line")
	require.Equal(t, map[string]string{"k1": "old", "k2": "old"}, e.state())

	replace.Hold = true
	held, err := e.db.ImportFiles(e.ctx, e.pipe("key,value\nk1,new"), replace)
	require.NoError(t, err)
	_, err = e.db.CommitImport(e.ctx, held.Job)
	require.NoError(t, err)
	_, err = e.db.ImportFiles(e.ctx, e.pipe("key,value\nk3,more\n"), waybill.ImportOptions{})
	require.NoError(t, err)
	require.Equal(t, map[string]string{"k1": "new", "k3": "more"}, e.state())
}
