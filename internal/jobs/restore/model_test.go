package restore_test

import (
	"context"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill"
	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/internal/backups/archive"
	"github.com/tallowmere/waybill/internal/backups/blob"
	"github.com/tallowmere/waybill/internal/backups/blob/blobtest"
	"github.com/tallowmere/waybill/internal/backups/chain"
	"github.com/tallowmere/waybill/internal/base/keys"
	"github.com/tallowmere/waybill/internal/base/span"
	"github.com/tallowmere/waybill/internal/jobs/backup"
	"github.com/tallowmere/waybill/internal/node/server"
)

var chainSeeds = flag.Uint64("chain-seeds", 8, "how many histories of chains to run")

// Every link has the keys under narrowPrefix. Some have all.
const narrowPrefix = "a/"

// site is one URL, and what its user has been promised.
type site struct {
	url string
	// store is not subject to faults.
	store blob.Store
	links []waybill.Link
	// kept is the latest time from which an expiry was asked to keep all.
	kept waybill.Timestamp
	away map[string][]byte
}

// promised reports whether a reported link has a time that no expiry was free to give up.
func (s *site) promised(at waybill.Timestamp, wide bool) bool {
	return at >= s.kept && slices.ContainsFunc(s.links, func(l waybill.Link) bool {
		return l.Start <= at && at <= l.End && (!wide || isWide(l))
	})
}

func (s *site) end(wide bool) (end waybill.Timestamp) {
	for _, l := range s.links {
		if !wide || isWide(l) {
			end = max(end, l.End)
		}
	}
	return end
}

func isWide(l waybill.Link) bool { return len(l.Scope[0].From) == 0 }

// paused is a job that waits for the storage.
type paused struct {
	site   *site
	isLink bool
	// merges says that it may hold one of the node's two slots for merges.
	merges bool
	// release lets the call go, and finish then waits for the job and checks its end.
	release, finish func()
	finished        chan struct{}
}

// chains runs random backups, upkeep and restores on a real cluster. Two URLs share a server and a path.
type chains struct {
	*cluster
	random *rand.Rand
	sites  []*site
	// writes is the state after each commit, and asked the times to restore.
	writes []moment
	asked  []waybill.Timestamp
	paused []paused
	// upsets counts the times that files went away.
	upsets int
}

func newChains(t *testing.T, seed uint64) *chains {
	servers := map[string]*blobtest.Memory{"http://a": blobtest.NewMemory(), "http://b": blobtest.NewMemory()}
	open := func(ctx context.Context, url string) (blob.Store, error) {
		location, err := blob.ParseURL(url)
		if err != nil {
			return nil, err
		}
		return servers[location.Endpoint].Open(ctx, url)
	}
	w := &chains{random: rand.New(rand.NewPCG(seed, 0)), cluster: start(t, 1, blobtest.NewFaulty(open), func(cfg *server.Config) {
		cfg.Limits.Backup.MaxLinks, cfg.Limits.Backup.KeepJoined = 10, time.Nanosecond
	})}
	for _, url := range []string{chainURL + "?endpoint=http://a&endpoint=http://b", chainURL + "?endpoint=http://b"} {
		store, err := archive.Opener(open, nil)(t.Context(), url)
		require.NoError(t, err)
		w.sites = append(w.sites, &site{url: url, store: store, away: map[string][]byte{}})
	}
	w.split("b", "c")
	return w
}

func pick[T any](random *rand.Rand, from []T) T { return from[random.IntN(len(from))] }

func (w *chains) oneIn(n int) bool { return w.random.IntN(n) == 0 }

func (w *chains) commit() {
	rows := state{}
	for range 3 {
		key := fmt.Sprint(pick(w.random, []string{narrowPrefix, "b/"}), w.random.IntN(5))
		rows[key] = pick(w.random, []string{"", fmt.Sprint("commit ", len(w.writes)), fmt.Sprintf("commit %040d", len(w.writes))})
	}
	txn := waybill.NewTxn()
	for key, value := range rows {
		if w.record[key] = value; value == "" {
			delete(w.record, key)
			txn.Delete([]byte(key))
		} else {
			txn.Put([]byte(key), []byte(value))
		}
	}
	result, err := w.db.Exec(w.t.Context(), txn)
	require.NoError(w.t, err)
	w.writes, w.asked = append(w.writes, w.at("", result.Timestamp)), append(w.asked, result.Timestamp)
}

func (w *chains) stateAt(at waybill.Timestamp, wide bool) state {
	rows := state{}
	for _, m := range w.writes {
		if m.at <= at {
			rows = m.rows
		}
	}
	rows = maps.Clone(rows)
	maps.DeleteFunc(rows, func(key, _ string) bool { return !wide && !strings.HasPrefix(key, narrowPrefix) })
	return rows
}

