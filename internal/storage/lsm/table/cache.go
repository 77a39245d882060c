package table

import (
	"slices"
	"sync"
	"sync/atomic"
)

// Cache bounds what a set of tables keeps: the bytes of their indexes' and filters' pages, and their open files.
// It also hears of their damage.
type Cache struct {
	// Slow is nil outside benchmarks, and is set before any read.
	Slow *SlowDisk

	pages, files clock
	reads        readCounts
	direct       directReads
	// latest is the first damage of the table that was last found to have any.
	damage, latest atomic.Pointer[Damage]
}

// Damage returns what reads of the tables have met, or nil.
func (c *Cache) Damage() *Damage { return c.damage.Load() }

// LatestDamage is Damage, but is not forgotten.
func (c *Cache) LatestDamage() *Damage { return c.latest.Load() }

// Review ends the damage, unless remaining finds a table that matters and still has some.
func (c *Cache) Review(remaining func() *Damage) {
	d := remaining()
	c.damage.Store(d)
	// A table that was marked between those two steps may have found the old damage in its way.
	if d == nil {
		c.damage.CompareAndSwap(nil, remaining())
	}
}

// NewCache returns a cache with those bounds.
func NewCache(bytes int64, openFiles int) *Cache {
	return &Cache{pages: clock{room: bytes}, files: clock{room: int64(openFiles)}}
}

// Shrink lowers the bound on pages, or raises it if bytes is negative.
func (c *Cache) Shrink(bytes int64) {
	c.pages.mu.Lock()
	defer c.pages.mu.Unlock()
	c.pages.room -= bytes
}

// hasRoom reports whether so many bytes of pages would evict none.
func (c *Cache) hasRoom(bytes int64) bool {
	c.pages.mu.Lock()
	defer c.pages.mu.Unlock()
	return c.pages.room >= bytes
}

// resident is something that a clock keeps. Its users find it without the clock, and only note that they did.
type resident interface {
	// wasUsed reports whether it has been used since the last call.
	wasUsed() bool
	evict()
}

// usage is a flag that is seldom written, so that the cores which read it can share its cache line.
type usage struct{ flag atomic.Bool }

func (u *usage) wasUsed() bool { return u.flag.Swap(false) }

func (u *usage) use() {
	if !u.flag.Load() {
		u.flag.Store(true)
	}
}

// clock evicts in order of arrival, but sends what has been used to the back again.
type clock struct {
	mu    sync.Mutex
	room  int64
	queue []charge
	// left is how many of those charges are of tenants that have left.
	left int
}

// tenant is one table's part of a clock, whose mutex guards it.
type tenant struct {
	charges int
	left    bool
}

type charge struct {
	resident
	tenant *tenant
	cost   int64
}

func (c *clock) add(t *tenant, r resident, cost int64) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if t.left {
		t.left, c.left = false, c.left-t.charges
	}
	c.room -= cost
	for chances := len(c.queue); c.room < 0 && len(c.queue) > 0; chances-- {
		first := c.queue[0]
		c.queue[0], c.queue = charge{}, c.queue[1:]
		if chances > 0 && first.wasUsed() {
			c.queue = append(c.queue, first)
		} else {
			c.evict(first)
		}
	}
	c.queue = append(c.queue, charge{r, t, cost})
	t.charges++
}

func (c *clock) evict(one charge) {
	one.evict()
	c.room += one.cost
	one.tenant.charges--
	if one.tenant.left {
		c.left--
	}
}

// leave has a tenant's residents evicted, once there are enough such to pay for a pass over all. They would otherwise fill
// the cache of even a small store, and each garbage collection would mark them.
func (c *clock) leave(t *tenant) {
	const leftShare = 8
	c.mu.Lock()
	defer c.mu.Unlock()
	if !t.left {
		t.left, c.left = true, c.left+t.charges
	}
	if c.left*leftShare < len(c.queue) {
		return
	}
	c.queue = slices.DeleteFunc(c.queue, func(one charge) bool {
		if one.tenant.left {
			c.evict(one)
		}
		return one.tenant.left
	})
}

// slot holds a page while it is cached. Whoever has got the page may go on using it.
type slot[T any] struct {
	page atomic.Pointer[T]
	usage
}

func (s *slot[T]) evict() { s.page.Store(nil) }

func (s *slot[T]) get() *T {
	page := s.page.Load()
	if page != nil {
		s.use()
	}
	return page
}

func (s *slot[T]) fill(t *Table, page *T, bytes int64) {
	if s.page.CompareAndSwap(nil, page) {
		t.cache.reads.pages.Add(1)
		t.cache.pages.add(&t.pages, s, bytes)
	}
}
