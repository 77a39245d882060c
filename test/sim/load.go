package sim

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/tallowmere/waybill"
	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/test/history"
	"github.com/tallowmere/waybill/test/load"
)

const (
	prefix    = "sim/"
	backupURL = "s3://backups/sim"
)

func (w *world) newLoad(d dice, kept time.Duration) *load.Load {
	haste := time.Duration(1)
	if w.blinks {
		haste = 5 // so that calls meet the pauses
	}
	return load.New(load.Config{
		DBs: w.clients, Open: w.open, Seed: d.Uint64(), Prefix: prefix, Nodes: len(w.machines), Clients: 6, History: kept,
		Pause:        between(d, 50*time.Millisecond, 300*time.Millisecond) / haste,
		JobPause:     between(d, 700*time.Millisecond, 8*time.Second),
		ReshapePause: between(d, 300*time.Millisecond, 3*time.Second),
		Timeout:      3 * time.Second,
		BackupURL:    backupURL,
		Before:       w.announce,
		FalseLoss:    w.falseLoss,
	})
}

var lossOfDisks = regexp.MustCompile(`^the disks of the nodes \[([\d ]+)\] have been put back(?:, those of the nodes \[([\d ]+)\] are gone)?, and writes that the feed gave`)

// falseLoss recognises the known issue "A feed can be refused though nothing was lost". The refusal must name
// two disks or more, and only those of machines that did lose one. No fault may be running.
func (w *world) falseLoss(err error) bool {
	if !errors.Is(err, waybill.ErrNotCovered) {
		return false
	}
	named := lossOfDisks.FindStringSubmatch(err.Error())
	if named == nil {
		return false
	}
	nodes := strings.Fields(named[1] + " " + named[2])
	for _, node := range nodes {
		if !slices.ContainsFunc(w.machines, func(m *machine) bool { return m.mayRejoin && fmt.Sprint(wire.NodeOf(m.node.Load().Store())) == node }) {
			return false
		}
	}
	return len(nodes) > 1
}

// announce passes a step of the workload to a fault that waits for one.
func (w *world) announce(m load.Moment) {
	if m.Key != "" {
		w.lastKey.Store(&m.Key)
	}
	select {
	case w.moments[m.Step] <- m:
	default:
	}
}

// checkHistory learns the outcomes that are still unknown, and judges all that the clients were told.
func (w *world) checkHistory() {
	ctx, cancel := context.WithTimeout(context.Background(), 2*patience)
	defer cancel()
	if err := w.load.Settle(ctx); err != nil {
		w.fail("the workload cannot finish after the faults: %v", err)
		return
	}
	report := history.Check(w.load.Recorder().Record())
	for _, name := range slices.Sorted(maps.Keys(report.Counts)) {
		w.logf("calls: %d %s", report.Counts[name], name)
	}
	if err := report.Err(); err != nil {
		w.fail("%v", err)
	}
}
