package kafka

import (
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"strconv"
	"strings"
	"time"

	"github.com/twmb/franz-go/pkg/kadm"
	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kgo"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/internal/programs/relay"
)

// cursorSuffix makes the name of the compacted topic that has the positions of all sinks into one topic.
const cursorSuffix = "-cursors"

// Each sink has three keys there, which are its name and one of these.
const (
	positionKey = "/position"
	// ownerKey has the copy that started last.
	ownerKey = "/owner"
	// markKey has a record that the reader itself has just committed, and so shows when it has read all.
	markKey = "/mark"
)

const (
	// The producer's batches are as large as the topic allows, within these bounds. The first is what any broker takes by default.
	usualBatchBytes, largestBatchBytes = 1_000_012, 4 << 20
	// readWithin allows for another sink's open transaction, behind which nothing can be read.
	readWithin = 3 * transactionTimeout
)

// prepareTopics makes the cursors' topic unless it exists, and returns the size of the largest batch of records.
func (r *Receiver) prepareTopics(ctx context.Context) (largest int32, _ error) {
	ctx, cancel := context.WithTimeout(ctx, commitWithin)
	defer cancel()
	client, err := r.client()
	if err != nil {
		return 0, err
	}
	defer client.Close()
	admin := kadm.NewClient(client)
	limit, err := setting(ctx, admin, r.topic, "max.message.bytes")
	if errors.Is(err, kerr.UnknownTopicOrPartition) {
		return 0, api.Errorf(api.Code_INVALID, "Kafka has no topic %s: create it, with the partitions that it is to keep", r.topic)
	} else if err != nil {
		return 0, err
	}
	policy, err := setting(ctx, admin, r.cursors, "cleanup.policy")
	if errors.Is(err, kerr.UnknownTopicOrPartition) {
		// Small segments are compacted soon, and so keep a start quick.
		policy = "compact"
		_, err = admin.CreateTopic(ctx, 1, -1, map[string]*string{"cleanup.policy": &policy, "segment.bytes": new("16777216")}, r.cursors)
	}
	if err != nil {
		return 0, err
	}
	if policy != "compact" {
		return 0, api.Errorf(api.Code_REFUSED, "the topic %s has cleanup.policy=%s, and needs compact, or Kafka would delete the sink's position", r.cursors, policy)
	}
	bytes, err := strconv.ParseInt(limit, 10, 64)
	if err != nil {
		bytes = usualBatchBytes
	}
	return int32(min(bytes, largestBatchBytes)), nil
}

func setting(ctx context.Context, admin *kadm.Client, topic, name string) (string, error) {
	described, err := admin.DescribeTopicConfigs(ctx, topic)
	if err != nil {
		return "", err
	}
	for _, d := range described {
		for _, c := range d.Configs {
			if c.Key == name {
				return c.MaybeValue(), nil
			}
		}
		err = d.Err
	}
	return "", err
}

func (r *Receiver) note(key string, value []byte) *kgo.Record {
	return &kgo.Record{Topic: r.cursors, Key: []byte(r.name + key), Value: value}
}

// takeOver fences every earlier producer of this sink, and then reads the position. It fails if a later copy has claimed the sink.
// That copy has then been fenced once, finds its own claim, and goes on.
func (r *Receiver) takeOver(ctx context.Context) (*relay.Position, error) {
	mark := rand.Text()
	var records []*kgo.Record
	if !r.claimed {
		records = append(records, r.note(ownerKey, []byte(r.copy)))
	}
	if err := r.commit(ctx, append(records, r.note(markKey, []byte(mark)))); err != nil {
		return nil, err
	}
	r.claimed = true
	last, err := r.readUpTo(ctx, mark)
	if err != nil {
		return nil, err
	}
	if string(last[ownerKey]) != r.copy {
		return nil, api.Errorf(api.Code_REFUSED, "another copy of the sink %s has taken over", r.name)
	}
	if last[positionKey] == nil {
		return nil, nil
	}
	var at relay.Position
	if err := json.Unmarshal(last[positionKey], &at); err != nil || at.Cursor == "" {
		return nil, api.Errorf(api.Code_DAMAGED, "the record %s%s in the topic %s is no position", r.name, positionKey, r.cursors)
	}
	return &at, nil
}

// readUpTo returns the last value of each of the sink's keys before a mark.
func (r *Receiver) readUpTo(ctx context.Context, mark string) (map[string][]byte, error) {
	ctx, cancel := context.WithTimeout(ctx, readWithin)
	defer cancel()
	consumer, err := r.client(
		kgo.ConsumePartitions(map[string]map[int32]kgo.Offset{r.cursors: {0: kgo.NewOffset().AtStart()}}),
		kgo.FetchIsolationLevel(kgo.ReadCommitted()), kgo.FetchMaxWait(100*time.Millisecond),
	)
	if err != nil {
		return nil, err
	}
	defer consumer.Close()
	last := map[string][]byte{}
	for {
		fetches := consumer.PollFetches(ctx)
		if err := fetches.Err(); err != nil {
			return nil, err
		}
		for record := range fetches.RecordsAll() {
			key, own := strings.CutPrefix(string(record.Key), r.name)
			if own && key == markKey && string(record.Value) == mark {
				return last, nil
			} else if own {
				last[key] = record.Value
			}
		}
	}
}

// Place says where the position is kept.
func (r *Receiver) Place() string { return r.name + positionKey + " in the topic " + r.cursors }
