package backup

import (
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
	"github.com/tallowmere/waybill/internal/base/panics"
	"github.com/tallowmere/waybill/internal/base/span"
)

// askWithin is how long [Service.Health] waits for storage.
const askWithin = time.Second

// Health is how the backup at one URL is doing.
type Health struct {
	URL string
	// End is that of the newest link, or zero if there is none.
	End hlc.Timestamp
	// LostUntil is the end of a later link, whose history the cluster has lost, or zero.
	LostUntil hlc.Timestamp
	// Only describes the keys that the chain has, or is empty if it has all.
	Only string
	// Renewed says why the chain was started, unless that was asked for or due.
	Renewed string
	// Damage is what is known to be wrong with the chain, and Unchecked why its storage could not be asked.
	Damage, Unchecked error
	// Earlier is what an earlier chain has lost since this one began, and Older is all damage to those.
	Earlier error
	Older   []archive.Harm
	// Without says which nodes the last backup had to do without, and why.
	Without []string
	// Promoted is the last standby of this backup that has taken over, or nil.
	Promoted *chainpb.Promotion
	// Schedule may be nil.
	Schedule *api.BackupSchedule
	// DoubtedKeep is the time for which the schedule kept backups, if lost history has made it keep all.
	DoubtedKeep time.Duration
}

// Health returns, in order, the state of each URL that has a hold on history or a schedule. It asks the
// storage whether the newest chains still have all their manifests, and whether damage has been noted there.
func (s *Service) Health(ctx context.Context) ([]*Health, error) {
	schedules, err := s.judgedSchedules(ctx)
	if err != nil {
		return nil, err
	}
	return s.healthOf(ctx, schedules)
}

func (s *Service) healthOf(ctx context.Context, schedules []*wire.ScheduleRow) ([]*Health, error) {
	chains, err := Protections(ctx, s.cfg.DB)
	if err != nil {
		return nil, err
	}
	for url := range s.watches.Range {
		if chains[url.(string)] == nil {
			s.watches.Delete(url)
		}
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
		h := &Health{URL: url, End: covered(p), Renewed: p.Reason, Without: p.Without}
		if scope := chainpb.Set(p.Scope); len(chain.Minus(span.Set{keys.Users}, scope)) > 0 {
			h.Only = chain.Describe(scope)
		}
		if byURL[identity(location)] = h; p.Damage != "" {
			h.Damage = errors.New(p.Damage)
		} else if len(p.Head) > 0 {
			asking.Go(func() { h.Unchecked = panics.Logged(s.cfg.Logger, func() error { return s.findDamage(ctx, p, h) }) })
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

// findDamage notes in h what the chains that the cluster knows of have lost.
func (s *Service) findDamage(ctx context.Context, p *wire.Protection, h *Health) error {
	store, err := s.cfg.Blobs(ctx, p.Url)
	if err != nil {
		return err
	}
	promoted, err := OwnFrom(ctx, s.cfg.DB, s.cfg.ReadPolicy)
	if err != nil {
		return err
	}
	watch, _ := s.watches.LoadOrStore(h.URL, &archive.Watch{})
	found, err := watch.(*archive.Watch).Damage(ctx, store, tipsOf(p), promoted)
	h.Damage, h.Earlier, h.Older = found.Newest, found.Recent, found.Older
	if last := found.Last; last.GetEnd() > covered(p) && s.cfg.wentBackBefore(last) {
		h.LostUntil = last.End
	}
	if err == nil {
		h.Promoted = archive.LastPromotion(ctx, store)
		_, err = archive.LastWord(ctx, store, nil) // A fence would go unseen too.
	}
	return err
}
