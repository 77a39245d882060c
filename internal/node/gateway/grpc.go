// Package gateway serves clients that do not route: the public KV service over gRPC, the same
// calls as JSON over HTTP, and the batched stream. Any node answers for the whole cluster by acting as a client itself.
//
// It keeps no state between calls, but for the open transactions of a stream. It reaches only users' keys, because it adds their tag itself.
package gateway

import (
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"
	"google.golang.org/grpc"
	"google.golang.org/grpc/metadata"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/admission"
	"github.com/tallowmere/waybill/internal/base/hlc"
	"github.com/tallowmere/waybill/internal/base/keys"
	"github.com/tallowmere/waybill/internal/client/feed"
	"github.com/tallowmere/waybill/internal/client/kv"
	"github.com/tallowmere/waybill/internal/network/account"
	"github.com/tallowmere/waybill/internal/network/rpc"
	"github.com/tallowmere/waybill/internal/node/serving"
)

// defaultTimeout bounds a call that has no deadline, and each page of a scan.
const defaultTimeout = 30 * time.Second

type service struct {
	api.UnimplementedKVServer
	db     *kv.DB
	budget *admission.Controller
	feeds  feedPlaces
	scans  scanTurns
	waits  feed.Waits
	// sampler may be nil.
	sampler Sampler

	// These are for cutOff.
	facts            func() serving.Facts
	counting         rate.Sometimes
	isCutOff, trying atomic.Bool
	readAt           atomic.Pointer[time.Time]
}

func newService(db *kv.DB, budget *admission.Controller, local Local) *service {
	own := kv.New(db.Router())
	own.PageTimeout, own.Remote, own.Indexes = defaultTimeout, true, db.Indexes
	s := &service{db: own, budget: budget, scans: newScanTurns(local.Idle, budget.Spare.Rest), sampler: local.Sampler, facts: local.Facts, counting: rate.Sometimes{Interval: beatEvery / 2}}
	s.waits.Reads = placesOfWaits(budget)
	return s
}

// Register adds the KV and Batch services to a server.
func Register(server grpc.ServiceRegistrar, db *kv.DB, budget *admission.Controller, local Local) {
	s := newService(db, budget, local)
	server.RegisterService(s.admitting(api.KV_ServiceDesc), s)
	server.RegisterService(s.admitting(wire.Lookups_ServiceDesc), lookups{service: s})
	api.RegisterBatchServer(server, batchService{service: s, local: local})
}

// bounded is admit for a call with one answer, which also gets a deadline if it has none.
func bounded[T any](ctx context.Context, s *service, call func(context.Context) (T, error)) (answer T, err error) {
	ctx, cancel := withDeadline(ctx)
	defer cancel()
	err = s.admit(func() (err error) {
		answer, err = call(ctx)
		return err
	})
	return answer, err
}

// inRoom is bounded for a call that may have a large answer.
func inRoom[T any](ctx context.Context, h *holding, call func(ctx context.Context, room uint32) (T, error)) (T, error) {
	return bounded(ctx, h.service, func(ctx context.Context) (answer T, err error) {
		try := func(room uint32) (err error) {
			answer, err = call(ctx, room)
			return err
		}
		err = try(account.SmallAnswer)
		if _, short := errors.AsType[wire.WantsRoom](err); short {
			err = h.answerRoom(ctx).MakeRoom(ctx, err, try)
		}
		return answer, err
	})
}

func (s *service) Get(ctx context.Context, req *api.GetRequest) (*api.GetResponse, error) {
	return holdingOf(ctx).get(markPresentTime(ctx), req, s.readerFor(ctx))
}

// keyReader is kv.DB.ReadFor, which takes a read of the present for the first of a transaction, or else ReadAlone.
type keyReader func(ctx context.Context, key []byte, at hlc.Timestamp, room uint32) (*wire.Row, hlc.Timestamp, error)

// anyTimeHeader says that a caller does not go on from the time of its read, so a follower may answer at an old one.
const anyTimeHeader = "waybill-any-time"

func takesAnyTime(ctx context.Context) bool {
	return slices.Contains(metadata.ValueFromIncomingContext(ctx, anyTimeHeader), "1")
}

func markPresentTime(ctx context.Context) context.Context {
	if slices.Contains(metadata.ValueFromIncomingContext(ctx, kv.OfPresentHeader), "1") {
		return kv.WithPresentTime(ctx)
	}
	return ctx
}

func (s *service) readerFor(ctx context.Context) keyReader {
	if takesAnyTime(ctx) {
		return s.db.ReadAlone
	}
	return s.db.ReadFor
}

