package main

import (
	"encoding/json"
	"fmt"
	"os"
	"sync"

	"github.com/tallowmere/waybill/internal/programs/workload"
)

// record is the run's report. It is written anew at each change, so that even a run which is killed leaves one.
type record struct {
	mu   sync.Mutex
	path string

	Command []string `json:"command"`
	// Passed says that every step ended, and found no wrong answer. Until then no figure has been checked.
	Passed bool              `json:"passed"`
	Error  string            `json:"error,omitempty"`
	Rates  []timedRate       `json:"rates,omitempty"`
	Runs   []workload.Report `json:"runs,omitempty"`
	Log    []string          `json:"log"`
}

// timedRate is the timed traffic at one rate.
type timedRate struct {
	workload.Figures
	// PerRequest is nil unless the nodes are the run's own, and all stayed up.
	PerRequest *costs `json:"per_request,omitempty"`
}

// add changes the record. A failure to save it must not end a long run, and shows again at the end.
func (r *record) add(change func(*record)) {
	r.mu.Lock()
	defer r.mu.Unlock()
	change(r)
	if err := r.save(); err != nil {
		fmt.Fprintln(os.Stderr, err)
	}
}

func (r *record) end(failure error) error {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.Passed = failure == nil
	if !r.Passed {
		r.Error = failure.Error()
	}
	return r.save()
}

func (r *record) save() error {
	if r.path == "" {
		return nil
	}
	text, err := json.Marshal(r)
	if err == nil {
		err = os.WriteFile(r.path+".new", append(text, '\n'), 0o600)
	}
	if err == nil {
		err = os.Rename(r.path+".new", r.path)
	}
	if err != nil {
		return fmt.Errorf("save the report: %w", err)
	}
	return nil
}
