// Package kafka is the receiver that writes versions to a topic, and their position to a second one in the same transaction.
// A consumer that reads only what is committed thus gets each version once.
//
// Kafka lets one producer at a time use a transactional ID, and aborts what the one before has left open. That ID is the sink's name.
package kafka

import (
	"context"
	"crypto/rand"
	"crypto/tls"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kgo"

	"github.com/tallowmere/waybill"
	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/internal/programs/relay"
)

const (
	// The brokers give a transaction up this much later than the sink does. Until then a dead sink holds up its topic's consumers.
	transactionGrace = 10 * time.Second
	// longestCommit is the most time that a batch can get. It is within what brokers allow by default.
	longestCommit = 8 * time.Minute
	// batchBytes spreads a commit's round trips over many versions.
	batchBytes = 8 << 20
)

// Config is what a Receiver needs beyond its URL.
type Config struct {
	// Name is the same for every copy of one sink, and for no other sink that uses these brokers.
	Name           string
	User, Password string
	// Confirm is the code with which the sink may start though its position may have been lost.
	Confirm string
	// TLS may be nil, for the system's authorities.
	TLS *tls.Config
}

// Receiver implements [relay.Receiver].
type Receiver struct {
	name, topic, cursors string
	options              []kgo.Opt
	confirm              string
	// copy tells this run from all other copies of the sink. accepted says that the position has been found to be this sink's, and
	// claimed that the cursors' topic has been given copy.
	copy              string
	accepted, claimed bool
	// stored is the last position that is known to have been committed, or nil.
	stored *relay.Position
	// commitWithin bounds a transaction. It is longer than usual since one of slowBytes, which could not be divided, took too long.
	commitWithin time.Duration
	slowBytes    int
	// producer is nil unless Open has been called.
	producer *kgo.Client
}

// Topic returns the topic of a URL that is valid in itself.
func Topic(url string) string {
	if parts := urlSyntax.FindStringSubmatch(url); parts != nil {
		return parts[2]
	}
	return ""
}

// New checks a kafka:// URL. It sends nothing yet.
func New(url string, cfg Config) (*Receiver, error) {
	topic, options, err := parseURL(url, cfg)
	return &Receiver{
		name: cfg.Name, topic: topic, cursors: topic + cursorSuffix, options: options, confirm: cfg.Confirm, copy: rand.Text(), commitWithin: relay.TakeWithin,
	}, err
}

// BatchBytes implements [relay.Receiver].
func (*Receiver) BatchBytes() int { return batchBytes }

// Close implements [relay.Receiver]. It leaves an open transaction to the next Open, or to the brokers' timeout.
func (r *Receiver) Close() {
	if r.producer != nil {
		r.producer.Close()
		r.producer = nil
	}
}

func (r *Receiver) client(more ...kgo.Opt) (*kgo.Client, error) {
	client, err := kgo.NewClient(slices.Concat(r.options, more)...)
	if err != nil {
		return nil, invalid(err.Error())
	}
	return client, nil
}

// Open implements [relay.Receiver]. It starts a new producer, since one that has failed may not know what became of its transaction.
func (r *Receiver) Open(ctx context.Context, accept func(*relay.Position) error) (*relay.Position, error) {
	r.Close()
	facts, err := r.prepareTopics(ctx)
	if err != nil {
		return nil, r.classify(err)
	}
	r.producer, err = r.client(
		kgo.TransactionalID(r.name), kgo.TransactionTimeout(r.commitWithin+transactionGrace), kgo.ProducerBatchMaxBytes(facts.batchBytes), kgo.ProducerLinger(0),
		kgo.MaxBufferedRecords(batchBytes), kgo.RecordPartitioner(partitioner{r.cursors}),
		// Otherwise the library gives up on a request that a slow broker is still reading, and sends all of it again.
		kgo.RequestTimeoutOverhead(r.commitWithin),
	)
	if err != nil {
		return nil, err
	}
	at, err := r.takeOver(ctx, facts.used, accept)
	if errors.Is(err, kerr.InvalidTransactionTimeout) {
		asked := r.commitWithin
		if r.commitWithin = relay.TakeWithin; asked > relay.TakeWithin { // It may have been an outage that made a batch slow.
			return nil, api.Errorf(api.Code_UNAVAILABLE, "Kafka allows no transaction of %v, for a batch that took too long", asked+transactionGrace)
		}
		err = fmt.Errorf("%w; the sink needs a transaction.max.timeout.ms of %d", err, (asked + transactionGrace).Milliseconds())
	}
	return at, r.classify(err)
}

