package archive

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/chainpb"
	"github.com/tallowmere/waybill/internal/backups/blob"
	"github.com/tallowmere/waybill/internal/backups/chain"
	"github.com/tallowmere/waybill/internal/base/hlc"
	"github.com/tallowmere/waybill/internal/base/pace"
	"github.com/tallowmere/waybill/internal/base/retry"
)

const (
	// PinFor is how long a pin outlasts a cluster that has died.
	PinFor         = time.Hour
	renewEvery     = PinFor / 12
	unpinWithin    = 2 * time.Second
	optionalWithin = 3 * time.Second
)

func pinName(job uint64) string { return fmt.Sprint(chain.PinsPrefix, job) }

// Pin keeps a chain from expiring while a job uses it, and fails with NOT_COVERED if it is too late.
// It also keeps whatever a base at from or later would replace, and fails with ALREADY_EXISTS if there
// is one. The pin lies with the backup, because the job may run in another cluster than the expiry does.
//
// It is renewed until stop is called, which must be done even after an error. It then stays, for the
// job's next owner, until it lapses or [Unpin] is called.
func Pin(ctx context.Context, store blob.Store, job uint64, from chain.ID, now hlc.Timestamp) (stop func(), err error) {
	return pin(ctx, store, job, pinned{ID: from}, now)
}

// PinIfAllowed is [Pin] for a job that only reads, and goes on without a pin if the storage takes none.
func PinIfAllowed(ctx context.Context, store blob.Store, job uint64, from chain.ID, now hlc.Timestamp) (stop func(), err error) {
	return pin(ctx, optionalWrites{store}, job, pinned{ID: from}, now)
}

// optionalWrites spends only a moment on each write.
type optionalWrites struct{ blob.Store }

func (s optionalWrites) Put(ctx context.Context, name string, data []byte) error {
	ctx, cancel := optional(ctx)
	defer cancel()
	return s.Store.Put(ctx, name, data)
}

func optional(ctx context.Context) (context.Context, context.CancelFunc) {
	return context.WithTimeout(retry.Optional(ctx), optionalWithin)
}

// PinOnward is [PinIfAllowed] for a standby, which will need all later chains too.
func PinOnward(ctx context.Context, store blob.Store, job uint64, from chain.ID, now hlc.Timestamp) (stop func(), err error) {
	return pin(ctx, optionalWrites{store}, job, pinned{from, true}, now)
}

func pin(ctx context.Context, store blob.Store, job uint64, from pinned, now hlc.Timestamp) (stop func(), err error) {
	ctx, cancel := context.WithCancel(ctx)
	began := time.Now()
	write := func() error {
		return store.Put(ctx, pinName(job), chain.Encode(&chainpb.Pin{Chain: from.Chain, Link: from.Link, Onward: from.onward, Until: hlc.Add(now, time.Since(began)+PinFor)}))
	}
	var renewing sync.WaitGroup
	renewing.Go(func() {
		for pace.Sleep(ctx, renewEvery) {
			_ = write() // There are many more tries before the pin lapses.
		}
	})
	stop = func() {
		cancel()
		renewing.Wait()
	}
	if err = write(); err != nil {
		err = fmt.Errorf("storing %s: %w", pinName(job), err)
	}
	return stop, cmp.Or(checkKept(ctx, store, from.ID), err)
}

// checkKept follows a pin. An expiry writes its base or marker and then looks for pins, so one of the two
// sees the other.
func checkKept(ctx context.Context, store blob.Store, from chain.ID) error {
	bases, err := listFiles(ctx, store, chain.BasesPrefix)
	if err != nil {
		return err
	}
	for _, base := range bases {
		if base.Chain == from.Chain && base.Last >= from.Link {
			return api.Errorf(api.Code_ALREADY_EXISTS, "an expiry has just replaced %v and those before it", base.ID())
		}
	}
	marker, err := get(ctx, store, chain.ExpiredName(from.Chain))
	if marker == nil {
		return err
	}
	if s, err := readChains(ctx, store, from.Chain, false, func(f chain.File) bool { return f.Chain != from.Chain }); err != nil || len(s.strays) > 0 {
		return err
	}
	return api.Errorf(api.Code_NOT_COVERED, "chain %d of this backup has expired, as the file %s says", from.Chain, chain.ExpiredName(from.Chain))
}

// Unpin removes a job's pin, if the server allows. Otherwise the pin lapses.
func Unpin(ctx context.Context, store blob.Store, job uint64) {
	ctx, cancel := context.WithTimeout(ctx, unpinWithin)
	defer cancel()
	_ = store.Delete(ctx, pinName(job))
}

// pins is what running jobs have passed to [Pin].
type pins []pinned

type pinned struct {
	chain.ID
	onward bool
}

// holds reports whether a job needs any of a chain up to a link.
func (p pins) holds(number, through uint32) bool {
	return slices.ContainsFunc(p, func(from pinned) bool {
		return from.Chain == number && from.Link <= through || from.onward && from.Chain < number
	})
}

func (p pins) holdsAny(number uint32) bool { return p.holds(number, math.MaxUint32) }

// Held returns what the cluster's own unfinished jobs use, as they would pin it. Their pins may have been refused by
// storage that is full, have lapsed while they had no owner, or be missing from a listing.
type Held func(context.Context) ([]chain.ID, error)

// readPins also returns the names of the pins that have lapsed.
func readPins(ctx context.Context, store blob.Store, now hlc.Timestamp, held Held) (inUse pins, lapsed map[string]bool, err error) {
	if held != nil {
		own, err := held(ctx)
		if err != nil {
			return nil, nil, err
		}
		for _, from := range own {
			inUse = append(inUse, pinned{ID: from})
		}
	}
	var jobs []uint64
	for object, err := range store.List(ctx, chain.PinsPrefix) {
		if err != nil {
			return nil, nil, fmt.Errorf("listing the backup: %w", err)
		}
		if job, _ := strconv.ParseUint(strings.TrimPrefix(object.Name, chain.PinsPrefix), 10, 64); pinName(job) == object.Name {
			jobs = append(jobs, job)
		}
	}
	files, err := readAll(ctx, store, jobs, pinName)
	if err != nil {
		return nil, nil, err
	}
	lapsed = map[string]bool{}
	for job, file := range files {
		var pin chainpb.Pin
		name := pinName(job)
		switch err := chain.Decode(file, &pin); {
		case file == nil:
		case err != nil:
			return nil, nil, fmt.Errorf("the file %s %w; delete it once that job has finished", name, err)
		case pin.Until < now:
			lapsed[name] = true
		default:
			inUse = append(inUse, pinned{chain.ID{Chain: pin.Chain, Link: pin.Link}, pin.Onward})
		}
	}
	return inUse, lapsed, nil
}
