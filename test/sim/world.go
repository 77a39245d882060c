// Package sim runs whole clusters, real nodes with real clients, on a simulated clock, network, disk
// and blob store, and checks every promise. test/sim/README.md says how to use it.
//
// A seed fixes the cluster, its limits, the faults and the workload. It does not fix the order in
// which Go runs goroutines, so a failure may take several runs of its seed to come back. Package
// sim/rules covers the parts with no I/O, and replays exactly.
package sim

import (
	"context"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tallowmere/waybill"
	"github.com/tallowmere/waybill/internal/backups/blob/blobtest"
	"github.com/tallowmere/waybill/internal/base/crashfs"
	"github.com/tallowmere/waybill/internal/client/route"
	"github.com/tallowmere/waybill/internal/node/server"
	"github.com/tallowmere/waybill/test/load"
)

const (
	// faultTime is how long faults go on, and calmTime how long the workload goes on after them.
	faultTime = 12 * time.Second
	calmTime  = time.Second
	// patience bounds each wait for a cluster that has no fault left.
	patience = time.Minute
	// hangBound is the most that a call may take in such a cluster.
	hangBound = 5 * time.Second
	// Seeds from firstHarshSeed on add failing disks, a client that uses relays, and the bound on calls.
	firstHarshSeed = 1_000_001
	// Seeds from firstSpellSeed on instead have six nodes in three zones, and begin with a spell.
	firstSpellSeed = 2_000_001
	// Seeds from firstSealSeed on instead have three or six nodes, and only crashes beside an absent one.
	firstSealSeed = 3_000_001
	// Seeds from firstBlinkSeed on have short pauses, which call for hedged reads, beside the faults of the first seeds or, if even, of the last.
	firstBlinkSeed = 4_000_001
	// Seeds from firstFiveSeed on are like each of those in turn, with five nodes or more, and with five voters set and unset.
	firstFiveSeed = 5_000_001
)

// Reporter takes a run's diary and its failures. It is called from many goroutines.
type Reporter interface {
	Logf(format string, args ...any)
	Errorf(format string, args ...any)
}

// world is one run.
type world struct {
	reporter Reporter
	logLevel slog.Level
	began    time.Time
	// dice serves the choices whose order depends on the scheduler.
	dice dice

	network    *network
	blobs      *blobtest.Memory
	blobFaults atomic.Int32
	limits     server.Limits
	machines   []*machine
	clients    []*waybill.DB
	open       func(context.Context) (*waybill.DB, error)
	// addresses has the machines' and then the clients'.
	addresses []address
	// wildClocks allows clocks beyond the bound that reads across ranges rely on.
	wildClocks bool
	harsh      bool
	blinks     bool
	// bare leaves the cluster without a workload, and so empty.
	bare bool

	load    *load.Load
	moments map[load.Step]chan load.Moment
	// lastKey is one that the workload has used lately.
	lastKey atomic.Pointer[string]

	tasks  sync.WaitGroup
	failed atomic.Bool
}

// Run simulates one seed. It must be called in a testing/synctest bubble, and only once in a process,
// since Pebble's pools would carry channels from one bubble to the next.
func Run(seed uint64, r Reporter, logLevel slog.Level) {
	d := newDice(seed)
	w := newWorld(d.fork(), r, logLevel)
	five := seed >= firstFiveSeed
	if five {
		seed = likeEarlier(seed)
		w.growForFive(d.fork())
	}
	w.blinks = seed >= firstBlinkSeed
	hasSeals := seed >= firstSealSeed && (!w.blinks || seed%2 == 0)
	hasSpell := seed >= firstSpellSeed && seed < firstSealSeed
	w.harsh = seed >= firstHarshSeed && seed < firstSpellSeed
	if hasSpell || hasSeals && len(w.machines) > 3 {
		for len(w.machines) < 6 {
			w.addMachine()
		}
	}
	if hasSpell {
		w.dealZones()
	}
	defer w.close()
	if err := w.found(d.fork()); err != nil {
		w.fail("founding the cluster: %v", err)
		return
	}
	ctx, stop := context.WithCancel(context.Background())
	var running sync.WaitGroup
	running.Go(func() { w.load.Run(ctx) })
	stopRecounting := func() {}
	if five {
		stopRecounting = w.recount(d.fork())
	}
	stopBlinking := w.blink(seed)
	switch {
	case w.harsh:
		w.failDisks(d.fork())
	case hasSeals:
		w.reshapeDuring(d.fork(), w.crashBesideAbsent)
	case hasSpell:
		heal := w.anySpell(d.fork())
		w.injectFaults(d.fork())
		heal()
	default:
		w.injectFaults(d.fork())
	}
	stopBlinking()
	stopRecounting()
	switch last := d.fork(); {
	case hasSeals:
	case five && last.oneIn(2):
		w.putBackZone(last)
	case last.oneIn(3):
		w.startOldDiskUnseen(last)
	case last.oneIn(2):
		w.hideOldDisk(last)
	}
	w.logf("all faults have ended")
	time.Sleep(calmTime)
	if w.harsh && w.awaitHealth() == nil {
		w.load.Calm(ctx, calmTime, hangBound)
	}
	stop()
	running.Wait()
	if err := w.awaitHealth(); err != nil {
		w.fail("no progress after the faults: %v", err)
	} else {
		w.checkHistory()
	}
	w.compareReplicas()
}

