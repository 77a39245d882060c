package cli

import (
	"cmp"
	"context"
	"fmt"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/tallowmere/waybill"
	"github.com/tallowmere/waybill/internal/base/hlc"
	"github.com/tallowmere/waybill/internal/client/apijson"
)

// upkeepCommands are the subcommands of backup that look after chains.
func upkeepCommands(a *app) []*cobra.Command {
	schedule := &cobra.Command{Use: "schedule", Short: "Have the cluster make backups by itself"}
	schedule.AddCommand(scheduleSetCommand(a), scheduleListCommand(a), scheduleRemoveCommand(a))
	return []*cobra.Command{schedule, backupCompactCommand(a), backupExpireCommand(a), backupReleaseCommand(a)}
}

func scheduleSetCommand(a *app) *cobra.Command {
	cmd := &cobra.Command{
		Use:   "set URL",
		Short: "Make or replace a URL's schedule",
		Long: `Back up to a URL now and then regularly. Every link has the keys of the span, by default all. A new chain
starts when the full backup is old enough or its chain cannot be continued. A failed backup is tried again within
a minute, and "waybill status" is unhealthy until one succeeds.

With --every 10s, a lost cluster loses at most 10 s of commits. The schedule joins the links of a long chain, and
with --keep it expires older times.`,
		Example: "  waybill backup schedule set s3://backups/ledger --every 1h --full-every 168h",
		Args:    cobra.ExactArgs(1),
	}
	keys, every, fullEvery := addOptionalSpanFlags(cmd), time.Hour, 168*time.Hour
	cmd.Flags().Var((*positiveDuration)(&every), "every", "the time between backups")
	cmd.Flags().Var((*positiveDuration)(&fullEvery), "full-every", "the time between full backups")
	var keep, lock time.Duration
	cmd.Flags().Var((*positiveDuration)(&lock), "lock", "have the bucket's object lock keep each time for at least this long, which nothing can undo")
	cmd.Flags().Var(retention{(*positiveDuration)(&keep)}, "keep", "expire what only times older than this need (default: keep everything)")
	cmd.RunE = a.request(changing(func(ctx context.Context, db *waybill.DB, args []string) error {
		s, err := db.SetBackupSchedule(ctx, waybill.BackupSchedule{URL: args[0], Every: every, FullEvery: fullEvery, Keep: keep, Lock: lock, Span: keys()})
		if err != nil {
			return err
		}
		return a.print(scheduleObject(s), "backing up to %s every %v, in full every %v, starting now; keeping %s", s.URL, s.Every, s.FullEvery, showKeep(s))
	}))
	return cmd
}

func scheduleListCommand(a *app) *cobra.Command {
	return &cobra.Command{
		Use:     "list",
		Short:   "List the schedules, each with its latest backup",
		Example: "  waybill backup schedule list",
		Args:    cobra.NoArgs,
		RunE: a.request(func(ctx context.Context, db *waybill.DB, _ []string) error {
			schedules, err := db.BackupSchedules(ctx)
			if err != nil {
				return err
			}
			table := a.table("URL", "EVERY", "FULL EVERY", "KEEP", "NEXT", "LAST")
			for _, s := range schedules {
				last := "none"
				if s.Last != nil {
					if last = fmt.Sprintf("job %s %s", s.Last.ID, s.Last.State); s.Last.Err != nil {
						last += ": " + s.Last.Err.Error()
					} else if s.Err != nil {
						last += "; the one before failed: " + s.Err.Error()
					}
				}
				if s.Damage != "" {
					last += "; " + s.Damage
				}
				if s.UpkeepErr != nil {
					last += "; compaction or expiry failed: " + s.UpkeepErr.Error()
				}
				if err := table.row(scheduleObject(s), s.URL, s.Every, s.FullEvery, showKeep(s), hlc.Format(uint64(s.Next)), last); err != nil {
					return err
				}
			}
			return table.flush()
		}),
	}
}

func showKeep(s waybill.BackupSchedule) string {
	return either(s.Keep == 0, "everything", s.Keep.String()) + either(s.Lock == 0, "", ", locked for "+s.Lock.String())
}

