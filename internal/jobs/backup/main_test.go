package backup_test

import (
	"testing"

	"github.com/tallowmere/waybill/test/simulate"
)

func TestMain(m *testing.M) {
	simulate.Main(m,
		// This one has no cluster, and the search for its smallest failure ends only by the clock.
		"TestSplitsPagesBackupTimesAndCompactionNeverChangeARestore",
	)
}
