//go:build clients

package clients

import (
	"bytes"
	"encoding/base64"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill"
)

const (
	patient   = 60 * time.Second
	impatient = 3 * time.Second
)

// marked is a value by which a proxy knows a commit.
var marked = bytes.Repeat([]byte("marked"), 4)

func isMarked(data []byte) bool {
	return bytes.Contains(data, marked) || bytes.Contains(data, []byte(base64.StdEncoding.EncodeToString(marked)))
}

// stage is what a scene has to itself: a client, its network, and the keys under a prefix, which lie in two ranges.
type stage struct {
	*testing.T
	client
	net     *network
	cluster *cluster
	prefix  string
	// near has distant give the nodes' own endpoints.
	near bool
}

func TestScenes(t *testing.T) {
	t.Parallel()
	playScenes(t, languages, time.Second, map[string]func(*stage){
		"reads": reads, "own IDs": ownIDs, "transactions": transactions, "own error": ownError, "busy key": busyKey,
		"lost answers": lostAnswers, "lost requests": lostRequests, "late copy": lateCopy, "proxy's errors": proxyErrors,
		"silent node": silentNode, "slow answers": slowAnswers, "long queue": longQueue, "large": large, "cancelled": cancelled,
		"cut scan": cutScan, "cut feed": cutFeed, "follower's outage": followerOutage, "feed out of time": feedOutOfTime,
		"shared buffers": sharedBuffers, "silent feed": silentFeed, "rewritten key": rewrittenKey, "many adds": manyAdds,
		"overwritten add": overwrittenAdd,
	})
}

// TestLongScenes has those that mostly wait, so that they do that beside the others.
func TestLongScenes(t *testing.T) {
	t.Parallel()
	playScenes(t, languages, time.Second, map[string]func(*stage){"held import": heldImport, "long run": longRun, "many locks": manyLocks})
}

// The other languages play those at the nodes anyway.
func TestLongScenesAtTheNodesOwnHTTPServers(t *testing.T) {
	t.Parallel()
	near := func(scene func(*stage)) func(*stage) {
		return func(s *stage) {
			s.near = true
			scene(s)
		}
	}
	playScenes(t, []language{typescript}, time.Second, map[string]func(*stage){"held import": near(heldImport), "long run": near(longRun), "many locks": near(manyLocks)})
}

func playScenes(t *testing.T, languages []language, nodeTimeout time.Duration, scenes map[string]func(*stage)) {
	c := startCluster(t, 3)
	eachLanguage(t, languages, func(t *testing.T, d *driver) {
		for name, scene := range scenes {
			t.Run(name, func(t *testing.T) {
				s := &stage{T: t, net: startNetwork(t, c.addresses(d)), cluster: c, prefix: t.Name() + "/"}
				command(t, "range", "split", string(s.key("m")), "--endpoints", c.Endpoints[0])
				s.client = client{driver: d}
				s.patience(nodeTimeout)
				scene(s)
			})
		}
	})
}

func (s *stage) key(name string) []byte { return []byte(s.prefix + name) }

func (s *stage) span() waybill.Span { return waybill.Prefix(s.prefix) }

// patience gives the scene a client that lets a node be silent for so long.
func (s *stage) patience(nodeTimeout time.Duration) {
	s.client = s.driver.open(s.T, s.net.endpoints, patient, nodeTimeout, "")
	s.ok("count", s.key(""))
}

func (s *stage) hurry() {
	s.client = s.driver.open(s.T, s.net.endpoints, impatient, time.Second, "")
	s.awaitService()
}

// awaitService lets a client connect, so that only the scene's fault uses up its time.
func (s *stage) awaitService() {
	require.Eventually(s, func() bool { _, err := s.call("count", s.key("")); return err == nil }, patient, time.Millisecond)
}

func (s *stage) ok(op string, args ...any) []string {
	s.Helper()
	words, err := s.call(op, args...)
	require.NoError(s, err)
	return words
}

func (s *stage) fails(code, op string, args ...any) {
	s.Helper()
	_, err := s.call(op, args...)
	require.Equal(s, code, codeOf(err), err)
}

