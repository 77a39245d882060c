package backup

import (
	"context"
	"strconv"
	"time"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/backups/archive"
	"github.com/tallowmere/waybill/internal/base/panics"
	"github.com/tallowmere/waybill/internal/base/protocol"
	"github.com/tallowmere/waybill/internal/client/systable"
	"github.com/tallowmere/waybill/internal/jobs/job"
)

// markWithin is how long storage that is down may hold up an abort.
const markWithin = 3 * time.Second

// MarkAborted tells the cluster's backups of the abort of an import that began before its upgrade was finished. The way back may be taken
// with disks from then, and a program of protocol 6 has no other witness of the abort (I9). Storage that is down fails no abort.
func (s *Service) MarkAborted(ctx context.Context, id uint64) {
	ctx, cancel := context.WithTimeout(ctx, markWithin)
	defer cancel()
	if finished, _ := s.cfg.Has(ctx, protocol.Feature(protocol.V7)); finished && !s.mayPrecedeFinish(ctx, id) {
		return
	}
	urls, err := s.urlsWritten(ctx)
	var marking panics.Group
	for url := range urls {
		marking.Go(func() error {
			store, err := s.cfg.Blobs(ctx, url)
			if err != nil {
				return err
			}
			return archive.MarkAborted(ctx, store, id, s.cfg.DB.Router().Time())
		})
	}
	if err == nil {
		err = marking.Wait()
	}
	if err != nil {
		s.cfg.Logger.Warn("a backup lacks this abort, so start no earlier release on disks from before it", "job", strconv.FormatUint(id, 10), "error", err)
	}
}

// mayPrecedeFinish reports whether a job may have begun before the cluster's version last rose. That time is not recorded,
// but the row that has the version was last written then or later.
func (s *Service) mayPrecedeFinish(ctx context.Context, id uint64) bool {
	j, err := s.cfg.Jobs.Get(ctx, id)
	if err != nil {
		return !api.HasCode(err, api.Code_NOT_FOUND)
	}
	row, err := s.cfg.DB.Get(ctx, systable.PolicyKey(), 0)
	return err != nil || j.Created <= row.GetTimestamp()
}

// urlsWritten returns the URLs that have the cluster's backups, with those whose first one is under way.
func (s *Service) urlsWritten(ctx context.Context) (map[string]bool, error) {
	// A job protects its chain before it finishes, so in this order a URL that passes between them is seen.
	running, err := job.Active(ctx, s.cfg.DB, kind)
	if err != nil {
		return nil, err
	}
	chains, err := Protections(ctx, s.cfg.DB)
	urls := map[string]bool{}
	for _, p := range chains {
		urls[p.Url] = true
	}
	for _, record := range running {
		var saved wire.BackupCheckpoint
		if location, ok := locationOf(record); ok && saved.UnmarshalVT(record.Checkpoint) == nil && saved.Draft != nil {
			urls[location.String()] = true
		}
	}
	delete(urls, "")
	return urls, err
}
