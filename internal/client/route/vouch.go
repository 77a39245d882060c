package route

import (
	"context"
	"slices"

	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/admission"
	"github.com/tallowmere/waybill/internal/base/keys"
	"github.com/tallowmere/waybill/internal/base/run"
)

// A node before protocol 7 would ignore a request's run, so the router checks it in that node's place (S11). A session lasts
// no longer than its node's process. If the run was still alive after the session began, all nodes have not been down since.

// hearRun takes in the run that a session's node may have told. It comes before the answers of the same batch are handed out.
func (s *session) hearRun(told uint64) {
	if told != 0 {
		s.run.Store(told)
	}
	if heard, id := &s.link.router.heardRun, s.run.Load(); s.checksRuns && id != 0 && heard.Load() != id {
		heard.Store(id)
	}
}

// mayTake reports whether a request's run will be checked by the session's node, or has been in its place.
func (s *session) mayTake(req *wire.Request) bool {
	return s.checksRuns || req.Stamp() == 0 || s.run.Load() == req.Run
}

// vouch fails unless a run is still alive, and otherwise counts the session's node as part of it.
func (s *session) vouch(ctx context.Context, id run.ID) error {
	r := s.link.router
	if r.node != nil {
		if err := run.Check(id, r.Run()); err != nil {
			return err
		}
	} else if !r.answersIn(ctx, id) {
		if err := r.ended(ctx); err != nil {
			return s.link.errorf("cannot check the request's stamp, and no other node has answered: %v", err)
		}
		r.heardRun.CompareAndSwap(uint64(id), 0) // What begins from now on must not name it.
		return run.ErrOther
	}
	s.run.Store(uint64(id))
	return nil
}

// answersIn reports whether some node of a run answers now. It asks those first that the router is connected to.
func (r *Router) answersIn(ctx context.Context, id run.ID) bool {
	var connected []wire.StoreID
	for store, l := range *r.links.Load() {
		if l.up() != nil {
			connected = append(connected, store)
		}
	}
	return slices.ContainsFunc(append(connected, r.Stores()...), func(store wire.StoreID) bool {
		s, err := r.link(store).await(ctx)
		if err != nil || s.run.Load() != uint64(id) {
			return false
		}
		w := r.newCopy(ctx, &wire.Request{Key: keys.Users.Start, Lookup: &wire.Lookup{}}, false, admission.Urgent)
		s.hurry(w)
		return r.await(ctx, s, w).answer.Bytes != nil
	})
}
