package console

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/chainpb"
	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/backups/chain"
	"github.com/tallowmere/waybill/internal/base/hlc"
	"github.com/tallowmere/waybill/internal/base/keys"
	"github.com/tallowmere/waybill/internal/base/pace"
	"github.com/tallowmere/waybill/internal/base/span"
	"github.com/tallowmere/waybill/test/bubble"
)

// hourly returns a chain of the keys under a prefix, with a link for each hour from one to another.
func hourly(number uint32, prefix string, from, to hlc.Timestamp) chain.Chain {
	c := chain.Chain{Number: number, Scope: span.Set{span.Prefix(keys.User([]byte(prefix)))}}
	for at := from; at < to; at++ {
		c.Links = append(c.Links, chain.Link{Manifest: &chainpb.Manifest{
			Chain: number, Link: uint32(at - from), Start: at * hour, End: (at + 1) * hour, Scope: chainpb.Spans(c.Scope),
		}})
	}
	return c
}

func withCatalog(load func(context.Context) (chain.Catalog, error)) Config {
	cfg := broken()
	cfg.Backups = func(context.Context) ([]string, error) { return []string{"s3://b/p"}, nil }
	cfg.Catalog = func(ctx context.Context, _ string) (chain.Catalog, error) { return load(ctx) }
	return cfg
}

func backupsPage(t *testing.T, chains ...chain.Chain) string {
	return open(t, withCatalog(func(context.Context) (chain.Catalog, error) { return chains, nil }))("/backups")
}

func TestChainsOfDifferentKeysAreEachRestorable(t *testing.T) {
	page := backupsPage(t, hourly(1, "good/", 1, 3), hourly(2, "shipment/", 3, 4))
	require.NotContains(t, page, "Nothing at this URL")
	require.Regexp(t, `(?s)must name a span.*good/.*T01:.*T03:.*shipment/.*T03:.*T04:`, page)
}

func TestOnlyTheTimesBeforeAFlawAreRestorable(t *testing.T) {
	c := hourly(1, "", 1, 5)
	c.AddFlaw(2, &chainpb.Flaw{Message: "an object is lost"})
	page := backupsPage(t, c, hourly(2, "", 5, 6))
	require.Regexp(t, `(?s)restored from <b>\S*T01:\S* to <b>\S*T03:.*restored from <b>\S*T05:`, page)
	require.Regexp(t, `Restorable, \S*T01:\S* to \S*T03:.*Damaged, \S*T03:\S* to \S*T05:`, page)
	require.Contains(t, page, "link 2 of chain 1 is damaged: an object is lost")
	c.AddFlaw(0, &chainpb.Flaw{})
	require.Contains(t, backupsPage(t, c), "Nothing at this URL")
}

func TestStorageThatIsDownShowsItsErrorAndForHowLong(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		var down atomic.Bool
		get := open(t, withCatalog(func(ctx context.Context) (chain.Catalog, error) {
			if !down.Load() {
				return nil, nil
			}
			pace.Sleep(ctx, 5*time.Second)
			return nil, errors.New("connection refused")
		}))
		get("/backups")
		down.Store(true)
		for range 3 {
			time.Sleep(40*time.Second - pagePatience)
			get("/backups")
		}
		require.Regexp(t, `(?s)connection refused.*failed for 1m23s, and it was last read 2m2s ago`, get("/backups"))
	})
}

func TestBusiestRangeIsFirstWhileLeasesMove(t *testing.T) {
	const count, hot = 3000, 1500
	bound := func(i int) []byte { return keys.User(fmt.Appendf(nil, "%04d", i)) }
	cfg, looks := broken(), 0
	cfg.Leases = func(context.Context, span.Span) (all []*wire.RangeLoad, _ []uint32) {
		for i := range count {
			r := &wire.RangeLoad{Start: bound(i), End: bound(i + 1)}
			if moving, lost := i%50 == looks, i%100 == 25; !moving && !lost {
				r.Id, r.Holder, r.RequestsPerS = uint64(i), 1, map[int]float32{hot: 900}[i]
			}
			all = append(all, r)
		}
		looks += 3
		return all, nil
	}
	page := open(t, cfg)("/ranges")
	require.Contains(t, page, "<dd>2,970<")
	require.Regexp(t, fmt.Sprintf(`(?s)The busiest.*?</tr>\s*<tr>\s*<td>%d<.*>none<`, hot), page)
}

func TestLongBoundsNeverLookAlike(t *testing.T) {
	long := strings.Repeat("x", keys.QuotedBytes)
	require.NotEqual(t, showFrom(keys.User([]byte(long+"a"+long))), showFrom(keys.User([]byte(long+"b"+long))))
	require.Contains(t, showFrom(keys.User([]byte(long+"/17"))), "/17")
}

func TestDryRunIsLabelledOnce(t *testing.T) {
	job := &api.Job{Id: 1, Kind: "import", State: api.Job_SUCCEEDED, Description: "trial.csv (dry run)"}
	page := open(t, withJobs(&wire.JobRecord{Job: job, Spec: encoded(&api.ImportSpec{DryRun: true})}))("/jobs")
	require.Equal(t, 1, strings.Count(page, "dry run"))
}

func TestDamageToAChainThatIsNotDrawnIsShown(t *testing.T) {
	var chains []chain.Chain
	for number := range uint32(10) {
		chains = append(chains, hourly(1+number, "", 1, 3))
	}
	chains[0].AddFlaw(0, &chainpb.Flaw{Message: "an object is lost"})
	require.Contains(t, backupsPage(t, chains...), "link 0 of chain 1 is damaged: an object is lost")
}
