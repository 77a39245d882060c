package sim

import (
	"errors"
	"log/slog"
	"runtime"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/tallowmere/waybill/internal/base/crashfs"
	"github.com/tallowmere/waybill/internal/base/protocol"
	"github.com/tallowmere/waybill/internal/node/server"
)

const storeDir = "/store"

// machine is what outlasts a node's crash: its address, clock and disk.
type machine struct {
	world   *world
	address address
	zone    string
	// size, unless zero, is the bytes that the disk says it has.
	size atomic.Uint64
	// crowded has other files leave the disk room for half as much again as its tables take.
	crowded atomic.Bool
	// weak leaves it half the others' cores, and denied has the blob server refuse its key.
	weak, denied atomic.Bool
	// blobDelay is added to each of its requests to the blob server.
	blobDelay atomic.Int64
	// skew is how far the wall clock is ahead, and syncTime the most that a sync of the log takes.
	skew, syncTime atomic.Int64
	// full counts the faults that keep the log from growing.
	full atomic.Int32
	ails ailments
	// damaged says that the disk was given rot or a bad read.
	damaged atomic.Bool
	// busy is set while a fault has the machine down or is about to.
	busy atomic.Bool

	// node is the latest to have started, and latest the last process that tried.
	node   atomic.Pointer[server.Node]
	latest atomic.Pointer[process]

	// Only the fault that set busy may use these.
	disk    *crashfs.FS
	process *process
	// mayRejoin says that the disk was lost, and mustRejoin that the cluster has to notice.
	mayRejoin, mustRejoin bool
	// join is the node's join list, by default all machines.
	join []string
	// speaks, unless zero, is the protocol versions of its program.
	speaks protocol.Versions
	// emptied says that the operator knows of the loss.
	emptied bool
}

// process is one run of a node. After a crash it winds down on a disk that nobody will read, with no
// way to reach the others.
type process struct {
	*machine
	disk   *crashfs.FS
	socket *socket
	node   *server.Node
	// fuse counts down the changes to files that are left before a crash.
	fuse                        atomic.Int64
	started, stopping, crashing atomic.Bool
	// refused says that an ailment has failed one of its writes.
	refused atomic.Bool
	// outdone says that the test has started a copy of its store, so that it may exit.
	outdone atomic.Bool

	once sync.Once
	// dead is closed once remains is set.
	dead    chan struct{}
	remains *crashfs.FS
}

func (p *process) alive() bool {
	select {
	case <-p.dead:
		return false
	default:
		return true
	}
}

// start runs a node on the machine. If fuse is not zero, the node crashes at that change to its files.
func (m *machine) start(fuse int64) {
	w := m.world
	w.network.reset(w.pathsOf(m))
	p := &process{machine: m, disk: m.disk, socket: w.network.open(m.address), dead: make(chan struct{})}
	p.fuse.Store(fuse)
	m.process = p
	m.latest.Store(p)
	join := m.join
	if join == nil {
		join = w.endpoints()
	}
	var err error
	p.node, err = server.Start(server.Config{
		FS: ailingFS{errorfs.Wrap(p.disk, errorfs.InjectorFunc(p.beforeDisk)), p}, Dir: storeDir,
		Listener: p.socket.listener, Join: join, Dial: p.socket.dial, Wall: p.wall, Blobs: p.openBlobs,
		Fatal: p.failed, Limits: w.limits, Protocol: m.speaks, Zone: m.zone, Cores: m.cores,
		Logger: slog.New(slog.NewTextHandler(p, &slog.HandlerOptions{Level: w.logLevel, ReplaceAttr: dropTime})),
	})
	if err != nil {
		p.failed(err)
		return
	}
	m.node.Store(p.node)
	p.started.Store(true)
	w.tasks.Go(func() {
		select {
		case <-p.dead:
			_ = p.node.Close() // Whatever goes wrong now never happened.
		case <-p.node.Done():
			// A node that is told to stop while its disk is full cannot finish its log, and says so.
			if err := p.node.Close(); err != nil && (!p.stopping.Load() || !errors.Is(err, syscall.ENOSPC)) {
				p.failed(err)
			}
		}
	})
}

// stop closes the node. The task that watches it reports any error.
func (p *process) stop() {
	if p.node != nil {
		p.stopping.Store(true)
		_ = p.node.Close()
	}
}

func (p *process) failed(err error) {
	switch {
	case !p.alive():
	case p.mayExit(err) || p.outdone.Load():
		p.world.logf("%s exits: %v", p.address, err)
		p.crash()
	default:
		p.world.fail("%s stopped by itself: %v", p.address, err)
	}
}

// mayExit allows for a disk that cannot be written while the node starts or stops. In between, only an I/O error may
// end it, and only in writing the log.
func (p *process) mayExit(err error) bool {
	says := func(text string) bool { return strings.Contains(err.Error(), text) }
	return p.refused.Load() && (!p.started.Load() || p.stopping.Load() || says("writing the log") && says(syscall.EIO.Error()))
}

// serves reports whether the process has a running store.
func (p *process) serves() bool { return p.started.Load() && p.alive() && p.node.Store() != 0 }

// crash cuts the process off, and only then copies its disk, so that nothing it has said can be
// missing from what it had synced.
func (p *process) crash() {
	p.once.Do(func() {
		d := p.world.dice
		p.crashing.Store(true)
		p.socket.unplug(d.oneIn(2))
		kept := oneOf(d, 0, 0, 30, 70, 100)
		p.remains = p.disk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: kept, RNG: d.Rand})
		close(p.dead)
		p.world.logf("%s crashed, keeping %d%% of what was not synced", p.address, kept)
	})
}

func (m *machine) crash() {
	m.process.crash()
	m.disk = m.process.remains
}

// beforeDisk runs before each call to the disk. Only the log is slow or full: the engine waits for some
// files under locks, and the simulated clock cannot move while a goroutine waits for a lock.
func (p *process) beforeDisk(op errorfs.Op) error {
	inLog := strings.HasSuffix(op.Path, ".seg")
	switch op.Kind {
	case errorfs.OpFileWriteAt:
		if inLog && p.full.Load() > 0 && p.alive() {
			return syscall.ENOSPC
		}
	case errorfs.OpFileSyncData, errorfs.OpFileSync, errorfs.OpCreate, errorfs.OpRename, errorfs.OpRemove, errorfs.OpLink:
		if inLog && op.Kind == errorfs.OpFileSyncData {
			p.stall()
		} else if p.fuse.Add(-1) == 0 {
			p.world.logf("%s is about to change %s", p.address, op.Path)
			p.crash()
		}
		runtime.Gosched()
	}
	return nil
}

func (p *process) stall() {
	select {
	case <-time.After(time.Duration(1 + p.world.dice.Int64N(p.syncTime.Load()))):
	case <-p.dead:
	}
}

// wall also lets other goroutines go first now and then, since nodes read it in most of their steps.
func (p *process) wall() time.Time {
	if p.world.dice.oneIn(8) {
		runtime.Gosched()
	}
	return time.Now().Add(time.Duration(p.skew.Load()))
}

// Write takes the node's log lines.
func (p *process) Write(line []byte) (int, error) {
	if p.alive() {
		p.world.logf("%s: %s", p.address, strings.TrimSpace(string(line)))
	}
	return len(line), nil
}

func dropTime(_ []string, a slog.Attr) slog.Attr {
	if a.Key == slog.TimeKey {
		return slog.Attr{}
	}
	return a
}

func (m *machine) cores() int {
	if m.weak.Load() {
		return 1
	}
	return 2
}
