package store_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	. "github.com/tallowmere/waybill/internal/ranges/store/storetest"
)

// L4: the machine was stopped unknown to its kernel, and only its wall clock has been set right since.
func TestHolderServesNoReadOnceItsWallClockShowsASuspension(t *testing.T) {
	Run(t, 3, func(c *Cluster) {
		c.Must(Put("k", "old"))
		c.Cut(1, true)
		c.Skew(failoverTime, 1)
		require.True(c.T, (<-c.Start(1, Get("k", 0))).Redirect)
	})
}