// spanOf leaves out the copies that restores make.
func spanOf(wide bool) waybill.Span {
	if wide {
		return waybill.Span{From: []byte("a"), To: []byte("c")}
	}
	return waybill.Prefix(narrowPrefix)
}

// launch starts a job, and calls end once that has finished. If stopAt is not nil, the job may first wait at such a call
// while later steps run.
func (w *chains) launch(p paused, stopAt func(blobtest.Call) bool, begin func() (waybill.JobID, error), end func(waybill.JobID)) {
	reached, over := make(chan struct{}), make(chan struct{})
	var left, seen atomic.Int32
	left.Store(1 + w.random.Int32N(pick(w.random, []int32{1, 3, 30})))
	if stopAt != nil {
		w.blobs.SetFault(func(ctx context.Context, call blobtest.Call) error {
			seen.Add(1)
			if stopAt(call) && left.Add(-1) == 0 {
				p.merges = strings.HasSuffix(call.Name, ".pack")
				close(reached)
				select {
				case <-over:
				case <-ctx.Done():
				}
			}
			return nil
		})
	}
	defer w.blobs.SetFault(nil)
	id, err := begin()
	require.NoError(w.t, err)
	finished := make(chan struct{})
	go func() {
		defer close(finished)
		_, _ = w.db.WaitJob(w.t.Context(), id, nil)
	}()
	p.finished, p.release = finished, sync.OnceFunc(func() { close(over) })
	p.finish = func() {
		p.release()
		w.await(finished)
		end(id)
	}
	select {
	case <-reached:
		for before := int32(0); before != seen.Load(); time.Sleep(10 * time.Millisecond) {
			before = seen.Load() // The job's other calls go on for a moment.
		}
		w.t.Logf("  job %d waits", id)
		w.paused = append(w.paused, p)
	case <-finished:
		p.finish()
	}
}

// await lets all jobs go if one takes long. Calls do not say whose they are, so it may wait in another's place.
func (w *chains) await(finished chan struct{}) {
	select {
	case <-finished:
		return
	case <-time.After(5 * time.Second):
	}
	for _, p := range w.paused {
		w.putBack(p.site)
	}
	for _, p := range w.paused {
		p.release()
	}
	for _, p := range w.paused {
		<-p.finished
	}
	<-finished
}

func (w *chains) drawStop() func(blobtest.Call) bool {
	if len(w.paused) > 2 || w.oneIn(2) {
		return nil
	}
	op := pick(w.random, []blobtest.Op{blobtest.OpPutIfAbsent, blobtest.OpPut, blobtest.OpList, blobtest.OpGetRange, blobtest.OpDelete})
	lastSlot := slices.ContainsFunc(w.paused, func(p paused) bool { return p.merges })
	return func(call blobtest.Call) bool {
		return call.Op == op && !strings.HasPrefix(call.Name, archive.WordsPrefix) && (!lastSlot || !strings.HasSuffix(call.Name, ".pack"))
	}
}

// excuse returns a check that a job succeeded, unless it ran while files were away, or met what another had just replaced.
func (w *chains) excuse(s *site, rivals bool) func(error) {
	upsets, away := w.upsets, len(s.away) > 0
	return func(err error) {
		if err != nil {
			w.t.Logf("  failed: %v", err)
			require.True(w.t, away || w.upsets > upsets || rivals, "%v", err)
		}
	}
}

func (w *chains) backUp(s *site, full bool, stopAt func(blobtest.Call) bool) {
	o := waybill.BackupOptions{Full: full}
	if w.oneIn(3) {
		o.Span = new(spanOf(false))
	}
	w.addLink(s, stopAt, func() (waybill.JobID, error) { return w.db.StartBackup(w.t.Context(), s.url, o) })
}

// backUpBehind adds a link to one of the latest chains, as a schedule does whose full backup others may have passed.
func (w *chains) backUpBehind(s *site) {
	newest := slices.MaxFunc(s.links, func(a, b waybill.Link) int { return int(a.Chain) - int(b.Chain) }).Chain
	number := uint32(max(int(newest)-w.random.IntN(3), 1))
	w.addLink(s, w.drawStop(), func() (waybill.JobID, error) { return w.startBackupTo(s.url, number) })
}

func (w *chains) addLink(s *site, stopAt func(blobtest.Call) bool, begin func() (waybill.JobID, error)) {
	check := w.excuse(s, stopAt != nil)
	w.launch(paused{site: s, isLink: true}, stopAt, begin, func(id waybill.JobID) {
		link, err := w.db.WaitBackup(w.t.Context(), id, nil)
		require.NotContains(w.t, fmt.Sprint(err), "lacks the record")
		check(err)
		if err == nil {
			require.NotContains(w.t, link.Reason, "lost writes")
			s.links, w.asked = append(s.links, link), append(w.asked, link.End)
		}
	})
}

