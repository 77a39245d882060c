//go:build unix

package importer_test

import (
	"bytes"
	"compress/gzip"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/klauspost/compress/zstd"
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

// P6. Bug 2108.
func TestPipeIsImportedOnlyIfItsEndIsProvenOrTrusted(t *testing.T) {
	e := start(t, 1)
	e.put("k1", "old", "k2", "old")
	span, two := new(waybill.Prefix("k")), new(uint64(2))
	for _, c := range []struct {
		text, message string
		opts          waybill.ImportOptions
	}{
		{"key,value\nk3,new\n", "--from-command", waybill.ImportOptions{}},
		{"key,value\nk1,new\n", "--hold", waybill.ImportOptions{ReplaceSpan: span}},
		{"key,value\nk1,new\n", "has 1 rows", waybill.ImportOptions{ReplaceSpan: span, Rows: two}},
		{"key,value\nk3,a\nk4,b\nk5,c\n", "has 3 rows", waybill.ImportOptions{Rows: two}},
		{"key,value\nk1,new\nk2,ne", "within a line", waybill.ImportOptions{ReplaceSpan: span, Rows: two}},
		{"key,value\nk3,ne", "within a line", waybill.ImportOptions{TrustPipe: true}},
	} {
		_, err := e.db.ImportFiles(e.ctx, e.pipe(c.text), c.opts)
		require.ErrorContains(t, err, c.message)
	}
	_, err := e.db.ImportFiles(e.ctx, []string{"s3://drop/rows.csv"}, waybill.ImportOptions{Rows: two})
	require.ErrorContains(t, err, "cannot count")
	require.Equal(t, map[string]string{"k1": "old", "k2": "old"}, e.state())

	held, err := e.db.ImportFiles(e.ctx, e.pipe("key,value\nk1,new"), waybill.ImportOptions{ReplaceSpan: span, Hold: true})
	require.NoError(t, err)
	_, err = e.db.CommitImport(e.ctx, held.Job)
	require.NoError(t, err)
	_, err = e.db.ImportFiles(e.ctx, e.pipe("key,value\nk3,trusted\n"), waybill.ImportOptions{TrustPipe: true})
	require.NoError(t, err)
	_, err = e.db.ImportFiles(e.ctx, e.pipe("key,value,deleted\nk4,counted,\nk9,,true\n"), waybill.ImportOptions{Rows: two})
	require.NoError(t, err)
	require.Equal(t, map[string]string{"k1": "new", "k3": "trusted", "k4": "counted"}, e.state())
}

// P6. Bug 2108. A sound end of compressed data says nothing of its producer.
func TestCommandIsImportedOnlyIfItSucceeds(t *testing.T) {
	e := start(t, 1)
	const text = "key,value\nk,v\n"
	var zipped bytes.Buffer
	w := gzip.NewWriter(&zipped)
	_, _ = w.Write([]byte(text))
	require.NoError(t, w.Close())
	packer, err := zstd.NewWriter(nil)
	require.NoError(t, err)
	run := func(output, end string) error {
		_, err := e.db.ImportCommand(e.ctx, exec.CommandContext(e.ctx, "sh", "-c", `cat "$0"; `+end, e.file("output", output)), waybill.ImportOptions{})
		return err
	}
	for _, output := range []string{"", text, `{"key":"k","value":"v"}` + "\n", zipped.String(), string(packer.EncodeAll([]byte(text), nil))} {
		require.ErrorContains(t, run(output, "exit 3"), "exit status 3")
		require.ErrorContains(t, run(output, "kill -9 $$"), "killed")
	}
	_, err = e.db.ImportCommand(e.ctx, exec.CommandContext(e.ctx, filepath.Join(t.TempDir(), "absent")), waybill.ImportOptions{})
	require.ErrorContains(t, err, "absent")
	require.Empty(t, e.state())

	require.NoError(t, run("key,value\nk,v", "exit 0"))
	require.Equal(t, map[string]string{"k": "v"}, e.state())
}
