package main

import (
	"fmt"
	"runtime/metrics"
	"sync/atomic"
	"time"
)

const (
	slotTime = 500 * time.Millisecond
	// A slot is good if none of its requests failed, and 99% took no longer than timely.
	timely = 400 * time.Millisecond
)

// record is how a trial went, by the half second.
type record struct {
	began       time.Time
	slots       []slot
	failedCalls atomic.Int64
}

type slot struct {
	// Of the requests that fell due in it.
	due, late, missed atomic.Int64
	// answers came in it, and memory is what the process had taken from the system by its end.
	answers, memory atomic.Int64
}

func newRecord(length time.Duration) *record {
	r := &record{began: time.Now(), slots: make([]slot, length/slotTime)}
	for i := range r.slots {
		time.AfterFunc(time.Duration(i+1)*slotTime-slotTime/10, func() {
			sample := []metrics.Sample{{Name: "/memory/classes/total:bytes"}}
			metrics.Read(sample)
			r.slots[i].memory.Store(int64(sample[0].Value.Uint64()))
		})
	}
	return r
}

// at returns a slot that nobody reads for a time after the end.
func (r *record) at(since time.Duration) *slot {
	if i := int(since / slotTime); i < len(r.slots) {
		return &r.slots[i]
	}
	return new(slot)
}

func (r *record) add(due time.Time, answered bool) {
	now, dueAt := time.Since(r.began), due.Sub(r.began)
	s := r.at(dueAt)
	s.due.Add(1)
	if !answered {
		s.missed.Add(1)
		return
	}
	r.at(now).answers.Add(1)
	if now-dueAt > timely {
		s.late.Add(1)
	}
}

func (r *record) printSlots() {
	fmt.Println("second      due  answers     late   missed      MiB")
	for i := range r.slots {
		s := &r.slots[i]
		fmt.Printf("%6.1f %8d %8d %8d %8d %8d\n",
			(time.Duration(i) * slotTime).Seconds(), s.due.Load(), s.answers.Load(), s.late.Load(), s.missed.Load(), s.memory.Load()>>20)
	}
}

func (r *record) printSummary(t trial, top float64) {
	ended := calmTime + t.trouble
	var answers, memory int64
	var back time.Duration
	for at := calmTime; at < t.end(); at += slotTime {
		s := r.at(at)
		if at < ended {
			answers += s.answers.Load()
		}
		if s.missed.Load() > 0 || 100*s.late.Load() > s.due.Load() {
			back = max(at+slotTime-ended, 0)
		}
		memory = max(memory, s.memory.Load())
	}
	fmt.Printf("top %.0f/s", top)
	if t.excess > 0 {
		fmt.Printf(", goodput %.0f%%, %d MiB halfway", 100*float64(answers)/t.trouble.Seconds()/top, r.at(calmTime+t.trouble/2).memory.Load()>>20)
	}
	fmt.Printf(", %d MiB at most, %d calls failed, ", memory>>20, r.failedCalls.Load())
	if back >= t.after {
		fmt.Print("not ")
	}
	fmt.Printf("back in %.1f s\n", back.Seconds())
}
