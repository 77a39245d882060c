package rescue_test

import (
	"testing"

	"github.com/tallowmere/waybill/test/simulate"
)

func TestMain(m *testing.M) {
	simulate.Main(m,
		// This one uses real sockets.
		"TestANodeThatCannotBeAskedIsNotLost",
		// This one polls without a pause, to crash a node in the midst of its work.
		"TestRevertOutlivesACrashAndNothingIsServedBeforeItsEnd",
	)
}
