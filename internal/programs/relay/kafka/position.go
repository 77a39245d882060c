package kafka

import (
	"context"
	"crypto/rand"
	"strings"
	"time"

	"github.com/twmb/franz-go/pkg/kgo"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/internal/programs/relay"
)

// Each sink has three keys in the cursors' topic, which are its name and one of these.
const (
	positionKey = "/position"
	// ownerKey has the copy that started last. A sink writes it before any version.
	ownerKey = "/owner"
	// markKey has a record that the reader itself has just committed, and so shows when it has read all.
	markKey = "/mark"
)

// lostKey belongs to no sink. It says that the topic may have lost positions, and has the code with which a sink that has
// none may start all the same. It outlasts the first such start, since the topic's other sinks may have lost theirs too.
const lostKey = "/lost"

// readWithin allows for another sink's open transaction, behind which nothing can be read.
const readWithin = 3 * (relay.TakeWithin + transactionGrace)

// notes is what the cursors' topic has for one sink.
type notes struct {
	position, owner, lost []byte
	// claims says that some sink has an owner there.
	claims bool
}

func (r *Receiver) note(key string, value []byte) *kgo.Record {
	return &kgo.Record{Topic: r.cursors, Key: []byte(r.name + key), Value: value}
}

// takeOver fences every earlier producer of this name, reads the position, and claims it if it is this sink's. It fails if a later
// copy has claimed the sink. Whoever is fenced without a new claim finds its own, and goes on.
func (r *Receiver) takeOver(ctx context.Context, used bool, accept func(*relay.Position) error) (*relay.Position, error) {
	mark := rand.Text()
	var records []*kgo.Record
	// The earlier copy has fenced this one between its read and its claim, and might do so every time.
	if r.accepted && !r.claimed {
		records = append(records, r.note(ownerKey, []byte(r.copy)))
	}
	if err := r.commit(ctx, append(records, r.note(markKey, []byte(mark)))...); err != nil {
		return nil, err
	}
	r.claimed = r.accepted
	found, err := r.readUpTo(ctx, mark)
	if err != nil {
		return nil, err
	}
	if r.claimed && found.owner != nil && string(found.owner) != r.copy {
		return nil, api.Errorf(api.Code_REFUSED, "another copy of the sink %s has taken over", r.name)
	}
	at, err := r.positionIn(ctx, found, used)
	if err != nil {
		return nil, err
	}
	if err := accept(at); err != nil {
		return nil, err
	}
	r.accepted, r.stored = true, at
	if string(found.owner) != r.copy {
		// This fails if any other producer has had a turn since the mark, so the position is still the last.
		if err := r.commit(ctx, r.note(ownerKey, []byte(r.copy))); err != nil {
			return nil, err
		}
		r.claimed = true
	}
	return at, nil
}

// positionIn returns nil for a new sink. It fails if the sink has no position, but may have had one.
func (r *Receiver) positionIn(ctx context.Context, found notes, used bool) (*relay.Position, error) {
	forgotten := used && !found.claims || r.claimed && found.owner == nil || r.stored != nil && found.position == nil
	if forgotten && (found.lost == nil || r.stored != nil && string(found.lost) == r.confirm) {
		found.lost = []byte(relay.Digest(rand.Text()))
		if err := r.commit(ctx, &kgo.Record{Topic: r.cursors, Key: []byte(lostKey), Value: found.lost}); err != nil {
			return nil, err
		}
	}
	if found.position != nil {
		if at := relay.ParsePosition(found.position); at != nil {
			return at, nil
		}
		return nil, api.Errorf(api.Code_DAMAGED, "the record %s is no position", r.Place())
	}
	switch {
	case found.lost == nil || string(found.lost) == r.confirm:
		return nil, nil
	case r.stored != nil && r.stored.Cursor != "" && r.stored.Scan == nil:
		return nil, api.Errorf(api.Code_DAMAGED, "the topic %s has lost the position of the sink %s. To go on with no gap, though perhaps with "+
			"its last batch twice, run it with --confirm %s --cursor %s", r.cursors, r.name, found.lost, r.stored.Cursor)
	}
	return nil, api.Errorf(api.Code_DAMAGED, "the topic %s has no position of the sink %s, and may have lost it: %s was in use before it was made. "+
		"To start there as a new sink, add --confirm %s. If this sink has run before, that leaves a gap unless --since names a time up to which it had sent all",
		r.cursors, r.name, r.topic, found.lost)
}

// readUpTo returns the last values before a mark.
func (r *Receiver) readUpTo(ctx context.Context, mark string) (last notes, _ error) {
	ctx, cancel := context.WithTimeout(ctx, readWithin)
	defer cancel()
	consumer, err := r.client(
		kgo.ConsumePartitions(map[string]map[int32]kgo.Offset{r.cursors: {0: kgo.NewOffset().AtStart()}}),
		kgo.FetchIsolationLevel(kgo.ReadCommitted()), kgo.FetchMaxWait(100*time.Millisecond),
	)
	if err != nil {
		return last, err
	}
	defer consumer.Close()
	for {
		fetches := consumer.PollFetches(ctx)
		if err := fetches.Err(); err != nil {
			return last, err
		}
		for record := range fetches.RecordsAll() {
			key := string(record.Key)
			last.claims = last.claims || strings.HasSuffix(key, ownerKey)
			switch key {
			case r.name + positionKey:
				last.position = record.Value
			case r.name + ownerKey:
				last.owner = record.Value
			case lostKey:
				last.lost = record.Value
			case r.name + markKey:
				if string(record.Value) == mark {
					return last, nil
				}
			}
		}
	}
}

// Place implements [relay.Receiver].
func (r *Receiver) Place() string { return r.name + positionKey + " in the topic " + r.cursors }
