package admin

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// docs/tasks/size.md gives these shares.
func TestStatusHasANoteBeforeRepairStopsWhateverElseIsOnTheDisk(t *testing.T) {
	const gib = 1 << 30
	for _, disk := range []struct {
		replicas, others uint64 // GiB of 100
		noted, repairs   bool
	}{
		{75, 0, false, true}, {77, 0, true, true}, {81, 0, true, false},
		{1, 85, false, true}, {9, 85, true, false},
	} {
		f := healthy()
		n := f.nodes[0]
		n.Bytes, n.DiskUsedBytes, n.DiskTotalBytes = disk.replicas*gib, (disk.replicas+disk.others)*gib, 100*gib
		require.Equal(t, disk.noted, strings.Contains(strings.Join(f.judge().Notes, "\n"), "little or no room"), "%+v", disk)
		require.Equal(t, disk.repairs, storeOf(n).TakesRepairs(), "%+v", disk)
	}
}
