package restore

import (
	"context"
	"slices"
	"time"

	"github.com/tallowmere/waybill/internal/backups/archive"
	"github.com/tallowmere/waybill/internal/backups/blob"
	"github.com/tallowmere/waybill/internal/backups/chain"
	"github.com/tallowmere/waybill/internal/base/probe"
)

// This file has how a standby finds its next stretch.

const (
	// linksAtOnce bounds a stretch, so that a standby which is far behind still shows its progress.
	linksAtOnce = 32
	// listWithin is how long storage that does not answer is waited for, before that is a problem.
	listWithin = 20 * time.Second
)

var probeFollowedPinned = probe.New("standby_read_expired_links")

// readWhole reads all chains at a URL.
func (c Config) readWhole(ctx context.Context, url string) (chain.Catalog, error) {
	store, err := c.Blobs(ctx, url)
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, listWithin)
	defer cancel()
	catalog, err := archive.Load(ctx, store)
	_ = catalog.EndAtPromotion(blob.SaysNeverStandby(url)) // A stretch that needs such a link gives the reason.
	return catalog, err
}

// nextStretch gives no stretch and no error only at the backup's end. It returns the chains that it has read even if it fails.
func (s *standby) nextStretch(ctx context.Context, store blob.Store) (chain.Part, *chain.Stretch, error) {
	seen, next, err := s.nextInSight(ctx, store)
	// An expiry may have given up links, and kept their files for the standby.
	if pin := s.saved.Pin; err != nil && seen != nil && pin != nil && s.saved.Standby.Reached != nil {
		ctx, cancel := context.WithTimeout(ctx, listWithin)
		defer cancel()
		pinned, _ := archive.LoadOnward(ctx, store, chain.ID{Chain: pin.Chain, Link: pin.Link})
		if kept, failure := pinned.Continue(s.follower(), s.maxLinks()); kept != nil && failure == nil {
			probeFollowedPinned.Hit()
			return seen, kept, nil
		}
	}
	if err != nil {
		return seen, nil, err
	}
	return seen, next, nil
}

// nextInSight looks in the standby's own chain and the later ones first, since a URL may hold years of others. But an earlier
// one may end later, so only the whole backup shows that there is nothing more.
func (s *standby) nextInSight(ctx context.Context, store blob.Store) (chain.Part, *chain.Stretch, error) {
	f := s.follower()
	var earlier []chain.File
	if f.At != 0 {
		within, cancel := context.WithTimeout(ctx, listWithin)
		defer cancel()
		own, names, err := archive.LoadBeside(within, store, s.saved.Standby.Chain)
		if err != nil {
			return nil, nil, err
		}
		next, err := own.Continue(f, s.maxLinks())
		if err == nil && next != nil && own.Find(next.Link.Chain).KnownDamage() == nil {
			return own, next, nil
		}
		if earlier = names; own.Exhausted(f) && slices.Equal(earlier, s.passed) {
			return own, nil, nil
		}
	}
	catalog, err := s.readWhole(ctx, s.req.Url)
	if err != nil {
		return nil, nil, err
	}
	next, err := catalog.NextStretch(f, s.maxLinks())
	if next == nil && err == nil {
		s.passed = earlier
	}
	return chain.Part(catalog), next, err
}

func (s *standby) maxLinks() int {
	if s.careful {
		return 1
	}
	return linksAtOnce
}
