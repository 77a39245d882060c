package importer_test

import (
	"testing"

	"github.com/tallowmere/waybill/test/simulate"
)

func TestMain(m *testing.M) {
	simulate.Main(m,
		// These wait for a real pipe, or under a lock.
		"TestPipeIsImportedOnlyIfItsEndIsProvenOrTrusted",
		"TestDamagedScratchIsSortedAgain",
		"TestFileThatChangesBeforeItIsReadAgainFailsTheImport",
		"TestLostNodeCostsOnlyTheFilesThatItSorted",
	)
}
