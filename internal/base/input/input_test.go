//go:build unix

package input

import (
	"context"
	"io"
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func fileOf(t *testing.T, content []byte) string {
	name := filepath.Join(t.TempDir(), "rows")
	require.NoError(t, os.WriteFile(name, content, 0o600))
	return name
}

func TestFileThatChangesWhileItIsReadHasNoEnd(t *testing.T) {
	name := fileOf(t, make([]byte, 1<<20))
	content := Open(t.Context(), name)
	_, err := content.Read(make([]byte, 1))
	require.NoError(t, err)
	require.NoError(t, os.Truncate(name, 1<<19))
	_, err = io.ReadAll(content)
	require.ErrorIs(t, err, errChanged)
}

func TestStandardInputIsReadFromWhereItStands(t *testing.T) {
	file, err := os.Open(fileOf(t, []byte("taken\nrest")))
	require.NoError(t, err)
	defer file.Close()
	_, err = file.Seek(int64(len("taken\n")), io.SeekStart)
	require.NoError(t, err)
	defer func(was *os.File) { os.Stdin = was }(os.Stdin)
	os.Stdin = file
	rest, err := io.ReadAll(Open(t.Context(), Stdin))
	require.NoError(t, err)
	require.Equal(t, "rest", string(rest))
}

func TestNamedPipeWithNoWriterEndsWithTheContext(t *testing.T) {
	name := filepath.Join(t.TempDir(), "pipe")
	require.NoError(t, syscall.Mkfifo(name, 0o600))
	ctx, cancel := context.WithTimeout(t.Context(), 10*time.Millisecond)
	defer cancel()
	_, err := io.ReadAll(Open(ctx, name))
	require.ErrorIs(t, err, context.DeadlineExceeded)
}

// One signal ends the producer, and a moment later the context.
func TestPipeThatEndsJustBeforeAnInterruptHasNoEnd(t *testing.T) {
	from, producer, err := os.Pipe()
	require.NoError(t, err)
	defer from.Close()
	ctx, interrupt := context.WithCancel(t.Context())
	defer interrupt()
	content := From(ctx, from)
	require.NoError(t, producer.Close())
	time.AfterFunc(time.Millisecond, interrupt)
	_, err = io.ReadAll(content)
	require.ErrorIs(t, err, context.Canceled)
}
