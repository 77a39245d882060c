package splitmerge

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/test/bubble"
)

// busyPair is two ranges that meet at "m", and take a while to give each merge up.
type busyPair struct{ Router }

func (busyPair) Do(_ context.Context, req *wire.Request) (*wire.Response, error) {
	if req.MergeStep != nil {
		time.Sleep(300 * time.Millisecond)
		return nil, api.Errorf(api.Code_REFUSED, "given up")
	}
	d := &wire.Descriptor{Start: []byte("a"), End: []byte("m"), Replicas: []*wire.Replica{{Store: 1}}}
	if string(req.Key) == "m" {
		d.Start, d.End = d.End, []byte("z")
	}
	return &wire.Response{Bound: []byte("a"), Routes: []*wire.Route{{Range: d, Holder: 1}}}, nil
}

func TestMergeThatKeepsBeingGivenUpIsSoonRefused(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		began := time.Now()
		err := Merge(t.Context(), busyPair{}, &fleet{stores: 1}, []byte("m"), func(_, _ *wire.Route) error { return nil })
		require.ErrorContains(t, err, "given up")
		require.Less(t, time.Since(began), 3*time.Second)
	})
}