// scheduleOrders has what an operator has said of a schedule.
func scheduleOrders(s waybill.BackupSchedule) apijson.Object {
	o := apijson.Object{}.With("url", s.URL).With("every", s.Every.String()).With("full_every", s.FullEvery.String())
	if s.Keep != 0 {
		o = o.With("keep", s.Keep.String())
	}
	if s.Lock != 0 {
		o = o.With("lock", s.Lock.String())
	}
	if s.Span != nil {
		o = o.With("span", apijson.Span(s.Span.From, s.Span.To))
	}
	return o
}

func scheduleObject(s waybill.BackupSchedule) apijson.Object {
	o := scheduleOrders(s).With("next", s.Next).With("overdue", s.Overdue)
	if s.Damage != "" {
		o = o.With("damage", s.Damage)
	}
	if s.Covered != 0 {
		o = o.With("covered", s.Covered)
	}
	if err := cmp.Or(s.Err, s.UpkeepErr); err != nil {
		o = o.With("error", err.Error())
	}
	if s.Last != nil {
		o = o.With("last", jobObject(*s.Last))
	}
	return o
}

func scheduleRemoveCommand(a *app) *cobra.Command {
	return &cobra.Command{
		Use:     "remove URL",
		Short:   "End a URL's schedule",
		Long:    `End a URL's schedule. Its backups stay, and so does their hold on history until "backup release".`,
		Example: "  waybill backup schedule remove s3://backups/ledger",
		Args:    cobra.ExactArgs(1),
		RunE: a.request(changing(func(ctx context.Context, db *waybill.DB, args []string) error {
			removed, err := db.RemoveBackupSchedule(ctx, args[0])
			if err != nil {
				return err
			}
			return a.print(apijson.Object{}.With("removed", removed), "%s", either(removed, "removed the schedule", "this URL has no schedule"))
		})),
	}
}

func backupReleaseCommand(a *app) *cobra.Command {
	cmd := &cobra.Command{
		Use:   "release URL",
		Short: "End a chain's hold on the cluster's history",
		Long: `Let the cluster collect the history that it keeps for the chain's next link. The backup stays.
Once that history is gone, only a full backup can follow. A new link, scheduled or not, renews the hold.`,
		Example: "  waybill backup release s3://backups/ledger",
		Args:    cobra.ExactArgs(1),
	}
	noStandby := cmd.Flags().Bool("no-standby", false, "release it even if its storage is gone, on your word that no standby of it will be promoted")
	cmd.RunE = a.request(changing(func(ctx context.Context, db *waybill.DB, args []string) error {
		release := db.ReleaseBackup
		if *noStandby {
			release = db.ReleaseBackupWithNoStandby
		}
		released, err := release(ctx, args[0])
		if err != nil {
			return err
		}
		return a.print(apijson.Object{}.With("released", released), "%s",
			either(released, "released the chain's hold on history", "no history is held for this URL; `waybill status` lists the chains"))
	}))
	return cmd
}

func backupCompactCommand(a *app) *cobra.Command {
	cmd := &cobra.Command{
		Use:     "compact URL",
		Short:   "Add merged links, so that restores read less",
		Long:    "Add merged links to the newest chain, and join its links if it has more than 170. Every time stays restorable.",
		Example: "  waybill backup compact s3://backups/ledger",
		Args:    cobra.ExactArgs(1),
	}
	detach := addDetachFlag(cmd)
	cmd.RunE = a.job(func(ctx context.Context, db *waybill.DB, args []string) error {
		id, err := db.StartCompaction(ctx, args[0])
		if err != nil || *detach {
			return a.printDetached(id, err)
		}
		watch, done := a.jobProgress()
		c, err := db.WaitCompaction(ctx, id, watch)
		done()
		if err != nil {
			return err
		}
		return a.print(apijson.Object{}.With("job", id).With("chain", c.Chain).With("merged", c.Merged).With("bytes", c.Bytes).With("reads", c.Reads).With("joined", c.Joined),
			"merged links added to chain %d: %d (%d bytes); links that a restore of its end reads: %d%s", c.Chain, c.Merged, c.Bytes, c.Reads,
			either(c.Joined == 0, "", fmt.Sprintf("; links joined: %d", c.Joined)))
	})
	return cmd
}

