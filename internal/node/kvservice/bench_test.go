package kvservice_test

import (
	"context"
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/admission"
	"github.com/tallowmere/waybill/internal/base/hlc"
	"github.com/tallowmere/waybill/internal/base/keys"
	"github.com/tallowmere/waybill/internal/base/rows"
	"github.com/tallowmere/waybill/internal/client/route"
	"github.com/tallowmere/waybill/internal/network/rpc"
	"github.com/tallowmere/waybill/internal/node/kvservice"
)

const benchRanges = 1 << 16

// idealNode holds benchRanges ranges, and answers every request at once with a 256-byte row.
type idealNode struct {
	address string
	value   []byte
}

func (n idealNode) Submit(_ *wire.Request, done func(*wire.Response)) {
	done(&wire.Response{Timestamp: 1, Rows: []*wire.Row{{Value: n.value, Timestamp: 1}}})
}

func (idealNode) Prefetch([][]byte) {}

func (n idealNode) Peek(keys [][]byte, answer func(int, rows.Entry, hlc.Timestamp)) {
	for i := range keys {
		answer(i, rows.Entry{Value: n.value, Timestamp: 1}, 1)
	}
}

func (idealNode) Lookup(key []byte, _ bool) *wire.Route {
	if !keys.Users.Contains(key) {
		return nil
	}
	i := binary.BigEndian.Uint32(keys.Bare(key))
	desc := &wire.Descriptor{Id: uint64(i) + 1, Start: benchKey(i), End: benchKey(i + 1), Replicas: replicasOn(1)}
	return &wire.Route{Range: desc, Holder: 1}
}

func (idealNode) MovesSince(uint64) ([]*wire.Move, uint64) { return nil, 0 }
func (idealNode) Changed() <-chan struct{}                 { return nil }
func (idealNode) TakeChanged() []*wire.Descriptor          { return nil }
func (idealNode) Stores() []wire.StoreID                   { return []wire.StoreID{1} }
func (n idealNode) Address(wire.StoreID) (string, bool)    { return n.address, true }
func (idealNode) Slow(wire.StoreID) bool                   { return false }
func (idealNode) Live(wire.StoreID) bool                   { return true }

func (n idealNode) Routes() (routes []*wire.Route) {
	for i := range uint32(benchRanges) {
		routes = append(routes, n.Lookup(benchKey(i), false))
	}
	return routes
}

func benchKey(i uint32) []byte { return keys.User(binary.BigEndian.AppendUint32(nil, i)) }

func startIdealNode(tb testing.TB, address string) string {
	listener, err := net.Listen("tcp", address)
	require.NoError(tb, err)
	node := idealNode{address: listener.Addr().String(), value: make([]byte, 256)}
	router := route.NewNode(route.NodeConfig{Self: 1, Clock: hlc.NewClock(time.Now), Members: node})
	server := kvservice.Start(kvservice.Config{Store: node, Router: router, Admission: admission.NewController(admission.Cost{})})
	rpcServer := rpc.NewServer(rpc.Options{})
	server.Register(rpcServer)
	go func() { _ = rpcServer.Serve(listener) }()
	tb.Cleanup(func() {
		router.Close()
		server.Close()
		rpcServer.Stop()
	})
	return node.address
}

// BenchmarkGet measures a router and a node's end of its stream together, over loopback.
func BenchmarkGet(b *testing.B) {
	r, err := route.Open(b.Context(), []string{startIdealNode(b, "127.0.0.1:0")}, rpc.Options{})
	require.NoError(b, err)
	defer r.Close()
	for _, callers := range []int{1, 16, 64, 256, 4096} {
		b.Run(fmt.Sprint(callers, " callers"), func(b *testing.B) {
			b.ReportAllocs()
			var calls atomic.Int64
			var group sync.WaitGroup
			for range callers {
				group.Go(func() {
					ctx, cancel := context.WithCancel(b.Context())
					defer cancel()
					for calls.Add(1) <= int64(b.N) {
						if _, err := r.Get(ctx, benchKey(rand.Uint32N(benchRanges)), 0); err != nil {
							b.Error(err)
							return
						}
					}
				})
			}
			group.Wait()
		})
	}
}

func (n idealNode) SubmitBrief(req *wire.Request, done func(*wire.Response)) { n.Submit(req, done) }

func (idealNode) AskPeer(wire.StoreID, *wire.Request, func(*wire.Response)) bool { return false }

func (n idealNode) TryBrief(req *wire.Request, done func(*wire.Response)) func() {
	n.Submit(req, done)
	return nil
}

func (idealNode) DiskWaits() int { return 0 }
