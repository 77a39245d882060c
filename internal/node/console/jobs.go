package console

import (
	"context"
	"net/http"
	"slices"
	"time"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/internal/base/hlc"
)

const listedJobs = 100

type jobList struct {
	Err  error
	Jobs []jobRow
}

type jobRow struct {
	*api.Job
	// Took is the time so far, if the job has not finished.
	Took time.Duration
}

// jobs lists the unfinished jobs, however old, and then the newest of the others.
func (c *Console) jobs(r *http.Request) any {
	ctx, cancel := context.WithTimeout(r.Context(), readTimeout)
	defer cancel()
	jobs, err := c.cfg.Unfinished(ctx)
	if err != nil {
		return jobList{Err: err}
	}
	recent, err := c.cfg.Recent(ctx, listedJobs)
	recent = slices.DeleteFunc(recent, func(j *api.Job) bool {
		return slices.ContainsFunc(jobs, func(listed *api.Job) bool { return listed.Id == j.Id })
	})
	page, now := jobList{Err: err}, c.cfg.Now()
	for _, j := range append(jobs, recent...) {
		page.Jobs = append(page.Jobs, jobRow{j, hlc.Time(endOf(j, now)).Sub(hlc.Time(j.Created))})
	}
	return page
}

func endOf(j *api.Job, now hlc.Timestamp) hlc.Timestamp {
	if j.State.Finished() {
		return j.Finished
	}
	return now
}
