package server

import (
	"context"

	"github.com/tallowmere/waybill/internal/jobs/backup"
	"github.com/tallowmere/waybill/internal/jobs/ingest"
	"github.com/tallowmere/waybill/internal/node/rewind"
	"github.com/tallowmere/waybill/internal/node/serving"
	"github.com/tallowmere/waybill/internal/placement/maintenance"
)

func (inc *incarnation) finishRecovery(ctx context.Context, imports *ingest.Protocol) {
	inc.recovery.Run(ctx, rewind.Node{DB: inc.db, Members: inc.members, Jobs: inc.jobs, Imports: imports, Logger: inc.log})
}

// readHolds returns the history that must be kept. It fails during a recovery, so that nothing is collected that a revert needs.
func (inc *incarnation) readHolds(ctx context.Context) (holds maintenance.Holds, _ error) {
	if err := inc.may(serving.Collect); err != nil {
		return holds, err
	}
	needed, err := backup.LoadHolds(ctx, inc.db)
	// A stopped cluster makes no garbage, and can rejoin only while it has the time of the takeover.
	if at := inc.writes.Stop().GetWord().GetEnd(); at != 0 {
		needed = needed.From(at)
	}
	return needed, err
}
