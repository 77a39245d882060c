package cli_test

import (
	"context"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill/internal/node/server/servertest"
	"github.com/tallowmere/waybill/internal/programs/cli"
)

type fullDisk struct{}

func (fullDisk) Write([]byte) (int, error) { return 0, syscall.ENOSPC }

// Exit code 1 says that nothing was applied.
func TestChangeThatCannotBePrintedIsNotReportedAsFailed(t *testing.T) {
	s := clusterShell(t)
	url, _ := backupBucket(t)
	before := s.fields("put", "a", "1")["timestamp"]
	held := s.jobFields(0, "import", "run", s.importFile("key,value\nb,1\n"), "--hold")["job"].(string)
	abort := s.jobFields(0, "import", "run", s.importFile("key,value\nd,1\n"), "--hold")["job"].(string)
	exit := func(args []string) int {
		return cli.Run(t.Context(), append(args, "--endpoints", s.endpoints), nil, fullDisk{}, io.Discard)
	}
	for _, args := range [][]string{
		{"put", "a", "2"},
		{"import", "commit", held},
		{"import", "run", s.importFile("key,value\nc,1\n")},
		{"backup", "create", url},
		{"restore", url, "--as-of", "latest", "--into-prefix", "old/"},
		{"revert", "--prefix", "a", "--to", before},
		{"backup", "create", url, "--detach"},
		{"import", "abort", abort},
		{"job", "cancel", abort},
		{"settings", "set", "history", "48h"},
		{"range", "split", "m"},
		{"range", "merge", "m", "--json"},
		{"node", "undrain", "1", "--csv"},
	} {
		assert.Equal(t, 4, exit(args), args)
	}
	for _, args := range [][]string{
		{"get", "a"},
		{"scan"},
		{"job", "list"},
		{"revert", "--to", before, "--dry-run"},
	} {
		assert.Equal(t, 1, exit(args), args)
	}
}

// P4.3: after too_old, as after outcome_unknown, the transaction may have applied.
func TestOutcomeThatIsNoLongerKnownIsNotReportedAsFailed(t *testing.T) {
	id := clusterShell(t).with(`{"then":[{"put":{"key":"a","value":"1"}}]}`).fields("txn")["id"]
	other := shell{t: t, endpoints: servertest.Start(t, 1).Endpoints()[0]}
	other.fails(4, "too_old", "txn", "status", id)
}

// interruptedFile is a file whose command is interrupted at its first write.
type interruptedFile struct {
	*os.File
	interrupt func()
}

func (f interruptedFile) Write(p []byte) (int, error) {
	f.interrupt()
	return f.File.Write(p)
}

// fullFile takes only the start of what is written.
type fullFile struct {
	*os.File
	appends bool
}

func (f fullFile) Write(p []byte) (int, error) {
	at, _ := f.Seek(0, io.SeekCurrent) // It is a plain file.
	if f.appends {
		at, _ = f.Seek(0, io.SeekEnd)
	}
	n, err := f.File.Write(p[:min(len(p), 8192-int(at))])
	if n < len(p) {
		err = syscall.ENOSPC
	}
	return n, err
}

// Bug 1765.
func TestFileOfAFailedExportIsNotImported(t *testing.T) {
	s := clusterShell(t)
	since := strings.TrimSpace(s.ok("now"))
	for i := range 12 {
		s.ok("put", fmt.Sprint(i), strings.Repeat("v", 1<<20))
	}
	for _, export := range [][]string{{"scan", "--json"}, {"scan", "--csv"}, {"changes", "--since", since, "--json"}, {"changes", "--since", since, "--csv"}} {
		file, err := os.Create(filepath.Join(t.TempDir(), "rows"))
		require.NoError(t, err)
		ctx, interrupt := context.WithCancel(t.Context())
		require.Equal(t, 1, cli.Run(ctx, append(export, "--endpoints", s.endpoints), nil, interruptedFile{file, interrupt}, io.Discard), export)
		require.NoError(t, file.Close())
		require.Contains(t, s.fails(1, "invalid", "import", "run", file.Name(), "--on-existing", "replace"), "line ", export)
	}
	for _, flag := range []int{0, os.O_APPEND} {
		file, err := os.OpenFile(filepath.Join(t.TempDir(), "rows"), os.O_CREATE|os.O_WRONLY|flag, 0o600)
		require.NoError(t, err)
		require.Equal(t, 1, cli.Run(t.Context(), []string{"scan", "--csv", "--endpoints", s.endpoints}, nil, fullFile{file, flag != 0}, io.Discard))
		require.NoError(t, file.Close())
		require.Contains(t, s.fails(1, "invalid", "import", "run", file.Name(), "--on-existing", "replace"), "NUL")
	}
}