// stored is what the Go client finds, or nil.
func (s *stage) stored(name string) []byte {
	value, _ := s.cluster.db.Get(s.Context(), s.key(name))
	return value
}

func (s *stage) versions(name string) (timestamps []uint64) {
	for version, err := range s.cluster.db.History(s.Context(), s.key(name)) {
		require.NoError(s, err)
		timestamps = append(timestamps, uint64(version.Timestamp))
	}
	return timestamps
}

func (s *stage) store(name string, value []byte) {
	_, err := s.cluster.db.Put(s.Context(), s.key(name), value)
	require.NoError(s, err)
}

// writers are the ways to write a marked value to a key. Each returns its timestamp.
func (s *stage) writers() map[string]func(name string) (uint64, error) {
	oneCall := func(words []string, err error) (uint64, error) {
		if err != nil {
			return 0, err
		}
		return number(words[0]), nil
	}
	update := func(read string) func(string) (uint64, error) {
		return func(name string) (uint64, error) {
			return s.transact("update", func(r *run) error {
				if _, err := r.read(read, s.key("z")); err != nil {
					return err
				}
				return r.Put(s.key(name), marked)
			})
		}
	}
	return map[string]func(string) (uint64, error){
		"put":      func(name string) (uint64, error) { return oneCall(s.call("put", s.key(name), marked)) },
		"one-shot": func(name string) (uint64, error) { return oneCall(s.call("add", "-", s.key("n"), s.key(name), marked)) },
		"get":      update("get"),
		"lock":     update("lock"),
	}
}

func reads(s *stage) {
	first := s.ok("put", s.key("a\xff\x00"), []byte{})[0]
	s.ok("put", s.key("z"), bytes.Repeat([]byte{0xfe}, 1<<20))
	require.Equal(s, []string{"x", first}, s.ok("get", s.key("a\xff\x00"), "-"))
	require.Equal(s, "-", s.ok("get", s.key("z"), first)[0])
	require.Equal(s, []string{"-", "x"}, s.ok("many", first, s.key("z"), s.key("a\xff\x00")))
	require.Len(s, unhex(s.ok("many", "-", s.key("b"), s.key("z"))[1]), 1<<20)
	require.Equal(s, []string{"2"}, s.ok("count", s.key("")))
	require.Equal(s, []string{"1"}, s.ok("count", s.key("a\xff")))

	s.fails("not_covered", "get", s.key("z"), uint64(time.Now().Add(time.Hour).UnixNano()))
	_, err := s.call("get", s.key("z"), 0)
	require.Error(s, err, "bug 287: no time is taken for the present")
	s.fails("invalid", "get", []byte{}, "-")
	s.fails("invalid", "put", []byte{}, marked)
	s.fails("invalid", "put", s.key("z"), make([]byte, 1<<20+1))
	s.fails("invalid", "changes", s.key(""), "nonsense", 0)
}

func ownIDs(s *stage) {
	id := []byte(strconv.FormatInt(time.Now().UnixNano(), 10) + s.driver.name)
	first := s.ok("add", id, s.key("n"), s.key("a"), marked)
	require.Equal(s, "1", first[1])
	require.Equal(s, first, s.ok("add", id, s.key("n"), s.key("a"), marked))
	require.Equal(s, []string{"committed", first[0]}, s.ok("status", string(id)))
	s.fails("id_reused", "add", id, s.key("n"), s.key("b"), marked)
	s.fails("condition_failed", "add", "-", s.key("n"), s.key("a"), marked)
	s.fails("invalid", "add", []byte{}, s.key("n"), s.key("b"), marked) // bug 81
	require.Equal(s, "1", string(s.stored("n")))
}

func transactions(s *stage) {
	s.store("b", marked)
	s.store("y", marked)
	var seen []string
	runs := 0
	at, err := s.transact("update", func(r *run) (err error) {
		if _, err := r.ask("scan", s.key("c"), s.key("c")); err != nil { // bug 192
			return err
		}
		_, _ = r.Put(s.key("a"), nil), r.Delete(s.key("b"))
		seen, err = r.ask("scan", s.key(""), s.key("~"))
		if err == nil && runs == 0 {
			s.store("x", marked)
		}
		runs++
		return err
	})
	require.NoError(s, err)
	require.Equal(s, []string{fmt.Sprintf("x%x", s.key("a")), fmt.Sprintf("x%x", s.key("x")), fmt.Sprintf("x%x", s.key("y"))}, seen)
	require.Equal(s, []uint64{at}, s.versions("a"))
	require.Nil(s, s.stored("b"))

	idle, err := s.transact("view", func(*run) error { return nil })
	require.NoError(s, err)
	require.GreaterOrEqual(s, idle, at)
}

