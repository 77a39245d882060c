package transport

import (
	"errors"
	"slices"
	"sync"
	"time"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/admission"
	"github.com/tallowmere/waybill/internal/base/pace"
	"github.com/tallowmere/waybill/internal/base/probe"
	"github.com/tallowmere/waybill/internal/network/rpc"
	"github.com/tallowmere/waybill/internal/storage/datadir/diskspace"
)

var (
	probeFetched     = probe.New("transport_entries_fetched")
	probeNotNeeded   = probe.New("transport_entries_not_needed")
	probeFetchFailed = probe.New("transport_entries_not_fetched")
)

const (
	// An append of this weight is sent without its entries.
	largeBytes = 128 << 10
	// Appends that follow each other are fetched together, up to this size.
	joinedBytes = 4 << 20
	// A fetch is slow if it takes slowFetch longer than its bytes would at slowBytesPerSecond.
	slowFetch          = 500 * time.Millisecond
	slowBytesPerSecond = 16 << 20
)

// withhold makes a message what is sent. The sender keeps nothing for its peer, since its log has the entries.
func withhold(m *wire.RangeMessage) *wire.RangeMessage {
	if len(m.Entries) == 0 || !isAppend(m) || m.Weight() < largeBytes {
		return m
	}
	last := m.Entries[len(m.Entries)-1]
	m.Withheld, m.Entries = &wire.Withheld{LastIndex: last.Index, LastTerm: last.Term, Bytes: uint64(m.Weight())}, nil
	return m
}

func isAppend(m *wire.RangeMessage) bool {
	return m.Kind == wire.RangeMessage_RAFT && raftpb.MessageType(m.Type) == raftpb.MsgApp
}

// isHandoff is true of a leader's order to succeed it, and of the vote that follows. If they overtook its last append, the
// successor could not lead, and the range would be unserved until an election.
func isHandoff(m *wire.RangeMessage) bool {
	return m.Kind == wire.RangeMessage_RAFT && (m.Handoff || raftpb.MessageType(m.Type) == raftpb.MsgTimeoutNow)
}

func (t *Transport) sendEntries(head *wire.RangeMessage, send func([]byte) error) error {
	entries, err := t.store.Entries(head)
	if err != nil {
		return err
	}
	// The answer is a RangeMessage with the entries alone. Large data goes from where it lies, after the fields that precede it.
	const entriesField, dataField = 10, 4
	f := rpc.NewFrame()
	defer f.Release()
	for _, e := range entries {
		f.Bytes = protowire.AppendVarint(protowire.AppendTag(f.Bytes, entriesField, protowire.BytesType), uint64(e.SizeVT()))
		if len(e.Data) < largeBytes {
			f.Append(e, e.SizeVT())
			continue
		}
		before := &wire.Entry{Term: e.Term, Index: e.Index, Type: e.Type}
		f.Append(before, before.SizeVT())
		f.Bytes = protowire.AppendVarint(protowire.AppendTag(f.Bytes, dataField, protowire.BytesType), uint64(len(e.Data)))
		if err := send(f.Payload()); err != nil {
			return err
		}
		if err := send(e.Data); err != nil {
			return err
		}
		f.Bytes = f.Bytes[:len(f.Bytes)-f.Size()]
	}
	return send(f.Payload())
}

// backlog is one peer's appends and handoffs that wait for withheld entries, their own or earlier ones of their range. Other votes,
// heartbeats and leases' messages never wait, and nor do other ranges.
type backlog struct {
	mu      sync.Mutex
	byRange map[uint64][]*wire.RangeMessage
	bytes   int
}

// deliver gives the store the messages that need not wait. It spoils the slice.
func (t *Transport) deliver(from wire.StoreID, messages []*wire.RangeMessage) {
	var started []uint64
	b := &t.link(from).backlog
	b.mu.Lock()
	messages = slices.DeleteFunc(messages, func(m *wire.RangeMessage) bool {
		if m.Withheld == nil && (len(b.byRange) == 0 || !isAppend(m) && !isHandoff(m)) {
			return false
		}
		waiting, behind := b.byRange[m.Range]
		switch {
		case !behind && m.Withheld == nil:
			return false
		case b.bytes >= t.cfg.Limits.QueueBytes:
			probeQueueFull.Hit()
		default:
			b.byRange[m.Range], b.bytes = append(waiting, m), b.bytes+m.Weight()
			if !behind {
				started = append(started, m.Range)
			}
		}
		return true
	})
	b.mu.Unlock()
	if len(messages) > 0 {
		t.store.Deliver(from, messages)
	}
	for _, id := range started {
		t.background(func() {
			for m := b.next(id); m != nil; m = b.next(id) {
				t.complete(from, m)
			}
		})
	}
}

