package waybill

import (
	"context"

	"github.com/tallowmere/waybill/api"
)

// Link is one backup in a chain. It holds every version that its scope got after Start, up to End.
type Link struct {
	// Chains count from 1 under a URL. Link 0 of each is a full backup.
	Chain, Link uint32
	// First is below Link if a compaction has joined the links from First to Link into this one.
	First      uint32
	Start, End Timestamp
	// Bytes is the size of the link's objects.
	Bytes uint64
	Scope []Span
	// Introduced is the keys for which the link also holds the state at Start, and so replaces all
	// earlier links: those that are new to the chain, and those from which an import was cleared.
	Introduced []Span
	// Manifest is the path of the link's manifest in the bucket.
	Manifest string
	// Base says that an expiry has put this in the place of the link and all before it. It holds only
	// the state at End.
	Base bool
	// Head is the link's hash, in hexadecimal, which proves all links before it in the chain. Kept apart
	// from the backup, it shows whether the last links have been lost: see [VerifyOptions].
	Head string
	// Reason says, of a full backup that was made because the chain before could not be continued, why not.
	Reason string
	// Without names, only in a backup's result, each node whose work others had to do, and says why.
	Without []string
}

// BackupOptions shape a backup. The zero value adds the next link, or a full backup of all keys.
type BackupOptions struct {
	// Span is added to the chain's scope, which never shrinks. For a full backup it is the scope,
	// together with that of the URL's schedule.
	Span *Span
	// Full starts a new chain, which reaches back to the end of the one before.
	Full bool
	// Watch, if set, is told of the job's progress.
	Watch func(Job)
}

// Backup adds a link to the chain at an s3:// URL, and waits for it. The link holds every commit that
// was acknowledged before the call. If ctx ends first, the job goes on.
func (db *DB) Backup(ctx context.Context, url string, o BackupOptions) (Link, error) {
	id, err := db.StartBackup(ctx, url, o)
	if err != nil {
		return Link{}, err
	}
	return db.WaitBackup(ctx, id, o.Watch)
}

// StartBackup is Backup without the wait.
func (db *DB) StartBackup(ctx context.Context, url string, o BackupOptions) (JobID, error) {
	req := &api.StartBackupRequest{Job: api.NewJobID(), Url: url, Span: o.Span.message(), Full: o.Full}
	_, err := callBackups(ctx, db, api.BackupsClient.StartBackup, req)
	return JobID(req.Job), unknownIfUnanswered(JobID(req.Job), err)
}

// WaitBackup waits for a backup job and returns its link. watch may be nil.
func (db *DB) WaitBackup(ctx context.Context, id JobID, watch func(Job)) (Link, error) {
	var link api.BackupLink
	if err := db.jobResult(ctx, id, watch, &link); err != nil {
		return Link{}, err
	}
	return newLink(&link), nil
}

func newLink(l *api.BackupLink) Link {
	return Link{
		Chain: l.Chain, Link: l.Link, Start: Timestamp(l.Start), End: Timestamp(l.End), Bytes: l.Bytes,
		Scope: newSpans(l.Scope), Introduced: newSpans(l.Introduced), Manifest: l.Manifest, Base: l.Base,
		First: l.First, Head: l.Head, Reason: l.Reason, Without: l.Without,
	}
}

func newSpans(messages []*api.BackupSpan) (spans []Span) {
	for _, s := range messages {
		spans = append(spans, Span{From: s.From, To: s.To})
	}
	return spans
}

func (s *Span) message() *api.BackupSpan {
	if s == nil {
		return nil
	}
	return &api.BackupSpan{From: s.From, To: s.To}
}
