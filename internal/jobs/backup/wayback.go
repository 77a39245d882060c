package backup

import (
	"context"
	"strconv"
	"time"

	"github.com/tallowmere/waybill/internal/backups/archive"
	"github.com/tallowmere/waybill/internal/base/panics"
	"github.com/tallowmere/waybill/internal/base/protocol"
)

// markWithin is how long storage that is down may hold up an abort.
const markWithin = 3 * time.Second

// MarkAborted tells the cluster's backups of an abort while its upgrade is unfinished. The way back may be taken with disks
// from before the abort, and a program of protocol 6 has no other witness of it (I9). Storage that is down fails no abort.
func (s *Service) MarkAborted(ctx context.Context, id uint64) {
	if finished, _ := s.cfg.Has(ctx, protocol.Feature(protocol.V7)); finished {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, markWithin)
	defer cancel()
	chains, err := Protections(ctx, s.cfg.DB)
	var marking panics.Group
	for _, p := range chains {
		if p.Url == "" {
			continue
		}
		marking.Go(func() error {
			store, err := s.cfg.Blobs(ctx, p.Url)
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
