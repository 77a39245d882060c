package mvcc

import (
	"testing"

	"github.com/tallowmere/waybill/test/short"
)

func TestMain(m *testing.M) {
	short.Main(m,
		"TestBlocksOfTinyRowsAndCollectionsBringOnNoFlush",
		"TestCrashWithinACollectionChangesNoReadAndIsMadeGood",
		"TestLiveRowIsNeverLostBesideTombstones",
		"TestReadsMatchModel",
		"TestScansAcrossDeletedRowsMatchModel",
	)
}
