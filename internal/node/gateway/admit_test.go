package gateway

import (
	"sync"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/internal/base/admission"
	"github.com/tallowmere/waybill/internal/client/kv"
	"github.com/tallowmere/waybill/internal/client/route"
	"github.com/tallowmere/waybill/test/bubble"
)

func TestCallsPastTheLimitAreRefusedAtOnce(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		s, release := &service{db: kv.New(new(route.Router)), budget: admission.NewController(admission.Cost{})}, make(chan struct{})
		var calls sync.WaitGroup
		for range 4096 {
			calls.Go(func() { assert.NoError(t, s.admit(func() error { <-release; return nil })) })
		}
		synctest.Wait()
		_, err := (&holding{service: s}).get(t.Context(), &api.GetRequest{Key: []byte("k")}, nil)
		require.ErrorIs(t, err, errOverloaded)
		require.ErrorIs(t, s.scan(t.Context(), &api.ScanRequest{}, nil), errOverloaded)
		close(release)
		calls.Wait()
		require.NoError(t, s.admit(func() error { return nil }))
	})
}
