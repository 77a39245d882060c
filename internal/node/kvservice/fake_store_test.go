package kvservice_test

import (
	"bytes"
	"maps"
	"slices"
	"sort"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/hlc"
	"github.com/tallowmere/waybill/internal/base/keys"
	"github.com/tallowmere/waybill/internal/base/rows"
	"github.com/tallowmere/waybill/internal/base/span"
)

// ranges stands in for replication: all the fake stores share it, so every replica is up to date.
type ranges struct {
	mu       sync.Mutex
	routes   []*wire.Route // in key order; replaced, never changed
	rows     map[string]*wire.Row
	outcomes map[string]*wire.Response
	last     hlc.Timestamp
}

func newRanges() *ranges {
	w := &ranges{rows: map[string]*wire.Row{}, outcomes: map[string]*wire.Response{}}
	for i, s := range []span.Span{keys.Vacant, keys.Systems, keys.Txns, keys.Users} {
		desc := &wire.Descriptor{Id: uint64(i + 1), Start: s.Start, End: s.End, Generation: 1, Replicas: replicasOn(1, 2, 3)}
		w.routes = append(w.routes, &wire.Route{Range: desc, Holder: 1, Term: 1})
	}
	return w
}

func replicasOn(stores ...wire.StoreID) (replicas []*wire.Replica) {
	for _, store := range stores {
		replicas = append(replicas, &wire.Replica{Store: store, Serial: store})
	}
	return replicas
}

// find returns -1 outside the key space.
func (w *ranges) find(key []byte, reverse bool) int {
	i := sort.Search(len(w.routes), func(i int) bool {
		order := bytes.Compare(key, w.routes[i].Range.End)
		return order < 0 || reverse && order == 0
	})
	if i == len(w.routes) || bytes.Compare(key, keys.All.Start) < 0 || reverse && bytes.Equal(key, keys.All.Start) {
		return -1
	}
	return i
}

func (w *ranges) split(key []byte, id uint64) {
	i := w.find(key, false)
	if bytes.Equal(w.routes[i].Range.Start, key) {
		return
	}
	left := w.routes[i].CloneVT()
	left.Range.Generation++
	right := left.CloneVT()
	left.Range.End, right.Range.Start, right.Range.Id = key, key, id
	w.routes = slices.Replace(w.routes, i, i+1, left, right)
}

func (w *ranges) now() hlc.Timestamp {
	w.last = max(w.last+1, hlc.Timestamp(time.Now().UnixNano()))
	return w.last
}

func (w *ranges) serve(req *wire.Request, route *wire.Route) *wire.Response {
	bounds := route.Range.Span()
	switch {
	case req.Get != nil:
		if row := w.rows[string(req.Key)]; row != nil {
			return &wire.Response{Rows: []*wire.Row{row}, Timestamp: req.Get.Timestamp}
		}
		return &wire.Response{}
	case req.Scan != nil, req.Observe != nil:
		return w.scan(req, bounds)
	case req.Commit != nil:
		return w.commit(req.Commit)
	case req.Settle != nil:
		name := string(req.Key) + strconv.FormatUint(req.Settle.Id.Nonce, 10)
		if w.outcomes[name] == nil && req.Settle.Began != 0 {
			name += "/" + strconv.FormatUint(req.Settle.Began, 10)
		}
		if w.outcomes[name] == nil {
			w.outcomes[name] = wire.Failure(api.Errorf(api.Code_ABORTED, "barred"))
		}
		return w.outcomes[name].CloneVT()
	case req.Split != nil:
		w.split(req.Key, req.Split.Range)
	}
	return &wire.Response{Routes: []*wire.Route{w.routes[w.find(req.Key, false)]}}
}

// scan gives pages of at most three rows.
func (w *ranges) scan(req *wire.Request, bounds span.Span) *wire.Response {
	covered := req.Span().Intersect(bounds)
	resp := &wire.Response{Timestamp: w.now(), Bound: bounds.End}
	names := slices.Sorted(maps.Keys(w.rows))
	if req.Reverse() {
		slices.Reverse(names)
		resp.Bound = bounds.Start
	}
	for _, name := range names {
		if req.Scan == nil || !covered.Contains([]byte(name)) {
			continue
		}
		if resp.Rows = append(resp.Rows, w.rows[name]); len(resp.Rows) == 3 {
			if req.Reverse() {
				covered.Start = []byte(name)
			} else {
				covered.End = span.Next([]byte(name))
			}
			break
		}
	}
	if !bytes.Equal(covered.Start, req.Key) {
		resp.Resume = covered.Start
	} else if !bytes.Equal(covered.End, req.End) {
		resp.Resume = covered.End
	}
	return resp
}

