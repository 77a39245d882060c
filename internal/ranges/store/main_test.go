package store_test

import (
	"testing"

	"github.com/tallowmere/waybill/test/short"
)

func TestMain(m *testing.M) {
	short.Main(m,
		"TestABacklogInManyRangesIsStagedInPieces",
		"TestAllRangesOfADenseStoreServeWithinThreeSeconds",
		"TestBothHalvesServeAfterACrashInASplitBesideAStoppedStore",
		"TestCutOffHolderServesNoStaleRead",
		"TestExpiredOwnIDSaysFromWhenOutcomesAreKnown",
		"TestFailoverWaitsBehindNoEntriesForASlowFollower",
		"TestFollowerThatAMajorityNeedsIsRecalledAtOnce",
		"TestHandoffThatLosesAStoreIsRepaired",
		"TestLongHistoryIsCollectedInSteps",
		"TestNoShortHistoryWithOneOldDiskLosesAWrite",
		"TestOldDiskBesideAnAbsenteeMakesNoMajority",
		"TestOldDiskIsFoundAfterManyStarts",
		"TestOldDiskUnderASealLosesNothing",
		"TestRangeServesAfterACrashBesideAnAbsentStore",
		"TestRangesChangeTheirShapeBesideARationedFollower",
		"TestRationedFollowerIsCurrentOnlyWhileItKeepsUpAndNeedsNoCopy",
		"TestRestartedStoreHoldsLittleOfAnImportsBacklogInMemory",
		"TestReturnedStoreStandsInForALostHolder",
		"TestScanThatWaitsThroughAMergeIsFreshOnTheRight",
		"TestStarvedStoresTakeOneBackThatHasLostItsLastSplits",
		"TestStarvedStoresTakeOneBackWithFewMessages",
		"TestStoreThatHasLostItsLastSplitsGetsThemBackSoon",
		"TestWritesDoNotWaitForAReturnedStoreToCatchUp",
	)
}
