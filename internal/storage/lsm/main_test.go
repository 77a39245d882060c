package lsm

import (
	"testing"

	"github.com/tallowmere/waybill/test/short"
)

func TestMain(m *testing.M) {
	short.Main(m,
		"TestAnyBadByteIsFoundAndEndsWithItsKeysReplacement",
		"TestConcurrentHistoriesMatchTheirModels",
		"TestDamageInCompactionsWayIsReportedAndSlowsNoWriter",
		"TestFoldersHideNoKeyFromAnyScan",
		"TestLargeTreeHasFewRunsAndRewritesLittle",
		"TestRandomHistoriesMatchAModel",
		"TestSpaceOfAFewLargeEntriesComesBack",
		"TestTiersDropOnlyGarbage",
	)
}
