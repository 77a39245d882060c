package console

import (
	"context"
	"math"
	"net/http"
	"slices"
	"strconv"
	"time"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/hlc"
)

const (
	listedJobs = 100
	// searchedJobs is how many jobs one page looks through. Frequent backups can put many between two imports.
	searchedJobs = 20_000
	// longestHold is about the longest that an import stays undecided.
	longestHold = 25 * time.Hour
	kindRestore = "restore"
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
	// Rows is what an import or a restore wrote, and Committed when those appeared.
	Rows      uint64
	Committed hlc.Timestamp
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
		j.DryRun, j.Rows, j.Committed = spec.DryRun, result.Rows, result.Timestamp
	case kindRestore:
		var spec api.StartRestoreRequest
		var result api.RestoreResult
		_, _ = spec.UnmarshalVT(record.Spec), result.UnmarshalVT(j.Result)
		j.DryRun, j.Rows, j.Committed = spec.DryRun, result.Rows, result.Timestamp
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

// Outcome says what became of an import's rows, in the words of `backup imports`.
func (j jobRow) Outcome() string {
	switch {
	case j.State == api.Job_SUCCEEDED:
		return "committed"
	case j.State.Finished():
		return "aborted"
	}
	return "undecided"
}

// findJobs lists up to limit jobs below an ID, or from the newest if that is zero. It leaves off where they are too old to
// have lasted until since.
func (c *Console) findJobs(ctx context.Context, before uint64, since hlc.Timestamp, limit int, want func(jobRow) bool) jobList {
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
		if searched == searchedJobs || len(page.Jobs) == limit && want(j) {
			page.Next = before
			break
		}
		if hlc.Add(j.Created, longestHold) < since {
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
	page := c.findJobs(r.Context(), beforeOf(r), 0, listedJobs, func(jobRow) bool { return true })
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
			row.DryRun, page.Jobs = page.Jobs[i].DryRun, slices.Delete(page.Jobs, i, i+1)
		}
		first = append(first, row)
	}
	page.Jobs, page.Err = append(first, page.Jobs...), err
	return page
}

func (c *Console) imports(r *http.Request) any {
	return c.findJobs(r.Context(), beforeOf(r), 0, listedJobs, jobRow.loadsRows)
}
