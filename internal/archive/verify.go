package archive

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"golang.org/x/sync/errgroup"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/chainpb"
	"github.com/tallowmere/waybill/internal/blob"
	"github.com/tallowmere/waybill/internal/chain"
	"github.com/tallowmere/waybill/internal/pack"
)

// Report says how much Verify read.
type Report struct {
	Links           int
	Versions, Bytes uint64
}

// Verify reads back every byte that the backup under a URL refers to. It fails with DAMAGED, naming
// each damaged link and file, or with whatever kept it from reading.
func Verify(ctx context.Context, store blob.Store) (Report, error) {
	found, err := readFiles(ctx, store)
	if err != nil {
		return Report{}, err
	}
	owner, err := get(ctx, store, chain.OwnerName)
	if err != nil {
		return Report{}, err
	}
	catalog := chain.Assemble(found)
	if len(catalog) == 0 {
		return Report{}, chain.NoBackup()
	}
	links := catalog.Links()
	versions, failures := make([]uint64, len(links)), make([]error, len(links))
	var group errgroup.Group
	group.SetLimit(parallelReads)
	for i, link := range links {
		group.Go(func() error {
			if versions[i], failures[i] = verifyLink(ctx, store, link); failures[i] != nil {
				failures[i] = fmt.Errorf("%v: %w", link.ID(), failures[i])
			}
			if api.HasCode(failures[i], api.Code_DAMAGED) {
				return nil
			}
			return failures[i]
		})
	}
	if err := group.Wait(); err != nil {
		return Report{}, err
	}
	report := Report{Links: len(links)}
	failures = append(failures, verifyMarker(chain.OwnerName, owner, &chainpb.Owner{}))
	for i, link := range links {
		report.Versions += versions[i]
		report.Bytes += link.Bytes
		failures = append(failures, verifyMarker(link.ID().HeadName(), found[link.ID()].Head, &chainpb.Head{}))
	}
	if err := errors.Join(slices.Concat(catalog.Damage(), failures)...); err != nil {
		return report, api.Errorf(api.AsError(err).Code, "%s", strings.ReplaceAll(err.Error(), "\n", "; "))
	}
	return report, nil
}

// verifyMarker accepts an absent marker: a backup that was interrupted may not have written it.
func verifyMarker(name string, file []byte, m chain.Message) error {
	if file == nil {
		return nil
	}
	if err := chain.Unseal(file, m); err != nil {
		return fmt.Errorf("the file %s %w", name, err)
	}
	return nil
}

func verifyLink(ctx context.Context, src pack.Source, link chain.Link) (versions uint64, err error) {
	r := pack.NewReader(ctx, src, link.Root, chainpb.Set(link.Scope), maxBatchBytes)
	defer r.Close()
	introduced := chainpb.Set(link.Introduced)
	for ; r.Next(); versions++ {
		e := r.Entry
		if _, err := chain.Ledger(link.Ledger).VisibleFrom(e); err != nil {
			return versions, err
		}
		if e.Timestamp > link.End || e.Timestamp <= link.Start && !chain.Holds(introduced, e.Key) {
			return versions, api.Errorf(api.Code_DAMAGED, "it holds a version from %d, outside its own times", e.Timestamp)
		}
	}
	return versions, r.Err()
}
