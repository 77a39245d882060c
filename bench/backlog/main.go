// Command backlog measures how a program that uses the Go client gets over a pause, or over more requests than its
// cores can run. It uses only the public package, and one run tries one thing, since a backlog leaves its mark on a process.
//
// internal/base/admission/README.md says what to expect.
package main

import (
	"context"
	"flag"
	"fmt"
	"log"
	"math/rand/v2"
	"os"
	"os/exec"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tallowmere/waybill"
)

const (
	// deadline is each request's, from when it fell due.
	deadline = 4 * time.Second
	// The top rate is what the program gets while it keeps so many requests in flight.
	topInFlight = 2000
	topTime     = 3 * time.Second
	// The load rises for rampTime, and the trouble begins at calmTime.
	rampTime, calmTime = time.Second, 3 * time.Second
)

// trial is a calm load, with some trouble in its midst.
type trial struct {
	// load and excess are shares of the top rate.
	load, excess   float64
	trouble, after time.Duration
	waits          bool
}

func main() {
	var t trial
	endpoints := flag.String("endpoints", "127.0.0.1:7400", "a running cluster; keys under backlog/ are left there")
	rows := flag.Int("rows", 100_000, "how many rows to use")
	flag.Float64Var(&t.load, "load", 0.75, "the `share` of the program's top rate before and after the trouble")
	flag.Float64Var(&t.excess, "excess", 0, "the `share` of it during the trouble; without this, the trouble is a pause of the process")
	flag.DurationVar(&t.trouble, "for", time.Second, "how long the trouble lasts")
	flag.DurationVar(&t.after, "after", 10*time.Second, "how long to go on afterwards")
	flag.BoolVar(&t.waits, "wait", false, "start each request with DB.Go, and not with a go statement")
	cost := flag.Float64("cost", 0, "make no trouble, and measure the library's CPU at this `rate` of requests")
	verbose := flag.Bool("v", false, "print every half second")
	flag.Parse()
	log.SetFlags(0)
	if *rows < 2 || t.load <= 0 || t.excess < 0 || t.trouble < slotTime || t.after < slotTime {
		log.Fatalf("-rows must be at least 2, -load positive, -excess not negative, and -for and -after at least %v", slotTime)
	}
	s, err := openStore(strings.Split(*endpoints, ","), *rows)
	if err != nil {
		log.Fatal(err)
	}
	if *cost > 0 {
		if err := printCost(s, *cost); err != nil {
			log.Fatal(err)
		}
		return
	}
	top := topRate(s)
	record, err := t.run(s, top)
	if err != nil {
		log.Fatal(err)
	}
	if *verbose {
		record.printSlots()
	}
	record.printSummary(t, top)
}

func topRate(s *store) float64 {
	var requests errgroup.Group
	requests.SetLimit(topInFlight)
	var answers atomic.Int64
	warm := time.Now().Add(rampTime)
	for due := time.Now(); due.Sub(warm) < topTime; due = time.Now() {
		requests.Go(func() error {
			if err := s.request(context.Background(), due); err == nil && due.After(warm) {
				answers.Add(1)
			}
			return nil
		})
	}
	_ = requests.Wait() // None returns an error.
	return float64(answers.Load()) / topTime.Seconds()
}

func (t trial) end() time.Duration { return calmTime + t.trouble + t.after }

func (t trial) shareAt(at time.Duration) float64 {
	if t.excess > 0 && calmTime <= at && at < calmTime+t.trouble {
		return t.excess
	}
	return t.load * min(0.1+at.Seconds()/rampTime.Seconds(), 1)
}

// run is an open loop: requests fall due at random, however the earlier ones fare.
func (t trial) run(s *store, top float64) (*record, error) {
	start := func(ctx context.Context, request func(context.Context)) error {
		go request(ctx)
		return nil
	}
	if t.waits {
		start = waitingStart(s.db)
	}
	r := newRecord(t.end())
	paused := make(chan error, 1)
	if t.excess == 0 {
		time.AfterFunc(calmTime, func() { paused <- pauseSelf(t.trouble) })
	} else {
		paused <- nil
	}
	var requests sync.WaitGroup
	for at := time.Duration(0); at < t.end(); at += time.Duration(rand.ExpFloat64() / (top * t.shareAt(at)) * float64(time.Second)) {
		due := r.began.Add(at)
		early := time.Until(due)
		if early < -deadline/2 && t.waits {
			r.add(due, false) // A program that waits has a queue of its own, and drops what has too little time left.
			continue
		}
		time.Sleep(early)
		requests.Add(1)
		if err := start(context.Background(), func(ctx context.Context) {
			defer requests.Done()
			err := s.request(ctx, due)
			r.add(due, err == nil)
			if err != nil {
				r.failedCalls.Add(1)
			}
		}); err != nil {
			return nil, err
		}
	}
	requests.Wait()
	return r, <-paused
}

// waitingStart returns DB.Go. It asks for the method, so that this program also builds beside a release that lacks it.
func waitingStart(db *waybill.DB) func(context.Context, func(context.Context)) error {
	starter, ok := any(db).(interface {
		Go(ctx context.Context, fn func(context.Context)) error
	})
	if !ok {
		log.Fatal("-wait needs a client that has DB.Go")
	}
	return starter.Go
}

func pauseSelf(d time.Duration) error {
	script := fmt.Sprintf("kill -STOP %d; sleep %f; kill -CONT %[1]d", os.Getpid(), d.Seconds())
	return exec.CommandContext(context.Background(), "sh", "-c", script).Run()
}
