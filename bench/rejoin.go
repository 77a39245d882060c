package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/time/rate"

	"github.com/tallowmere/waybill"
	"github.com/tallowmere/waybill/internal/base/pace"
)

// rejoin times the worst case: the old primary gives up as many writes as it must then catch up on, all over the rows.
func (d *standbyDrill) rejoin(ctx context.Context) error {
	if d.coldRows() == 0 {
		return errors.New("a rejoin needs --cold-gb")
	}
	if err := d.catchUp(ctx); err != nil {
		return err
	}
	old, promoted, url := d.primary, d.standby, d.primary.Cluster.BackupURL()
	if _, err := promoted.DB.PromoteStandby(ctx, waybill.PromoteOptions{Mode: waybill.Unfenced}); err != nil {
		return err
	}
	var lost, kept atomic.Uint64
	var group errgroup.Group
	group.Go(func() error { return d.overwrite(ctx, old.DB, &lost) })
	group.Go(func() error { return d.overwrite(ctx, promoted.DB, &kept) })
	var link waybill.Link
	if err := errors.Join(group.Wait(), timed("promoted", "first-backup", func() (err error) {
		link, err = promoted.DB.Backup(ctx, url, waybill.BackupOptions{})
		return err
	})); err != nil {
		return err
	}
	dir, err := os.MkdirTemp("", "bench-given-up-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(dir)
	file := filepath.Join(dir, "given-up.jsonl")
	d.primary, d.standby = promoted, old
	if err := timed("old-primary", "rejoin-until-caught-up", func() error {
		if err := timed("old-primary", "rejoin-command", func() error { return old.Run(ctx, "standby", "start", url, "--rejoin", "--given-up", file) }); err != nil {
			return err
		}
		return d.await(ctx, func(s waybill.StandbyStatus) bool { return s.Applied >= link.End })
	}); err != nil {
		return err
	}
	if saved, err := countVersions(file); err != nil || saved != lost.Load() {
		return errors.Join(err, fmt.Errorf("the file has %d of %d writes, so no figure counts", saved, lost.Load()))
	}
	report("old-primary", "given-up", float64(lost.Load()), "versions")
	report("old-primary", "caught-up-on", float64(kept.Load()), "versions")
	if err := d.switchBack(ctx); err != nil {
		return err
	}
	return d.compare(ctx, []waybill.Timestamp{link.End})
}

// overwrite puts random cold rows, at the rate and for the duration.
func (d *standbyDrill) overwrite(ctx context.Context, db *waybill.DB, written *atomic.Uint64) error {
	const writers = 256
	sending, stop := context.WithTimeout(ctx, d.duration)
	defer stop()
	turns := rate.NewLimiter(rate.Limit(d.rate()), writers)
	var group errgroup.Group
	for range writers {
		random := rand.New(rand.NewPCG(rand.Uint64(), d.seed))
		group.Go(func() error {
			for turns.Wait(sending) == nil {
				key := bulkKey(fmt.Sprintf("cold/%d/", random.IntN(coldImports)), random.IntN(d.coldRows()))
				if _, err := db.Put(ctx, key, bulkValue(random, valueBytes)); err != nil {
					return err
				}
				written.Add(1)
			}
			return nil
		})
	}
	return group.Wait()
}

// switchBack reports for how long a writer that turns to the standby when it is refused gets no write through.
func (d *standbyDrill) switchBack(ctx context.Context) error {
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error {
		_, err := d.standby.DB.PromoteStandby(ctx, waybill.PromoteOptions{Mode: waybill.Switch})
		return err
	})
	group.Go(func() error {
		for to, last := d.primary, time.Now(); pace.Sleep(ctx, time.Millisecond); {
			switch _, err := to.DB.Put(ctx, []byte("switch"), nil); {
			case errors.Is(err, waybill.ErrReadOnly):
				to = d.standby
			case err != nil:
				return err
			case to == d.standby:
				report("old-primary", "writes-stopped-by-the-return", time.Since(last).Seconds(), "s")
				return nil
			default:
				last = time.Now()
			}
		}
		return ctx.Err()
	})
	return group.Wait()
}

func countVersions(name string) (n uint64, _ error) {
	file, err := os.Open(name)
	if err != nil {
		return 0, err
	}
	defer file.Close()
	for lines := json.NewDecoder(file); lines.More(); {
		var line struct{ Key string }
		if err := lines.Decode(&line); err != nil {
			return n, err
		} else if line.Key != "" {
			n++
		}
	}
	return n, nil
}
