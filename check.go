package waybill

import (
	"cmp"
	"context"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/internal/base/keys"
)

// CheckOptions changes what [DB.CheckRanges] does.
type CheckOptions struct {
	// Repair gives a replica that differs from a majority a new copy of its range. What it held is then gone.
	Repair bool
	// Progress, if set, is told after each range how many are done. Calls do not overlap.
	Progress func(done, total int)
}

// CheckReport is what [DB.CheckRanges] has found.
type CheckReport struct {
	// Ranges counts those of users' keys that were compared.
	Ranges      int
	Versions    uint64
	Differences []Difference
}

// Difference is a range whose replicas would answer some read differently.
type Difference struct {
	Range uint64
	// OddNodes differ from a majority or, if there is none, are all that have a replica.
	OddNodes []int
	// Repaired says that they have taken new copies, and now agree.
	Repaired bool
}

// CheckRanges compares all the history that the replicas hold of a span, while traffic goes on. For all keys, that includes the
// cluster's own. [DB.Status] is unhealthy from a difference until a later check finds none there. Every replica must answer.
func (db *DB) CheckRanges(ctx context.Context, s Span, o CheckOptions) (report CheckReport, err error) {
	var requests []*api.CheckRangesRequest
	nodes := map[int]bool{}
	for r, err := range db.Ranges(ctx, s) {
		if err != nil {
			return report, err
		}
		part := keys.UserSpan(s.From, s.To).Intersect(keys.UserSpan(r.Span.From, r.Span.To))
		requests = append(requests, &api.CheckRangesRequest{From: keys.Bare(part.Start), To: keys.Bare(part.End), Repair: o.Repair})
		nodes[r.Leaseholder] = true
	}
	total := len(requests)
	if len(s.From)+len(s.To) == 0 {
		requests = append(requests, &api.CheckRangesRequest{Own: true, Repair: o.Repair})
	}
	var mu sync.Mutex
	calls, ctx := errgroup.WithContext(ctx)
	calls.SetLimit(max(len(nodes)/2, 4))
	for _, req := range requests {
		calls.Go(func() error {
			resp, err := db.checkRange(ctx, req)
			if err != nil {
				return err
			}
			mu.Lock()
			defer mu.Unlock()
			report.add(resp)
			if !req.Own {
				report.Ranges++
			}
			if o.Progress != nil {
				o.Progress(report.Ranges, total)
			}
			return nil
		})
	}
	err = calls.Wait()
	slices.SortFunc(report.Differences, func(a, b Difference) int { return cmp.Compare(a.Range, b.Range) })
	return report, err
}

// checkRange tries a second node, in case the first was the trouble. Each waits a while for an absent replica.
func (db *DB) checkRange(ctx context.Context, req *api.CheckRangesRequest) (*api.CheckRangesResponse, error) {
	round := db.router.Round()
	for last := false; ; last = true {
		conn, err := round.NextWatched(ctx)
		if err != nil {
			return nil, err
		}
		resp, err := api.NewChecksClient(conn).CheckRanges(ctx, req)
		if last || !api.HasCode(err, api.Code_UNAVAILABLE) {
			return resp, err
		}
	}
}

func (r *CheckReport) add(resp *api.CheckRangesResponse) {
	r.Versions += resp.Versions
	for _, d := range resp.Differences {
		out := Difference{Range: d.Range, Repaired: d.Repaired}
		for _, node := range d.OddNodes {
			out.OddNodes = append(out.OddNodes, int(node))
		}
		r.Differences = append(r.Differences, out)
	}
}
