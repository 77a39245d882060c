package kvservice

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/wire"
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
	req = req.CloneVT() // Its sender may send it again.
	req.Commit.Txn.Writes, req.Commit.Txn.Indexes = append(req.Commit.Txn.Writes, entries...), listed
	return req, unfit
}

// appendEntries also reports whether any put lies under the index's prefix. Entries have limits of their own, equal to a transaction's.
func appendEntries(entries []*wire.Write, x *wire.Index, writes []*wire.Write) (_ []*wire.Write, needed bool, _ error) {
	for _, w := range writes {
		if w.Kind != wire.Write_PUT || !x.Covers(w.Key) {
			continue
		}
		const typicalFields = 48
		entry, err := indexing.Append(make([]byte, 0, len(w.Key)+typicalFields), x, w.Key, w.Value)
		if needed = true; err != nil {
			return nil, true, err
		}
		if len(entry) > 0 {
			entries = append(entries, &wire.Write{Key: entry})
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
