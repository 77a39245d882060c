package restore

import (
	"context"
	"maps"
	"slices"
	"time"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/chainpb"
	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/backups/archive"
	"github.com/tallowmere/waybill/internal/backups/chain"
	"github.com/tallowmere/waybill/internal/base/hlc"
	"github.com/tallowmere/waybill/internal/base/keys"
	"github.com/tallowmere/waybill/internal/base/retry"
	"github.com/tallowmere/waybill/internal/jobs/backup"
)

// This file finds the last time that a cluster shares with a backup, and proves it (S14).

// proofTries bounds how often the cluster's own backups may outrun a proof, as ranges keep the records of their last links only.
const proofTries = 5

// ownBackupsWithin bounds a look at the cluster's own backups, whose storage may be lost. A caller gives up on a node that takes much longer.
const ownBackupsWithin = 2 * time.Second

// findShared returns where a standby of the backup would be that has the cluster's rows as of its applied time, which is the shared one.
func (c Config) findShared(ctx context.Context, url string, p *wire.Policy) (*wire.StandbyCheckpoint, error) {
	catalog, err := c.readWhole(ctx, url)
	if err != nil {
		return nil, err
	}
	links := catalog.Links()
	if len(links) == 0 {
		_, err := catalog.FirstStretch()
		return nil, err
	}
	var place *wire.StandbyCheckpoint
	switch newest, followed := links[len(links)-1], p.GetStandby().GetPlace(); {
	case followed != nil && followed.Cluster == newest.Cluster && newest.GetOwnFrom() <= followed.Applied:
		place, err = c.asItsStandby(ctx, url, p, newest)
	case newest.Origin.GetCluster() == c.DB.Router().Cluster():
		place, err = c.asItsOldPrimary(ctx, url, p, newest)
	default:
		err = api.Errorf(api.Code_REFUSED, "it is from neither the primary that this cluster last followed, nor a standby that took all keys over from it, "+
			"other than in a drill. Both clusters must have finished their upgrades before that promotion")
	}
	if err == nil {
		_, err = catalog.NextStretch(followerAt(place), 1)
	}
	if api.HasCode(err, api.Code_REFUSED) || api.HasCode(err, api.Code_NOT_COVERED) {
		return nil, api.Errorf(api.Code_REFUSED, "this cluster cannot rejoin that backup: %s. An empty cluster can follow it", api.AsError(err).Message)
	}
	return place, err
}

// asItsStandby goes on from where the cluster was promoted.
func (c Config) asItsStandby(ctx context.Context, url string, p *wire.Policy, newest chain.Link) (*wire.StandbyCheckpoint, error) {
	if err := c.checkStillPrimary(ctx, url, p, newest, 0); err != nil {
		return nil, err
	}
	place := p.Standby.Place.CloneVT()
	place.Promoting, place.OwnFrom, place.Obeyed, place.Fence, place.WentBackAt = false, 0, nil, nil, 0
	place.SharesUrl = place.SharesUrl && backup.SamePlace(p.Standby.Url, url)
	return place, c.prove(ctx, place.Applied, nil)
}

// checkStillPrimary fails if the cluster of a backup's newest link has left it. To follow that would leave no cluster that takes writes.
// If that cluster was once this one's standby, tookOver is when its own times began.
func (c Config) checkStillPrimary(ctx context.Context, url string, p *wire.Policy, newest chain.Link, tookOver hlc.Timestamp) error {
	store, err := c.Blobs(ctx, url)
	if err != nil {
		return err
	}
	last, err := archive.LastWord(ctx, store, nil)
	if err != nil {
		return err
	}
	if last.Kind == chainpb.Word_FENCE && last.Standby == c.DB.Router().Cluster() {
		return api.Errorf(api.Code_ALREADY_EXISTS, "this cluster has taken over from that backup's, which is fenced, so that one is to rejoin the present primary's backup. "+
			"Only if no other cluster has taken over from this one since, you may give this one up instead: stop its clients, and run 'waybill standby unfence' on the other first")
	}
	released, err := archive.ReleasedAt(ctx, store)
	switch {
	case err != nil:
		return err
	case released >= newest.End:
		return api.Errorf(api.Code_ALREADY_EXISTS, "that backup's cluster has released it, as it does when it rejoins as a standby, so this one may be the only primary. "+
			"If the other is a primary, run 'waybill backup create' there, and order this again")
	case tookOver != 0 && p.GetStop().GetPhase() != wire.Stop_LIFTED:
		// An old primary that is stopped is fenced, or has looked before its stop. Its own storage may be lost, and each look waits for that.
	case c.isFollowedBy(ctx, newest.Cluster, tookOver):
		return api.Errorf(api.Code_ALREADY_EXISTS, "that backup's cluster has become a standby of this one, so the backup is of a history that it has given up. "+
			"To make that cluster the primary, run 'waybill standby promote --switch' there, and rejoin its new backup")
	}
	return nil
}