// overlap adds a link to the old chain during a full backup.
func (w *chains) overlap(s *site) {
	w.backUp(s, true, calls(blobtest.OpPutIfAbsent, chain.LinksPrefix, false))
	w.commit()
	w.backUp(s, false, nil)
}

// lengthen adds enough links for a join.
func (w *chains) lengthen(s *site) {
	for i := range 66 {
		if i%8 == 0 {
			w.commit()
		}
		w.backUp(s, false, nil)
	}
}

func (w *chains) compact(s *site) {
	stopAt := w.drawStop()
	check := w.excuse(s, stopAt != nil)
	w.launch(paused{site: s}, stopAt, func() (waybill.JobID, error) { return w.db.StartCompaction(w.t.Context(), s.url) }, func(id waybill.JobID) {
		_, err := w.db.WaitCompaction(w.t.Context(), id, nil)
		check(err)
	})
}

func (w *chains) expire(s *site) {
	o := waybill.ExpireOptions{Before: pick(w.random, w.asked[max(len(w.asked)-80, 0):]), Apply: true}
	if w.oneIn(3) {
		o.Before = w.now("").at
	}
	stopAt := w.drawStop()
	check := w.excuse(s, stopAt != nil)
	s.kept = max(s.kept, o.Before)
	w.launch(paused{site: s}, stopAt, func() (waybill.JobID, error) { return w.db.StartExpiry(w.t.Context(), s.url, o) }, func(id waybill.JobID) {
		x, err := w.db.WaitExpiry(w.t.Context(), id, nil)
		w.t.Logf("  expired before %d: chains %v, in use %v, base %v", o.Before, x.Chains, x.InUse, x.Base != nil)
		check(err)
	})
}

// restore must succeed once it reads objects, whatever is expired or joined meanwhile.
func (w *chains) restore(s *site) {
	wide := w.oneIn(2)
	times := slices.DeleteFunc(slices.Clone(w.asked), func(at waybill.Timestamp) bool { return !s.promised(at, wide) })
	if len(times) == 0 || len(w.paused) > 2 {
		return
	}
	prefix := fmt.Sprintf("~%d/", w.copies.Add(1))
	o := waybill.RestoreOptions{AsOf: pick(w.random, times), Span: new(spanOf(wide)), IntoPrefix: []byte(prefix)}
	check := w.excuse(s, false)
	w.launch(paused{site: s}, calls(blobtest.OpGetRange, "", false), func() (waybill.JobID, error) { return w.db.StartRestore(w.t.Context(), s.url, o) }, func(id waybill.JobID) {
		_, err := w.db.WaitRestore(w.t.Context(), id, nil)
		check(err)
		if err == nil {
			require.Equal(w.t, w.stateAt(o.AsOf, wide), w.scan(prefix))
		}
	})
}

// resume lets a job finish. A backup waits for the files that are away, since its manifest could take the name of one.
func (w *chains) resume(*site) {
	if len(w.paused) > 0 {
		i := w.random.IntN(len(w.paused))
		p := w.paused[i]
		if w.paused = slices.Delete(w.paused, i, i+1); p.isLink {
			w.putBack(p.site)
		}
		p.finish()
	}
}

// takeAway hides some manifests and markers: one, one of a kind, those of a chain, or all.
func (w *chains) takeAway(s *site) {
	if slices.ContainsFunc(w.paused, func(p paused) bool { return p.site == s && p.isLink }) {
		return // The cluster may not know of its link yet.
	}
	var files []chain.File
	for object, err := range s.store.List(w.t.Context(), "") {
		require.NoError(w.t, err)
		if f, ok := chain.ParseName(object.Name); ok {
			files = append(files, f)
		}
	}
	if len(files) == 0 {
		return
	}
	one := pick(w.random, files)
	goes := pick(w.random, []func(chain.File) bool{
		func(f chain.File) bool { return f == one },
		func(f chain.File) bool { return f.Chain == one.Chain && f.Last >= one.Last },
		func(f chain.File) bool { return f.Prefix == chain.JoinedPrefix || f.Prefix == chain.BasesPrefix },
		func(f chain.File) bool { return f.Chain == one.Chain },
		func(chain.File) bool { return true },
	})
	for _, f := range files {
		if content, err := s.store.Get(w.t.Context(), f.Name()); err == nil && goes(f) {
			s.away[f.Name()] = content
			require.NoError(w.t, s.store.Delete(w.t.Context(), f.Name()))
		}
	}
	w.upsets++
	w.t.Logf("  away: %.300s", fmt.Sprint(slices.Sorted(maps.Keys(s.away))))
}