func backupExpireCommand(a *app) *cobra.Command {
	cmd := &cobra.Command{
		Use:   "expire URL --before T",
		Short: "Delete what only older times need",
		Long: `Delete the chains that end before T, and the objects that failed backups left. In the chain that holds
T, the links that end by T are merged into one and then deleted, which writes about as much as a full
backup. Every time from T on stays restorable, and whatever a running job uses or the storage has locked stays too.
Without --yes, only show what would go.`,
		Example: "  waybill backup expire s3://backups/ledger --before -720h --yes",
		Args:    cobra.ExactArgs(1),
	}
	before := addTimeFlag(cmd, "before", "the oldest time to keep").asCutoff()
	_ = cmd.MarkFlagRequired("before")
	yes := cmd.Flags().Bool("yes", false, "delete, and do not only preview")
	gone := cmd.Flags().Bool("cluster-gone", false, "expire the backup of another cluster, which is gone for good")
	detach := addDetachFlag(cmd)
	cmd.RunE = a.job(before.byClusterClock(func(ctx context.Context, db *waybill.DB, args []string) error {
		id, err := db.StartExpiry(ctx, args[0], waybill.ExpireOptions{Before: before.at, Apply: *yes, ClusterGone: *gone})
		if err != nil || *detach {
			return a.printDetached(id, err)
		}
		watch, done := a.jobProgress()
		x, err := db.WaitExpiry(ctx, id, watch)
		done()
		if err != nil {
			return err
		}
		return a.printExpired(x, *yes)
	}))
	return cmd
}

func (a *app) printExpired(x waybill.Expired, applied bool) error {
	lines := []string{fmt.Sprintf("%s %d files (%d bytes); chains: %s",
		either(applied, "deleted", "would delete"), x.Objects, x.Bytes, either(len(x.Chains) > 0, fmt.Sprint(x.Chains), "none"))}
	if x.HiddenObjects > 0 {
		lines = append(lines, fmt.Sprintf("%s %d files (%d bytes), which the bucket keeps as old versions until a lifecycle rule removes them",
			either(applied, "hid", "would hide"), x.HiddenObjects, x.HiddenBytes))
	}
	if len(x.Locked) > 0 {
		lines = append(lines, fmt.Sprintf("chains kept for the storage's locks: %v", x.Locked))
	}
	if x.LockedObjects > 0 {
		lines = append(lines, fmt.Sprintf("unneeded files kept until their locks end: %d", x.LockedObjects))
	}
	var base any
	if l := x.Base; l != nil {
		base = linkObject(*l)
		lines = append(lines, fmt.Sprintf("%s the links of chain %d up to %d into one%s",
			either(applied, "merged", "would merge"), l.Chain, l.Link, either(applied, fmt.Sprintf(" (%d bytes)", l.Bytes), "")))
	}
	if len(x.InUse) > 0 {
		lines = append(lines, fmt.Sprintf("chains kept for running jobs: %v", x.InUse))
	}
	windows := []apijson.Object{}
	for _, w := range x.Windows {
		windows = append(windows, apijson.Window(uint64(w.Start), uint64(w.End)))
		lines = append(lines, fmt.Sprintf("still restorable: %s to %s", showTime(w.Start), showTime(w.End)))
	}
	if !applied && x.Objects+x.HiddenObjects > 0 {
		lines = append(lines, "nothing was deleted: add --yes to do so")
	}
	return a.print(apijson.Object{}.With("applied", applied).With("chains", append([]uint32{}, x.Chains...)).With("in_use", append([]uint32{}, x.InUse...)).
		With("base", base).With("objects", x.Objects).With("bytes", x.Bytes).With("hidden_objects", x.HiddenObjects).With("hidden_bytes", x.HiddenBytes).
		With("locked", append([]uint32{}, x.Locked...)).With("locked_objects", x.LockedObjects).With("windows", windows), "%s", strings.Join(lines, "\n"))
}

func either(condition bool, then, otherwise string) string {
	if condition {
		return then
	}
	return otherwise
}
