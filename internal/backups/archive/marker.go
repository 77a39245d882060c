package archive

import (
	"cmp"
	"context"
	"slices"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/chainpb"
	"github.com/tallowmere/waybill/internal/backups/blob"
	"github.com/tallowmere/waybill/internal/backups/chain"
)

func markerOf(c chain.Chain) *chainpb.Expired {
	marker := &chainpb.Expired{Jobs: c.Jobs, Incomplete: len(c.Links) == 0}
	if len(c.Links) > 0 {
		marker.Cluster, marker.FullEnd = c.Last().Cluster, c.FullEnd()
	}
	return marker
}

// mark stores a chain's marker.
func (x Expiry) mark(ctx context.Context, store blob.Store, c chain.Chain) error {
	marker := markerOf(c)
	x.Signer.SignMarker(c.Number, marker)
	_, err := create(ctx, store, chain.ExpiredName(c.Number), chain.Encode(marker))
	return err
}

// hide takes a chain's times out of the windows. On storage that is full, its marker can only follow its objects. Deleting the
// manifests that it may start with needs no room, and until the marker is stored readers take it for damaged.
func (x Expiry) hide(ctx context.Context, store blob.Store, c chain.Chain) error {
	if err := x.mark(ctx, store, c); !api.HasCode(err, api.Code_DISK_FULL) {
		return err
	}
	bases, err := listFiles(ctx, store, chain.BasesPrefix)
	if err != nil {
		return err
	}
	names := []string{chain.ID{Chain: c.Number}.ManifestName()}
	for _, base := range bases {
		if base.Chain == c.Number {
			names = append(names, base.Name())
		}
	}
	return store.Delete(ctx, names...)
}

// LastExpired returns the highest number of a chain that has a marker, or zero.
func LastExpired(ctx context.Context, store blob.Store) (last uint32, _ error) {
	markers, err := listFiles(ctx, store, chain.ExpiredPrefix)
	for _, marker := range markers {
		last = max(last, marker.Chain)
	}
	return last, err
}

// proveMarkers fails unless the cluster of a proved head has itself expired the chains before that head's.
func proveMarkers(ctx context.Context, store blob.Store, s inventory, head []byte) error {
	files, err := readAll(ctx, store, s.expired, chain.ExpiredName)
	for _, l := range s.catalog.Links() {
		for _, number := range s.expired {
			if err == nil && number < l.Chain && l.HasHead(head) {
				err = l.ProveMarker(number, files[number])
			}
		}
	}
	return err
}

// withoutStrays leaves out the markers that lie beside a chain which they were not written for, as when another
// backup's files are copied into the folder. It says what is wrong with each.
func withoutStrays(ctx context.Context, store blob.Store, listed []chain.File) (kept []chain.File, strays []error, err error) {
	for _, f := range listed {
		var stray bool
		if f.Prefix == chain.ExpiredPrefix {
			if stray, err = isStray(ctx, store, f, listed); err != nil {
				return nil, nil, err
			}
		}
		if stray {
			strays = append(strays, api.Errorf(api.Code_DAMAGED, "the file %s was not written for this backup's chain %d: delete it", f.Name(), f.Chain))
		} else {
			kept = append(kept, f)
		}
	}
	return kept, strays, nil
}

// isStray reads nothing once a chain's head markers are gone. They go before its manifests, of which the last few
// may be ones that arrived after the marker.
func isStray(ctx context.Context, store blob.Store, marked chain.File, listed []chain.File) (stray bool, err error) {
	head := slices.IndexFunc(listed, func(f chain.File) bool { return f.Chain == marked.Chain && f.Prefix == chain.HeadsPrefix })
	if head < 0 {
		return false, nil
	}
	file, err := get(ctx, store, marked.Name())
	if file == nil {
		return false, err
	}
	var marker chainpb.Expired
	sound := chain.Decode(file, &marker) == nil
	for _, f := range listed {
		if f.Chain != marked.Chain || f.Prefix != chain.BasesPrefix && f.Name() != (chain.ID{Chain: f.Chain}).ManifestName() {
			continue
		}
		if file, err = get(ctx, store, f.Name()); err != nil {
			return false, err
		}
		var m chainpb.Manifest
		if chain.Decode(file, &m) != nil {
			continue
		}
		if stray = !sound || !fits(&marker, &m); !stray {
			return false, nil
		}
	}
	file, err = get(ctx, store, listed[head].Name())
	return stray && file != nil, err
}

// fits reports whether a marker may be that of the chain which starts with a manifest. Earlier releases wrote only jobs.
func fits(marker *chainpb.Expired, first *chainpb.Manifest) bool {
	if marker.Cluster != "" {
		return marker.Cluster == first.Cluster && marker.FullEnd == cmp.Or(first.FullEnd, first.End)
	}
	return marker.Incomplete || len(marker.Jobs) == 0 || slices.Contains(marker.Jobs, first.Job)
}
