package waybill

import (
	"context"
	"time"

	"google.golang.org/grpc"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/internal/client/control"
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
	return JobID(req.Job), control.UnknownIfUnanswered(req.Job, err)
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

// callBackups makes a call that is safe to repeat.
func callBackups[Req, Resp any](ctx context.Context, db *DB, method func(api.BackupsClient, context.Context, Req, ...grpc.CallOption) (Resp, error), req Req) (resp Resp, err error) {
	err = db.control.CallAnyNode(ctx, func(ctx context.Context, conn grpc.ClientConnInterface) (err error) {
		resp, err = method(api.NewBackupsClient(conn), ctx, req)
		return err
	})
	return resp, err
}

// ReleaseBackup ends the hold that the chain at a URL has on the cluster's history, and reports whether
// it had one. The backup itself stays. Its next link, if that succeeds, renews the hold.
// It fails with ErrRefused if the storage takes no note of that for the URL's standbys.
func (db *DB) ReleaseBackup(ctx context.Context, url string) (released bool, err error) {
	return db.releaseBackup(ctx, url, false)
}

// ReleaseBackupWithNoStandby is ReleaseBackup for storage that may be gone. Call it only if no standby of the URL will ever be promoted.
func (db *DB) ReleaseBackupWithNoStandby(ctx context.Context, url string) (released bool, err error) {
	return db.releaseBackup(ctx, url, true)
}

func (db *DB) releaseBackup(ctx context.Context, url string, noStandby bool) (released bool, err error) {
	head, err := db.BackupHead(ctx, url)
	if err != nil {
		return false, err
	}
	resp, err := callBackups(ctx, db, api.BackupsClient.ReleaseBackup, &api.ReleaseBackupRequest{Url: url, Head: &head, NoStandby: noStandby})
	return resp.GetReleased(), err
}

// BackupHead returns the [Link.Head] of the newest link that this cluster has published at a URL, whatever is
// there now. It is empty if the cluster knows of none, as after [DB.ReleaseBackup].
func (db *DB) BackupHead(ctx context.Context, url string) (string, error) {
	resp, err := callBackups(ctx, db, api.BackupsClient.GetLastLink, &api.GetLastLinkRequest{Url: url})
	return resp.GetHead(), err
}

// BackupSchedule has the cluster back up to a URL by itself.
type BackupSchedule struct {
	URL string
	// A new chain starts once the last full backup is FullEvery old, or its chain cannot be continued.
	Every, FullEvery time.Duration
	// Keep, if not zero, has the schedule expire what only times older than this need, which bounds the storage; by how much was
	// not measured. It is off because it deletes backups. Set it once you know how far back you must restore. See journal/decisions/chain-upkeep.md.
	Keep time.Duration
	// Lock, if not zero, has the bucket's object lock keep each new link's times for at least this long, against anyone. It takes one request
	// for each file. It is off because nothing can undo it. Set it if somebody may get the cluster's credentials. See journal/decisions/locked-backups.md.
	Lock time.Duration
	// Span is the keys that every link has, whatever other backups go to the URL. Nil is all keys.
	Span *Span

	// Next and Last are set by the cluster: when a backup is due, and the latest that it started, if any.
	Next Timestamp
	Last *Job
	// Covered is the end of the URL's newest link, or zero, and Overdue says that the next is long in coming.
	Covered Timestamp
	Overdue bool
	// Err says why backups are failing, until one succeeds, and UpkeepErr the same of compactions and expiries.
	Err, UpkeepErr error
	// Damage says what is known to be wrong with the newest chain, or is empty.
	Damage string
}

// SetBackupSchedule makes or replaces the schedule of a URL. Its first backup is due at once.
func (db *DB) SetBackupSchedule(ctx context.Context, s BackupSchedule) (BackupSchedule, error) {
	var set *api.BackupSchedule
	err := db.amendSchedule(ctx, func(ctx context.Context, backups api.BackupsClient, next uint64) (err error) {
		set, err = backups.SetSchedule(ctx, &api.BackupSchedule{
			Url: s.URL, Every: int64(s.Every), FullEvery: int64(s.FullEvery), Keep: int64(s.Keep), Lock: int64(s.Lock), Span: s.Span.message(), NextRevision: next,
		})
		return err
	})
	if err != nil {
		return BackupSchedule{}, err
	}
	set.Last = nil
	return newSchedule(set), nil
}

// BackupSchedules returns every schedule, in order of URL.
func (db *DB) BackupSchedules(ctx context.Context) (schedules []BackupSchedule, err error) {
	resp, err := callBackups(ctx, db, api.BackupsClient.ListSchedules, &api.ListSchedulesRequest{})
	for _, s := range resp.GetSchedules() {
		schedules = append(schedules, newSchedule(s))
	}
	return schedules, err
}

// RemoveBackupSchedule ends the schedule of a URL, and reports whether there was one. The chain keeps
// its hold on history until [DB.ReleaseBackup].
func (db *DB) RemoveBackupSchedule(ctx context.Context, url string) (removed bool, err error) {
	err = db.amendSchedule(ctx, func(ctx context.Context, backups api.BackupsClient, next uint64) error {
		resp, err := backups.RemoveSchedule(ctx, &api.RemoveScheduleRequest{Url: url, NextRevision: next})
		removed = resp.GetRemoved()
		return err
	})
	return removed, err
}

func newSchedule(s *api.BackupSchedule) BackupSchedule {
	schedule := BackupSchedule{URL: s.Url, Every: time.Duration(s.Every), FullEvery: time.Duration(s.FullEvery), Keep: time.Duration(s.Keep), Lock: time.Duration(s.Lock), Next: Timestamp(s.Next)}
	if schedule.Covered, schedule.Overdue = Timestamp(s.Covered), s.Overdue; s.Failure != nil {
		schedule.Err = s.Failure
	}
	schedule.Damage = s.Damage
	if s.UpkeepFailure != nil {
		schedule.UpkeepErr = s.UpkeepFailure
	}
	if s.Span != nil {
		schedule.Span = &Span{From: s.Span.From, To: s.Span.To}
	}
	if s.Last != nil {
		schedule.Last = new(newJob(s.Last))
	}
	return schedule
}

// Compacted is the result of a compaction.
type Compacted struct {
	Chain uint32
	// Merged is how many merged links were added, and Bytes their size together with that of joined ones.
	Merged int
	Bytes  uint64
	// Reads is how many links, merged or not, a restore of the chain's end now reads.
	Reads int
	// Joined is how many links were joined into fewer.
	Joined int
}

// CompactBackup adds merged links to the newest chain at a URL, which make restores read less, and
// joins links if it has more than 170. Every time stays restorable. If ctx ends first, the job goes on.
func (db *DB) CompactBackup(ctx context.Context, url string) (Compacted, error) {
	id, err := db.StartCompaction(ctx, url)
	if err != nil {
		return Compacted{}, err
	}
	return db.WaitCompaction(ctx, id, nil)
}

// StartCompaction is CompactBackup without the wait.
func (db *DB) StartCompaction(ctx context.Context, url string) (JobID, error) {
	id := api.NewJobID()
	_, err := callBackups(ctx, db, api.BackupsClient.StartCompaction, &api.StartCompactionRequest{Job: id, Url: url})
	return JobID(id), control.UnknownIfUnanswered(id, err)
}

// WaitCompaction waits for a compaction job and returns its result. watch may be nil.
func (db *DB) WaitCompaction(ctx context.Context, id JobID, watch func(Job)) (Compacted, error) {
	var r api.CompactionResult
	err := db.jobResult(ctx, id, watch, &r)
	return Compacted{r.Chain, int(r.Merged), r.Bytes, int(r.Reads), int(r.Joined)}, err
}

// ExpireOptions say what an expiry keeps.
type ExpireOptions struct {
	// Before is the oldest time to keep. Every time from then on that can be restored stays so.
	Before Timestamp
	// Apply deletes. Without it, the expiry only reports what it would do.
	Apply bool
	// ClusterGone says that the cluster which made the backup is gone for good. Without it, only that cluster may expire the URL.
	// It is off because a mistyped URL would cost another cluster its backups. Turn it on to free a lost cluster's storage; it has no
	// measured gain. See journal/bugs/035-any-cluster-expires.md.
	ClusterGone bool
}

// Expired is the result of an expiry.
type Expired struct {
	// Chains are those that go whole. InUse would go, whole or in part, but for a running restore, backup
	// or compaction.
	Chains, InUse []uint32
	// Locked would go, whole or in part, but for the storage's object locks. Their locked times stay restorable.
	Locked []uint32
	// Base, if not nil, replaces the links of a chain that end by Before. A preview does not know its size.
	Base *Link
	// Objects and Bytes count the files that go, those of failed attempts included.
	Objects, Bytes uint64
	// In a bucket with versions, files are only hidden, and count here instead. Its lifecycle rules free their space.
	HiddenObjects, HiddenBytes uint64
	// LockedObjects counts the files that no time needs, and that stay until their locks end.
	LockedObjects uint64
	// Windows is what can still be restored.
	Windows []Window
}

// ExpireBackup deletes what no time from o.Before on needs at a URL: older chains, the links that end by
// then, which it first merges into one, and the objects that failed backups left. If ctx ends first, the
// job goes on.
func (db *DB) ExpireBackup(ctx context.Context, url string, o ExpireOptions) (Expired, error) {
	id, err := db.StartExpiry(ctx, url, o)
	if err != nil {
		return Expired{}, err
	}
	return db.WaitExpiry(ctx, id, nil)
}

// StartExpiry is ExpireBackup without the wait.
func (db *DB) StartExpiry(ctx context.Context, url string, o ExpireOptions) (JobID, error) {
	id := api.NewJobID()
	_, err := callBackups(ctx, db, api.BackupsClient.StartExpiry, &api.StartExpiryRequest{
		Job: id, Url: url, Before: uint64(o.Before), Apply: o.Apply, ClusterGone: o.ClusterGone,
	})
	return JobID(id), control.UnknownIfUnanswered(id, err)
}

// WaitExpiry waits for an expiry job and returns its result. watch may be nil.
func (db *DB) WaitExpiry(ctx context.Context, id JobID, watch func(Job)) (Expired, error) {
	var r api.ExpiryResult
	err := db.jobResult(ctx, id, watch, &r)
	x := Expired{
		Chains: r.Chains, InUse: r.InUse, Locked: r.Locked, Windows: newWindows(r.Windows),
		Objects: r.Objects, Bytes: r.Bytes, HiddenObjects: r.HiddenObjects, HiddenBytes: r.HiddenBytes, LockedObjects: r.LockedObjects,
	}
	if r.Base != nil {
		x.Base = new(newLink(r.Base))
	}
	return x, err
}

// amendSchedule makes a call that changes a schedule.
func (db *DB) amendSchedule(ctx context.Context, call func(ctx context.Context, backups api.BackupsClient, next uint64) error) error {
	return db.control.AmendAtAnyNode(ctx, func(ctx context.Context, conn grpc.ClientConnInterface, next uint64) error {
		return call(ctx, api.NewBackupsClient(conn), next)
	})
}
