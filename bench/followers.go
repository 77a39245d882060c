package main

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tallowmere/waybill"
	"github.com/tallowmere/waybill/bench/system"
	"github.com/tallowmere/waybill/internal/base/pace"
)

const watchedKeys, watchedRanges = 10_000, 100

func watchedKey(i int) string { return fmt.Sprintf("watched/%05d", i) }

// followers compares one follower of 10,000 keys with a follower for each, in turn, while those get 50 uneven writes a second.
func (b *bench) followers(ctx context.Context) error {
	w, err := b.StartWaybill(ctx, false)
	if err != nil {
		return err
	}
	defer w.Close()
	var each []waybill.Span
	var splits [][]byte
	for i := range watchedKeys {
		each = append(each, waybill.Prefix(watchedKey(i)))
		if i%(watchedKeys/watchedRanges) == 0 {
			splits = append(splits, []byte(watchedKey(i)))
		}
	}
	if err := w.DB.Split(ctx, splits...); err != nil {
		return err
	}
	for _, spans := range slices.Repeat([][]waybill.Span{{waybill.Prefix("watched/")}, each}, 3) {
		if err := b.watch(ctx, w, spans); err != nil {
			return err
		}
	}
	return nil
}

// watch follows some spans that hold all watched keys, and fails unless each write arrives once.
func (b *bench) watch(ctx context.Context, w *system.Waybill, spans []waybill.Span) error {
	var mu sync.Mutex
	var end waybill.Timestamp
	var written, arrived []waybill.Timestamp
	var delays []time.Duration
	var starting sync.WaitGroup
	starting.Add(len(spans))
	name, began := fmt.Sprint(len(spans), "-followers"), time.Now()
	followers, ctx := errgroup.WithContext(ctx)
	for _, s := range spans {
		followers.Go(func() error {
			started := sync.OnceFunc(starting.Done)
			for event, err := range w.DB.Follow(ctx, s, 0) {
				started()
				mu.Lock()
				if event.Key != nil {
					arrived, delays = append(arrived, event.Timestamp), append(delays, time.Since(event.Timestamp.Time()))
				}
				done := end != 0 && event.Resolved >= end
				mu.Unlock()
				if done || err != nil {
					return err
				}
			}
			return nil
		})
	}
	starting.Wait()
	report("waybill", "start-"+name, ms(time.Since(began)), "ms")
	zipf := rand.NewZipf(rand.New(rand.NewPCG(b.seed, 0)), 1.01, 1, watchedKeys-1)
	before := ownCPU()
	err := reportCores(w, name, func() error {
		for began = time.Now(); time.Since(began) < b.duration; {
			at, err := w.DB.Put(ctx, []byte(watchedKey(int(zipf.Uint64())*7919%watchedKeys)), []byte("moved"))
			if err != nil {
				return err
			}
			written = append(written, at)
			pace.Sleep(ctx, time.Duration(len(written))*time.Second/50-time.Since(began))
		}
		return nil
	})
	report("waybill", "client-cpu-"+name, 100*float64(ownCPU()-before)/float64(time.Since(began)), "% of a core")
	mu.Lock()
	end = slices.Max(append(written, 1))
	mu.Unlock()
	if err := errors.Join(err, followers.Wait()); err != nil {
		return err
	}
	if !slices.Equal(slices.Sorted(slices.Values(written)), slices.Sorted(slices.Values(arrived))) {
		return fmt.Errorf("%d versions arrived of %d writes, or other ones, so no figure counts", len(arrived), len(written))
	}
	slices.Sort(delays)
	report("waybill", "delay-p50-"+name, ms(delays[len(delays)/2]), "ms")
	report("waybill", "delay-max-"+name, ms(delays[len(delays)-1]), "ms")
	return nil
}

func ownCPU() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // It fails only for wrong arguments.
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}
