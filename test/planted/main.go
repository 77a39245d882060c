// Command planted shows that the tests catch a breach of each rule of the design.
//
// It compiles the tests against an edited copy of the source, through go's -overlay flag, and requires
// those that each bug names to fail. The tree is never changed, and the product has no switch for any
// of the bugs.
//
//	go run ./test/planted [-only REGEXP] [-runs N] [-v]
package main

import (
	"errors"
	"flag"
	"fmt"
	"os"
	"regexp"
	"runtime"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
)

func main() {
	only := flag.String("only", "", "plant only the bugs whose rule, name or tests' package matches this expression")
	runs := flag.Int("runs", 1, "require this many catches of each bug, to find a test that catches it only by luck")
	verbose := flag.Bool("v", false, "show how each test failed")
	flag.Parse()
	if err := plant(*only, max(*runs, 1), *verbose); err != nil {
		fmt.Fprintln(os.Stderr, err)
		os.Exit(1)
	}
}

func plant(only string, runs int, verbose bool) error {
	wanted, err := regexp.Compile(only)
	if err != nil {
		return err
	}
	dir, err := os.MkdirTemp("", "waybill-planted")
	if err != nil {
		return err
	}
	defer os.RemoveAll(dir)
	bugs := slices.DeleteFunc(allBugs(), func(b bug) bool { return !wanted.MatchString(b.String()) && !wanted.MatchString(b.pkg) })
	trial, err := newTrial(dir, bugs)
	if err != nil {
		return err
	}
	var caught, missed atomic.Int32
	var group errgroup.Group
	group.SetLimit(max(runtime.NumCPU()*2/3, 1))
	for id, b := range bugs {
		group.Go(func() error {
			began := time.Now()
			output, err := trial.try(id, runs)
			if err != nil {
				missed.Add(1)
				fmt.Printf("MISSED  %s: %v\n%s", b, err, output)
				return nil
			}
			caught.Add(1)
			if !verbose {
				output = ""
			}
			fmt.Printf("caught  %s, by %s, in %.0f s\n%s", b, b.test, time.Since(began).Seconds(), output)
			return nil
		})
	}
	_ = group.Wait()
	fmt.Printf("%d planted bugs caught, %d missed; %d shared their builds\n", caught.Load(), missed.Load(), len(trial.shared))
	if missed.Load() > 0 || caught.Load() == 0 {
		return errors.New("each bug must be caught, and one at least must be chosen")
	}
	return nil
}

func allBugs() []bug {
	return slices.Concat(leaseBugs, permitBugs, fiveBugs, hedgeBugs, sealBugs, searchBugs, storageBugs, txnBugs, hotBugs, streamBugs, outcomeBugs, feedBugs, accessBugs, importBugs, abortBugs, admissionBugs, bulkBugs, chainBugs, standbyBugs, pastBugs, stampBugs, fenceBugs, rejoinBugs, indexBugs, clusterBugs, recoveryBugs)
}
