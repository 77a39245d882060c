package sim

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"

	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/hlc"
	"github.com/tallowmere/waybill/internal/base/keys"
	"github.com/tallowmere/waybill/internal/base/span"
	"github.com/tallowmere/waybill/internal/ranges/command"
	"github.com/tallowmere/waybill/internal/ranges/replica"
	"github.com/tallowmere/waybill/internal/storage/datadir"
	"github.com/tallowmere/waybill/internal/storage/lsm/entry"
	"github.com/tallowmere/waybill/internal/storage/mvcc"
	"github.com/tallowmere/waybill/internal/storage/raftlog"
)

// stored is a replica as found on a stopped node's disk.
type stored struct {
	command.Machine
	store wire.StoreID
	// contents has the replicated state, the records and all versions.
	contents lines
	// log describes its Raft state.
	log string
}

func (r stored) String() string {
	return fmt.Sprintf("node %d life %d (store %d): %v; %v; %s", wire.NodeOf(r.store), wire.LifeOf(r.store), r.store, r.State, r.Progress, r.log)
}

// compareReplicas stops the nodes and reads their disks. The ranges must tile the key space, and
// replicas that have applied the same entries must be the same to the byte.
func (w *world) compareReplicas() {
	var closing sync.WaitGroup
	for _, m := range w.machines {
		closing.Go(m.process.stop)
	}
	closing.Wait()
	ranges := map[uint64][]stored{}
	for _, m := range w.machines {
		replicas, err := m.readReplicas()
		if err != nil {
			w.fail("reading the disk of %s: %v", m.address, err)
		}
		for _, r := range replicas {
			ranges[r.State.Range.Id] = append(ranges[r.State.Range.Id], r)
		}
	}
	var descriptors []*wire.Descriptor
	for _, id := range slices.Sorted(maps.Keys(ranges)) {
		replicas := ranges[id]
		slices.SortFunc(replicas, func(a, b stored) int { return cmp.Compare(b.Progress.Index, a.Progress.Index) })
		descriptors = append(descriptors, replicas[0].State.Range)
		for i, r := range replicas[1:] {
			if other := replicas[i]; r.Progress.Index == other.Progress.Index && !slices.Equal(r.contents, other.contents) {
				w.fail("range %d differs between stores %d and %d: only the first has %v, and only the second %v",
					id, r.store, other.store, r.contents.without(other.contents), other.contents.without(r.contents))
			}
		}
	}
	w.checkTiling(descriptors)
	if w.failed.Load() {
		for _, d := range descriptors {
			for _, r := range ranges[d.Id] {
				w.logf("range %d on %v", d.Id, r)
			}
		}
	}
}

// checkTiling passes over descriptors that a newer one overlaps: their replicas await removal.
func (w *world) checkTiling(descriptors []*wire.Descriptor) {
	var current []span.Span
	for _, d := range descriptors {
		outdated := false
		for _, other := range descriptors {
			if other != d && other.Span().Overlaps(d.Span()) {
				outdated = outdated || other.Generation > d.Generation
				if other.Generation == d.Generation {
					w.fail("ranges overlap: %v and %v", d, other)
				}
			}
		}
		if !outdated {
			current = append(current, d.Span())
		}
	}
	if gaps := span.NewSet(current...).Gaps(keys.All); len(gaps) > 0 {
		w.fail("no range holds %v", gaps)
	}
}