// Bugs 92 and 107: what a function returns or throws rests on every commit that was acknowledged before it began.
func ownError(s *stage) {
	for i := range 20 {
		want, op, result := []byte(strconv.Itoa(i)), "view", error(nil)
		if i%2 == 0 {
			op, result = "update", errThrow
		}
		s.store("z", want)
		var got []byte
		_, err := s.transact(op, func(r *run) (err error) {
			_, err = r.read("get", s.key("a"))
			if err == nil {
				got, err = r.read("get", s.key("z"))
			}
			if err == nil && result != nil {
				err = r.Put(s.key("a"), marked)
			}
			return errors.Join(err, result)
		})
		require.Equal(s, fmt.Sprint(result), codeOf(err))
		require.Equal(s, want, got)
	}
	require.Nil(s, s.stored("a"))
}

// Bug 100. The drivers overwrite their buffers after each of these steps.
func sharedBuffers(s *stage) {
	s.store("a", []byte("100"))
	s.store("z", []byte("900"))
	var got []string
	_, err := s.transact("update", func(r *run) error {
		got = nil
		_ = r.Put(s.key("b"), []byte("own"))
		for _, name := range []string{"a", "z", "b", "b"} {
			value, err := r.read("get", s.key(name))
			if err != nil {
				return err
			}
			got = append(got, string(value))
		}
		_, err := r.ask("scan", s.key(""), s.key("~"))
		return err
	})
	require.NoError(s, err)
	require.Equal(s, []string{"100", "900", "own", "own"}, got)
	require.Equal(s, "own", string(s.stored("b")))
}

// loseAnswer cuts the connection of the next commit, once that has been applied.
func (s *stage) loseAnswer(name string, then func()) *atomic.Bool {
	var sent sync.Map // If the commit is slow, a copy or a question about it goes over another connection.
	var begun, lost atomic.Bool
	s.net.setFilter(func(l *link, request bool, data []byte) bool {
		if request && (begun.Load() || isMarked(data)) && !lost.Load() {
			begun.Store(true)
			sent.Store(l, nil)
		}
		if _, awaited := sent.Load(l); request || !awaited {
			return true
		}
		if s.stored(name) != nil && !lost.Swap(true) {
			then()
			for l := range sent.Range {
				l.(*link).cut()
			}
		}
		return !lost.Load()
	})
	return &lost
}

func lostAnswers(s *stage) {
	for name, write := range s.writers() {
		lost := s.loseAnswer(name, func() {})
		at, err := write(name)
		require.NoError(s, err, name)
		require.True(s, lost.Load(), name)
		require.Equal(s, []uint64{at}, s.versions(name), name)
	}
}

func lostRequests(s *stage) {
	for name, write := range s.writers() {
		var lost atomic.Int32
		s.net.setFilter(func(l *link, request bool, data []byte) bool {
			if !request || !isMarked(data) || lost.Add(1) > 2 {
				return true
			}
			l.cut()
			return false
		})
		at, err := write(name)
		require.NoError(s, err, name)
		require.Greater(s, lost.Load(), int32(2), name)
		require.Equal(s, []uint64{at}, s.versions(name), name)
	}
}

// A commit reaches its node only after its client has given that up, and has committed another way.
func lateCopy(s *stage) {
	for name, write := range s.writers() {
		var held atomic.Bool
		deliver := make(chan func(), 1)
		s.net.setFilter(func(l *link, request bool, data []byte) bool {
			if !request || !isMarked(data) || held.Swap(true) {
				return true
			}
			l.kept.Store(true)
			l.cut()
			data = bytes.Clone(data)
			deliver <- func() { _, _ = l.server.Write(data) }
			return false
		})
		at, err := write(name)
		require.NoError(s, err, name)
		(<-deliver)()
		time.Sleep(300 * time.Millisecond) // A second commit would show by then, on all but a very busy machine.
		require.Equal(s, []uint64{at}, s.versions(name), name)
	}
}

