// Package kafka is the receiver that writes versions to a topic, and their position to a second one in the same transaction.
// A consumer that reads only what is committed thus gets each version once.
//
// Kafka lets one producer at a time use a transactional ID, and aborts what the one before has left open. That ID is the sink's name.
package kafka

import (
	"cmp"
	"context"
	"crypto/rand"
	"crypto/tls"
	"encoding/json"
	"errors"
	"slices"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kgo"

	"github.com/tallowmere/waybill"
	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/internal/programs/relay"
)

const (
	// commitWithin bounds a transaction. The brokers give it up later, so a dead sink holds up its topic's consumers for transactionTimeout.
	commitWithin, transactionTimeout = 30 * time.Second, 40 * time.Second
	// batchBytes spreads a commit's round trips over many versions.
	batchBytes = 8 << 20
)

// Config is what a Receiver needs beyond its URL.
type Config struct {
	// Name is the same for every copy of one sink, and for no other sink that uses these brokers.
	Name           string
	User, Password string
	// TLS may be nil, for the system's authorities.
	TLS *tls.Config
}

// Receiver implements [relay.Receiver].
type Receiver struct {
	name, topic, cursors string
	options              []kgo.Opt
	// copy tells this run from all other copies of the sink, and claimed says that the cursors' topic has it.
	copy    string
	claimed bool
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
	return &Receiver{name: cfg.Name, topic: topic, cursors: topic + cursorSuffix, options: options, copy: rand.Text()}, err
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
func (r *Receiver) Open(ctx context.Context) (*relay.Position, error) {
	r.Close()
	largest, err := r.prepareTopics(ctx)
	if err != nil {
		return nil, r.classify(err)
	}
	r.producer, err = r.client(
		kgo.TransactionalID(r.name), kgo.TransactionTimeout(transactionTimeout), kgo.ProducerBatchMaxBytes(largest), kgo.ProducerLinger(0),
		kgo.MaxBufferedRecords(batchBytes), kgo.RecordPartitioner(partitioner{r.cursors}),
	)
	if err != nil {
		return nil, err
	}
	at, err := r.takeOver(ctx)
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
	return r.classify(r.commit(ctx, append(records, r.note(positionKey, position))))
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

// commit writes records in one transaction. After an error the producer is of no use.
func (r *Receiver) commit(ctx context.Context, records []*kgo.Record) error {
	ctx, cancel := context.WithTimeout(ctx, commitWithin)
	defer cancel()
	producer := r.producer
	// The library keeps trying a record that it has sent, whatever its context says.
	defer context.AfterFunc(ctx, producer.Close)()
	if err := producer.BeginTransaction(); err != nil {
		return err
	}
	var failure error
	for _, result := range producer.ProduceSync(ctx, records...) {
		if errors.Is(result.Err, kerr.MessageTooLarge) {
			return api.Errorf(api.Code_INVALID, "Kafka finds key %q, or a batch with it, too large: raise max.message.bytes of the topic %s to 1100000", result.Record.Key, result.Record.Topic)
		}
		failure = cmp.Or(failure, result.Err)
	}
	if failure != nil {
		return failure
	}
	return producer.EndTransaction(ctx, kgo.TryCommit)
}

// classify makes every failure a passing one, except those that only an operator can mend. A producer that was fenced goes on too: the brokers
// also do that to one whose transaction has timed out, and only the cursors' topic tells whether another copy has taken over.
func (r *Receiver) classify(err error) error {
	if err == nil || errors.As(err, new(*api.Error)) {
		return err
	}
	for _, denial := range []error{kerr.SaslAuthenticationFailed, kerr.UnsupportedSaslMechanism, kerr.TopicAuthorizationFailed, kerr.TransactionalIDAuthorizationFailed, kerr.ClusterAuthorizationFailed} {
		if errors.Is(err, denial) {
			return api.Errorf(api.Code_PERMISSION_DENIED, "Kafka: %v; the sink writes %s, reads and writes %s, and has the transactional ID %s", err, r.topic, r.cursors, r.name)
		}
	}
	if !r.claimed && errors.As(err, new(*tls.CertificateVerificationError)) {
		return api.Errorf(api.Code_PERMISSION_DENIED, "Kafka: %v", err)
	}
	return api.Errorf(api.Code_UNAVAILABLE, "Kafka: %v", err)
}
