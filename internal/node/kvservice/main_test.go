package kvservice_test

import (
	"testing"

	"github.com/tallowmere/waybill/test/short"
)

func TestMain(m *testing.M) {
	short.Main(m,
		"TestBacklogThatGrowsAfterAFailoverFailsNoCall",
		"TestBusyClientsGoThroughRelaysAndOutlastThem",
		"TestCallerOfLowPriorityIsNotStarvedByOneThatWantsAll",
		"TestCallerOfLowPriorityLeavesAnotherAloneAndIsNotStarved",
		"TestGetsThroughRelaysAreOfTheTimeThatWasAskedFor",
		"TestLongReadsAndGetsOfOneSenderDoNotHoldEachOtherUp",
		"TestNamesShareEquallyWhateverTheirConnections",
		"TestNewClientsGoStraightToEveryHolderAndSoonKnowThemAll",
		"TestRangeThatLeftAllKnownStoresIsFound",
		"TestRateHoldsAcrossManyConnections",
		"TestSteadySlowReadersWaitForRoomAndAreAnsweredOnce",
		"TestTransactionsThatPileUpAtTheirCommitsAreNotBegun",
		"TestTwiceTheLoadKeepsGoodputAndBoundsWaitingCalls",
	)
}
