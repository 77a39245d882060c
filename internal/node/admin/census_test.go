package admin

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/wire"
)

func TestCensusReportsOnlyWhatAHolderHasJustAnswered(t *testing.T) {
	described := func(d *wire.Descriptor, holder wire.StoreID, current ...wire.StoreID) *wire.Response {
		return &wire.Response{Routes: []*wire.Route{{Range: d, Holder: holder, Current: current}}}
	}
	var held []*wire.Descriptor
	for id := range byte(6) {
		held = append(held, &wire.Descriptor{Id: uint64(id + 1), Generation: 5, Start: []byte{id}})
	}
	redirect := described(held[3], 1, 1, 2, 3)
	redirect.Redirect = true
	answers := []*wire.Response{
		described(held[0], 1, 1, 2, 3),
		described(held[1], 1, 1, 3),
		described(&wire.Descriptor{Id: 3, Generation: 6}, 1, 1, 2, 3), // It has split since.
		redirect,
		wire.Failure(api.Errorf(api.Code_UNAVAILABLE, "away")),
		nil, // Its lease has lapsed, so the request waits.
	}
	node := &Census{Self: 1, Held: func() []*wire.Descriptor { return held }, Submit: func(req *wire.Request, done func(*wire.Response)) {
		if answer := answers[req.Key[0]]; answer != nil {
			done(answer)
		}
	}}
	served, err := node.Served(t.Context(), nil)
	require.NoError(t, err)
	all := census{}
	all.add(served)

	require.Equal(t, answers[0].Routes[0], all.route(held[0]))
	require.Equal(t, answers[1].Routes[0], all.route(held[1]))
	for _, d := range held[2:] {
		require.Nil(t, all.route(d), "range %d must be asked", d.Id)
	}
}
