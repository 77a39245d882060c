package gateway

import (
	"context"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill/test/bubble"
)

func TestNameWithTheMostFeedsGivesWayUntilSharesAreEven(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		var places feedPlaces
		ended := make(chan error, 3*maxFeeds)
		open := func(name string, n int) (endings map[error]int) {
			for range n {
				go func() {
					ended <- places.run(t.Context(), name, func(ctx context.Context) error {
						<-ctx.Done()
						return ctx.Err()
					})
				}()
				synctest.Wait()
			}
			for endings = map[error]int{}; len(ended) > 0; {
				endings[<-ended]++
			}
			return endings
		}
		require.Equal(t, map[error]int{errManyFeeds: 1}, open("a", maxFeeds+1))
		require.Equal(t, map[error]int{errGaveWay: maxFeeds / 2, errManyFeeds: 3}, open("b", maxFeeds/2+3))
		require.Equal(t, map[error]int{errManyFeeds: 1}, open("a", 1))
		require.Equal(t, map[error]int{errGaveWay: 1}, open("c", 1))
	})
}
