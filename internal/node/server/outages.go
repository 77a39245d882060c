package server

import (
	"context"
	"errors"
	"io/fs"
	"log/slog"
	"slices"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/hlc"
	"github.com/tallowmere/waybill/internal/base/pace"
	"github.com/tallowmere/waybill/internal/base/statefile"
)

const outagesVersion, outagesKept = 1, 256

// outages are the periods in which a store let no timestamp be served (F3). A failure of their file costs only what a later start would know.
type outages struct {
	disk  vfs.FS
	path  string
	log   *slog.Logger
	now   func() hlc.Timestamp
	began time.Time

	mu sync.Mutex
	// list is oldest first.
	list    []*wire.Outage
	unsaved bool
}

// openOutages adds the one that ends with a start. It began at the store's durable bound, which is zero for a new store.
func openOutages(disk vfs.FS, path string, bound hlc.Timestamp, now func() hlc.Timestamp, log *slog.Logger) *outages {
	o := &outages{disk: disk, path: path, log: log, now: now}
	stored := &wire.Outages{}
	content, err := statefile.Read(disk, path, outagesVersion)
	if err == nil {
		err = stored.UnmarshalVT(content)
	}
	if err == nil {
		o.list = stored.List
	} else if !errors.Is(err, fs.ErrNotExist) {
		log.Warn("the record of this store's outages cannot be read", "error", err)
	}
	// Whatever lies above the bound came from a wrong clock, or has now gone on.
	o.endBy(bound)
	o.began = time.Now()
	if outage := (&wire.Outage{State: wire.Outage_DOWN, Start: bound, End: now()}); outage.Start < outage.End {
		if bound == 0 {
			outage.State = wire.Outage_NEW
		}
		o.list, o.unsaved = append(o.list, outage), true
	}
	if len(o.list) > outagesKept {
		o.dropShortestRun()
	}
	o.save()
	return o
}

// dropShortestRun makes room by joining two outages, since one that was forgotten might be that of a lost history.
// The first is left alone: it may be the time before the store was made.
func (o *outages) dropShortestRun() {
	runBefore := func(i int) int64 { return int64(o.list[i].Start - o.list[i-1].End) }
	shortest := 2
	for i := 3; i < len(o.list); i++ {
		if runBefore(i) < runBefore(shortest) {
			shortest = i
		}
	}
	o.list[shortest].Start = min(o.list[shortest].Start, o.list[shortest-1].Start)
	o.list = slices.Delete(o.list, shortest-1, shortest)
}

func (o *outages) endBy(t hlc.Timestamp) {
	for _, outage := range o.list {
		if outage.End > t {
			outage.End, o.unsaved = t, true
		}
	}
}

// correct keeps the present run out of every outage, though the clock was ahead when it began.
func (o *outages) correct() {
	running := time.Since(o.began)
	if began := hlc.Add(o.now(), -running); len(o.list) > 0 && o.list[len(o.list)-1].End > hlc.Add(began, hlc.MaxOffset) {
		o.endBy(began)
	}
}

// keep stores corrections until ctx ends.
func (o *outages) keep(ctx context.Context) {
	pace.Every(ctx, time.Second, o.save)
	o.save()
}

func (o *outages) save() {
	var content []byte
	o.mu.Lock()
	if o.correct(); o.unsaved {
		content, _ = (&wire.Outages{List: o.list}).MarshalVT() // The generated encoder has no way to fail.
	}
	o.unsaved = false
	o.mu.Unlock()
	if content == nil {
		return
	}
	if err := statefile.Write(o.disk, o.path, outagesVersion, content); err != nil {
		o.log.Warn("the record of this store's outages cannot be saved", "error", err)
	}
}

func (o *outages) at(t hlc.Timestamp) *wire.Outage {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.correct()
	if i := slices.IndexFunc(o.list, func(outage *wire.Outage) bool { return outage.Start < t && t < outage.End }); i >= 0 {
		return o.list[i].CloneVT()
	}
	return &wire.Outage{State: wire.Outage_UP}
}
