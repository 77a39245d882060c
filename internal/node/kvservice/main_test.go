package kvservice_test

import (
	"testing"

	"github.com/tallowmere/waybill/test/short"
)

func TestMain(m *testing.M) {
	short.Main(m,
		"TestBacklogThatGrowsAfterAFailoverFailsNoCall",
		"TestBusyClientsGoThroughRelaysAndOutlastThem",
		"TestGetsThroughRelaysAreOfTheTimeThatWasAskedFor",
		"TestNewClientsGoStraightToEveryHolderAndSoonKnowThemAll",
		"TestRangeThatLeftAllKnownStoresIsFound",
		"TestSteadySlowReadersWaitForRoomAndAreAnsweredOnce",
		"TestTransactionsThatPileUpAtTheirCommitsAreNotBegun",
		"TestTwiceTheLoadKeepsGoodputAndBoundsWaitingCalls",
	)
}