// A proxy's "unavailable" is no proof that nothing was applied.
func proxyErrors(s *stage) {
	broken := brokenProxy(s.T)
	for _, name := range []string{"one-shot", "lock"} {
		s.hurry()
		s.loseAnswer(name, func() { s.net.divert(broken) })
		_, err := s.writers()[name](name)
		require.Equal(s, "outcome_unknown", codeOf(err), err)
		s.net.heal()
		unknown, _ := errors.AsType[*failure](err)
		s.hurry()
		require.Equal(s, []string{"committed", fmt.Sprint(s.versions(name)[0])}, s.ok("status", unknown.txnID))
	}
	s.client = s.driver.open(s.T, append([]string{broken}, s.net.endpoints...), patient, time.Second, "")
	s.ok("put", s.key("a"), marked)
}

// Bug 97: a node that says nothing more, whichever it is.
func silentNode(s *stage) {
	for node := range s.net.endpoints {
		s.net.setFilter(func(l *link, _ bool, _ []byte) bool {
			if l.node == node {
				l.kept.Store(true) // It has lost bytes, so it stays silent.
			}
			return !l.kept.Load()
		})
		name := strconv.Itoa(node)
		at := s.ok("put", s.key(name), marked)[0]
		require.Equal(s, at, s.ok("get", s.key(name), "-")[1])
		require.Len(s, s.versions(name), 1)
	}
}

// Bug 510: every answer takes longer than the first node is given.
func slowAnswers(s *stage) {
	s.store("a", marked)
	s.net.setFilter(func(_ *link, request bool, data []byte) bool {
		if !request && isMarked(data) {
			time.Sleep(1500 * time.Millisecond)
		}
		return true
	})
	require.Equal(s, marked, unhex(s.ok("get", s.key("a"), "-")[0]))
}

func large(s *stage) {
	s.client = s.driver.open(s.T, s.net.endpoints, patient, patient, "") // A copy that timed out would leave doubt about the refusal.
	write := func(prefix string, mebibytes int) error {
		_, err := s.transact("update", func(r *run) error {
			for i := range mebibytes {
				_ = r.Put(s.key(prefix+strconv.Itoa(i)), make([]byte, 1<<20))
			}
			_, err := r.read("get", s.key("z"))
			return err
		})
		return err
	}
	require.NoError(s, write("a", 15))
	require.Equal(s, "invalid", codeOf(write("b", 17)))
	require.Equal(s, []string{"15"}, s.ok("count", s.key("")))
}

// Bug 99. A blocking call in Python cannot be cancelled, and has only its time.
func cancelled(s *stage) {
	if s.driver.argument == "blocking" {
		s.hurry()
	}
	cursor := s.ok("cursor", s.key(""))[0]
	s.net.setFilter(func(*link, bool, []byte) bool { return false })
	calls := []*talk{s.start("get", s.key("a"), "-"), s.start("scan", s.key(""), s.key("~"), 0, "forward"), s.start("changes", s.key(""), cursor, 0)}
	time.Sleep(500 * time.Millisecond)
	began := time.Now()
	for _, call := range calls {
		call.say("cancel")
		_, err := call.end(nil)
		require.Equal(s, "unavailable", codeOf(err), err)
	}
	require.Less(s, time.Since(began), patient/2)
}

// fill writes 6 MB, and returns the keys.
func (s *stage) fill() (keys []string) {
	_, err := s.cluster.db.Update(s.Context(), func(tx *waybill.Tx) (err error) {
		keys = nil
		for i := range 1200 {
			key := s.key(fmt.Sprintf("%c%04d", 'a'+i/50, i))
			keys, err = append(keys, string(key)), errors.Join(err, tx.Put(key, bytes.Repeat([]byte("v"), 5000)))
		}
		return err
	})
	require.NoError(s, err)
	return keys
}

