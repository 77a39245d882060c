package console

import (
	"context"
	"iter"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/chainpb"
	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/span"
	"github.com/tallowmere/waybill/internal/node/monitor"
)

func healthy(context.Context) (*api.StatusResponse, error) { return &api.StatusResponse{}, nil }

func noneSilent(context.Context) ([]monitor.Moment, []uint32) { return nil, nil }

func TestPagesThatDoNotReloadSayWhenTheyAreOld(t *testing.T) {
	get := open(t, broken())
	for _, path := range []string{"/ranges", "/imports", "/backups"} {
		require.Contains(t, get(path), "says nothing of the present", path)
	}
}

func TestOverviewThatFindsSilentNodesIsNotHealthy(t *testing.T) {
	cfg := broken()
	cfg.Status = healthy
	require.NotContains(t, open(t, cfg)("/"), "Healthy")
}

func TestStandbyIsNotShownAsAnOrdinaryCluster(t *testing.T) {
	cfg := broken()
	cfg.Status, cfg.Standby = healthy, func() bool { return true }
	cfg.Traffic = noneSilent
	cfg.Backups = func(context.Context) ([]string, error) { return nil, nil }
	cfg.Schedules = func(context.Context) ([]*api.BackupSchedule, error) { return nil, nil }
	get := open(t, cfg)
	require.NotContains(t, get("/"), "Healthy")
	require.NotContains(t, get("/backups"), "backup create")
}

func TestPurgeIsShownAsDeletions(t *testing.T) {
	result, err := (&api.ImportResult{Deleted: 1500, Timestamp: hour}).MarshalVT()
	require.NoError(t, err)
	cfg := broken()
	cfg.Older = func(context.Context, uint64, int) iter.Seq2[*wire.JobRecord, error] {
		return func(yield func(*wire.JobRecord, error) bool) {
			yield(&wire.JobRecord{Job: &api.Job{Id: 7, Kind: api.KindImport, State: api.Job_SUCCEEDED, Result: result}}, nil)
		}
	}
	cfg.Outcomes = func(context.Context, []uint64) (map[uint64]*chainpb.Outcome, error) {
		return map[uint64]*chainpb.Outcome{7: {Committed: hour, Rows: new(uint64(1500))}}, nil
	}
	require.Contains(t, open(t, cfg)("/imports"), "1,500 deleted")
}

func TestBusiestShowsNoKeyAsAnother(t *testing.T) {
	cfg, start := broken(), strings.Repeat("k", 200)
	cfg.Top = func(context.Context, int) (*api.TopResponse, error) {
		return &api.TopResponse{Keys: []*api.TopResponse_Key{{Key: []byte(start + "/end"), ReadsPerS: 0.0999}}}, nil
	}
	page := open(t, cfg)("/top")
	require.Contains(t, page, "/end")
	require.Contains(t, page, ">0.1<")
}

func TestRangesMarkTheReplicasOfSilentNodes(t *testing.T) {
	cfg := broken()
	cfg.Leases = func(_ context.Context, s span.Span) ([]*wire.RangeLoad, []uint32) {
		return []*wire.RangeLoad{{Start: s.Start, End: s.End, Holder: 1, Replicas: []uint32{1, 2, 3}}}, []uint32{2}
	}
	require.Contains(t, open(t, cfg)("/ranges"), "1, 2 (silent), 3")
}
