package admin

import (
	"slices"
	"time"

	"github.com/tallowmere/waybill/internal/backups/archive"
	"github.com/tallowmere/waybill/internal/base/hlc"
	"github.com/tallowmere/waybill/internal/jobs/backup"
)

func (f findings) judgeBackups(r report) {
	if f.tablesErr == nil && len(f.backups) == 0 {
		r.note("The cluster keeps no backup up to date.")
	}
	for _, b := range f.backups {
		age := f.ageOf(b)
		if b.LostUntil != 0 {
			r.problem("Disks have been put back, and the cluster may lack writes that its backup at %s has, up to %s. "+
				"To get them back, restore as of %d. To go on without them, run 'waybill backup create'.", b.URL, hlc.Format(b.LostUntil), b.LostUntil)
		}
		f.judgeChain(r, b, age)
		judgeSchedule(r, b, age)
	}
}

func (f findings) ageOf(b *backup.Health) time.Duration {
	return max(hlc.Time(f.now).Sub(hlc.Time(b.End)), 0).Round(time.Second)
}

func (f findings) judgeChain(r report, b *backup.Health, age time.Duration) {
	switch kept := max(f.settings.History, backup.MaxHold); {
	case b.End == 0 && b.Schedule == nil:
		r.note("No backup to %s is known to have been made.", b.URL)
	case b.End == 0:
		r.note("The schedule for %s has made no backup yet.", b.URL)
	case b.Damage != nil && b.Schedule != nil:
		r.problem("The backup at %s is damaged: %v. Its schedule starts a new chain, as 'waybill backup create --full' does at once.", b.URL, b.Damage)
	case b.Damage != nil:
		r.problem("The backup at %s is damaged: %v. Put that back and run 'waybill backup create', "+
			"start a new chain with --full, or run 'waybill backup release' if it is no longer wanted.", b.URL, b.Damage)
	case age > kept:
		r.problem("The backup at %s is %v old, and history is kept for %v at most, so its chain may not continue. "+
			"Run 'waybill backup create --full', or 'waybill backup release' if it is no longer wanted.", b.URL, age, kept)
	case b.Unchecked != nil:
		r.note("The last backup to %s was made %v ago, but could not be looked for: %v.", b.URL, age, b.Unchecked)
	case b.Only != "":
		r.note("The backup at %s is %v old, and has only %s.", b.URL, age, b.Only)
	default:
		r.note("The backup at %s is %v old.", b.URL, age)
	}
	judgeEarlierChains(r, b)
	// That is no problem, since a drill looks the same.
	if p := b.Promoted; p != nil {
		r.note("Cluster %.16q, a standby of %s, was promoted as of %s, and gets no write that this one has taken since. Unless that was a drill, stop this cluster.",
			p.Cluster, b.URL, hlc.Format(p.AsOf))
	}
	for _, why := range b.Without {
		r.note("The last backup to %s went on without a node that failed, %s.", b.URL, why)
	}
	if b.Renewed != "" {
		r.note("The chain at %s was started because %s.", b.URL, b.Renewed)
	}
}

func judgeEarlierChains(r report, b *backup.Health) {
	const mostNamed = 3
	older := b.Older
	if b.Earlier != nil && b.Damage == nil {
		r.problem("An earlier chain at %s is damaged: %v. Put that back, or give its times up with 'waybill backup expire'.", b.URL, b.Earlier)
		older = slices.DeleteFunc(slices.Clone(older), func(h archive.Harm) bool { return h.Err.Error() == b.Earlier.Error() })
	}
	for _, h := range older[:min(len(older), mostNamed)] {
		if h.CostsTimes {
			r.note("An earlier chain at %s is damaged: %v. 'waybill backup windows' shows which times are left.", b.URL, h.Err)
		} else {
			r.note("An earlier chain at %s is damaged: %v. Other chains have all its times.", b.URL, h.Err)
		}
	}
	if more := len(older) - mostNamed; more > 0 {
		r.note("More chains at %s are damaged, %d in all. 'waybill backup verify' names them.", b.URL, len(b.Older))
	}
}

func judgeSchedule(r report, b *backup.Health, age time.Duration) {
	switch s := b.Schedule; {
	case s.GetFailure() != nil:
		r.problem("Scheduled backups to %s are failing: %s. See 'waybill backup schedule list'.", b.URL, s.Failure.Message)
	case s.GetOverdue() && b.End == 0:
		r.problem("The first scheduled backup to %s is overdue. See 'waybill backup schedule list'. Beside traffic, a higher backup_rate makes it faster.", b.URL)
	case s.GetOverdue():
		r.problem("The backup at %s is overdue: it is %v old, and is scheduled every %v. See 'waybill backup schedule list'.", b.URL, age, time.Duration(s.Every))
	}
	if b.DoubtedKeep != 0 {
		r.note("The schedule for %s expires nothing, since a change to it may have been lost, as in a recovery. It had --keep %v: set it again.", b.URL, b.DoubtedKeep)
	}
	if failure := b.Schedule.GetUpkeepFailure(); failure != nil {
		r.problem("The schedule for %s cannot compact or expire its chains: %s.", b.URL, failure.Message)
	}
}
