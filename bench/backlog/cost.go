package main

import (
	"context"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
)

const (
	costTime = 4 * time.Second
	// The stub answers as often as a busy cluster lets a handle send.
	stubPeriod = 3 * time.Millisecond
)

// printCost compares the program's CPU for a request with that of the same program whose calls only wait.
func printCost(s *store, rate float64) error {
	whole, err := costOf(s.request, rate)
	if err != nil {
		return err
	}
	stub := new(stub)
	stub.answered.Store(new(make(chan struct{})))
	go stub.run()
	own, err := costOf(stub.request, rate)
	fmt.Printf("%.1f µs a request, %.1f against a stub, so %.1f in the library\n", whole, own, whole-own)
	return err
}

// costOf returns the microseconds of CPU for each request of an open loop.
func costOf(request func(context.Context, time.Time) error, rate float64) (float64, error) {
	var requests sync.WaitGroup
	var failed atomic.Int64
	var before time.Duration
	counted, warm := 0, time.Now().Add(rampTime)
	for due := time.Now(); due.Sub(warm) < costTime; due = due.Add(time.Duration(rand.ExpFloat64() / rate * float64(time.Second))) {
		time.Sleep(time.Until(due))
		if due.After(warm) {
			counted++
			if counted == 1 {
				before = cpuTime()
			}
		}
		requests.Go(func() {
			if err := request(context.Background(), due); err != nil {
				failed.Add(1)
			}
		})
	}
	requests.Wait()
	if failed.Load() > 0 {
		return 0, fmt.Errorf("%d requests failed, so no figure counts", failed.Load())
	}
	return float64((cpuTime() - before).Microseconds()) / float64(counted), nil
}

func cpuTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // It fails only for an unknown first argument.
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// stub stands for a library that costs nothing. A call parks its caller, as any must.
type stub struct{ answered atomic.Pointer[chan struct{}] }

func (s *stub) run() {
	for range time.Tick(stubPeriod) {
		close(*s.answered.Swap(new(make(chan struct{}))))
	}
}

func (s *stub) request(ctx context.Context, due time.Time) error {
	ctx, cancel := context.WithDeadline(ctx, due.Add(deadline))
	defer cancel()
	if rand.Float64() < writeShare {
		s.call(ctx)
	}
	s.call(ctx)
	return ctx.Err()
}

func (s *stub) call(ctx context.Context) {
	select {
	case <-*s.answered.Load():
	case <-ctx.Done():
	}
}