func (w *ranges) commit(commit *wire.Commit) *wire.Response {
	name := string(commit.Id.Anchor) + strconv.FormatUint(commit.Id.Nonce, 10)
	if barred := w.outcomes[name+"/"+strconv.FormatUint(commit.Began, 10)]; barred != nil {
		return barred.CloneVT()
	}
	if outcome := w.outcomes[name]; outcome != nil {
		return outcome.CloneVT()
	}
	for _, read := range commit.Txn.Reads {
		for _, row := range w.rows {
			if read.Span().Contains(row.Key) && row.Timestamp > commit.Txn.ReadTimestamp {
				return wire.Failure(api.Errorf(api.Code_CONFLICT, "changed"))
			}
		}
	}
	resp := &wire.Response{Timestamp: w.now()}
	for _, write := range commit.Txn.Writes {
		row := &wire.Row{Key: write.Key, Value: write.Value, Timestamp: resp.Timestamp}
		if write.Kind == wire.Write_ADD {
			old, _ := strconv.ParseInt(string(w.rows[string(write.Key)].GetValue()), 10, 64)
			row.Value = strconv.AppendInt(nil, old+write.Delta, 10)
			resp.Rows = append(resp.Rows, row)
		}
		if w.rows[string(write.Key)] = row; write.Kind == wire.Write_DELETE {
			delete(w.rows, string(write.Key))
		}
	}
	w.outcomes[name] = &wire.Response{Timestamp: resp.Timestamp, Repeated: true}
	return resp
}

// interceptor stands before a fake store. It calls serve for the store's own answer.
type interceptor func(req *wire.Request, serve func() *wire.Response, done func(*wire.Response))

// fakeStore is one node's view of the ranges. Its fields are guarded by their mutex.
type fakeStore struct {
	*ranges
	id        wire.StoreID
	intercept interceptor
	requests  int // on users' keys, but for inquiries after a holder
	inquiries int
	moves     []*wire.Move
	changed   []*wire.Descriptor
	signal    chan struct{}

	interceptIsBrief bool
	// disk, if a test has set it, stands before the store in place of intercept.
	disk atomic.Pointer[fakeDisk]
}

func (s *fakeStore) Submit(req *wire.Request, done func(*wire.Response)) {
	s.disk.Load().await(req.Key)
	s.mu.Lock()
	intercept := s.intercept
	switch {
	case !keys.Users.Contains(req.Key):
		intercept = nil
	case req.Observe != nil && req.Silent != 0:
		s.inquiries++
	default:
		s.requests++
	}
	s.mu.Unlock()
	serve := func() *wire.Response {
		s.mu.Lock()
		defer s.mu.Unlock()
		key := req.Key
		if req.Reverse() {
			key = req.End
		}
		switch route := s.replica(key, req.Reverse()); {
		case route == nil:
			return &wire.Response{Redirect: true}
		case route.Holder != s.id:
			return &wire.Response{Redirect: true, Routes: []*wire.Route{route}}
		default:
			return s.serve(req, route)
		}
	}
	if intercept != nil {
		intercept(req, serve, done)
	} else {
		done(serve())
	}
}

// Peek answers for the rows that exist, unless something stands before the store.
func (s *fakeStore) Peek(keys [][]byte, answer func(int, rows.Entry, hlc.Timestamp)) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for i, key := range keys {
		if row := s.rows[string(key)]; row != nil && s.intercept == nil && s.replica(key, false).GetHolder() == s.id {
			s.requests++
			answer(i, rows.Entry{Value: row.Value, Timestamp: row.Timestamp}, s.now())
		}
	}
}

func (s *fakeStore) replica(key []byte, reverse bool) *wire.Route {
	if i := s.find(key, reverse); i >= 0 && s.routes[i].Range.ReplicaOn(s.id) != nil {
		return s.routes[i]
	}
	return nil
}

func (s *fakeStore) Lookup(key []byte, reverse bool) *wire.Route {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.replica(key, reverse)
}

func (s *fakeStore) Routes() []*wire.Route {
	s.mu.Lock()
	defer s.mu.Unlock()
	return slices.DeleteFunc(slices.Clone(s.routes), func(r *wire.Route) bool { return r.Range.ReplicaOn(s.id) == nil })
}

func (s *fakeStore) MovesSince(seq uint64) ([]*wire.Move, uint64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.moves[seq:], uint64(len(s.moves))
}

func (s *fakeStore) Changed() <-chan struct{} { return s.signal }

func (s *fakeStore) TakeChanged() (changed []*wire.Descriptor) {
	s.mu.Lock()
	defer s.mu.Unlock()
	changed, s.changed = s.changed, nil
	return changed
}

func (*fakeStore) Prefetch([][]byte) {}

func (s *fakeStore) SubmitBrief(req *wire.Request, done func(*wire.Response)) { go s.Submit(req, done) }

func (s *fakeStore) AskPeer(wire.StoreID, *wire.Request, func(*wire.Response)) bool { return false }

// TryBrief takes whatever stands before the store for the disk, unless a test says that it never blocks.
func (s *fakeStore) TryBrief(req *wire.Request, done func(*wire.Response)) (rest func()) {
	s.mu.Lock()
	slow := s.intercept != nil && !s.interceptIsBrief
	s.mu.Unlock()
	if slow || s.disk.Load().start(req.Key) > 0 {
		return func() { s.Submit(req, done) }
	}
	s.Submit(req, done)
	return nil
}

func (s *fakeStore) DiskWaits() int { return s.disk.Load().waits() }