func (m *machine) readReplicas() (replicas []stored, err error) {
	dir, err := datadir.Open(m.disk, storeDir)
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, dir.Close()) }()
	identity, err := dir.Identity()
	if err != nil {
		return nil, err
	}
	if rejoined := wire.LifeOf(identity.GetStore()) > 0; rejoined && !m.mayRejoin || !rejoined && m.mustRejoin {
		return nil, fmt.Errorf("it was lost: %v, but the node rejoined with a new one: %v", m.mayRejoin, rejoined)
	}
	engine, err := mvcc.Open(mvcc.Options{FS: m.disk, Dir: dir.Store().Engine, CacheBytes: 1 << 20, MemTableBytes: 64 << 10})
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, engine.Close()) }()
	log, err := raftlog.Open(raftlog.Options{FS: m.disk, Dir: dir.Store().Log, SegmentBytes: m.world.limits.SegmentBytes})
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, log.Close()) }()
	ids, err := replica.Stored(engine)
	if err != nil {
		return nil, err
	}
	var held []span.Span
	for _, id := range ids {
		r, err := readReplica(engine, id)
		if err != nil {
			return nil, err
		}
		r.store = identity.GetStore()
		group := log.Group(raftlog.GroupID{Range: id, Serial: r.State.Range.ReplicaOn(r.store).GetSerial()})
		r.log = fmt.Sprintf("log %+v to %d, %+v", group.Base(), group.LastIndex(), group.State())
		replicas, held = append(replicas, r), append(held, r.State.Range.Span())
	}
	return replicas, checkNoStrayRows(engine, span.NewSet(held...).Gaps(keys.All))
}

// readReplica first collects it, since each store's compactions drop garbage in their own time.
func readReplica(engine *mvcc.Engine, id uint64) (stored, error) {
	m, err := replica.Load(engine.Local, id)
	if err == nil {
		err = collectParts(engine, m.State)
	}
	if err != nil {
		return stored{}, err
	}
	view, err := engine.Pin()
	if err != nil {
		return stored{}, err
	}
	defer view.Close()
	contents := lines{fmt.Sprintf("state %x", command.Encode(m.State)), fmt.Sprintf("progress %x", command.Encode(m.Progress))}
	err = view.Walk(m.State.Range.Span(), func(e entry.Entry) error {
		contents = append(contents, fmt.Sprintf("%q at %d: %q", e.Key(), e.Timestamp(), e.Value()))
		return nil
	})
	return stored{Machine: m, contents: contents}, err
}

// collectParts takes each part of a merged range at its own horizon, as compactions may have before the merge.
func collectParts(engine *mvcc.Engine, s *command.State) (err error) {
	var deeper []span.Span
	for _, d := range s.Deeper {
		deeper = append(deeper, d.Span.Span())
	}
	for _, part := range append(span.NewSet(deeper...).Gaps(s.Range.Span()), deeper...) {
		err = errors.Join(err, collectUnseen(engine, part, s))
	}
	return err
}

// collectUnseen fails if the collection changes what any read would return, since it could then hide a difference.
func collectUnseen(engine *mvcc.Engine, part span.Span, s *command.State) error {
	readable := func() (uint64, error) {
		view, err := engine.Pin()
		if err != nil {
			return 0, err
		}
		defer view.Close()
		digest, err := view.Digest(&wire.DigestPage{Start: part.Start, End: part.End, Oldest: s.OldestIn(part), Newest: hlc.Max}, s.Committed, 0)
		return digest.GetSum(), err
	}
	before, err := readable()
	if err := errors.Join(err, engine.Collect(part, s.OldestIn(part), s.Committed)); err != nil {
		return err
	}
	after, err := readable()
	if err == nil && after != before {
		return fmt.Errorf("a collection changed what can be read of %v", part)
	}
	return err
}

type lines []string

func (l lines) without(other lines) lines {
	return slices.DeleteFunc(slices.Clone(l), func(line string) bool { return slices.Contains(other, line) })
}

// checkNoStrayRows looks for what a removed or replaced replica has left behind.
func checkNoStrayRows(engine *mvcc.Engine, unheld []span.Span) error {
	for _, s := range unheld {
		page, err := engine.Export(s, mvcc.ExportOptions{End: 1<<63 - 1, MaxBytes: 1 << 10, MaxScanned: 1 << 10})
		if err != nil {
			return err
		}
		if len(page.Block) > 0 {
			return fmt.Errorf("%v has rows, but no replica", s)
		}
	}
	return nil
}
