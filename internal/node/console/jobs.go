package console

import (
	"cmp"
	"context"
	"math"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/chainpb"
	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/hlc"
)

const (
	listedJobs = 100
	// searchedJobs is how many jobs one page looks through. Frequent backups can put many between two imports.
	searchedJobs = 20_000
	kindRestore  = "restore"
)

// jobList is a page of jobs, newest first.
type jobList struct {
	Err  error
	Jobs []jobRow
	// Before is the ID below which the page starts, or zero. Next is that of the page after it, if there is one.
	Before, Next uint64
}

type jobRow struct {
	*api.Job
	// Took is the time so far, if the job has not finished.
	Took   time.Duration
	DryRun bool
	// Deleted is how many of its rows are deletions.
	Deleted uint64
	// Outcome is what became of the rows of an import or a restore.
	Outcome *chainpb.Outcome
}

func newJobRow(record *wire.JobRecord, now hlc.Timestamp) jobRow {
	j := jobRow{Job: record.Job}
	j.Took = hlc.Time(j.end(now)).Sub(hlc.Time(j.Created))
	// What cannot be decoded is left out, and the job is listed all the same.
	switch j.Kind {
	case api.KindImport:
		var spec api.ImportSpec
		var result api.ImportResult
		_, _ = spec.UnmarshalVT(record.Spec), result.UnmarshalVT(j.Result)
		j.DryRun, j.Deleted, j.Outcome = spec.DryRun, result.Deleted, j.outcome(result.Rows+result.Deleted, result.Timestamp)
	case kindRestore:
		var spec api.StartRestoreRequest
		var result api.RestoreResult
		_, _ = spec.UnmarshalVT(record.Spec), result.UnmarshalVT(j.Result)
		j.DryRun, j.Deleted, j.Outcome = spec.DryRun, result.Deleted, j.outcome(result.Rows+result.Deleted, result.Timestamp)
	}
	return j
}

func (j jobRow) end(now hlc.Timestamp) hlc.Timestamp {
	if j.State.Finished() {
		return j.Finished
	}
	return now
}

// loadsRows reports whether the job is an import, or a restore, which is one too.
func (j jobRow) loadsRows() bool {
	return (j.Kind == api.KindImport || j.Kind == kindRestore) && !j.DryRun
}

// outcome goes by the job alone, for one that has no entry in the import status table.
func (j jobRow) outcome(rows uint64, committed hlc.Timestamp) *chainpb.Outcome {
	if j.State == api.Job_SUCCEEDED {
		return &chainpb.Outcome{Committed: cmp.Or(committed, j.Finished), Rows: &rows}
	}
	return &chainpb.Outcome{Aborted: new(j.Finished)}
}

// findJobs lists a page of the jobs below an ID, or from the newest if that is zero.
func (c *Console) findJobs(ctx context.Context, before uint64, want func(jobRow) bool) jobList {
	ctx, cancel := context.WithTimeout(ctx, readTimeout)
	defer cancel()
	page, now := jobList{Before: before}, c.cfg.Now()
	if before == 0 {
		before = math.MaxUint64
	}
	searched := 0
	for record, err := range c.cfg.Older(ctx, before, searchedJobs+1) {
		if page.Err = err; err != nil {
			break
		}
		j := newJobRow(record, now)
		if searched == searchedJobs || len(page.Jobs) == listedJobs && want(j) {
			page.Next = before
			break
		}
		if before, searched = j.Id, searched+1; want(j) {
			page.Jobs = append(page.Jobs, j)
		}
	}
	return page
}

func beforeOf(r *http.Request) uint64 {
	before, _ := strconv.ParseUint(r.URL.Query().Get("before"), 10, 64) // Anything else gives the first page.
	return before
}

// jobs lists the unfinished jobs, however old, and then a page of the others.
func (c *Console) jobs(r *http.Request) any {
	page := c.findJobs(r.Context(), beforeOf(r), func(jobRow) bool { return true })
	if page.Before != 0 || page.Err != nil {
		return page
	}
	ctx, cancel := context.WithTimeout(r.Context(), readTimeout)
	defer cancel()
	unfinished, err := c.cfg.Unfinished(ctx)
	var first []jobRow
	for _, j := range unfinished {
		row := newJobRow(&wire.JobRecord{Job: j}, c.cfg.Now())
		if i := slices.IndexFunc(page.Jobs, func(listed jobRow) bool { return listed.Id == j.Id }); i >= 0 {
			row.DryRun = page.Jobs[i].DryRun
			page.Jobs = slices.Delete(page.Jobs, i, i+1)
		} else {
			for record, err := range c.cfg.Older(ctx, j.Id+1, 1) {
				row.DryRun = err == nil && newJobRow(record, 0).DryRun
			}
		}
		first = append(first, row)
	}
	page.Jobs, page.Err = append(first, page.Jobs...), err
	return page
}

// imports takes outcomes from the import status table, as backups do.
func (c *Console) imports(r *http.Request) any {
	page := c.findJobs(r.Context(), beforeOf(r), jobRow.loadsRows)
	var ids []uint64
	for _, j := range page.Jobs {
		ids = append(ids, j.Id)
	}
	if len(ids) == 0 {
		return page
	}
	ctx, cancel := context.WithTimeout(r.Context(), readTimeout)
	defer cancel()
	outcomes, err := c.cfg.Outcomes(ctx, ids)
	if err != nil {
		return jobList{Err: err}
	}
	for i, j := range page.Jobs {
		page.Jobs[i].Outcome = cmp.Or(outcomes[j.Id], j.Outcome)
	}
	return page
}

// DeletionsAre says what has become of the deletions.
func (j jobRow) DeletionsAre() string {
	switch {
	case j.Outcome.Committed != 0:
		return "deleted"
	case j.Outcome.Decided() == 0:
		return "to delete"
	default:
		return "not deleted"
	}
}

// Condition returns the job's state, unless that is "running" and the job does not move.
func (j jobRow) Condition() string {
	switch {
	case j.State != api.Job_RUNNING:
	case j.Parked:
		return "parked"
	case j.Progress.GetStalledFor() > 0:
		return "stalled"
	}
	return j.State.Name()
}

// Trouble says why a job does not move, or is empty.
func (j jobRow) Trouble() string {
	switch j.Condition() {
	case "parked":
		return j.ParkedNote()
	case "stalled":
		return j.StallNote()
	}
	return ""
}

// Subject returns the description without the mark of a dry run, which the page puts beside the kind.
func (j jobRow) Subject() string {
	if j.DryRun {
		return strings.TrimSuffix(j.Description, " (dry run)")
	}
	return j.Description
}