func (h *holding) get(ctx context.Context, req *api.GetRequest, readKey keyReader) (resp *api.GetResponse, _ error) {
	stamp, err := h.stamping(ctx, req.Stamp, req.AsOf, func(ctx context.Context) (err error) {
		if len(req.Keys) > 0 {
			resp, err = h.getMany(ctx, req)
		} else {
			resp, err = h.getOne(ctx, req, readKey)
		}
		return err
	})
	if err != nil {
		return nil, err
	}
	resp.Stamp = stamp
	return resp, nil
}

func (h *holding) getOne(ctx context.Context, req *api.GetRequest, readKey keyReader) (*api.GetResponse, error) {
	return inRoom(ctx, h, func(ctx context.Context, room uint32) (*api.GetResponse, error) {
		row, at, err := readKey(ctx, keys.User(req.Key), req.AsOf, room)
		if err != nil {
			return nil, err
		}
		return &api.GetResponse{Row: kv.PublicRow(row), ReadTimestamp: at}, nil
	})
}

func (h *holding) getMany(ctx context.Context, req *api.GetRequest) (*api.GetResponse, error) {
	if len(req.Key) > 0 {
		return nil, api.Errorf(api.Code_INVALID, "give key or keys, not both")
	}
	return bounded(ctx, h.service, func(ctx context.Context) (*api.GetResponse, error) {
		rows, at, err := h.db.ReadManyFor(ctx, req.Keys, req.AsOf, func(bytes int) error {
			if bytes <= account.SmallAnswer {
				return nil
			}
			return h.answerRoom(ctx).Wait(ctx, heldCopies*bytes)
		})
		return &api.GetResponse{Rows: rows, ReadTimestamp: at}, err
	})
}

// Count has no default deadline but that of each page, since a span may be of any size.
func (s *service) Count(ctx context.Context, req *api.CountRequest) (*api.CountResponse, error) {
	rows, _, err := s.count(ctx, req)
	return &api.CountResponse{Rows: rows}, err
}

func (s *service) count(ctx context.Context, req *api.CountRequest) (rows uint64, stamp string, err error) {
	stamp, err = s.stamping(ctx, req.Stamp, req.AsOf, func(ctx context.Context) error {
		return s.admit(func() (err error) {
			rows, err = s.db.Count(ctx, taggedSpan(req.Span), req.AsOf, hlc.Max)
			return err
		})
	})
	return rows, stamp, err
}

func (s *service) Scan(req *api.ScanRequest, stream grpc.ServerStreamingServer[api.ScanResponse]) error {
	return s.scan(stream.Context(), req, rpc.Writing[*api.ScanResponse](stream))
}

func (s *service) Txn(ctx context.Context, req *api.TxnRequest) (*api.TxnResponse, error) {
	return holdingOf(ctx).txn(ctx, req)
}

func (h *holding) txn(ctx context.Context, req *api.TxnRequest) (*api.TxnResponse, error) {
	return inRoom(markUnnamed(ctx, req.Stamp, req.ReadTimestamp), h, func(ctx context.Context, room uint32) (*api.TxnResponse, error) {
		router := h.db.Router()
		before := router.Run()
		resp, err := h.db.ExecWithin(ctx, req, room)
		if err == nil && router.Run() == before {
			resp.Stamp = router.Stamp(before)
		}
		return resp, err
	})
}

func (s *service) Lock(ctx context.Context, req *api.LockRequest) (*api.LockResponse, error) {
	return holdingOf(ctx).lock(ctx, req)
}

func (h *holding) lock(ctx context.Context, req *api.LockRequest) (*api.LockResponse, error) {
	return bounded(markUnnamed(ctx, req.Stamp, req.ReadTimestamp), h.service, func(ctx context.Context) (*api.LockResponse, error) {
		pages := holding{service: h.service, within: h.holdsMemory()}
		defer pages.release()
		if req.Scan != nil {
			if err := h.answerRoom(ctx).Wait(ctx, pagesBytes); err != nil {
				return nil, err
			}
			if err := pages.takePages(ctx, false); err != nil {
				return nil, err
			}
		}
		if req.Lookup != nil {
			if err := pages.take(ctx, admission.Finishing, lookupCost, 0); err != nil {
				return nil, err
			}
		}
		return h.db.Lock(ctx, req)
	})
}

func (s *service) TxnStatus(ctx context.Context, req *api.TxnStatusRequest) (*api.TxnStatusResponse, error) {
	return bounded(ctx, s, func(ctx context.Context) (*api.TxnStatusResponse, error) {
		return s.db.Status(ctx, req.Id)
	})
}

func (s *service) Now(ctx context.Context, _ *api.NowRequest) (*api.NowResponse, error) {
	return bounded(ctx, s, func(ctx context.Context) (*api.NowResponse, error) {
		var now hlc.Timestamp
		stamp, err := s.stamping(ctx, "", 0, func(ctx context.Context) (err error) {
			now, err = s.db.Router().Now(ctx)
			return err
		})
		return &api.NowResponse{Timestamp: now, Stamp: stamp}, err
	})
}
