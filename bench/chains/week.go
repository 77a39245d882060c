package chains

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/tallowmere/waybill"
	"github.com/tallowmere/waybill/internal/programs/workload/loadgen"
)

// Week times a week of continuous backup against a chain of 170 links with the same versions. Nobody can wait a
// week, so it writes both chains straight into a blob server's directory. A real schedule then joins the long one,
// and the same cluster restores both.
func Week(ctx context.Context, o Options) error {
	started, err := o.StartWaybill(ctx, false)
	if err != nil {
		return err
	}
	defer started.Close()
	db, cluster := started.DB, started.Cluster
	status, err := db.Status(ctx)
	if err != nil {
		return err
	}
	w := newWeek(o, status.Cluster)
	url := func(path string) string {
		return "s3://week/" + path + "?" + strings.SplitN(cluster.BackupURL(), "?", 2)[1]
	}
	folder := func(path string) folder { return folder{dir: filepath.Join(cluster.Describe().Blob.Dir, "week", path)} }
	if err := errors.Join(w.write(ctx, folder("short"), 170), w.write(ctx, folder("long"), o.Links)); err != nil {
		return err
	}
	began := time.Now()
	if _, err := waybill.OpenArchive(ctx, url("long")); err != nil {
		return err
	}
	fmt.Printf("%d links open in %.2f s before they are joined\n", o.Links, time.Since(began).Seconds())
	if err := errors.Join(schedule(ctx, db, url("short")), schedule(ctx, db, url("long")), folder("long").prune(ctx)); err != nil {
		return err
	}
	for range o.Times {
		at := w.start + rand.Uint64N(w.end-w.start)
		got, err := db.Restore(ctx, url("long"), waybill.RestoreOptions{AsOf: waybill.Timestamp(at), DryRun: true})
		if want := w.fingerprint(at); err != nil || got.Sum != want {
			return errors.Join(err, fmt.Errorf("at %d the chain gave %v, not %v", at, got.Fingerprint, want))
		}
	}
	fmt.Printf("exact at %d random times\n", o.Times)
	return compare(ctx, db, o.Repeats, waybill.Timestamp(w.end), url("short"), url("long"))
}

// schedule has a schedule make one backup, and waits until no job is left.
func schedule(ctx context.Context, db *waybill.DB, url string) error {
	began := time.Now()
	_, err := db.SetBackupSchedule(ctx, waybill.BackupSchedule{URL: url, Every: time.Hour, FullEvery: 1000 * time.Hour})
	for running := true; running && err == nil; {
		time.Sleep(3 * time.Second)
		var jobs []waybill.Job
		jobs, err = db.Jobs(ctx)
		running = slices.ContainsFunc(jobs, func(j waybill.Job) bool { return j.State == waybill.JobRunning })
		for _, j := range jobs {
			err = errors.Join(err, j.Err)
		}
	}
	fmt.Printf("the schedule's jobs took about %.0f s\n", time.Since(began).Seconds())
	if err == nil {
		_, err = db.RemoveBackupSchedule(ctx, url)
	}
	return err
}

// compare times each step on each chain in turn, so that other load on the machine hits both alike.
func compare(ctx context.Context, db *waybill.DB, repeats int, end waybill.Timestamp, urls ...string) error {
	copies := 0
	restore := func(dry bool) func(string) error {
		return func(url string) error {
			copies++
			_, err := db.Restore(ctx, url, waybill.RestoreOptions{AsOf: end, DryRun: dry, IntoPrefix: fmt.Appendf(nil, "%03d/", copies)})
			return err
		}
	}
	for _, step := range []struct {
		name string
		do   func(url string) error
	}{
		{"open and list", func(url string) error {
			archive, err := waybill.OpenArchive(ctx, url)
			if err == nil && len(archive.Links()) > 171 {
				err = fmt.Errorf("%s has %d links", url, len(archive.Links()))
			}
			return err
		}},
		{"dry run", restore(true)},
		{"restore", restore(false)},
	} {
		took := make([]loadgen.Latencies, len(urls))
		for i := range repeats * len(urls) {
			if err := timed(&took[i%len(urls)], func() error { return step.do(urls[i%len(urls)]) }); err != nil {
				return err
			}
		}
		fmt.Printf("%-14s 170 links %s; the week %s\n", step.name, describe(took[0], took[0]), describe(took[1], took[0]))
	}
	return nil
}
