package backup

import (
	"bytes"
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
	// Schedule may be nil.
	Schedule *api.BackupSchedule
}

// Health returns, in order, the state of each URL that has a hold on history or a schedule. It asks the
// storage whether the newest link is still there.
func (s *Service) Health(ctx context.Context) ([]*Health, error) {
	schedules, err := s.ListSchedules(ctx, nil)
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
		h := &Health{URL: url, End: max(p.End, p.Covered), Renewed: p.Reason}
		if scope := chainpb.Set(p.Scope); len(chain.Minus(span.Set{keys.Users}, scope)) > 0 {
			h.Only = chain.Describe(scope)
		}
		if byURL[identity(location)] = h; p.Damage != "" {
			h.Damage = errors.New(p.Damage)
		} else if len(p.Head) > 0 {
			asking.Go(func() { h.Damage, h.Unchecked = s.findLastLink(ctx, p) })
		}
	}
	for _, schedule := range schedules.Schedules {
		location, err := blob.ParseURL(schedule.Url)
		if err != nil {
			return nil, err
		}
		place := identity(location)
		if byURL[place] == nil {
			byURL[place] = &Health{URL: location.Servers()[0].String()}
		}
		byURL[place].Schedule = schedule
	}
	var all []*Health
	for _, url := range slices.Sorted(maps.Keys(byURL)) {
		all = append(all, byURL[url])
	}
	return all, nil
}

// findLastLink takes one request if all is well.
func (s *Service) findLastLink(ctx context.Context, p *wire.Protection) (damage, err error) {
	store, err := s.cfg.Blobs(ctx, p.Url)
	if err != nil {
		return nil, err
	}
	id := chain.ID{Chain: p.Chain, Link: p.Link}
	file, err := store.Get(ctx, id.ManifestName())
	if err != nil && !api.HasCode(err, api.Code_NOT_FOUND) {
		return nil, err
	}
	if _, _, err := chain.Unwrap(file); err == nil && bytes.Equal(chain.Hash(file), p.Head) {
		return nil, nil
	}
	catalog, err := archive.Load(ctx, store)
	if c := catalog.Expect(id, p.Head).Find(id.Chain); err == nil && c != nil {
		return c.Damage, nil
	}
	return nil, err
}
