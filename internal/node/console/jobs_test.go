package console

import (
	"context"
	"iter"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/chainpb"
	"github.com/tallowmere/waybill/api/wire"
)

// older serves records, which are newest first.
func older(records []*wire.JobRecord) func(context.Context, uint64, int) iter.Seq2[*wire.JobRecord, error] {
	return func(_ context.Context, before uint64, limit int) iter.Seq2[*wire.JobRecord, error] {
		return func(yield func(*wire.JobRecord, error) bool) {
			for _, r := range records {
				if r.Job.Id >= before {
					continue
				}
				limit--
				if limit < 0 || !yield(r, nil) {
					return
				}
			}
		}
	}
}

func encoded(m interface{ MarshalVT() ([]byte, error) }) []byte {
	data, _ := m.MarshalVT()
	return data
}

func withJobs(records ...*wire.JobRecord) Config {
	cfg := broken()
	cfg.Older, cfg.Unfinished = older(records), func(context.Context) ([]*api.Job, error) { return nil, nil }
	cfg.Outcomes = func(context.Context, []uint64) (map[uint64]*chainpb.Outcome, error) { return nil, nil }
	return cfg
}

func TestJobsShowProgress(t *testing.T) {
	running := &api.Job{Id: 7, Kind: "import", Progress: &api.Progress{Phase: "ingesting", Done: 1000, Total: 4000, Unit: "rows"}}
	failed := &api.Job{Id: 8, State: api.Job_FAILED, Error: &api.Error{Message: "<b>line 3</b>"}}
	cfg := withJobs(&wire.JobRecord{Job: failed}, &wire.JobRecord{Job: running})
	cfg.Unfinished = func(context.Context) ([]*api.Job, error) { return []*api.Job{running}, nil }
	page := open(t, cfg)("/jobs")
	require.Equal(t, 1, strings.Count(page, `value="25"`))
	require.Contains(t, page, "1,000 of 4,000 rows")
	require.Contains(t, page, "&lt;b&gt;line 3")
}

func TestImportsShowTheirOutcome(t *testing.T) {
	page := open(t, withJobs(
		&wire.JobRecord{Job: &api.Job{Id: 5, Kind: "import", State: api.Job_SUCCEEDED, Description: "trial.csv"}, Spec: encoded(&api.ImportSpec{DryRun: true})},
		&wire.JobRecord{Job: &api.Job{Id: 4, Kind: "expiry"}},
		&wire.JobRecord{Job: &api.Job{Id: 3, Kind: "import", State: api.Job_HELD}},
		&wire.JobRecord{Job: &api.Job{Id: 2, Kind: "import", State: api.Job_FAILED, Finished: 5, Error: &api.Error{Message: "line 3"}}},
		&wire.JobRecord{Job: &api.Job{Id: 1, Kind: "import", State: api.Job_SUCCEEDED, Result: encoded(&api.ImportResult{Rows: 1200, Timestamp: 7})}},
	))("/imports")
	require.Regexp(t, `(?s)>3<.*>undecided<.*>2<.*>aborted<.*line 3.*>1<.*>committed<.*1,200.*00:00:00.000000007Z`, page)
	require.Equal(t, 3, strings.Count(page, "<code"))
}

func TestEveryJobCanBeReached(t *testing.T) {
	walk := func(path string, count int, kindOf func(id uint64) string) (listed int) {
		var records []*wire.JobRecord
		for id := uint64(count); id > 0; id-- {
			records = append(records, &wire.JobRecord{Job: &api.Job{Id: id, Kind: kindOf(id), State: api.Job_SUCCEEDED}})
		}
		get, next := open(t, withJobs(records...)), regexp.MustCompile(`rel="next" href="(.*?)"`)
		for query := []string{"", ""}; query != nil; {
			page := get(path + query[1])
			require.False(t, query[1] != "" && strings.Contains(page, `http-equiv="refresh"`))
			listed, query = listed+strings.Count(page, "<code"), next.FindStringSubmatch(page)
		}
		return listed
	}
	for _, count := range []int{listedJobs, 2*listedJobs + 1} {
		require.Equal(t, count, walk("/jobs", count, func(uint64) string { return "backup" }))
	}
	require.Equal(t, 150, walk("/imports", 2*searchedJobs+100, func(id uint64) string {
		if id <= 150 {
			return "import"
		}
		return "backup"
	}))
}

func TestOnlyDryRunsAreCalledSo(t *testing.T) {
	dry := encoded(&api.ImportSpec{DryRun: true})
	held, old := &api.Job{Id: 500, Kind: "import", State: api.Job_HELD}, &api.Job{Id: 1, Kind: "import"}
	records := []*wire.JobRecord{{Job: held}}
	for id := uint64(400); id > 200; id-- {
		records = append(records, &wire.JobRecord{Job: &api.Job{Id: id, Kind: "import", State: api.Job_SUCCEEDED}, Spec: dry})
	}
	cfg := withJobs(append(records, &wire.JobRecord{Job: old, Spec: dry})...)
	cfg.Unfinished = func(context.Context) ([]*api.Job, error) { return []*api.Job{held, old}, nil }
	page := open(t, cfg)("/jobs")
	require.Regexp(t, `>500</code><td>import<td>`, page)
	require.Regexp(t, `>1</code><td>import <small class="whole">dry run`, page)
}
