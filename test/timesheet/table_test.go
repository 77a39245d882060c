package main

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill/internal/programs/workload"
)

func TestEachPhaseGetsTheSharesOfItsOwnSeconds(t *testing.T) {
	began := time.Unix(1000, 0)
	// It is idle for five seconds, and then spends five as it is told.
	machineOf := func(name string, later sample) machine {
		m := machine{name, []sample{{Time: began}}}
		for i := range 10 {
			next := m.samples[i].plus(1, [...]sample{{Idle: 1}, later}[i/5])
			next.Time = next.Time.Add(time.Second)
			m.samples = append(m.samples, next)
		}
		return m
	}
	rows := strings.Split(table(
		[]workload.Phase{
			{Name: "load", Started: began, Seconds: 5},
			{Name: "traffic", Started: began.Add(5500 * time.Millisecond), Seconds: 4},
			{Name: "too late", Started: began.Add(9 * time.Second), Seconds: 4},
		},
		[]machine{machineOf("a", sample{Code: 0.4, Busy: 0.6, Idle: 0.4}), machineOf("b", sample{Disk: 0.2, Stolen: 0.8}), {name: "silent"}},
	), "\n")
	require.Equal(t, []string{
		"| load | 5.0 | 0 | 0 | 0 | 0 | 100 | a: 100 idle, 0 stolen |",
		"| traffic | 4.0 | 20 | 10 | 10 | 40 | 20 | b: 0 idle, 80 stolen |",
		"",
	}, rows[2:])
}
