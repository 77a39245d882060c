// Package gateway serves clients that do not route: the public KV service over gRPC, and the same
// calls as JSON over HTTP. Any node answers for the whole cluster by acting as a client itself.
//
// It keeps no state between calls. It reaches only users' keys, because it adds their tag itself.
package gateway

import (
	"context"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/hlc"
	"github.com/tallowmere/waybill/internal/base/keys"
	"github.com/tallowmere/waybill/internal/client/kv"
)

const (
	// defaultTimeout bounds a call that has no deadline, and each page of a scan.
	defaultTimeout = 30 * time.Second
	// maxMessageBytes keeps a scan's messages, even with one more row of the largest size, under the
	// 4 MiB that gRPC libraries accept by default.
	maxMessageBytes = 1 << 20
	rowOverhead     = 24
	// maxCalls bounds the calls in progress, each of which has a goroutine.
	maxCalls = 4096
)

type service struct {
	api.UnimplementedKVServer
	db           *kv.DB
	calls, feeds atomic.Int64
}

func newService(db *kv.DB) *service {
	own := kv.New(db.Router())
	own.PageTimeout = defaultTimeout
	return &service{db: own}
}

// Register adds the KV service to a server.
func Register(server grpc.ServiceRegistrar, db *kv.DB) { api.RegisterKVServer(server, newService(db)) }

var errOverloaded = api.Errorf(api.Code_OVERLOADED, "the node has %d calls in progress, which is the limit; send fewer, or add nodes", maxCalls)

// admit runs a call, unless too many are in progress.
func (s *service) admit(call func() error) error {
	defer s.calls.Add(-1)
	if s.calls.Add(1) > maxCalls {
		return errOverloaded
	}
	return call()
}

// bounded is admit for a call with one answer, which also gets a deadline if it has none.
func bounded[T any](ctx context.Context, s *service, call func(context.Context) (T, error)) (answer T, err error) {
	if _, ok := ctx.Deadline(); !ok {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, defaultTimeout)
		defer cancel()
	}
	err = s.admit(func() (err error) {
		answer, err = call(ctx)
		return err
	})
	return answer, err
}

func (s *service) Get(ctx context.Context, req *api.GetRequest) (*api.GetResponse, error) {
	return bounded(ctx, s, func(ctx context.Context) (*api.GetResponse, error) {
		row, at, err := s.read(ctx, keys.User(req.Key), req.AsOf)
		if err != nil {
			return nil, err
		}
		return &api.GetResponse{Row: kv.PublicRow(row), ReadTimestamp: at}, nil
	})
}

// read takes any read of the present for the first of a transaction, since the caller does not say.
func (s *service) read(ctx context.Context, key []byte, at hlc.Timestamp) (*wire.Row, hlc.Timestamp, error) {
	if at == 0 {
		return s.db.FirstRead(ctx, key)
	}
	return s.db.Read(ctx, key, at)
}

func (s *service) Scan(req *api.ScanRequest, stream grpc.ServerStreamingServer[api.ScanResponse]) error {
	return s.scan(stream.Context(), req, stream.Send)
}

// scan calls send at least once, unless it fails first.
func (s *service) scan(ctx context.Context, req *api.ScanRequest, send func(*api.ScanResponse) error) error {
	return s.admit(func() error { return s.sendPages(ctx, req, send) })
}

func (s *service) sendPages(ctx context.Context, req *api.ScanRequest, send func(*api.ScanResponse) error) error {
	span := keys.UserSpan(req.Span.GetFrom(), req.Span.GetTo())
	first := true
	for page, err := range s.db.Pages(ctx, span, kv.ScanOptions{At: req.AsOf, Limit: int(req.Limit), Reverse: req.Reverse, FreshRange: true}) {
		if err != nil {
			return err
		}
		for rest := page.Rows; first || len(rest) > 0; first = false {
			rows := oneMessage(rest)
			rest = rest[len(rows):]
			if err := send(&api.ScanResponse{Rows: rows, ReadTimestamp: page.At}); err != nil {
				return err
			}
		}
	}
	return nil
}

// oneMessage returns as many of the first rows as fit a message.
func oneMessage(rows []*wire.Row) (public []*api.KeyValue) {
	for size := 0; len(rows) > 0 && size < maxMessageBytes; rows = rows[1:] {
		public = append(public, kv.PublicRow(rows[0]))
		size += len(rows[0].Key) + len(rows[0].Value) + rowOverhead
	}
	return public
}

func (s *service) Txn(ctx context.Context, req *api.TxnRequest) (*api.TxnResponse, error) {
	return bounded(ctx, s, func(ctx context.Context) (*api.TxnResponse, error) {
		return s.db.Exec(ctx, req)
	})
}

func (s *service) TxnStatus(ctx context.Context, req *api.TxnStatusRequest) (*api.TxnStatusResponse, error) {
	return bounded(ctx, s, func(ctx context.Context) (*api.TxnStatusResponse, error) {
		return s.db.Status(ctx, req.Id)
	})
}

func (s *service) Now(ctx context.Context, _ *api.NowRequest) (*api.NowResponse, error) {
	return bounded(ctx, s, func(ctx context.Context) (*api.NowResponse, error) {
		now, err := s.db.Router().Now(ctx)
		if err != nil {
			return nil, err
		}
		return &api.NowResponse{Timestamp: now}, nil
	})
}
