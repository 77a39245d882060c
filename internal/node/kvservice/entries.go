package kvservice

import (
	"bytes"
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/admission"
	"github.com/tallowmere/waybill/internal/base/probe"
	"github.com/tallowmere/waybill/internal/client/indexing"
)

var probeLearntIndex = probe.New("commit_sent_again_with_entries")

// Indexes are those whose entries the node adds to commits. It learns of one when a holder refuses a put that lacks
// its entry, so a list that is old costs one more try, and a node that meets no index does no work.
type Indexes struct {
	mu    sync.Mutex
	known atomic.Pointer[[]*wire.Index]
}

// Known returns the list, which must not be changed.
func (l *Indexes) Known() []*wire.Index {
	if known := l.known.Load(); known != nil {
		return *known
	}
	return nil
}

// Forget is for an index that has been dropped.
func (l *Indexes) Forget(id uint64) { l.replace(id) }

func (l *Indexes) replace(id uint64, with ...*wire.Index) {
	l.mu.Lock()
	defer l.mu.Unlock()
	known := append(slices.DeleteFunc(slices.Clone(l.Known()), func(x *wire.Index) bool { return x.Id == id }), with...)
	l.known.Store(&known)
}

// entriesPatience is how long a commit with no timeout waits for the room of its entries. Its sender then sends it again.
const entriesPatience = 10 * time.Second

// commitInRoom starts a commit once the node has room for its entries, which it was not admitted with: they may be eight times its rows.
func (s *Server) commitInRoom(req *wire.Request, waited time.Duration, to submitter, done func(*wire.Response)) {
	indexes := s.Indexes.Known()
	cost := s.admission.RowsCost(weighEntries(req, indexes))
	if cost.Rows == 0 {
		s.commit(req, indexes, admission.Extension{}, waited, to, done)
		return
	}
	arrived := s.mono()
	patience := entriesPatience
	if req.TimeoutMs != 0 {
		// A commit that began with less than half its time would often end with its outcome unknown.
		patience = (time.Duration(req.TimeoutMs)*time.Millisecond - waited) / 2
	}
	wait := func(ctx context.Context) {
		if s.sentOnBare(req, waited, done) {
			return
		}
		ctx, cancel := context.WithTimeout(ctx, patience)
		defer cancel()
		room, err := s.admission.Extend(ctx, cost)
		if err != nil {
			done(wire.Failure(errNoTurn))
			return
		}
		s.admission.AwaitCollector(cost)
		waited += s.mono() - arrived
		if s.sentOnBare(req, waited, done) {
			room.Release()
			return
		}
		s.commit(req, indexes, room, waited, s.store.Submit, done)
	}
	if !s.tasks.Go(wait) {
		done(wire.Failure(errNotServing))
	}
}

// sentOnBare gives a commit to the store without entries if another node holds its range, since the store will only redirect it.
// Should the lease come here first, the holder asks for the entries.
func (s *Server) sentOnBare(req *wire.Request, waited time.Duration, done func(*wire.Response)) bool {
	if s.store.Lookup(req.Key, false).GetHolder() == s.node.Self {
		return false
	}
	s.commit(req, nil, admission.Extension{}, waited, s.store.Submit, done)
	return true
}

// weighEntries returns the most rows that a commit's entries can count as, before they are made. A long one counts as several.
func weighEntries(req *wire.Request, indexes []*wire.Index) int {
	if req.Recovers() {
		return 0
	}
	count, size := 0, 0
	for _, x := range indexes {
		for _, w := range req.Commit.Txn.Writes {
			if w.Kind == wire.Write_PUT && x.Covers(w.Key) {
				count, size = count+1, size+len(w.Key)+min(len(w.Value), indexing.MaxFieldBytes)
			}
		}
	}
	return max(count, size/bytesPerRow)
}

// withEntries returns a commit that also puts its rows' entries. It leaves out an index that some row cannot be put in, and says
// why. That commit is still sent, since it may be the repeat of one from before the index, and must then get its outcome (X4).
func withEntries(req *wire.Request, indexes []*wire.Index) (_ *wire.Request, unfit map[uint64]error) {
	if len(indexes) == 0 || req.Recovers() {
		return req, nil
	}
	txn := req.Commit.Txn
	var listed []uint64
	var entries []*wire.Write
	for _, x := range indexes {
		more, needed, err := appendEntries(entries, x, txn.Writes)
		if err != nil {
			if unfit == nil {
				unfit = map[uint64]error{}
			}
			unfit[x.Id] = err
		} else if needed {
			listed, entries = append(listed, x.Id), more
		}
	}
	if len(listed) == 0 {
		return req, unfit
	}
	// Each range that gets a part would otherwise sort it, once to check it and once to plan it.
	slices.SortFunc(entries, func(a, b *wire.Write) int { return bytes.Compare(a.Key, b.Key) })
	req = copyOf(req) // Its sender may send it again.
	req.Commit.Txn.Writes, req.Commit.Txn.Indexes = slices.Concat(req.Commit.Txn.Writes, entries), listed
	return req, unfit
}

// copyOf returns a commit whose transaction's fields may be replaced. A large one shares its rows with the original.
func copyOf(req *wire.Request) *wire.Request {
	if req.Commit.Txn.Small() {
		return req.CloneVT()
	}
	req = shallowCopy(req)
	req.Commit = shallowCopy(req.Commit)
	req.Commit.Txn = shallowCopy(req.Commit.Txn)
	return req
}

func shallowCopy[T proto.Message](of T) T {
	copied := of.ProtoReflect().New()
	of.ProtoReflect().Range(func(field protoreflect.FieldDescriptor, value protoreflect.Value) bool {
		copied.Set(field, value)
		return true
	})
	return copied.Interface().(T)
}

// appendEntries also reports whether any put lies under the index's prefix. Entries have limits of their own, equal to a transaction's.
func appendEntries(entries []*wire.Write, x *wire.Index, writes []*wire.Write) (_ []*wire.Write, needed bool, _ error) {
	var scratch [256]byte
	for _, w := range writes {
		if w.Kind != wire.Write_PUT || !x.Covers(w.Key) {
			continue
		}
		entry, err := indexing.Append(scratch[:0], x, w.Key, w.Value)
		if needed = true; err != nil {
			return nil, true, err
		}
		if len(entry) > 0 {
			entries = append(entries, &wire.Write{Key: bytes.Clone(entry)})
		}
	}
	if all := (&wire.Txn{Writes: entries}); needed && (all.Bytes() > api.MaxTxnBytes || all.Rows() > api.MaxTxnRows) {
		return nil, true, invalid("the transaction's entries in indexes are over the limit of %d, or of 16 MiB; split it, or use an import", api.MaxTxnRows)
	}
	return entries, needed, nil
}

// commitAgain follows a holder's refusal of a commit that lacked entries.
func (s *Server) commitAgain(req *wire.Request, lacking []*wire.Index, unfit map[uint64]error, waited time.Duration, done func(*wire.Response)) {
	for _, x := range lacking {
		if err := unfit[x.Id]; err != nil {
			done(wire.Failure(err))
			return
		}
		s.Indexes.replace(x.Id, x.CloneVT())
	}
	probeLearntIndex.Hit()
	s.workers.add(func() { s.dispatch(req, waited, s.store.Submit, done) }, true)
}
