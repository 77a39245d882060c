package server

import (
	"errors"
	"io/fs"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/hlc"
	"github.com/tallowmere/waybill/internal/base/statefile"
)

const outagesVersion, outagesKept = 1, 256

// outages are the periods in which a store let no timestamp be served, oldest first (F3).
type outages []*wire.Outage

// noteOutage adds the one that ends with a start. It began at the store's durable bound, which is zero for a new store.
// The list is good even with an error, which costs only what a later start would know.
func noteOutage(disk vfs.FS, path string, bound, now hlc.Timestamp) (outages, error) {
	stored := &wire.Outages{}
	content, err := statefile.Read(disk, path, outagesVersion)
	if err == nil {
		err = stored.UnmarshalVT(content)
	}
	if err != nil {
		stored.List = nil
	}
	if errors.Is(err, fs.ErrNotExist) {
		err = nil
	}
	if bound >= now {
		return stored.List, err
	}
	outage := &wire.Outage{State: wire.Outage_DOWN, Start: bound, End: now}
	if bound == 0 {
		outage.State = wire.Outage_NEW
	}
	// Whatever lies above the bound came from a wrong clock, or has now gone on.
	for _, earlier := range stored.List {
		earlier.End = min(earlier.End, bound)
	}
	stored.List = append(stored.List[max(len(stored.List)+1-outagesKept, 0):], outage)
	content, _ = stored.MarshalVT() // The generated encoder has no way to fail.
	return stored.List, errors.Join(err, statefile.Write(disk, path, outagesVersion, content))
}

func (o outages) at(t hlc.Timestamp) *wire.Outage {
	if i := slices.IndexFunc(o, func(outage *wire.Outage) bool { return outage.Start < t && t < outage.End }); i >= 0 {
		return o[i]
	}
	return &wire.Outage{State: wire.Outage_UP}
}
