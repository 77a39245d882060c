package backup

import (
	"context"
	"maps"
	"slices"
	"sync"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/backups/blob"
	"github.com/tallowmere/waybill/internal/backups/chain"
	"github.com/tallowmere/waybill/internal/base/hlc"
	"github.com/tallowmere/waybill/internal/jobs/job"
)

// What the records of the cluster's jobs say about a URL's files: which are in use, and which never will be (B9).

// RestoreKind is the kind of the jobs that read chains into the cluster.
const RestoreKind = "restore"

// locationOf returns the URL that a job works on.
func locationOf(record *wire.JobRecord) (location blob.Location, ok bool) {
	spec := map[string]interface {
		GetUrl() string
		UnmarshalVT([]byte) error
	}{
		kind: &api.StartBackupRequest{}, compactionKind: &api.StartCompactionRequest{}, expiryKind: &api.StartExpiryRequest{},
		RestoreKind: &api.StartRestoreRequest{},
	}[record.Job.Kind]
	if spec == nil || spec.UnmarshalVT(record.Spec) != nil {
		return blob.Location{}, false
	}
	location, err := blob.ParseURL(spec.GetUrl())
	return location, err == nil
}

// held is an archive.Held. A server may have many names, so any job with the URL's bucket and path counts.
func (m *merger) held(ctx context.Context) (places []chain.ID, err error) {
	for _, kind := range []string{kind, expiryKind, RestoreKind} {
		records, err := job.Active(ctx, m.DB, kind)
		if err != nil {
			return nil, err
		}
		for _, record := range records {
			if at, ok := locationOf(record); ok && at.Bucket == m.location.Bucket && at.Path == m.location.Path && record.Job.Id != m.handle.ID() {
				places = append(places, placesOf(record)...)
			}
		}
	}
	return places, nil
}

// placesOf returns where a job will add a link or a base, or from where it reads.
func placesOf(record *wire.JobRecord) (places []chain.ID) {
	var backup wire.BackupCheckpoint
	var expiry wire.CompactCheckpoint
	var restore wire.RestoreCheckpoint
	switch of := record.Job.Kind; {
	case of == kind && backup.UnmarshalVT(record.Checkpoint) == nil && backup.Draft != nil:
		places = append(places, chain.ID{Chain: backup.Draft.Chain, Link: backup.Draft.Link})
	case of == RestoreKind && restore.UnmarshalVT(record.Checkpoint) == nil && restore.Pin != nil:
		places = append(places, chain.ID{Chain: restore.Pin.Chain, Link: restore.Pin.Link})
	case of == expiryKind && expiry.UnmarshalVT(record.Checkpoint) == nil:
		for name := range expiry.Staged {
			base, _ := chain.ParseName(name)
			places = append(places, base.ID())
		}
	}
	return places
}

// settledAt returns an expiry's Settled. Two URLs may stripe their objects over one server, and one's manifests say
// nothing about the other's jobs.
func (m *merger) settledAt(ctx context.Context, at hlc.Timestamp) func(uint64, chain.Catalog, []uint32) (bool, error) {
	earlier := sync.OnceValues(func() ([]*wire.CompactCheckpoint, error) { return m.undoneExpiries(ctx) })
	return func(id uint64, kept chain.Catalog, gone []uint32) (bool, error) {
		// On full storage the manifest that names a chain's first job goes before its objects, so only the expiry's own note is left.
		gaveUp := func(expiry *wire.CompactCheckpoint) bool {
			return slices.ContainsFunc(gone, func(number uint32) bool { return expiry.GivenUp[number] == id })
		}
		if _, published := kept.ByJob(id); published || gaveUp(&m.saved) {
			return true, nil
		}
		if expiries, err := earlier(); err != nil || slices.ContainsFunc(expiries, gaveUp) {
			return err == nil, err
		}
		record, err := job.Record(ctx, m.DB, id)
		if api.HasCode(err, api.Code_NOT_FOUND) {
			return false, nil
		} else if err != nil {
			return false, err
		}
		location, ok := locationOf(record)
		return ok && identity(location) == identity(m.location) && record.Job.Finished <= at && abandoned(record, kept, gone), nil
	}
}

// undoneExpiries returns the checkpoints of the URL's expiries that have failed or were cancelled.
func (m *merger) undoneExpiries(ctx context.Context) (checkpoints []*wire.CompactCheckpoint, _ error) {
	records, err := job.Undone(ctx, m.DB, expiryKind)
	for _, record := range records {
		saved := &wire.CompactCheckpoint{}
		if location, ok := locationOf(record); ok && identity(location) == identity(m.location) && saved.UnmarshalVT(record.Checkpoint) == nil {
			checkpoints = append(checkpoints, saved)
		}
	}
	return checkpoints, err
}

// abandoned reports whether no manifest other than those of kept refers, or ever will, to a job's objects.
func abandoned(record *wire.JobRecord, kept chain.Catalog, gone []uint32) bool {
	var backup wire.BackupCheckpoint
	var merger wire.CompactCheckpoint
	var compacted api.CompactionResult
	switch j := record.Job; {
	case !j.State.Finished():
		return false
	case j.State == api.Job_SUCCEEDED:
		// A manifest that is out of sight may come back.
		return j.Kind == compactionKind && compacted.UnmarshalVT(j.Result) == nil && slices.Contains(gone, compacted.Chain)
	case j.Kind == compactionKind || j.Kind == expiryKind:
		return merger.UnmarshalVT(record.Checkpoint) == nil &&
			(slices.Contains(gone, merger.Chain) || kept.Find(merger.Chain) != nil && allArrived(&merger, kept))
	case j.Kind != kind || backup.UnmarshalVT(record.Checkpoint) != nil:
		return false
	case !backup.Publishing || slices.Contains(gone, backup.Draft.GetChain()):
		return true
	}
	// The manifest may still be on its way, until another has taken its place.
	return kept.Has(chain.ID{Chain: backup.Draft.GetChain(), Link: backup.Draft.GetLink()})
}

// allArrived reports whether a catalog shows what became of every manifest that a merger has sent, or may have.
func allArrived(saved *wire.CompactCheckpoint, catalog chain.Catalog) bool {
	c := catalog.Find(saved.Chain)
	return !slices.ContainsFunc(slices.AppendSeq(slices.Clone(saved.Published), maps.Keys(saved.Staged)), func(name string) bool {
		return c == nil || !c.Settles(name)
	})
}