// next takes a range's next append. Once it has returned nil, the range's appends pass again.
func (b *backlog) next(id uint64) *wire.RangeMessage {
	b.mu.Lock()
	defer b.mu.Unlock()
	waiting := b.byRange[id]
	if len(waiting) == 0 {
		delete(b.byRange, id)
		return nil
	}
	m, taken := waiting[0], 1
	for b.bytes -= m.Weight(); taken < len(waiting) && continues(m, waiting[taken]); taken++ {
		more := waiting[taken]
		b.bytes -= more.Weight()
		more.Withheld.Bytes += m.Withheld.Bytes
		m.Withheld, m.Commit, m.Awaited = more.Withheld, more.Commit, more.Awaited
	}
	b.byRange[id] = slices.Delete(waiting, 0, taken)
	return m
}

func continues(m, more *wire.RangeMessage) bool {
	return m.Withheld != nil && more.Withheld != nil && m.Withheld.Bytes+more.Withheld.Bytes <= joinedBytes &&
		more.Term == m.Term && more.From == m.From && more.To == m.To && more.Index == m.Withheld.LastIndex
}

// complete delivers an append, with its entries if the store has a use for them. If they cannot be had, the append is
// lost like any other, and Raft's repeat of it costs only a header.
func (t *Transport) complete(from wire.StoreID, m *wire.RangeMessage) {
	instead := m
	if m.Withheld != nil {
		if instead = t.store.Substitute(t.ctx, m); instead != nil {
			probeNotNeeded.Hit()
		}
	}
	if instead != nil {
		t.store.Deliver(from, []*wire.RangeMessage{instead})
		return
	}
	err := t.fetchEntries(from, m)
	for errors.Is(err, errCrossing) && pace.Sleep(t.ctx, lookAtCrossing) {
		m.Awaited = t.link(from).backlog.awaited(m.Range)
		err = t.fetchEntries(from, m)
	}
	if err != nil && t.ctx.Err() == nil {
		probeFetchFailed.Hit()
		t.cfg.Logger.Debug("entries not fetched", "range", m.Range, "node", wire.NodeOf(from), "error", err)
	}
}

// awaitEntrySlot lets only one fetch of entries go at a time over slow paths. Their ranges are unlikely to be waiting
// for this follower, so the link is better spent on the rows that imports do wait for.
func (t *Transport) awaitEntrySlot(from wire.StoreID) (free func(), err error) {
	free, err = t.awaitSlot(t.ctx, from, entryTraffic)
	if err == nil && t.link(from).slow.Load() {
		free()
		free, err = t.awaitSlot(t.ctx, from, slowEntryTraffic)
	}
	return sync.OnceFunc(free), err
}

// reserveEntries leaves the last of a disk alone for as long as the range gets on without this follower. If it does not,
// a refusal would hold up the very deletes and aborts that free space.
func (t *Transport) reserveEntries(m *wire.RangeMessage) (release func(), err error) {
	switch {
	case !m.Awaited:
		return t.cfg.Disk.Reserve(t.ctx, m.Withheld.Bytes, diskspace.Replicated)
	case m.Withheld.LastIndex < m.Commit: // A backlog may be of any length.
		return t.cfg.Disk.Reserve(t.ctx, m.Withheld.Bytes, diskspace.Reclaimed)
	default: // The log has its reserve for these, as the leader's had.
		return func() {}, nil
	}
}

// fetchEntries holds room for the entries, in memory and on disk, until the log has them.
func (t *Transport) fetchEntries(from wire.StoreID, m *wire.RangeMessage) error {
	freeSlot, err := t.awaitEntrySlot(from)
	if err != nil {
		return err
	}
	defer freeSlot()
	// The wait may have been long enough for a new leader to send the same entries.
	if instead := t.store.Substitute(t.ctx, m); instead != nil {
		probeNotNeeded.Hit()
		t.store.Deliver(from, []*wire.RangeMessage{instead})
		return nil
	}
	crossed, goes := t.cross(m)
	defer crossed()
	if !goes {
		return errCrossing
	}
	cost := admission.Cost{Bytes: 2 * int64(m.Withheld.Bytes)} // The log copies them into its frame.
	if err := t.cfg.Admission.Acquire(t.ctx, admission.Replication, cost); err != nil {
		return err
	}
	defer t.cfg.Admission.Release(admission.Replication, cost)
	release, err := t.reserveEntries(m)
	if err != nil {
		return err
	}
	defer release()

	encoded, answer := make([]byte, 0, m.Withheld.Bytes), &wire.RangeMessage{}
	began := time.Now()
	err = t.fetch(t.ctx, from, &wire.Fetch{Entries: m}, func(piece []byte) error {
		encoded = append(encoded, piece...)
		return nil
	})
	t.link(from).slow.Store(err == nil && time.Since(began) > slowFetch+time.Duration(m.Withheld.Bytes)*time.Second/slowBytesPerSecond)
	freeSlot()
	if err != nil {
		return err
	}
	if err := answer.UnmarshalVTUnsafe(encoded); err != nil {
		return err
	}
	probeFetched.Hit()
	m.Entries, m.Withheld = answer.Entries, nil
	id := m.Range
	t.store.Deliver(from, []*wire.RangeMessage{m})
	t.store.AwaitLogged(t.ctx, id)
	return nil
}
