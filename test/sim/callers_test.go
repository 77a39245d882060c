package sim

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill"
	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/internal/base/admission"
	"github.com/tallowmere/waybill/internal/base/protocol"
	"github.com/tallowmere/waybill/internal/client/route"
	"github.com/tallowmere/waybill/internal/network/auth"
	"github.com/tallowmere/waybill/internal/network/rpc"
	"github.com/tallowmere/waybill/internal/node/gateway"
)

const partnerRate = 100

// partner is a caller with a rate. Without TLS its name is its host.
type partner struct {
	stage
	socket *socket
}

func withPartner(t *testing.T, nodes int, run func(partner)) {
	onPreparedStage(t, nodes, func(s stage) { s.bare = true }, func(s stage) {
		require.NoError(s.t, s.put("a"))
		require.NoError(s.t, s.db.SetCaller(s.within(patience), waybill.CallerRule{Name: "partner", Rate: partnerRate}))
		time.Sleep(3 * time.Second)
		run(partner{s, s.network.open("partner:1")})
	})
}

func (p partner) client(ctx context.Context) *waybill.DB {
	db, err := waybill.Open(ctx, p.endpoints(), waybill.WithDialer(p.socket.dial))
	require.NoError(p.t, err)
	p.t.Cleanup(func() { _ = db.Close() })
	return db
}

func (p partner) grpc() (api.KVClient, api.BatchClient) {
	conn, err := rpc.Dial(p.endpoints()[0], rpc.Options{Dial: p.socket.dial})
	require.NoError(p.t, err)
	p.t.Cleanup(func() { _ = conn.Close() })
	return api.NewKVClient(conn), api.NewBatchClient(conn)
}

// stream returns what sends one call and waits for its answer.
func (p partner) stream() func(*api.Call) (*api.Answer, error) {
	_, batch := p.grpc()
	stream, err := batch.Stream(p.within(time.Hour))
	require.NoError(p.t, err)
	var id uint64
	return func(call *api.Call) (*api.Answer, error) {
		id++
		call.Id = id
		for err := stream.Send(&api.Calls{Calls: []*api.Call{call}}); ; {
			var got *api.Answers
			if err == nil {
				got, err = stream.Recv()
			}
			switch {
			case err != nil:
				return nil, err
			case len(got.Answers) == 0:
			case got.Answers[0].Error != nil:
				return nil, got.Answers[0].Error
			default:
				return got.Answers[0], nil
			}
		}
	}
}

// perSecond runs eight loops, each with a call of its own making, none of which may fail.
func (p partner) perSecond(connect func() func() error) float64 {
	const lasts = 3 * time.Second
	var loops sync.WaitGroup
	var served atomic.Int64
	var calls []func() error
	for range 8 {
		calls = append(calls, connect())
	}
	end := time.Now().Add(lasts)
	for _, call := range calls {
		loops.Go(func() {
			for assert.NoError(p.t, call()) && time.Now().Before(end) {
				served.Add(1)
				time.Sleep(time.Millisecond)
			}
		})
	}
	loops.Wait()
	return float64(served.Load()) / lasts.Seconds()
}

func (p partner) gets(ctx context.Context) func() func() error {
	return func() func() error {
		db := p.client(ctx)
		return func() error { return errorOf(db.Get(ctx, []byte("a"))) }
	}
}

