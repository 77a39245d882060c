package admin

import (
	"context"
	"slices"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/keys"
)

// ClearToGiveUp returns nil if every range can do without this node's damaged store, which the caller must then give up (R12).
//
// The node says what it means to do before it asks the others, and goes on saying so until its store is gone. Of two
// that ask at once, one therefore finds that the other means to go, or does not count it.
func (s *Service) ClearToGiveUp(ctx context.Context) (err error) {
	s.givingUp.Store(true)
	defer func() { s.givingUp.Store(err == nil) }()
	self, all := s.cfg.Members.Self(), rosterOf(s.nodes(ctx))
	return s.visitRanges(ctx, keys.All, func(r *wire.Route) error {
		if r.Range.Id != 0 && r.Range.ReplicaOn(self) == nil {
			return nil
		}
		if why := all.keeps(r, self); why != "" {
			return api.Errorf(api.Code_UNAVAILABLE, "range %d %s", r.Range.Id, why)
		}
		return nil
	})
}

// keeps says why a range cannot do without a damaged store, if it cannot.
func (all roster) keeps(r *wire.Route, damaged wire.StoreID) string {
	current := all.current(r)
	others := slices.DeleteFunc(voters(r.Range), func(store wire.StoreID) bool { return store == damaged })
	switch {
	case r.Holder == 0 || r.Holder == damaged || all[r.Holder].GetDiskFault() != "":
		return "is not served by a sound node"
	case r.Range.Joint():
		return "is changing its replicas"
	case len(others) < 2:
		return "has too few other replicas"
	case slices.ContainsFunc(others, func(store wire.StoreID) bool { return !slices.Contains(current, store) }) || all.apart(others) != nil:
		return "has another replica that is absent or behind"
	case slices.ContainsFunc(others, func(store wire.StoreID) bool { return all[store].GivingUp }):
		return "has another replica that may be about to go"
	}
	return ""
}

// CheckTwoSoundReplicas returns nil if every range is served, and has two current replicas on nodes that know of no damage (R13).
func (s *Service) CheckTwoSoundReplicas(ctx context.Context) error {
	all := rosterOf(s.nodes(ctx))
	return s.visitRanges(ctx, keys.All, func(r *wire.Route) error {
		sound := slices.DeleteFunc(all.current(r), func(store wire.StoreID) bool { return all[store].DiskFault != "" })
		if r.Holder == 0 || len(sound) < 2 {
			return api.Errorf(api.Code_UNAVAILABLE, "range %d is not served from two sound replicas", r.Range.Id)
		}
		return nil
	})
}
