package gateway

import (
	"context"
	"net/http"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/admission"
	"github.com/tallowmere/waybill/internal/client/apijson"
	"github.com/tallowmere/waybill/internal/client/kv"
	"github.com/tallowmere/waybill/internal/network/account"
	"github.com/tallowmere/waybill/internal/network/auth"
)

// lookupCost is what a page of a lookup may hold: its rows, the last of which may be large, and those that it is looking at.
var lookupCost = admission.Cost{Bytes: 2*kv.LookupPageBytes + api.MaxValueBytes}

// lookups is the Go client's way to indexes.
type lookups struct {
	wire.UnimplementedLookupsServer
	*service
}

func (s lookups) Page(ctx context.Context, q *wire.IndexQuery) (*wire.IndexPage, error) {
	if q.LockOwner != 0 { // Locks hold up writers.
		if err := auth.CallerOf(ctx).May(auth.Write, auth.NoKeys); err != nil {
			return nil, auth.Report(ctx, err)
		}
	}
	return lookupPage(markPresentTime(ctx), holdingOf(ctx), q.Timestamp != 0 && q.InTxn, func(ctx context.Context) (*wire.IndexPage, error) { return s.db.LookupPage(ctx, q) })
}

func (s lookups) Refresh(ctx context.Context, req *wire.RefreshLookup) (*wire.RefreshLookupResponse, error) {
	ctx, cancel := withDeadline(ctx)
	defer cancel()
	return &wire.RefreshLookupResponse{}, s.db.RefreshLookup(ctx, req)
}

func (s lookups) Keep(ctx context.Context, req *wire.KeepLookups) (*wire.KeepLookupsResponse, error) {
	ctx, cancel := withDeadline(ctx)
	defer cancel()
	return &wire.KeepLookupsResponse{}, s.db.KeepLookups(ctx, req)
}

func (s *service) Lookup(ctx context.Context, req *api.LookupRequest) (*api.LookupResponse, error) {
	return holdingOf(ctx).lookup(markPresentTime(ctx), req)
}

func (h *holding) lookup(ctx context.Context, req *api.LookupRequest) (*api.LookupResponse, error) {
	return lookupPage(ctx, h, false, func(ctx context.Context) (*api.LookupResponse, error) { return h.db.LookupFor(ctx, req) })
}

// lookupPage reads a page once there is room for it. begun says that its transaction has read before, and so is not refused (A2).
func lookupPage[Page interface{ SizeVT() int }](ctx context.Context, h *holding, begun bool, read func(context.Context) (Page, error)) (page Page, err error) {
	inRoom := func(ctx context.Context, class admission.Class) (page Page, err error) {
		if err = h.take(ctx, class, lookupCost, 0); err == nil {
			page, err = read(ctx)
		}
		if size := page.SizeVT(); err == nil && size > account.SmallAnswer {
			err = h.answerRoom(ctx).Wait(ctx, heldCopies*size)
		}
		return page, err
	}
	if !begun {
		return bounded(ctx, h.service, func(ctx context.Context) (Page, error) { return inRoom(ctx, admission.New) })
	}
	ctx, cancel := withDeadline(ctx)
	defer cancel()
	return inRoom(ctx, admission.Finishing)
}

func (h *holding) httpLookup(w http.ResponseWriter, r *http.Request) error {
	req, err := readRows(h, r, apijson.ReadLookup)
	if err != nil {
		return err
	}
	resp, err := h.lookup(markPresentTime(withHeaders(r)), req)
	if err == nil {
		h.answer(w, r, http.StatusOK, apijson.LookedUp(resp))
	}
	return err
}

func (t *transaction) lookup(tx *kv.Tx, s *api.Step, h *holding) (*api.LookupResponse, error) {
	if s.Lookup.AsOf != 0 || len(s.Lookup.Pending) > 0 {
		return nil, api.Errorf(api.Code_INVALID, "a step's lookup takes no as_of and no pending writes")
	}
	if err := h.take(t.ctx, admission.Finishing, lookupCost, 0); err != nil {
		return nil, err
	}
	resp, err := tx.LookupFor(s.Lookup)
	if err != nil {
		return nil, err
	}
	t.readBytes += s.Lookup.SizeVT() + rowBytes
	for _, row := range resp.Rows {
		t.readBytes += len(row.Key) + rowBytes
	}
	return resp, t.keep(tx, s)
}
