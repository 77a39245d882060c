package backup

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/backups/archive"
	"github.com/tallowmere/waybill/internal/backups/blob"
	"github.com/tallowmere/waybill/internal/backups/chain"
	"github.com/tallowmere/waybill/internal/base/hlc"
	"github.com/tallowmere/waybill/internal/client/kv"
	"github.com/tallowmere/waybill/internal/client/systable"
)

// A time needs all links of its chain up to its own. So a chain's files are all locked until one date, which allows for the links that
// the chain is still to get. The schedule notes which are. If it loses that note, they are only locked again.

const (
	// maxLock is S3's own limit.
	maxLock = 100 * 365 * 24 * time.Hour
	// maxChainTime bounds how long a chain is taken to go on, since a lock cannot be shortened.
	maxChainTime = 35 * 24 * time.Hour
	// notedChains is how many chains may get links at once.
	notedChains = 3
)

// lock has the storage keep all that a new link's times need, if the URL's schedule says so.
func (r *run) lock(ctx context.Context, link chain.Link) error {
	row, err := readRow[wire.ScheduleRow](ctx, r.DB, scheduleTable, scheduleVersion, r.location)
	if row.GetSchedule().GetLock() == 0 {
		return err
	}
	r.handle.Report("locking", 0, 0, "")
	// A compaction or an expiry may have published since the chain was read.
	catalog, err := archive.LoadFrom(ctx, r.store, link.Chain)
	if err != nil {
		return err
	}
	c := catalog.Find(link.Chain)
	if c == nil || len(c.Links) == 0 || c.Last().Link < link.Link {
		return api.Errorf(api.Code_DAMAGED, "%v cannot be locked, since its chain has lost a manifest", link.ID())
	}
	now, err := systable.Now(ctx, r.DB)
	if err != nil {
		return err
	}
	noted, needed := lockedOf(row, c.Number), hlc.Add(now, time.Duration(row.Schedule.Lock))
	if noted.GetUntil() < needed {
		chainTime := min(time.Duration(row.Schedule.FullEvery), maxChainTime)
		noted = &wire.LockedChain{Until: hlc.Add(needed, chainTime+chainTime/4)}
	}
	locked, missing := notLocked(*c, noted)
	if err := archive.LockLinks(ctx, r.store, hlc.Time(locked.Until), missing); err != nil {
		return err
	}
	return editRow(ctx, r.DB, scheduleTable, scheduleVersion, r.location, func(_ *kv.Tx, row *wire.ScheduleRow) (*wire.ScheduleRow, error) {
		if row != nil {
			others := slices.DeleteFunc(row.Locked, func(other *wire.LockedChain) bool { return other.Chain == c.Number })
			row.Locked = slices.Concat(others[max(len(others)+1-notedChains, 0):], []*wire.LockedChain{locked})
		}
		return row, nil
	})
}

// notLocked returns the links that a chain's note lacks, and the note for when they are locked too.
func notLocked(c chain.Chain, noted *wire.LockedChain) (next *wire.LockedChain, missing []chain.Link) {
	next = &wire.LockedChain{Chain: c.Number, Until: noted.Until}
	for _, l := range c.Links {
		// One job may write several links, and several jobs a link of one number.
		mark := l.Job + uint64(l.Link)
		if next.Links = append(next.Links, mark); !slices.Contains(noted.Links, mark) {
			missing = append(missing, l)
		}
	}
	return next, missing
}

// lockJoined gives the links that readers now take for locked ones their chains' dates, since no backup may follow in those.
func (m *merger) lockJoined(ctx context.Context) error {
	row, err := readRow[wire.ScheduleRow](ctx, m.DB, scheduleTable, scheduleVersion, m.location)
	if len(row.GetLocked()) == 0 {
		return err
	}
	now, err := systable.Now(ctx, m.DB)
	if err != nil {
		return err
	}
	catalog, err := archive.Load(ctx, m.store)
	if err != nil {
		return err
	}
	for _, c := range catalog {
		noted := lockedOf(row, c.Number)
		if noted.GetUntil() <= now {
			continue
		}
		locked, missing := notLocked(c, noted)
		if len(missing) == 0 {
			continue
		}
		m.handle.Report("locking", 0, 0, "")
		longest := hlc.Time(now).Add(time.Duration(row.Schedule.Lock))
		if err := lockUntil(hlc.Time(noted.Until), longest, func(until time.Time) error { return archive.LockLinks(ctx, m.store, until, missing) }); err != nil {
			return err
		}
		err := editRow(ctx, m.DB, scheduleTable, scheduleVersion, m.location, func(_ *kv.Tx, row *wire.ScheduleRow) (*wire.ScheduleRow, error) {
			// A backup may have moved the date on meanwhile.
			if current := lockedOf(row, c.Number); current.GetUntil() == locked.Until {
				current.Links = locked.Links
			}
			return row, nil
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// lockUntil goes beyond a date only where the bucket's default retention does, and no further than the operator has asked for.
func lockUntil(date, longest time.Time, lock func(until time.Time) error) error {
	err := lock(date)
	if errors.Is(err, blob.ErrGoverned) && longest.After(date) {
		return lock(longest)
	}
	return err
}

func lockedOf(row *wire.ScheduleRow, number uint32) *wire.LockedChain {
	for _, locked := range row.GetLocked() {
		if locked.Chain == number {
			return locked
		}
	}
	return nil
}
