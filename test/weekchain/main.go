// Weekchain times a week of continuous backup against a chain of 170 links with the same versions.
//
//	go run ./test/weekchain
//
// Nobody can wait a week, so it writes both chains straight into a blob server's directory. A real schedule on
// real processes then joins the long one, and the same cluster restores both.
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"os/signal"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/tallowmere/waybill"
	"github.com/tallowmere/waybill/internal/programs/cli"
	"github.com/tallowmere/waybill/internal/programs/dev"
)

type options struct {
	rows, writes, links, times, repeats, port int
	seed                                      uint64
	dir                                       string
}

func main() {
	os.Setenv("AWS_EC2_METADATA_DISABLED", "true")
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	if len(os.Args) > 1 && !strings.HasPrefix(os.Args[1], "-") { // started by itself, as waybill
		os.Exit(cli.Run(ctx, os.Args[1:], os.Stdin, os.Stdout, os.Stderr))
	}
	var o options
	flag.IntVar(&o.rows, "rows", 1_000_000, "how many rows the full backup has")
	flag.IntVar(&o.writes, "writes", 1_500_000, "how many writes all the increments hold")
	flag.IntVar(&o.links, "links", 60_480, "the long chain's length")
	flag.IntVar(&o.times, "times", 50, "how many random times to check")
	flag.IntVar(&o.repeats, "repeats", 7, "how often to time each step")
	flag.Uint64Var(&o.seed, "seed", rand.Uint64(), "picks the writes and the times")
	flag.IntVar(&o.port, "port", 0, "use 100 ports from this one up (default free ones)")
	flag.StringVar(&o.dir, "dir", "", "where to make the temporary directory")
	flag.Parse()
	err := run(ctx, o)
	if stop(); err != nil {
		fmt.Fprintln(os.Stderr, "failed:", err)
		os.Exit(1)
	}
}

func run(ctx context.Context, o options) (err error) {
	fmt.Println("seed", o.seed)
	binary, err := os.Executable()
	if err != nil {
		return err
	}
	if o.dir, err = os.MkdirTemp(o.dir, "weekchain"); err != nil {
		return err
	}
	defer os.RemoveAll(o.dir)
	cluster, err := dev.Start(ctx, dev.Config{Binary: binary, Dir: o.dir, Nodes: 3, Port: o.port})
	if err != nil {
		return err
	}
	defer cluster.Close()
	db, err := cluster.Open(ctx)
	if err != nil {
		return err
	}
	defer db.Close()
	status, err := db.Status(ctx)
	if err != nil {
		return err
	}
	w := newWeek(o, status.Cluster)
	url := func(path string) string {
		return "s3://week/" + path + "?" + strings.SplitN(cluster.BackupURL(), "?", 2)[1]
	}
	folder := func(path string) folder { return folder{dir: filepath.Join(cluster.Describe().Blob.Dir, "week", path)} }
	if err := errors.Join(w.write(ctx, folder("short"), 170), w.write(ctx, folder("long"), o.links)); err != nil {
		return err
	}
	began := time.Now()
	if _, err := waybill.OpenArchive(ctx, url("long")); err != nil {
		return err
	}
	fmt.Printf("%d links open in %.2f s before they are joined\n", o.links, time.Since(began).Seconds())
	if err := errors.Join(schedule(ctx, db, url("short")), schedule(ctx, db, url("long")), folder("long").prune(ctx)); err != nil {
		return err
	}
	for range o.times {
		at := w.start + rand.Uint64N(w.end-w.start)
		got, err := db.Restore(ctx, url("long"), waybill.RestoreOptions{AsOf: waybill.Timestamp(at), DryRun: true})
		if want := w.fingerprint(at); err != nil || got.Sum != want {
			return errors.Join(err, fmt.Errorf("at %d the chain gave %v, not %v", at, got.Fingerprint, want))
		}
	}
	fmt.Printf("exact at %d random times\n", o.times)
	return compare(ctx, db, o.repeats, waybill.Timestamp(w.end), url("short"), url("long"))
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
		took := make([][]float64, len(urls))
		for i := range repeats * len(urls) {
			began := time.Now()
			if err := step.do(urls[i%len(urls)]); err != nil {
				return err
			}
			took[i%len(urls)] = append(took[i%len(urls)], time.Since(began).Seconds())
		}
		fmt.Printf("%-14s", step.name)
		for i, name := range []string{"170 links", "the week"} {
			slices.Sort(took[i])
			fmt.Printf("  %s %.3f s (%.3f to %.3f)", name, took[i][repeats/2], took[i][0], took[i][repeats-1])
		}
		fmt.Println()
	}
	return nil
}
