package waybill

import (
	"context"

	"google.golang.org/grpc"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/internal/backups/chain"
	"github.com/tallowmere/waybill/internal/client/control"
)

// Latest stands for the end of the newest link, wherever a backup is read as of a time.
const Latest = Timestamp(chain.Latest)

// RestoreOptions say what to restore, and where to.
type RestoreOptions struct {
	// AsOf is the time to restore, or Latest. It is required.
	AsOf Timestamp
	// Span is the keys to restore. Nil means the chain's scope.
	Span *Span
	// IntoPrefix is put before each key.
	IntoPrefix []byte
	// ReplaceSpan lets the target have live rows, and leaves it with the restored ones alone. Span must have a bound.
	// Meanwhile the target can be read, but writes to it fail with ErrSpanBusy.
	ReplaceSpan bool
	// DryRun reads and checks everything, and writes nothing.
	DryRun bool
	// Expect is the [Link.Head] of links that the backup must have, or the restore fails with ErrDamaged. Without, a
	// chain that has lost all files of its last links is a sound, shorter one to any cluster but its own.
	Expect []string
	// Watch, if set, is told of the job's progress.
	Watch func(Job)
}

// Restored is the result of a restore.
type Restored struct {
	Job  JobID
	AsOf Timestamp
	// Fingerprint is that of the rows as restored, with IntoPrefix before their keys.
	Fingerprint
	// Timestamp is when the rows appeared. It is zero after a dry run.
	Timestamp Timestamp
	// Proven says that the backup has the cluster's own fingerprint of this very state, which the rows have matched.
	Proven bool
	// Setup is nil if the link is of a format before 4.
	Setup *ClusterSetup
	// Deleted counts the rows of a replaced span that the backup does not have. It is zero after a dry run.
	Deleted uint64
	// Indexes says what became of each of the backup's, after a restore of all keys into an empty cluster.
	Indexes []RestoredIndex
}

// RestoredIndex is one of a backup's indexes.
type RestoredIndex struct {
	Index
	// Err is nil if the index is whole, and else says why the cluster does not have it. The rows are restored all the same.
	Err error
}

func restoredIndexes(messages []*api.RestoredIndex) (indexes []RestoredIndex) {
	for _, m := range messages {
		x := RestoredIndex{Index: Index{Name: m.Name, Prefix: m.Prefix, Fields: m.Fields}}
		if m.Error != nil {
			x.Err = m.Error
		}
		indexes = append(indexes, x)
	}
	return indexes
}

// ClusterSetup is what operators had told a cluster when it made a link. A restore applies none of it: see
// [DB.SetSetting] and [DB.SetBackupSchedule].
type ClusterSetup struct {
	// Settings are those that were not left at their defaults.
	Settings map[string]string
	// Schedules have URLs that belong to that cluster, so another needs other paths.
	Schedules []BackupSchedule
}

func publicSetup(s *api.ClusterSetup) *ClusterSetup {
	if s == nil {
		return nil
	}
	setup := &ClusterSetup{Settings: s.Settings}
	for _, schedule := range s.Schedules {
		setup.Schedules = append(setup.Schedules, newSchedule(schedule))
	}
	return setup
}

// Restore writes the state that a backup holds for one time, without its history, into key space that
// has no live rows, or in their place. All rows appear at once or, if it fails, none does. A time that the backup does not
// cover gives ErrNotCovered, and damage gives ErrDamaged. If ctx ends first, the job goes on.
func (db *DB) Restore(ctx context.Context, url string, o RestoreOptions) (Restored, error) {
	id, err := db.StartRestore(ctx, url, o)
	if err != nil {
		return Restored{}, err
	}
	return db.WaitRestore(ctx, id, o.Watch)
}

// StartRestore is Restore without the wait.
func (db *DB) StartRestore(ctx context.Context, url string, o RestoreOptions) (JobID, error) {
	req := &api.StartRestoreRequest{
		Job: api.NewJobID(), Url: url, AsOf: uint64(o.AsOf), Span: o.Span.message(), IntoPrefix: o.IntoPrefix, DryRun: o.DryRun, Expect: o.Expect,
		ReplaceSpan: o.ReplaceSpan,
	}
	ctx, err := db.control.InThisRun(ctx, req.Job)
	if err != nil {
		return 0, err
	}
	err = db.control.CallAnyNode(ctx, func(ctx context.Context, conn grpc.ClientConnInterface) error {
		_, err := api.NewRestoresClient(conn).StartRestore(ctx, req)
		return err
	})
	return JobID(req.Job), control.UnknownIfUnanswered(req.Job, err)
}

// WaitRestore waits for a restore job and returns its result. watch may be nil.
func (db *DB) WaitRestore(ctx context.Context, id JobID, watch func(Job)) (Restored, error) {
	var r api.RestoreResult
	if err := db.jobResult(ctx, id, watch, &r); err != nil {
		return Restored{Job: id}, err
	}
	return Restored{
		Job: id, AsOf: Timestamp(r.AsOf), Fingerprint: Fingerprint{Rows: r.Rows, Sum: r.Fingerprint}, Timestamp: Timestamp(r.Timestamp),
		Proven: r.Proven, Setup: publicSetup(r.Setup), Deleted: r.Deleted, Indexes: restoredIndexes(r.Indexes),
	}, nil
}
