//go:build clients

package clients

import (
	"bytes"
	"errors"
	"fmt"
	"os/exec"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/tallowmere/waybill/internal/programs/dev"
)

// This file has the scenes in which a client must tell a node that is lost from a call that is slow.

// forgetLinks has the connections so far carry nothing, in one direction or both, as after a firewall's restart. New ones work.
func (n *network) forgetLinks(answersToo bool) {
	old := map[*link]bool{}
	for l := range n.links.Range {
		old[l.(*link)] = true
	}
	n.setFilter(func(l *link, request bool, _ []byte) bool { return !old[l] || !request && !answersToo })
}

// Bug 1371.
func deadConnections(s *stage) {
	s.patience(time.Second)
	cursor := s.ok("cursor", s.key(""))[0]
	s.store("a", marked)
	var got []string
	_, err := s.start("changes", s.key(""), cursor, 2).end(func(item []string) {
		got = append(got, string(unhex(item[0])))
		if len(got) == 1 {
			s.net.forgetLinks(true)
			s.store("b", marked)
		}
	})
	require.NoError(s, err)
	require.Equal(s, []string{s.prefix + "a", s.prefix + "b"}, got)
}

// A node's beats still come, but nothing reaches it.
func deafNodes(s *stage) {
	s.patience(time.Second)
	s.net.forgetLinks(false)
	at := s.ok("put", s.key("a"), marked)[0]
	require.Equal(s, []uint64{number(at)}, s.versions("a"))
}

// Each node in turn holds its answers back, and the calls end long before the client would give it up.
func lateReads(s *stage) {
	s.store("a", marked)
	s.client = s.driver.open(s.T, s.net.endpoints, patient/2, 10*patient, "")
	s.awaitService()
	for node := range s.net.endpoints {
		back := make(chan struct{})
		release := sync.OnceFunc(func() { close(back) })
		defer release()
		s.net.setFilter(func(l *link, request bool, _ []byte) bool {
			if l.node == node && !request {
				<-back
			}
			return true
		})
		require.Equal(s, marked, unhex(s.ok("get", s.key("a"), "-")[0]))
		require.Len(s, s.ok("many", "-", s.key("a")), 1)
		release()
	}
}

// throttle has all connections share a slow link in one direction, and counts its bytes.
func (n *network) throttle(requests bool, bytesPerSecond int) *atomic.Int64 {
	var passed atomic.Int64
	var line sync.Mutex
	n.setFilter(func(_ *link, request bool, data []byte) bool {
		if request == requests {
			line.Lock()
			defer line.Unlock()
			passed.Add(int64(len(data)))
			time.Sleep(time.Duration(len(data)) * time.Second / time.Duration(bytesPerSecond))
		}
		return true
	})
	return &passed
}

// So many values of a mebibyte take the slow link twice as long as a node may be silent.
const slowRows, slowRate, slowPatience = 12, 2 << 20, 3 * time.Second

// requireOneCopy allows for base64, and for less than the copy that a client gives up after slowPatience.
func (s *stage) requireOneCopy(passed *atomic.Int64) {
	most := slowRows + 2
	if s.driver.http {
		most += slowRows / 3
	}
	require.Less(s, passed.Load(), int64(most<<20))
}

// Bug 1373.
func slowCommit(s *stage) {
	s.patience(slowPatience)
	s.commitSlowly(s.net.throttle(true, slowRate))
}

// Bug 1769.
func leaseMovesDuringASlowCommit(s *stage) { s.moveLeaseDuring(true, s.commitSlowly) }

// Bug 1820.
func leaseMovesDuringASlowAnswer(s *stage) { s.moveLeaseDuring(false, s.slowRead()) }

// moveLeaseDuring slows the requests or the answers, and moves the lease once a call has begun to cross the link.
func (s *stage) moveLeaseDuring(requests bool, call func(passed *atomic.Int64)) {
	move := func(node int) {
		assert.Eventually(s, func() bool { return s.cluster.db.TransferLease(s.Context(), s.key("a"), node) == nil }, patient, 10*time.Millisecond)
	}
	move(1)
	s.patience(slowPatience)
	passed := s.net.throttle(requests, slowRate)
	var mover sync.WaitGroup
	defer mover.Wait()
	mover.Go(func() {
		assert.Eventually(s, func() bool { return passed.Load() > 1<<20 }, patient, time.Millisecond)
		move(2)
	})
	call(passed)
}