// isFollowedBy reports whether a cluster has spoken as a standby at one of this one's backups. Its release leaves no note if its storage is down.
// Given the time at which it took over, only a rejoin since then counts, as its earlier words are still there.
func (c Config) isFollowedBy(ctx context.Context, cluster string, tookOver hlc.Timestamp) bool {
	follows := func(word *chainpb.Word) bool {
		return word.GetStandby() == cluster && (tookOver == 0 || word.Kind == chainpb.Word_FOLLOW && word.End >= tookOver)
	}
	ctx, cancel := context.WithTimeout(retry.Optional(ctx), ownBackupsWithin)
	defer cancel()
	held, _ := backup.Protections(ctx, c.DB)
	return slices.ContainsFunc(slices.Collect(maps.Values(held)), func(p *wire.Protection) bool {
		store, err := c.Blobs(ctx, p.Url)
		if err != nil {
			return false
		}
		first, _ := archive.FirstWord(ctx, store)
		last, _ := archive.LastWord(ctx, store, first)
		return follows(first) || follows(last)
	})
}

// asItsOldPrimary goes on from the state that the link's cluster took over.
func (c Config) asItsOldPrimary(ctx context.Context, url string, p *wire.Policy, link chain.Link) (place *wire.StandbyCheckpoint, err error) {
	if err := c.checkStillPrimary(ctx, url, p, link, link.GetOwnFrom()); err != nil {
		return nil, err
	}
	all, began := []*chainpb.Span{{Start: keys.BackedUp.Start, End: keys.BackedUp.End}}, link.GetOwnFrom()+1
	place = &wire.StandbyCheckpoint{
		Applied: link.Origin.AsOf, Complete: began, Scope: all, Chain: link.Chain, Link: link.Link,
		Reached: &chainpb.Tip{Chain: link.Chain, Link: link.Link, Hash: link.Hash, End: began, Scope: all},
	}
	noteSource(place, link, url)
	// The cluster's own backup may have been lost with its site, and is read only if it must be.
	ends := []hlc.Timestamp{link.Origin.End}
	for range proofTries {
		if err = c.prove(ctx, place.Applied, ends); !api.HasCode(err, api.Code_REFUSED) {
			break
		}
		tried := ends
		if ends = c.sequelsOf(ctx, link.Origin); slices.Equal(ends, tried) {
			break
		}
	}
	return place, err
}

// sequelsOf returns the ends of the cluster's own links whose record in a range proves that it has what its standby got: the last
// that was read and, if the storage still has them, the latest ones that go on from it (B10).
func (c Config) sequelsOf(ctx context.Context, origin *chainpb.Origin) []hlc.Timestamp {
	ends := []hlc.Timestamp{origin.End}
	catalog, _ := c.readWhole(retry.Optional(ctx), origin.Url)
	links := catalog.Links()
	i := slices.IndexFunc(links, func(l chain.Link) bool { return l.HasHead(origin.Link) })
	if i < 0 {
		return ends
	}
	ends = append(ends, links[i].End)
	for _, own := range catalog {
		if len(own.Links) > 0 && catalog.LeadsTo(links[i], own.Last().End) {
			ends = append(ends, own.Last().End)
		}
	}
	return ends
}

func (c Config) prove(ctx context.Context, shared hlc.Timestamp, linkEnds []hlc.Timestamp) error {
	const anyJob = 1 // The step leaves no trace.
	return c.Protocol.Tell(ctx, keys.BackedUp, &wire.ImportStep{Import: anyJob, Step: wire.ImportStep_PROVE, Timestamp: shared, LinkEnds: linkEnds})
}
