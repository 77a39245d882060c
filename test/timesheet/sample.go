package main

import (
	"bytes"
	"encoding/json"
	"fmt"
	"io"
	"os"
	"time"

	"github.com/prometheus/procfs"
)

// ticksPerSecond is the unit of a process's CPU times on Linux.
const ticksPerSecond = 100

// sample has a machine's seconds of CPU time so far, by what they went to.
type sample struct {
	Time time.Time
	// Code is the program's time outside the kernel. Busy includes it.
	Code, Busy, Disk, Stolen, Idle float64
}

// record writes a sample each second, until the process is ended.
func record(to io.Writer, program string) error {
	fs, err := procfs.NewDefaultFS()
	if err != nil {
		return err
	}
	var code float64
	var last map[int]uint
	for now := range time.Tick(time.Second) {
		stat, err := fs.Stat()
		if err != nil {
			return err
		}
		ticks, err := userTicks(fs, program)
		if err != nil {
			return err
		}
		for pid, n := range ticks {
			code += float64(n-min(last[pid], n)) / ticksPerSecond
		}
		cpu := stat.CPUTotal
		last = ticks
		s := sample{now, code, cpu.User + cpu.Nice + cpu.System + cpu.IRQ + cpu.SoftIRQ, cpu.Iowait, cpu.Steal, cpu.Idle}
		if err := json.NewEncoder(to).Encode(s); err != nil {
			return err
		}
	}
	return nil
}

// userTicks returns the time outside the kernel of each process of a program, by its ID.
func userTicks(fs procfs.FS, program string) (map[int]uint, error) {
	all, err := fs.AllProcs()
	ticks := map[int]uint{}
	for _, process := range all {
		if stat, err := process.Stat(); err == nil && stat.Comm == program {
			ticks[process.PID] = stat.UTime
		}
	}
	return ticks, err
}

// readSamples leaves out a last line that is still being written.
func readSamples(file string) (samples []sample, err error) {
	text, err := os.ReadFile(file)
	if err != nil {
		return nil, err
	}
	for line := range bytes.Lines(text[:bytes.LastIndexByte(text, '\n')+1]) {
		var s sample
		if err := json.Unmarshal(line, &s); err != nil {
			return nil, fmt.Errorf("%s, line %d: %w", file, len(samples)+1, err)
		}
		samples = append(samples, s)
	}
	return samples, nil
}
