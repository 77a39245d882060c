package feed_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/internal/base/keys"
	"github.com/tallowmere/waybill/internal/base/pace"
	"github.com/tallowmere/waybill/internal/client/feed"
	"github.com/tallowmere/waybill/internal/node/server/servertest"
)

// Bug 4042.
func TestWaitReadsItsVersionOnlyInItsTurn(t *testing.T) {
	t.Parallel()
	ctx, db, key := t.Context(), servertest.Start(t, 1).KV(0), []byte("a")
	first, err := db.Put(ctx, keys.User(key), []byte("packed"))
	require.NoError(t, err)
	_, err = db.Put(ctx, keys.User(key), []byte("delivered"))
	require.NoError(t, err)

	places := pace.NewPlaces(1, time.Hour)
	leave, err := places.Take(ctx)
	require.NoError(t, err)
	const othersRead = 200 * time.Millisecond
	began := time.Now()
	time.AfterFunc(othersRead, leave)
	version, err := (&feed.Waits{Reads: &places}).Wait(ctx, db, &api.WaitRequest{Key: key, After: first}, nil)
	require.NoError(t, err)
	require.Equal(t, "delivered", string(version.Value))
	require.GreaterOrEqual(t, time.Since(began), othersRead)
}