func TestCallersRateHoldsThroughEachInterface(t *testing.T) {
	withPartner(t, 1, func(p partner) {
		ctx, get := p.within(time.Hour), &api.GetRequest{Key: []byte("a")}
		// The simulator has no HTTP listener.
		budget := admission.NewController(admission.Cost{})
		budget.Callers.SetRules([]*api.CallerRule{{Name: "192.0.2.1", Rate: partnerRate}})
		web := gateway.Handler(p.node(1).process.node.KV(), budget, gateway.Local{})
		for name, connect := range map[string]func() func() error{
			"Go":      p.gets(ctx),
			"relayed": p.gets(route.AlwaysRelay(ctx)),
			"puts": func() func() error {
				db := p.client(ctx)
				return func() error { return errorOf(db.Put(ctx, fmt.Appendf(nil, "%p", db), nil)) }
			},
			"gRPC": func() func() error {
				kv, _ := p.grpc()
				return func() error { return errorOf(kv.Get(ctx, get)) }
			},
			"stream": func() func() error {
				ask := p.stream()
				return func() error { return errorOf(ask(&api.Call{Get: get})) }
			},
			"HTTP": func() func() error {
				return func() error {
					req, answer := httptest.NewRequest(http.MethodPost, "/v1/get", strings.NewReader(`{"key":"a"}`)), httptest.NewRecorder()
					web.ServeHTTP(answer, req.WithContext(auth.WithCaller(req)))
					if answer.Code != http.StatusOK {
						return fmt.Errorf("%s", answer.Body)
					}
					return nil
				}
			},
		} {
			assert.InEpsilon(p.t, partnerRate, p.perSecond(connect), 0.1, name)
		}
		top, err := p.db.Top(ctx, 1)
		require.NoError(p.t, err)
		require.Equal(p.t, "partner", top.Callers[0].Name)
		require.Greater(p.t, top.Callers[0].Waiting, 1.0)
	})
}

// Bug 3120.
func TestCallersRateHoldsOnAContendedKey(t *testing.T) {
	withPartner(t, 3, func(p partner) {
		ctx, key := p.within(time.Hour), []byte("a")
		rewrite := func(db *waybill.DB) error {
			return errorOf(db.Update(ctx, func(tx *waybill.Tx) error {
				if _, err := tx.GetForUpdate(key); err != nil {
					return err
				}
				return tx.Put(key, nil)
			}))
		}
		var rivals sync.WaitGroup
		var ended atomic.Bool
		for range 16 {
			rivals.Go(func() {
				for sound := true; sound && !ended.Load(); {
					sound = assert.NoError(p.t, rewrite(p.db))
				}
			})
		}
		db := p.client(ctx)
		commits := p.perSecond(func() func() error { return func() error { return rewrite(db) } })
		ended.Store(true)
		rivals.Wait()
		assert.Less(p.t, commits, 1.0*partnerRate)
		assert.Greater(p.t, commits, partnerRate/5.0)
		require.NoError(p.t, errorOf(db.Get(p.within(time.Second), key)))
	})
}

func TestCallersScansCountByTheirRows(t *testing.T) {
	withPartner(t, 1, func(p partner) {
		const rows = 2000
		ctx := p.within(time.Hour)
		_, err := p.db.Update(ctx, func(tx *waybill.Tx) (err error) {
			for i := 0; i < rows && err == nil; i++ {
				err = tx.Put(fmt.Appendf(nil, "s/%04d", i), make([]byte, 1<<10))
			}
			return err
		})
		require.NoError(p.t, err)

		began, got := time.Now(), 0
		kv, _ := p.grpc()
		scan, err := kv.Scan(ctx, &api.ScanRequest{Span: &api.KeySpan{From: []byte("s/"), To: []byte("s0")}})
		for err == nil {
			var page *api.ScanResponse
			page, err = scan.Recv()
			got += len(page.GetRows())
		}
		require.ErrorIs(p.t, err, io.EOF)
		require.Equal(p.t, rows, got)
		require.InEpsilon(p.t, rows/partnerRate, time.Since(began).Seconds(), 0.1)

		began, got = time.Now(), 0
		for _, err := range p.client(ctx).Scan(ctx, waybill.Prefix([]byte("s/"))) {
			require.NoError(p.t, err)
			got++
		}
		require.Equal(p.t, rows, got)
		require.InEpsilon(p.t, rows/partnerRate, time.Since(began).Seconds(), 0.15)
	})
}

