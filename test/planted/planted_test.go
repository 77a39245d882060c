package main

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill/test/short"
)

func TestEveryBugStillFitsTheSource(t *testing.T) {
	root, err := moduleRoot()
	require.NoError(t, err)
	for _, b := range allBugs() {
		_, err := b.sources(root)
		require.NoError(t, err, b.String())
	}
}

// The command tries all bugs. These few are worth their compile time in every run of the tests.
func TestFailuresThatBiteAtScaleAreCaught(t *testing.T) {
	short.Skip(t)
	for _, b := range []bug{successorWritesBeneathRead, restoreIgnoresStatuses, restoreIgnoresIntroductions, rowLostBesideTombstones} {
		t.Run(b.name, func(t *testing.T) {
			output, err := b.try(1)
			require.NoError(t, err, output)
		})
	}
}
