package backup

import (
	"context"
	"fmt"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/jobs/job"
)

// This file has what becomes of a backup that its owner cannot finish.

// Storage implements job.StorageUser.
func (runner) Storage(h *job.Handle) (*wire.TryStorageRequest, error) {
	var req api.StartBackupRequest
	err := req.UnmarshalVT(h.Spec())
	return &wire.TryStorageRequest{Url: req.Url, Write: true}, err
}

// Passing implements job.Passer. The heir goes on from what was saved, as after a crash.
func (r runner) Passing(ctx context.Context, h *job.Handle, why error) error {
	run := &run{Config: r.Config, handle: h, saved: &wire.BackupCheckpoint{}}
	if err := run.saved.UnmarshalVT(h.Checkpoint()); err != nil {
		return err
	}
	run.doWithout(r.DB.Router().Node().Self, why)
	return run.save(ctx)
}

// Quit implements job.Quitter. The cluster keeps the history with which the next backup goes on from the link.
func (r runner) Quit(ctx context.Context, h *job.Handle, failure error) error {
	run, err := r.open(ctx, h)
	if run == nil { // The storage need not have opened.
		return err
	}
	if err := protectInCase(ctx, r.DB, run.location, run.saved.Draft); err != nil {
		return err
	}
	return job.Partial(fmt.Sprintf("the link's manifest is stored, but the backup could not be finished: %v; `waybill backup list` shows the link, and the next backup goes on from it", failure))
}