func TestCallersBegunTransactionIsNeverHeldBack(t *testing.T) {
	withPartner(t, 1, func(p partner) {
		ctx, ask, db := p.within(time.Hour), p.stream(), p.client(p.within(time.Hour))
		kv, _ := p.grpc()
		first, err := kv.Get(ctx, &api.GetRequest{Key: []byte("c")})
		require.NoError(p.t, err)
		_, err = ask(&api.Call{Step: &api.Step{Keys: [][]byte{[]byte("b")}}})
		require.NoError(p.t, err)

		var overdrawn time.Time
		_, err = db.Update(ctx, func(tx *waybill.Tx) error {
			require.NoError(p.t, errorOf(tx.Get([]byte("a"))))
			large := &api.TxnRequest{}
			for i := range 10 * partnerRate {
				large.Writes = append(large.Writes, &api.TxnRequest_Write{Key: fmt.Appendf(nil, "large/%d", i)})
			}
			require.NoError(p.t, errorOf(kv.Txn(ctx, large)))
			overdrawn = time.Now()
			require.ErrorIs(p.t, errorOf(tx.Get([]byte("absent"))), waybill.ErrNotFound)
			return tx.Put([]byte("a"), nil)
		})
		require.NoError(p.t, err)
		require.NoError(p.t, errorOf(ask(&api.Call{Step: &api.Step{Transaction: 1, Commit: true, Writes: []*api.TxnRequest_Write{{Key: []byte("b")}}}})))
		require.NoError(p.t, errorOf(kv.Get(ctx, &api.GetRequest{Key: []byte("d"), AsOf: first.ReadTimestamp})))
		require.NoError(p.t, errorOf(kv.Txn(ctx, &api.TxnRequest{ReadTimestamp: first.ReadTimestamp, ReadKeys: [][]byte{[]byte("c")}, Writes: []*api.TxnRequest_Write{{Key: []byte("c")}}})))
		require.Less(p.t, time.Since(overdrawn), 200*time.Millisecond)

		require.ErrorContains(p.t, errorOf(ask(&api.Call{Step: &api.Step{Keys: [][]byte{[]byte("b")}}})), "over its rate")
		require.ErrorIs(p.t, errorOf(db.Put(p.within(time.Second), []byte("refused"), nil)), waybill.ErrOverloaded)
		require.ErrorIs(p.t, errorOf(p.db.Get(p.within(time.Second), []byte("refused"))), waybill.ErrNotFound)
		require.NoError(p.t, errorOf(db.Put(ctx, []byte("patient"), nil)))
		require.Greater(p.t, time.Since(overdrawn), 9*time.Second)
	})
}

func TestCallersRulesOutlastAPowerCutUntilRemoved(t *testing.T) {
	withPartner(t, 3, func(p partner) {
		ctx := p.within(time.Hour)
		p.powerCut()
		p.requireServed("b")
		rules, err := p.db.Callers(ctx)
		require.NoError(p.t, err)
		require.Equal(p.t, []waybill.CallerRule{{Name: "partner", Priority: waybill.PriorityNormal, Rate: partnerRate}}, rules)
		require.InEpsilon(p.t, partnerRate, p.perSecond(p.gets(ctx)), 0.15)
		require.NoError(p.t, p.db.RemoveCaller(ctx, "partner"))
		time.Sleep(3 * time.Second)
		require.Greater(p.t, p.perSecond(p.gets(ctx)), 5.0*partnerRate)
	})
}

func TestCallersRuleNeedsTheNewProtocol(t *testing.T) {
	onPreparedStage(t, 1, func(s stage) {
		s.bare, s.node(1).speaks = true, protocol.Versions{Oldest: protocol.Oldest, Newest: protocol.Oldest}
	}, func(s stage) {
		s.terminate(s.node(1))
		s.node(1).speaks = protocol.Versions{}
		s.node(1).start(0)
		require.NoError(s.t, s.awaitHealth())
		rule := waybill.CallerRule{Name: "batch", Priority: waybill.PriorityLow}
		require.ErrorContains(s.t, s.db.SetCaller(s.within(patience), rule), "upgrade finish")
		require.NoError(s.t, errorOf(s.db.FinishUpgrade(s.within(patience))))
		require.NoError(s.t, s.db.SetCaller(s.within(patience), rule))
	})
}
