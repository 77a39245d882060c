package cli

import (
	"time"

	"github.com/prometheus/procfs"
)

// stolenTime returns for how long, on average, each of a virtual machine's cores has waited for its host since it started.
// It is zero where the system does not say.
func stolenTime() time.Duration {
	fs, err := procfs.NewDefaultFS()
	if err != nil {
		return 0
	}
	stat, err := fs.Stat()
	if err != nil {
		return 0
	}
	return time.Duration(stat.CPUTotal.Steal / float64(max(len(stat.CPU), 1)) * float64(time.Second))
}