// partitioner places keys as Kafka's own Java client does, and all positions in the first partition of their topic.
type partitioner struct{ cursors string }

func (p partitioner) ForTopic(topic string) kgo.TopicPartitioner {
	if topic == p.cursors {
		return kgo.ManualPartitioner().ForTopic(topic)
	}
	return kgo.StickyKeyPartitioner(nil).ForTopic(topic)
}

// Deliver implements [relay.Receiver].
func (r *Receiver) Deliver(ctx context.Context, b *relay.Batch, _ func(error)) error {
	position, err := json.Marshal(b.Position)
	if err != nil {
		return err
	}
	records := make([]*kgo.Record, 0, len(b.Versions)+1)
	for i := range b.Versions {
		records = append(records, r.record(&b.Versions[i]))
	}
	began := time.Now()
	err = r.commit(ctx, append(records, r.note(positionKey, position))...)
	switch {
	case errors.Is(err, errTooSlow) && !b.Divisible:
		r.commitWithin, r.slowBytes = min(2*r.commitWithin, longestCommit), b.Bytes
	case err == nil && b.Bytes >= r.slowBytes && time.Since(began) < relay.Slow:
		r.commitWithin, r.slowBytes = relay.TakeWithin, 0
	}
	if err == nil {
		r.stored = new(b.Position)
	}
	return r.classify(err)
}

// record leaves the record's own time to the producer, since a topic's retention would go by that of an old commit.
func (r *Receiver) record(v *waybill.Row) *kgo.Record {
	record := &kgo.Record{Topic: r.topic, Key: v.Key, Headers: []kgo.RecordHeader{{Key: "timestamp", Value: []byte(v.Timestamp.String())}}}
	if record.Value = v.Value; v.Deleted {
		record.Value = nil
	} else if v.Value == nil {
		record.Value = []byte{} // To Kafka, nil is a deletion.
	}
	if v.Import != 0 {
		record.Headers = append(record.Headers, kgo.RecordHeader{Key: "import", Value: []byte(v.Import.String())})
	}
	if v.Author != "" {
		record.Headers = append(record.Headers, kgo.RecordHeader{Key: "author", Value: []byte(v.Author)})
	}
	return record
}

var errTooSlow = errors.New("a commit timed out")

// commit writes records in one transaction. After an error the producer is of no use.
func (r *Receiver) commit(ctx context.Context, records ...*kgo.Record) error {
	ctx, cancel := context.WithTimeoutCause(ctx, r.commitWithin, errTooSlow)
	defer cancel()
	// The library keeps trying a record that it has sent, whatever its context says.
	defer context.AfterFunc(ctx, r.producer.Close)()
	err := transact(ctx, r.producer, records)
	if err != nil && errors.Is(context.Cause(ctx), errTooSlow) {
		return fmt.Errorf("%w: %d records were not taken within %v", errTooSlow, len(records), r.commitWithin)
	}
	return err
}

func transact(ctx context.Context, producer *kgo.Client, records []*kgo.Record) error {
	if err := producer.BeginTransaction(); err != nil {
		return err
	}
	var failure error
	for _, result := range producer.ProduceSync(ctx, records...) {
		key, topic := result.Record.Key, result.Record.Topic
		switch {
		case errors.Is(result.Err, kerr.MessageTooLarge):
			return api.Errorf(api.Code_INVALID, "Kafka finds key %q, or a batch with it, too large: raise max.message.bytes of the topic %s to 1100000", key, topic)
		case result.Err != nil && (failure == nil || isFinal(result.Err) && !isFinal(failure)): // One refusal fails other records in its wake.
			failure = fmt.Errorf("writing key %q, or a batch with it, to the topic %s: %w", key, topic, result.Err)
		}
	}
	if failure != nil {
		return failure
	}
	return producer.EndTransaction(ctx, kgo.TryCommit)
}
