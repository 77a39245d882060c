package restore_test

import (
	"testing"

	"github.com/tallowmere/waybill/test/simulate"
)

func TestMain(m *testing.M) {
	simulate.Main(m,
		// These use real sockets.
		"TestGetsOfATransactionOverHTTPDoNotPassOverARestoresRows",
		"TestLookupThatTookItsTimeDuringARestoreDoesNotPassOverItsRows",
		"TestScanOverHTTPThatResumesAfterARestoreDoesNotPassOverItsRows",
		"TestScanThatBeganDuringARestoreDoesNotPassOverItsRows",
		"TestNoNodeIsReadyWhileAllKeysAreRestored",
		// This one waits under a lock.
		"TestVerifyGoesOnWithWhatHasReplacedTheLinksThatItBeganWith",
	)
}