func (s *stage) commitSlowly(passed *atomic.Int64) {
	require.NoError(s, s.once(func(r *run) error {
		for i := range slowRows {
			_ = r.Put(s.key("a"+strconv.Itoa(i)), make([]byte, 1<<20))
		}
		return nil
	}))
	s.requireOneCopy(passed)
}

// Bug 1373.
func slowAnswer(s *stage) {
	read := s.slowRead()
	s.patience(slowPatience)
	read(s.net.throttle(false, slowRate))
}

// slowRead stores large rows, and returns the call that reads them.
func (s *stage) slowRead() func(passed *atomic.Int64) {
	wanted := []any{"-"}
	for i := range slowRows {
		s.store("a"+strconv.Itoa(i), bytes.Repeat([]byte{0xfe}, 1<<20))
		wanted = append(wanted, s.key("a"+strconv.Itoa(i)))
	}
	return func(passed *atomic.Int64) {
		require.Len(s, s.ok("many", wanted...), slowRows)
		s.requireOneCopy(passed)
	}
}

// Bug 1372: each waits far longer for its turn than a node may be silent. One that gave up its place would run again.
func longWait(s *stage) {
	const updates, work = 100, 60 * time.Millisecond
	s.patience(slowPatience)
	s.store("n", []byte("0"))
	var all errgroup.Group
	var gaveUp atomic.Int32
	s.net.closed.Store(0)
	for range updates {
		all.Go(func() error {
			_, err := s.transact("update", func(r *run) error {
				value, err := r.GetForUpdate(s.key("n"))
				if err != nil {
					gaveUp.Add(1)
					return err
				}
				time.Sleep(work)
				return r.Put(s.key("n"), strconv.AppendUint(nil, number(string(value))+1, 10))
			})
			return err
		})
	}
	require.NoError(s, all.Wait())
	require.Equal(s, strconv.Itoa(updates), string(s.stored("n")))
	require.Zero(s, gaveUp.Load())
	if s.driver.http { // It goes on without its lock.
		require.Zero(s, s.net.closed.Load(), "requests were given up")
	}
}

// Bug 1370: each node in turn is cut off from the others, while clients still reach it.
func TestCutOffNodeIsLeft(t *testing.T) {
	nodes, err := dev.Start(t.Context(), dev.Config{Binary: binary, Dir: t.TempDir(), Nodes: 3, Partitionable: true})
	require.NoError(t, err)
	t.Cleanup(nodes.Close)
	var hurried, calm []client
	for _, l := range allLanguages {
		d := startDriver(t, l)
		var addresses []string
		for _, node := range nodes.Nodes {
			address := node.Command[slices.Index(node.Command, "--listen")+1] // The one that it advertises is its proxy's.
			if d.http {
				address = node.HTTP
			}
			addresses = append(addresses, address)
		}
		hurried, calm = append(hurried, d.open(t, addresses, time.Second, 5*time.Second, "")), append(calm, d.open(t, addresses, patient, 5*time.Second, ""))
	}
	use := func(db client) error {
		_, put := db.call("put", []byte("key"), marked)
		_, get := db.call("get", []byte("key"), "-")
		if err := errors.Join(put, get); err != nil {
			return fmt.Errorf("%s: %w", db.driver.name, err)
		}
		return nil
	}
	requireService := func() {
		var all errgroup.Group
		for _, db := range calm {
			all.Go(func() error { return use(db) })
		}
		if err := all.Wait(); err != nil {
			status, _ := exec.Command(binary, "status", "--endpoints", strings.Join(nodes.Endpoints(), ",")).CombinedOutput()
			t.Fatalf("%v\n%s", err, status)
		}
		for _, db := range hurried {
			require.Eventually(t, func() bool { return use(db) == nil }, patient, time.Millisecond, db.driver.name)
		}
	}
	requireService()
	for _, node := range nodes.Nodes {
		heal, err := nodes.CutOff(node)
		require.NoError(t, err)
		requireService()
		heal()
		awaitHealth(t, node.Address)
	}
}

// Bug 1543.
func silentFeed(s *stage) {
	cursor := s.ok("cursor", s.key(""))[0]
	s.client = s.driver.open(s.T, s.net.endpoints, impatient, 2*longestWait, "")
	s.awaitService()
	s.net.setFilter(func(*link, bool, []byte) bool { return false })
	s.fails("unavailable", "changes", s.key(""), cursor, 1)
}
