package backup

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/chainpb"
	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/backups/archive"
	"github.com/tallowmere/waybill/internal/backups/blob"
	"github.com/tallowmere/waybill/internal/backups/chain"
	"github.com/tallowmere/waybill/internal/base/hlc"
	"github.com/tallowmere/waybill/internal/base/keys"
	"github.com/tallowmere/waybill/internal/base/span"
)

// askWithin is how long [Service.Health] waits for storage.
const askWithin = time.Second

// Health is how the backup at one URL is doing.
type Health struct {
	URL string
	// End is that of the newest link, or zero if there is none.
	End hlc.Timestamp
	// Only describes the keys that the chain has, or is empty if it has all.
	Only string
	// Renewed says why the chain was started, unless that was asked for or due.
	Renewed string
	// Damage is what is known to be wrong with the chain, and Unchecked why its storage could not be asked.
	Damage, Unchecked error
	// Earlier is what an earlier chain has lost since this one began.
	Earlier error
	// Schedule may be nil.
	Schedule *api.BackupSchedule
	// DoubtedKeep is the time for which the schedule kept backups, if lost history has made it keep all.
	DoubtedKeep time.Duration
}

// Health returns, in order, the state of each URL that has a hold on history or a schedule. It asks the
// storage whether the last links of the newest chains are still there.
func (s *Service) Health(ctx context.Context) ([]*Health, error) {
	schedules, err := s.judgedSchedules(ctx)
	if err != nil {
		return nil, err
	}
	chains, err := Protections(ctx, s.cfg.DB)
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, askWithin)
	defer cancel()
	var asking sync.WaitGroup
	defer asking.Wait()
	byURL := map[string]*Health{}
	for url, p := range chains {
		location, err := blob.ParseURL(url)
		if err != nil {
			return nil, err
		}
		h := &Health{URL: url, End: covered(p), Renewed: p.Reason}
		if scope := chainpb.Set(p.Scope); len(chain.Minus(span.Set{keys.Users}, scope)) > 0 {
			h.Only = chain.Describe(scope)
		}
		if byURL[identity(location)] = h; p.Damage != "" {
			h.Damage = errors.New(p.Damage)
		} else if len(p.Head) > 0 {
			asking.Go(func() { h.Unchecked = s.findLastLinks(ctx, p, h) })
		}
	}
	for _, row := range schedules {
		location, err := blob.ParseURL(row.Schedule.Url)
		if err != nil {
			return nil, err
		}
		place := identity(location)
		if byURL[place] == nil {
			byURL[place] = &Health{URL: location.Servers()[0].String()}
		}
		byURL[place].Schedule, byURL[place].DoubtedKeep = row.Schedule, time.Duration(row.DoubtedKeep)
	}
	var all []*Health
	for _, url := range slices.Sorted(maps.Keys(byURL)) {
		all = append(all, byURL[url])
	}
	return all, nil
}

// findLastLinks notes in h which of the links that the cluster knows to be their chains' last are missing.
func (s *Service) findLastLinks(ctx context.Context, p *wire.Protection, h *Health) error {
	store, err := s.cfg.Blobs(ctx, p.Url)
	if err != nil {
		return err
	}
	for _, tip := range tipsOf(p) {
		damage, err := findLink(ctx, store, tip)
		if err != nil {
			return err
		}
		if tip.Chain == p.Chain {
			h.Damage = damage
		} else {
			h.Earlier = cmp.Or(h.Earlier, damage)
		}
	}
	return nil
}

// findLink takes one request if the link's manifest is there, and two if its chain has expired.
func findLink(ctx context.Context, store blob.Store, tip *chainpb.Tip) (damage, err error) {
	if len(tip.Hash) == 0 {
		return nil, nil
	}
	id := chain.ID{Chain: tip.Chain, Link: tip.Link}
	file, err := store.Get(ctx, id.ManifestName())
	if err != nil && !api.HasCode(err, api.Code_NOT_FOUND) {
		return nil, err
	}
	if _, _, err := chain.Unwrap(file); err == nil && bytes.Equal(chain.Hash(file), tip.Hash) {
		return nil, nil
	}
	if _, err := store.Get(ctx, chain.ExpiredName(tip.Chain)); !api.HasCode(err, api.Code_NOT_FOUND) {
		return nil, err
	}
	catalog, err := archive.LoadFrom(ctx, store, tip.Chain)
	if c := catalog.Expect(tip).Find(id.Chain); err == nil && c != nil {
		return c.Damage, nil
	}
	return nil, err
}
