package source

import (
	"testing"

	"github.com/tallowmere/waybill/test/short"
)

func TestMain(m *testing.M) {
	short.Main(m,
		"TestBadFilesGetAMessageWithLineAndCause",
		"TestFileSpoiltInOnePlaceIsRefusedOrReadStrictly",
		"TestLargestValueMayBeAllPunctuation",
		"TestPrintedCSVImportsAsTheSameRowOrIsRefused",
		"TestQuotedFilesAreNeverMisread",
		"TestRandomFilesGiveExactlyTheirRowsOrARefusal",
	)
}