func newWorld(d dice, r Reporter, logLevel slog.Level) *world {
	w := &world{
		reporter: r, logLevel: logLevel, began: time.Now(), dice: d.fork(), network: newNetwork(d.fork()),
		blobs: blobtest.NewMemory(), limits: tinyLimits(d), wildClocks: d.oneIn(3),
	}
	w.moments = map[load.Step]chan load.Moment{}
	for _, step := range load.Steps() {
		w.moments[step] = make(chan load.Moment)
	}
	w.blobs.SetFault(w.beforeBlob)
	for i := range oneOf(d, 3, 3, 4, 4, 5) {
		m := &machine{world: w, address: address(fmt.Sprintf("n%d:1", i+1)), disk: crashfs.New()}
		m.syncTime.Store(int64(between(d, 100*time.Microsecond, 10*time.Millisecond)))
		m.skew.Store(int64(tolerableSkew(d)))
		w.machines, w.addresses = append(w.machines, m), append(w.addresses, m.address)
	}
	w.logf("%d nodes, latency %v, wild clocks %v, limits %+v", len(w.machines), w.network.latency, w.wildClocks, w.limits)
	return w
}

func (w *world) logf(format string, args ...any) {
	w.reporter.Logf("%9.4f %s", time.Since(w.began).Seconds(), fmt.Sprintf(format, args...))
}

func (w *world) fail(format string, args ...any) {
	w.failed.Store(true)
	w.reporter.Errorf("%9.4f VIOLATION: %s", time.Since(w.began).Seconds(), fmt.Sprintf(format, args...))
}

func (w *world) endpoints() (endpoints []string) {
	for _, m := range w.machines {
		endpoints = append(endpoints, string(m.address))
	}
	return endpoints
}

// pathsOf returns the paths from and to a machine.
func (w *world) pathsOf(m *machine) (paths []path) {
	for _, other := range w.addresses {
		paths = append(paths, path{m.address, other}, path{other, m.address})
	}
	return paths
}

// found starts the nodes one by one, so that their numbers match their addresses, and connects clients.
func (w *world) found(d dice) error {
	ctx, cancel := context.WithTimeout(context.Background(), patience)
	defer cancel()
	var dialers []waybill.Option
	for _, a := range []address{"c1", "c2"} {
		w.addresses = append(w.addresses, a)
		dialers = append(dialers, waybill.WithDialer(w.network.open(a).dial))
	}
	initialised := make(chan error, 1)
	w.tasks.Go(func() {
		_, err := waybill.Init(ctx, w.endpoints()[:1], dialers[0], waybill.AssumeNew())
		initialised <- err
	})
	w.machines[0].start(0)
	for _, m := range w.machines[1:] {
		m.start(0)
		if err := await(m.process.node.Ready); err != nil {
			return err
		}
	}
	if err := <-initialised; err != nil {
		return err
	}
	w.open = func(ctx context.Context) (*waybill.DB, error) { return waybill.Open(ctx, w.endpoints(), dialers[1]) }
	for i, dialer := range dialers {
		ctx := ctx
		if w.harsh && i == 1 {
			ctx = route.AlwaysRelay(ctx)
		}
		db, err := waybill.Open(ctx, w.endpoints(), dialer)
		if err != nil {
			return err
		}
		w.clients = append(w.clients, db)
	}
	settings := tinySettings(d)
	w.logf("settings %v", settings)
	for name, value := range settings {
		if _, err := w.clients[0].SetSetting(ctx, name, value); err != nil {
			return err
		}
	}
	if w.bare {
		return nil
	}
	kept, _ := time.ParseDuration(settings["history"]) // zero if not set
	w.load = w.newLoad(d, kept)
	return w.load.Prepare(ctx)
}

// await returns nil once check does, or its last error when patience runs out.
func await(check func() error) error {
	began := time.Now()
	for pause := 10 * time.Millisecond; ; pause = min(2*pause, time.Second) {
		if err := check(); err == nil || time.Since(began) > patience {
			return err
		}
		time.Sleep(pause)
	}
}

// awaitHealth waits until every node is ready and every range is served and fully replicated.
func (w *world) awaitHealth() error {
	return await(func() error {
		ctx, cancel := context.WithTimeout(context.Background(), patience)
		defer cancel()
		status, err := w.clients[0].Status(ctx)
		if err == nil && !status.Healthy {
			err = fmt.Errorf("%q", status.Problems)
			w.abandonIfAsked(ctx, status.Problems)
		}
		for _, m := range w.machines {
			if p := m.latest.Load(); err == nil && p.started.Load() {
				err = p.node.Ready()
			}
		}
		return err
	})
}

func (w *world) close() {
	for _, db := range w.clients {
		db.Close()
	}
	for _, m := range w.machines {
		if m.process != nil {
			m.process.stop()
		}
	}
	w.tasks.Wait()
	// Whatever still waits after this is a goroutine that Close left behind, and fails the bubble.
	time.Sleep(patience)
}
