package blob_test

import (
	"testing"

	"github.com/tallowmere/waybill/test/short"
)

func TestMain(m *testing.M) {
	short.Main(m,
		"TestJobOutlastsAnOutageButNotAWrongAddress",
		"TestListingThatGetsOnOutlastsAnyNumberOfFailures",
		"TestRepliesThatBreakOffAreAskedForAgain",
		"TestRequestEndsWithItsContextWhileCredentialsAreFetched",
		"TestStores",
		"TestUnreachableIsNeverAbsent",
	)
}
