package console

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/chainpb"
	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/backups/chain"
	"github.com/tallowmere/waybill/internal/base/keys"
	"github.com/tallowmere/waybill/internal/base/span"
	"github.com/tallowmere/waybill/internal/node/monitor"
)

func TestDescriptionsKeepTheirSpacesAndHideNothing(t *testing.T) {
	get := open(t, withJobs(&wire.JobRecord{Job: &api.Job{Id: 1, Kind: api.KindImport, Description: "ACME  Ltd/\u202evsc.exe"}}))
	for _, path := range []string{"/jobs", "/imports"} {
		require.Contains(t, get(path), `<span class="exact">ACME  Ltd/\u202evsc.exe</span>`, path)
	}
}

func TestDeletionsAreShownAsWhatBecameOfThem(t *testing.T) {
	purged := encoded(&api.ImportResult{Deleted: 1000})
	for want, job := range map[string]*api.Job{
		`>1,000 to delete<`:      {Kind: api.KindImport, State: api.Job_HELD, Result: purged},
		`>1,000 not deleted<`:    {Kind: api.KindImport, State: api.Job_CANCELLED, Finished: hour, Result: purged},
		`>9<br>.*">4 deleted</s`: {Kind: kindRestore, State: api.Job_SUCCEEDED, Result: encoded(&api.RestoreResult{Rows: 5, Deleted: 4, Timestamp: hour})},
	} {
		require.Regexp(t, want, open(t, withJobs(&wire.JobRecord{Job: job}))("/imports"))
	}
}

func TestJobThatDoesNotMoveIsNotShownAsRunning(t *testing.T) {
	stall := &api.Progress{StalledFor: int64(time.Minute), LastError: &api.Error{Message: "the storage is away"}}
	for want, job := range map[string]*api.Job{
		`(?s)>stalled<.*no progress for 1m0s: the storage is away`: {Kind: api.KindBackup, Progress: stall},
		`(?s)>parked<.*kept crashing`:                              {Kind: api.KindBackup, Parked: true},
	} {
		cfg := withJobs()
		cfg.Unfinished = func(context.Context) ([]*api.Job, error) { return []*api.Job{job}, nil }
		page := open(t, cfg)("/jobs")
		require.Regexp(t, want, page)
		require.NotContains(t, page, ">running<")
	}
}

func TestChartsShadeTheTimesThatLackANode(t *testing.T) {
	cfg, moments := broken(), make([]monitor.Moment, 30)
	cfg.Traffic = func(context.Context) ([]monitor.Moment, []uint32) { return moments, nil }
	require.NotContains(t, open(t, cfg)("/"), "incomplete")
	for age := 15; age < len(moments); age++ {
		moments[age].Lacks = 1
	}
	require.Regexp(t, `(?s)class="incomplete" x="56" y="10" width="247.0".*lack what one node`, open(t, cfg)("/"))
}

func TestBackupsShowAllDamageOfAChain(t *testing.T) {
	ruined := chain.Chain{Number: 1, MergedDamage: []error{errors.New("a merged link is spoilt")}}
	for link := range uint32(3) {
		start := uint64(link) * hour
		ruined.Links = append(ruined.Links, chain.Link{Manifest: &chainpb.Manifest{Chain: 1, Link: link, Start: start, End: start + hour, Scope: chainpb.Spans(span.Set{keys.Users})}})
	}
	ruined.AddFlaw(1, &chainpb.Flaw{})
	ruined.AddFlaw(2, &chainpb.Flaw{})
	cfg := broken()
	cfg.Backups = func(context.Context) ([]string, error) { return []string{"s3://b/p"}, nil }
	cfg.Schedules = func(context.Context) ([]*api.BackupSchedule, error) { return nil, nil }
	cfg.Catalog = func(context.Context, string) (chain.Catalog, error) { return chain.Catalog{ruined}, nil }
	require.Regexp(t, `(?s)link 1 of chain 1 is damaged.*link 2 of chain 1 is damaged.*a merged link is spoilt`, open(t, cfg)("/backups"))
}
