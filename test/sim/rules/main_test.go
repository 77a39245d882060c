package rules

import (
	"testing"

	"github.com/tallowmere/waybill/test/short"
)

func TestMain(m *testing.M) {
	short.Main(m,
		"TestChains",
		"TestChangeOfVotersUnderASealLosesNothing",
		"TestEachClauseOfTheSealIsNeeded",
		"TestHotKey",
		"TestLeases",
		"TestRangeServesAfterACrashBesideAnAbsentNode",
		"TestSealCannotCountDuringAChangeOfVoters",
		"TestSecondCrash",
		"TestSeedReplaysExactly",
		"TestTransactions",
		"TestWaits",
	)
}