func (w *chains) putBack(s *site) {
	for name, content := range s.away {
		if err := s.store.PutIfAbsent(w.t.Context(), name, content); !api.HasCode(err, api.Code_ALREADY_EXISTS) {
			require.NoError(w.t, err)
		}
	}
	clear(s.away)
}

// check reads some times. Each is exact or refused, and one that was promised is refused only while files are away.
func (w *chains) check(s *site, times []waybill.Timestamp) {
	catalog, err := backup.Load(w.t.Context(), w.KV(0), s.store, s.url)
	require.NoError(w.t, err)
	for _, wide := range []bool{false, true} {
		want := span.Set{keys.UserSpan(spanOf(wide).From, spanOf(wide).To)}
		var last waybill.Timestamp
		if windows := catalog.Windows(want); len(windows) > 0 {
			last = waybill.Timestamp(windows[len(windows)-1].End)
		}
		require.True(w.t, len(s.away) > 0 || last >= s.end(wide), "%s has lost its latest state, all keys %v", s.url, wide)
		for _, at := range append(slices.Clip(times), last, waybill.Latest) {
			rows, asOf, err := w.read(s, catalog, at, want)
			if err != nil {
				require.True(w.t, api.HasCode(err, api.Code_NOT_COVERED) || api.HasCode(err, api.Code_DAMAGED), "%v", err)
				require.False(w.t, len(s.away) == 0 && (s.promised(at, wide) || at == last && at > 0 || at == waybill.Latest && !wide), "%s at %d, all keys %v: %v", s.url, at, wide, err)
				continue
			}
			require.Equal(w.t, w.stateAt(asOf, wide), rows, "%s at %d", s.url, at)
			require.True(w.t, at != waybill.Latest || asOf >= s.end(false), "%s: latest fell back from %d to %d", s.url, s.end(false), asOf)
		}
	}
}

func (w *chains) read(s *site, catalog chain.Catalog, at waybill.Timestamp, want span.Set) (state, waybill.Timestamp, error) {
	plan, err := catalog.Plan(uint64(at), want)
	if err != nil {
		return nil, 0, err
	}
	rows := state{}
	for e, err := range archive.State(w.t.Context(), s.store, plan) {
		if err != nil {
			return nil, 0, err
		}
		rows[string(keys.Bare(e.Key))] = string(e.Value)
	}
	return rows, waybill.Timestamp(plan.AsOf), nil
}

// P7, P8, B9, B11, B12: whatever chains overlap, files are away for a while, or jobs are overtaken by others, each
// time that was promised restores exactly. A seed fixes the steps, and not the order of one job's calls.
func TestEveryPromisedTimeOutlastsAnyUpkeep(t *testing.T) {
	t.Parallel()
	type step struct {
		name   string
		weight int
		do     func(*chains, *site)
	}
	var steps []step
	for _, s := range []step{
		{"back up", 4, func(w *chains, s *site) { w.backUp(s, w.oneIn(6), w.drawStop()) }},
		{"back up behind", 2, (*chains).backUpBehind},
		{"overlap", 2, (*chains).overlap},
		{"lengthen", 1, (*chains).lengthen},
		{"compact", 4, (*chains).compact},
		{"expire", 6, (*chains).expire},
		{"restore", 2, (*chains).restore},
		{"resume", 6, (*chains).resume},
		{"take away", 2, (*chains).takeAway},
		{"put back", 4, (*chains).putBack},
	} {
		steps = append(steps, slices.Repeat([]step{s}, s.weight)...)
	}
	for seed := range *chainSeeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			w := newChains(t, seed)
			for _, s := range w.sites {
				w.commit()
				w.backUp(s, false, nil)
			}
			for range 80 {
				w.commit()
				next, s := pick(w.random, steps), w.sites[w.random.IntN(3)/2]
				t.Log(next.name, s.url)
				next.do(w, s)
				for _, s := range w.sites {
					w.check(s, []waybill.Timestamp{s.kept, pick(w.random, w.asked), pick(w.random, w.asked[max(len(w.asked)-20, 0):])})
				}
			}
			for len(w.paused) > 0 {
				w.resume(nil)
			}
			for _, s := range w.sites {
				w.putBack(s)
				w.check(s, w.asked)
				head, err := chain.ParseHead(slices.MaxFunc(s.links, func(a, b waybill.Link) int { return int(int64(a.End - b.End)) }).Head)
				require.NoError(t, err)
				_, err = archive.Verify(t.Context(), s.store, head)
				require.NoError(t, err)
			}
		})
	}
}
