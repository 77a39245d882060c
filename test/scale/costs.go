package main

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"

	"golang.org/x/sync/errgroup"

	"github.com/tallowmere/waybill/internal/programs/dev"
)

// costs are what all nodes have spent. They need Linux and its ss.
type costs struct {
	// Sent and Received are TCP segments with data, and Acks those that were sent or received without any.
	// A packet between two nodes counts at both ends.
	Sent     float64 `json:"packets_sent"`
	Received float64 `json:"packets_received"`
	Acks     float64 `json:"bare_acks"`
	Syncs    float64 `json:"syncs"`
	// WakeUps is how often a thread went to sleep of its own accord.
	WakeUps float64 `json:"wake_ups"`
}

func (c costs) String() string {
	return fmt.Sprintf("%.3f packets sent, %.3f received, %.3f bare acks, %.3f syncs, %.3f wake-ups", c.Sent, c.Received, c.Acks, c.Syncs, c.WakeUps)
}

// reading has the counters of each socket, thread and log. Those that end between two readings are missed.
type reading map[string]costs

// since returns the growth from an earlier reading, over a number of requests.
func (r reading) since(earlier reading, requests float64) (sum costs) {
	for name, now := range r {
		was := earlier[name]
		sum.Sent += max(now.Sent-was.Sent, 0) / requests
		sum.Received += max(now.Received-was.Received, 0) / requests
		sum.Acks += max(now.Acks-was.Acks, 0) / requests
		sum.Syncs += max(now.Syncs-was.Syncs, 0) / requests
		sum.WakeUps += max(now.WakeUps-was.WakeUps, 0) / requests
	}
	return sum
}

func readCosts(ctx context.Context, nodes []*dev.Node) (reading, error) {
	r, own := reading{}, map[float64]bool{}
	// What the nodes do while they are read counts too, so all are asked at once.
	syncs := make([]float64, len(nodes))
	var scrapes errgroup.Group
	for i, n := range nodes {
		scrapes.Go(func() error {
			metric, err := scrape(ctx, n)
			syncs[i] = metric("waybill_log_syncs_total")
			return err
		})
	}
	if err := scrapes.Wait(); err != nil {
		return nil, err
	}
	for i, n := range nodes {
		own[float64(n.PID())], r[n.Store] = true, costs{Syncs: syncs[i]}
		threads, _ := filepath.Glob(fmt.Sprintf("/proc/%d/task/*/status", n.PID())) // the pattern is well formed
		for _, thread := range threads {
			if text, err := os.ReadFile(thread); err == nil {
				r[thread] = costs{WakeUps: numberAfter(string(text), "\nvoluntary_ctxt_switches:\t")}
			}
		}
	}
	sockets, err := exec.CommandContext(ctx, "ss", "--tcp", "--info", "--numeric", "--processes", "--no-header", "--oneline").Output()
	if err != nil {
		return nil, fmt.Errorf("list the sockets: %w", err)
	}
	for line := range strings.Lines(string(sockets)) {
		if fields := strings.Fields(line); len(fields) > 4 && own[numberAfter(line, ",pid=")] {
			c := costs{Sent: numberAfter(line, " data_segs_out:"), Received: numberAfter(line, " data_segs_in:")}
			c.Acks = numberAfter(line, " segs_out:") + numberAfter(line, " segs_in:") - c.Sent - c.Received
			r[fields[3]+" "+fields[4]] = c
		}
	}
	return r, nil
}

var leadingNumber = regexp.MustCompile(`^[0-9.e+]+`)

// numberAfter returns the number that follows a label, or zero if there is none.
func numberAfter(text, label string) float64 {
	_, rest, _ := strings.Cut(text, label)
	number, _ := strconv.ParseFloat(leadingNumber.FindString(rest), 64)
	return number
}

// scrape returns a node's metrics that have no labels, by name.
func scrape(ctx context.Context, n *dev.Node) (metric func(name string) float64, err error) {
	var text []byte
	metric = func(name string) float64 { return numberAfter(string(text), "\n"+name+" ") }
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, "http://"+n.HTTP+"/metrics", nil)
	if err != nil {
		return metric, err
	}
	reply, err := http.DefaultClient.Do(request)
	if err != nil {
		return metric, err
	}
	defer reply.Body.Close()
	text, err = io.ReadAll(reply.Body)
	return metric, err
}
