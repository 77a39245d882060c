package ledger

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"time"
)

type requestKind uint8

const (
	track requestKind = iota
	timeline
	post
	handOver
)

// rowOps counts the rows that each kind of request reads and writes.
var rowOps = [...]int64{track: 1, timeline: 5, post: 3, handOver: 5}

type request struct {
	kind     requestKind
	shipment uint32
	due      time.Time
}

// errWrongAnswer ends a transaction whose read was already recorded as a violation.
var errWrongAnswer = errors.New("the transaction read a wrong answer")

func (l *Ledger) draw(random *rand.Rand, due time.Time) request {
	r := request{due: due}
	switch m, share := &l.config.Mix, random.Float64(); {
	case share < m.HandOver:
		r.kind = handOver
	case share < m.HandOver+m.Post:
		r.kind = post
	case share < m.HandOver+m.Post+m.Timeline:
		r.kind = timeline
	}
	if r.kind < post {
		r.shipment = l.shipment(l.reads.rank(random.Float64()), due)
		return r
	}
	r.shipment = l.shipment(l.writes.rank(random.Float64()), due)
	return r
}

// client sends one request and checks its answer.
type client struct {
	*Ledger
	store Store
}

// do returns an error if the request got no answer. A wrong answer is recorded instead.
func (c *client) do(ctx context.Context, r request) error {
	floor := c.floorNow(r.shipment)
	switch r.kind {
	case track:
		return c.track(ctx, r.shipment, floor)
	case timeline:
		return c.timeline(ctx, r.shipment, floor)
	default:
		return c.advance(ctx, r.shipment, floor, r.kind == handOver)
	}
}

func (c *client) track(ctx context.Context, shipment uint32, floor floor) error {
	row, err := c.store.Get(ctx, c.key(c.newKey(), stamp{kind: kindHeader, shipment: shipment}))
	if err != nil {
		return err
	}
	_, wrong := c.checkCommitted(row, kindHeader, shipment, floor)
	c.judge("track", shipment, wrong)
	return nil
}

func (c *client) timeline(ctx context.Context, shipment uint32, floor floor) error {
	rows, err := c.store.Last(ctx, c.eventsKey(c.newKey(), shipment), timelineEvents, make([]Row, 0, timelineEvents))
	if err != nil {
		return err
	}
	c.judge("timeline", shipment, c.checkTimeline(rows, shipment, floor))
	return nil
}

func (c *client) checkTimeline(rows []Row, shipment uint32, newest floor) error {
	if len(rows) != timelineEvents {
		return fmt.Errorf("got %d events instead of %d", len(rows), timelineEvents)
	}
	var previous stamp
	key := c.newKey()
	for i, row := range rows {
		s, err := c.checkCommitted(row, kindEvent, shipment, newest)
		if err != nil {
			return err
		}
		if !bytes.Equal(row.Key, c.key(key, s)) {
			return fmt.Errorf("got %v under the key %q", s, row.Key)
		}
		if i > 0 && s.number+1 != previous.number {
			return fmt.Errorf("got event %d right after event %d", s.number, previous.number)
		}
		previous, newest = s, floor{}
	}
	return nil
}

// checkValue checks what any read must satisfy: the value is intact, is the row that was asked for,
// and is no older than floor. It returns the version that wrote it.
func (l *Ledger) checkValue(value []byte, want kind, shipment uint32, floor floor) (s stamp, version uint32, err error) {
	s, ok := l.parse(value)
	if !ok || s.kind != want || s.shipment != shipment {
		return s, 0, fmt.Errorf("asked for its %s and got %s", kindNames[want], l.describe(value))
	}
	version = s.number
	if want == kindEvent {
		version = max(s.number+1, l.firstEvents) - l.firstEvents
	}
	if version < floor.version {
		return s, 0, fmt.Errorf("stale read: got version %d, but %d was committed before the request began", version, floor.version)
	}
	l.noteRead(shipment, version, floor)
	return s, version, nil
}

// checkCommitted checks a row that was read outside a transaction, which proves it committed.
func (l *Ledger) checkCommitted(row Row, want kind, shipment uint32, floor floor) (stamp, error) {
	s, version, err := l.checkValue(row.Value, want, shipment, floor)
	if err == nil && version > 0 {
		l.noteConfirmed(shipment, version, s.writer, row.Timestamp)
	}
	return s, err
}

// advance posts the shipment's next event and, if moves is set, hands it over to another depot.
func (c *client) advance(ctx context.Context, shipment uint32, floor floor, moves bool) error {
	l := c.Ledger
	var pending offer // the attempt in progress, if its version is not zero
	timestamp, err := c.store.Update(ctx, func(tx Txn) error {
		if pending.version != 0 {
			l.conclude(shipment, pending, false, 0)
			pending = offer{}
		}
		value, err := tx.GetForUpdate(l.key(l.newKey(), stamp{kind: kindHeader, shipment: shipment}))
		if err != nil {
			return err
		}
		read, version, wrong := l.checkValue(value, kindHeader, shipment, floor)
		if wrong != nil {
			l.judge("transaction", shipment, wrong)
			return errWrongAnswer
		}
		depot := read.depot
		if moves {
			depot = (depot + 1 + uint16(mix(uint64(shipment)<<32|uint64(version))%(depots-1))) % depots
		}
		pending = l.offer(shipment, version+1, read.writer, depot)
		return l.write(tx, shipment, pending)
	})
	if unknown, ok := errors.AsType[*Unknown](err); ok {
		l.mu.Lock()
		defer l.mu.Unlock()
		l.unsettled = append(l.unsettled, unsettled{shipment: shipment, offer: pending, outcome: unknown})
	} else if pending.version != 0 {
		l.conclude(shipment, pending, err == nil, timestamp)
	}
	return err
}

// write makes a transaction's writes in random order.
func (l *Ledger) write(tx Txn, shipment uint32, o offer) error {
	rows := append(make([]Row, 0, 4),
		l.row(stamp{kindHeader, shipment, o.version, o.writer}), l.row(stamp{kindEvent, shipment, l.firstEvents + o.version - 1, o.writer}))
	if o.depot != o.parent.depot {
		rows = append(rows, Row{Key: l.key(l.newKey(), indexRow(shipment, o.parent.depot))}, l.row(indexRow(shipment, o.depot)))
	}
	rand.Shuffle(len(rows), func(i, j int) { rows[i], rows[j] = rows[j], rows[i] })
	for _, row := range rows {
		var err error
		if row.Value == nil {
			err = tx.Delete(row.Key)
		} else {
			err = tx.Put(row.Key, row.Value)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func indexRow(shipment uint32, depot uint16) stamp {
	return stamp{kind: kindIndex, shipment: shipment, writer: writer{depot: depot}}
}