// Bug 191: a scan keeps its snapshot when it goes on at another node.
func cutScan(s *stage) {
	for _, order := range []string{"forward", "reverse"} {
		want, got := s.fill(), []string{}
		if order == "reverse" {
			slices.Reverse(want)
		}
		cuts := s.net.cutEvery(1_500_000, 3, func() {})
		_, err := s.start("scan", s.key(""), s.key("~"), 1150, order).end(func(item []string) {
			got = append(got, string(unhex(item[0])))
			if len(got) == 1 {
				s.store(want[1100][len(s.prefix):], nil)
			}
			require.Len(s, unhex(item[1]), 5000)
		})
		require.NoError(s, err)
		require.Equal(s, want[:1150], got)
		require.Positive(s, cuts.Load())
	}
}

// Bugs 254 and 257: a feed that is cut within a period neither repeats nor skips, though keys behind it are written meanwhile.
func cutFeed(s *stage) {
	for _, follow := range []bool{false, true} {
		cursor := s.ok("cursor", s.key(""))[0]
		want, got, wanted := s.fill(), []string{}, 0
		if follow {
			want, wanted = append(want, string(s.key("0"))), len(want)+1
		}
		cuts := s.net.cutEvery(1_500_000, 2, func() {})
		_, err := s.start("changes", s.key(""), cursor, wanted).end(func(item []string) {
			got = append(got, string(unhex(item[0])))
			if len(got) == 1 {
				s.store("0", marked)
			}
		})
		require.NoError(s, err)
		require.Equal(s, want, got)
		require.Positive(s, cuts.Load())
	}
}

// Bug 103: between two rows lie more hidden ones than a page looks at. Over HTTP, their pages take longer than the client waits for a sign of life.
func heldImport(s *stage) {
	cursor := s.ok("cursor", s.key(""))[0]
	s.store("a", marked)
	s.store("g", marked)
	held, err := s.cluster.db.ImportRows(s.Context(), func(yield func(waybill.Row, error) bool) {
		for i := range 120_000 {
			if !yield(waybill.Row{Key: s.key(fmt.Sprintf("far%06d", i))}, nil) {
				return
			}
		}
	}, waybill.ImportOptions{Hold: true})
	require.NoError(s, err)
	reader := s.client
	if s.driver.http {
		for i := range 32 { // Each range ends a page.
			require.NoError(s, s.cluster.db.Split(s.Context(), s.key(fmt.Sprintf("far%03d", i))))
		}
		reader = s.driver.open(s.T, s.distant(patient), 6*time.Second, 6*time.Second, "")
	}
	for _, call := range []*talk{reader.start("scan", s.key(""), s.key("~"), 0, "forward"), reader.start("changes", s.key(""), cursor, 0)} {
		var got []string
		_, err := call.end(func(item []string) { got = append(got, string(unhex(item[0]))) })
		require.NoError(s, err)
		require.Equal(s, []string{s.prefix + "a", s.prefix + "g"}, got)
	}
	require.Equal(s, []string{"2"}, s.ok("count", s.key("")))
	require.NoError(s, s.cluster.db.AbortImport(s.Context(), held.Job))
}

// Bug 108.
func followerOutage(s *stage) {
	cursor := s.ok("cursor", s.key(""))[0]
	s.hurry()
	s.store("a", marked)
	var got []string
	_, err := s.start("changes", s.key(""), cursor, 2).end(func(item []string) {
		got = append(got, string(unhex(item[0])))
		if len(got) == 1 {
			s.net.divert(brokenProxy(s.T))
			s.store("b", marked)
			time.Sleep(impatient + time.Second)
			s.net.heal()
		}
	})
	require.NoError(s, err)
	require.Equal(s, []string{s.prefix + "a", s.prefix + "b"}, got)
}

// Bug 270: versions that are only read again are no progress.
func feedOutOfTime(s *stage) {
	cursor := s.ok("cursor", s.key(""))[0]
	s.fill()
	s.hurry()
	s.net.cutEvery(1_000_000, 1<<30, func() {})
	_, err := s.start("changes", s.key(""), cursor, 0).end(func([]string) {})
	require.Equal(s, "unavailable", codeOf(err), err)
}
