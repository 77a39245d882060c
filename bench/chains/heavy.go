package chains

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/tallowmere/waybill"
	"github.com/tallowmere/waybill/bench/system"
)

// Heavy builds a chain whose increments outweigh its full backup, on storage that is as slow as S3. It times its
// restores against that of one full backup of the same state, and compares every row. It counts the requests of each step.
//
// With Options.Keep the first run only builds the chain, and later ones only restore it.
func Heavy(ctx context.Context, o Options) (err error) {
	h := heavy{Options: o, dir: o.Keep}
	if o.Keep == "" {
		if h.dir, err = os.MkdirTemp("", "bench-chain-"); err != nil {
			return err
		}
		defer os.RemoveAll(h.dir)
	}
	if h.storage, err = startStorage(h.dir, o.Port); err != nil {
		return err
	}
	defer h.storage.close()
	h.history = newHistory(o)
	if record, absent := os.ReadFile(h.recordPath()); absent == nil {
		if err := json.Unmarshal(record, h.history); err != nil {
			return err
		}
	} else if err := h.buildAll(ctx); err != nil || o.Keep != "" {
		return err
	}
	for i := range o.Repeats {
		if o.Serve {
			if err := h.serve(ctx, h.history.End); err != nil {
				return err
			}
			continue
		}
		times := h.history.randomTimes(o.Times, o.Seed+uint64(i))
		err := errors.Join(h.restore(ctx, "one full backup", "single", waybill.Latest), h.restore(ctx, "the chain's end", "chain", waybill.Latest))
		for _, at := range times {
			err = errors.Join(err, h.restore(ctx, fmt.Sprintf("%d%% into it", 100*(max(at, h.history.Start)-h.history.Start)/(h.history.End-h.history.Start)), "chain", at))
		}
		if err != nil {
			return err
		}
	}
	if o.Keep != "" && !o.Expire {
		return nil
	}
	return h.verifyAndExpire(ctx)
}

type heavy struct {
	Options
	dir     string
	storage *storage
	history *history
}

// step prints the time that work takes, the CPU time of a cluster's nodes meanwhile, and the requests.
func (h *heavy) step(name string, cluster system.System, work func() error) (cpuSeconds float64, err error) {
	before, err := system.Measure(cluster)
	if err != nil {
		return 0, err
	}
	h.storage.bypassed.Store(false)
	defer h.storage.bypassed.Store(true)
	began := time.Now()
	if err := work(); err != nil {
		return 0, fmt.Errorf("%s: %w", name, err)
	}
	took := time.Since(began)
	after, err := system.Measure(cluster)
	cpuSeconds = after.CPUSeconds - before.CPUSeconds
	fmt.Printf("%-16s %7.2f s %6.1f core-s %5d MiB  %s\n", name, took.Seconds(), cpuSeconds, after.Resident>>20, h.storage.tally())
	return cpuSeconds, err
}

func (h *heavy) recordPath() string { return filepath.Join(h.dir, "history.json") }

func (h *heavy) buildAll(ctx context.Context) error {
	if err := h.inCluster(ctx, func(source *system.Waybill) error { return h.build(ctx, source) }); err != nil {
		return err
	}
	if err := h.backUpLastState(ctx, h.storage.url("chain"), h.storage.url("single")); err != nil {
		return err
	}
	record, err := json.Marshal(h.history)
	return errors.Join(err, os.WriteFile(h.recordPath(), record, 0o600))
}

func (h *heavy) build(ctx context.Context, source *system.Waybill) error {
	url := h.storage.url("chain")
	if err := h.history.load(ctx, source.DB); err != nil {
		return err
	}
	var full waybill.Link
	if _, err := h.step("full backup", source, func() (err error) {
		full, err = source.DB.Backup(ctx, url, waybill.BackupOptions{})
		return err
	}); err != nil {
		return err
	}
	objects, _, err := filesUnder(h.dir, ".pack")
	if err != nil {
		return err
	}
	fmt.Printf("%d MB in %d objects of %.1f MiB\n", full.Bytes/1e6, objects, float64(full.Bytes)/float64(objects<<20))
	// The rest is not timed, and would spend half of its time waiting for these.
	for _, rate := range []string{"backup_rate", "import_rate"} {
		if _, err := source.DB.SetSetting(ctx, rate, "256MiB"); err != nil {
			return err
		}
	}
	return h.history.extend(ctx, source.DB, url)
}

func (h *heavy) restore(ctx context.Context, name, backup string, asOf waybill.Timestamp) error {
	return h.inCluster(ctx, func(target *system.Waybill) error {
		var got waybill.Restored
		cpuSeconds, err := h.step(name, target, func() (err error) {
			got, err = target.DB.Restore(ctx, h.storage.url(backup), waybill.RestoreOptions{AsOf: asOf, DryRun: h.DryRun})
			return err
		})
		if err != nil {
			return err
		}
		size, err := h.history.check(ctx, h.rowsIn(target.DB), min(asOf, h.history.End), "", got.Fingerprint)
		if err != nil {
			return err
		}
		_, stored, err := filesUnder(filepath.Join(target.Cluster.Nodes[0].Store, "data", "engine"), ".table")
		fmt.Printf("%16s exact: %d rows of %d MB; one copy takes %d MB, %.1f for each core-second\n", "", got.Rows, size/1e6, stored/1e6, float64(stored)/1e6/cpuSeconds)
		return err
	})
}

// verifyAndExpire ends with the chain's last state alone, for which the expiry writes a base.
func (h *heavy) verifyAndExpire(ctx context.Context) error {
	url := h.storage.url("chain")
	return h.inCluster(ctx, func(heir *system.Waybill) error {
		_, unsound := h.step("verify", heir, func() error {
			archive, err := waybill.OpenArchive(ctx, url)
			if err == nil {
				_, err = archive.Verify(ctx)
			}
			return err
		})
		_, err := h.step("expiry", heir, func() error {
			_, err := heir.DB.ExpireBackup(ctx, url, waybill.ExpireOptions{Before: h.history.End, Apply: true, ClusterGone: true})
			return err
		})
		return errors.Join(unsound, err)
	})
}

// filesUnder passes over those that go meanwhile.
func filesUnder(dir, suffix string) (count int, bytes int64, err error) {
	err = filepath.WalkDir(dir, func(name string, entry fs.DirEntry, err error) error {
		if err != nil || !strings.HasSuffix(name, suffix) {
			return err
		}
		if info, gone := entry.Info(); gone == nil {
			count, bytes = count+1, bytes+info.Size()
		}
		return nil
	})
	return count, bytes, err
}
