package waybill_test

import (
	"context"
	"net"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill"
	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/internal/network/rpc"
)

// founder waits for another node at first. The caller gives up during a later call: the next, or else the one that founds.
type founder struct {
	api.UnimplementedSetupServer
	waitEnds bool
	asked    atomic.Bool
	giveUp   context.CancelFunc
}

func (f *founder) Init(ctx context.Context, req *api.InitRequest) (*api.InitResponse, error) {
	switch {
	case !f.asked.Swap(true):
		return nil, api.Errorf(api.Code_UNAVAILABLE, "no node answers")
	case f.waitEnds && req.DryRun:
		return &api.InitResponse{}, nil
	}
	f.giveUp()
	<-ctx.Done()
	return nil, ctx.Err()
}

func TestInitThatHasWaitedFailsPlainlyOnlyIfItFoundedNothing(t *testing.T) {
	for waitEnds, want := range map[bool]error{false: waybill.ErrUnavailable, true: waybill.ErrOutcomeUnknown} {
		ctx, cancel := context.WithCancel(t.Context())
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		require.NoError(t, err)
		server := rpc.NewServer(rpc.Options{})
		api.RegisterSetupServer(server, &founder{waitEnds: waitEnds, giveUp: cancel})
		go func() { _ = server.Serve(listener) }()
		_, err = waybill.Init(ctx, []string{listener.Addr().String()})
		server.Stop()
		require.ErrorIs(t, err, want)
	}
}
