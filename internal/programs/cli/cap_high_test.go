package cli

import (
	"math"
	"os"
	"path/filepath"
	"testing"

	"github.com/prometheus/procfs"
	"github.com/stretchr/testify/require"
)

// Bug 2129.
func TestMemoryHighOfTheGroupOrOneAboveItCounts(t *testing.T) {
	root := t.TempDir()
	for dir, limit := range map[string]string{"": "4096", "slice": "2048", "slice/free": "max", "slice/low": "1024"} {
		require.NoError(t, os.MkdirAll(filepath.Join(root, dir), 0o700))
		require.NoError(t, os.WriteFile(filepath.Join(root, dir, "memory.high"), []byte(limit+"\n"), 0o600))
	}
	mounts := []*procfs.MountInfo{{FSType: "cgroup2", Root: "/pod", MountPoint: root}}
	for path, want := range map[string]uint64{"/pod": 4096, "/pod/slice/free": 2048, "/pod/slice/low": 1024, "/other": math.MaxUint64} {
		require.Equal(t, want, memoryHigh([]procfs.Cgroup{{Path: path}}, mounts), path)
	}
}
