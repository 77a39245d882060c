package main

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/tallowmere/waybill/internal/base/pace"
	"github.com/tallowmere/waybill/internal/programs/dev"
)

// absence is a period in which a node is frozen, or else killed. Its times count from the start of the traffic.
type absence struct {
	from, until time.Duration
	killed      bool
}

// freezes draws the absences of a node that loses a share of its time, in pieces from least to most.
func freezes(random *rand.Rand, share float64, least, most, duration time.Duration) (plan []absence) {
	meanGap := float64(least+most) / 2 * (1 - share) / share
	for at := time.Duration(0); share > 0; {
		at += time.Duration(random.ExpFloat64() * meanGap)
		if at >= duration {
			break
		}
		length := least + time.Duration(random.Int64N(int64(most-least)+1))
		plan, at = append(plan, absence{from: at, until: min(at+length, duration)}), at+length
	}
	return plan
}

// with returns a plan in which a long absence takes the place of those that it meets.
func with(plan []absence, long absence) []absence {
	plan = slices.DeleteFunc(slices.Clone(plan), func(a absence) bool { return a.until >= long.from && a.from <= long.until })
	at, _ := slices.BinarySearchFunc(plan, long.from, func(a absence, from time.Duration) int { return int(a.from - from) })
	return slices.Insert(plan, at, long)
}

// play carries one node's plan out, and leaves the node running. It returns the CPU seconds of the processes that it killed.
func play(ctx context.Context, node *dev.Node, plan []absence, zero time.Time) (killedCPU float64, err error) {
	for _, a := range plan {
		if err := pace.Wait(ctx, time.Until(zero.Add(a.from))); err != nil {
			return 0, err
		}
		end := node.Resume
		if a.killed {
			var used float64
			used, err = cpuSeconds(node.PID())
			node.Kill()
			killedCPU, end = killedCPU+used, node.Start
		} else {
			err = node.Pause()
		}
		if err := errors.Join(err, pace.Wait(ctx, time.Until(zero.Add(a.until))), end()); err != nil {
			return 0, err
		}
	}
	return killedCPU, nil
}
