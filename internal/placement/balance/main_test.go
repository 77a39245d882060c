package balance

import (
	"testing"

	"github.com/tallowmere/waybill/test/short"
)

func TestMain(m *testing.M) {
	short.Main(m,
		"TestBytesLevelAlongWithCounts",
		"TestFiveVotersAreSpreadRepairedAndTakenAway",
		"TestGrowingClusterStaysLevel",
		"TestLeavingStoreIsEmptiedAndItsPlaceTaken",
		"TestLostMachineOverloadsNoSurvivor",
		"TestLostZoneIsRebuiltOnlyWithAmpleRoom",
		"TestMovingHotBandIsSpreadAndSettles",
		"TestNodesGetWorkInProportionToTheirCores",
		"TestNothingIsLevelledWhileALargeClustersRangesMultiply",
		"TestSpreadsFromOneNodeAndSettles",
		"TestUnequalDisksFillInStep",
		"TestWritesAreSpreadOverFollowersToo",
	)
}
