package cli

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/tallowmere/waybill"
	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/internal/base/hlc"
	"github.com/tallowmere/waybill/internal/client/apijson"
)

func jobCommands(a *app) []*cobra.Command {
	job := &cobra.Command{Use: "job", Short: "Follow and cancel imports, backups and restores"}
	job.AddCommand(&cobra.Command{
		Use: "list", Short: "List all jobs, oldest first", Args: cobra.NoArgs,
		Example: "  waybill job list --json",
		RunE:    a.request(a.listJobs),
	}, &cobra.Command{
		Use: "show JOB", Short: "Show one job", Args: oneJob,
		Example: "  waybill job show 7546055405369590866",
		RunE:    a.request(withJob(a.showJob)),
	}, &cobra.Command{
		Use: "wait JOB", Short: "Wait until a job is held or finished; exit 1 if it was undone", Args: oneJob,
		Example: `  job=$(waybill backup create s3://backups/ledger --detach) && waybill job wait "$job"`,
		RunE:    a.job(withJob(a.waitJob)),
	}, &cobra.Command{
		Use: "cancel JOB", Short: "Stop a job and undo its work; refused once it has taken effect", Args: oneJob,
		Example: "  waybill job cancel 7546055405369590866",
		RunE:    a.job(withJob(a.cancelJob)),
	})
	return []*cobra.Command{job}
}

// oneJob requires one argument, a job's ID.
func oneJob(cmd *cobra.Command, args []string) error {
	if err := cobra.ExactArgs(1)(cmd, args); err != nil {
		return err
	}
	_, err := waybill.ParseJobID(args[0])
	return err
}

// withJob adapts a command whose argument is a job.
func withJob(run func(context.Context, *waybill.DB, waybill.JobID) error) clusterFunc {
	return func(ctx context.Context, db *waybill.DB, args []string) error {
		id, err := waybill.ParseJobID(args[0])
		if err == nil {
			err = run(ctx, db, id)
		}
		return jobFailure(err)
	}
}

// jobFailure keeps a missing job or file from getting the exit code of a missing key.
func jobFailure(err error) error {
	if errors.Is(err, waybill.ErrNotFound) {
		return failure{err}
	}
	return err
}

func (a *app) listJobs(ctx context.Context, db *waybill.DB, _ []string) error {
	jobs, err := db.Jobs(ctx)
	if err != nil {
		return err
	}
	t := a.table("JOB", "KIND", "STATE", "CREATED", "DESCRIPTION")
	for _, j := range jobs {
		if err := t.row(jobObject(j), j.ID, j.Kind, j.State, hlc.Format(uint64(j.Created)), j.Description); err != nil {
			return err
		}
	}
	return t.flush()
}

func (a *app) showJob(ctx context.Context, db *waybill.DB, id waybill.JobID) error {
	j, err := db.Job(ctx, id)
	if err != nil {
		return err
	}
	return a.printJob(j)
}

func (a *app) waitJob(ctx context.Context, db *waybill.DB, id waybill.JobID) error {
	watch, done := a.jobProgress()
	j, err := db.WaitJob(ctx, id, watch)
	done()
	if err != nil {
		return err
	}
	if err := a.printJob(j); err != nil || j.Err == nil {
		return err
	}
	if errors.Is(j.Err, waybill.ErrOutcomeUnknown) {
		return j.Err
	}
	return failure{j.Err}
}

func (a *app) cancelJob(ctx context.Context, db *waybill.DB, id waybill.JobID) error {
	j, err := db.CancelJob(ctx, id)
	if err != nil {
		return err
	}
	return a.printJob(j)
}

func jobObject(j waybill.Job) apijson.Object {
	o := apijson.Object{}.With("job", j.ID).With("kind", j.Kind).With("state", j.State).
		With("description", j.Description).Author(j.Author).With("created", j.Created)
	if j.Finished != 0 {
		o = o.With("finished", j.Finished)
	}
	if j.Node != 0 {
		o = o.With("node", j.Node)
	}
	if j.Parked {
		o = o.With("parked", true)
	}
	if p := j.Progress; p.Phase != "" {
		o = o.With("progress", apijson.Object{}.With("step", p.Phase).With("done", p.Done).With("total", p.Total).With("unit", p.Unit))
	}
	if p := j.Progress; p.StalledFor > 0 {
		o = o.With("stalled_seconds", int(p.StalledFor.Seconds()))
	}
	if p := j.Progress; p.LastErr != nil {
		o = o.With("last_error", jobError(p.LastErr))
	}
	if j.Err != nil {
		o = o.With("error", jobError(j.Err))
	}
	return o
}

func jobError(err error) apijson.Object {
	return apijson.Object{}.With("code", api.AsError(err).Code.Name()).With("message", err.Error())
}

func (a *app) printJob(j waybill.Job) error {
	text := fmt.Sprintf("job       %s\nkind      %s\nstate     %s\nabout     %s\ncreated   %s", j.ID, j.Kind, j.State, j.Description, showTime(j.Created))
	if j.Author != "" {
		text += "\nauthor    " + showBytes([]byte(j.Author))
	}
	if j.Finished != 0 {
		text += "\nfinished  " + showTime(j.Finished)
	}
	if j.Node != 0 {
		text += fmt.Sprintf("\nnode      %d", j.Node)
	}
	switch p := j.Progress; {
	case j.Parked:
		text += "\nprogress  parked"
	case p.Total > 0:
		text += fmt.Sprintf("\nprogress  %s, %d of %d %s", p.Phase, p.Done, p.Total, p.Unit)
	case p.Done > 0:
		text += fmt.Sprintf("\nprogress  %s, %d %s", p.Phase, p.Done, p.Unit)
	case p.Phase != "":
		text += "\nprogress  " + p.Phase
	}
	if p := j.Progress; p.StalledFor > 0 {
		text += fmt.Sprintf("\nstalled   for %s", p.StalledFor.Round(time.Second))
	}
	if p := j.Progress; p.LastErr != nil {
		text += ": " + p.LastErr.Error()
	}
	if j.Err != nil {
		text += "\nerror     " + j.Err.Error()
	}
	return a.print(jobObject(j), "%s", text)
}

// jobProgress shows a job's phases one after another. Call done before printing anything else.
func (a *app) jobProgress() (watch func(waybill.Job), done func()) {
	var bar *progress
	done = func() {
		if bar != nil {
			bar.finish()
			bar = nil
		}
	}
	return func(j waybill.Job) {
		p := j.Progress
		if bar != nil && bar.label != p.Phase {
			done()
		}
		if p.Unit == "" {
			return
		}
		if bar == nil {
			bar = a.progress(p.Phase, p.Unit)
		}
		bar.set(int64(p.Done), int64(p.Total))
	}, done
}
