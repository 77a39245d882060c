package kafka

import (
	"context"
	"errors"
	"fmt"
	"strconv"
	"time"

	"github.com/twmb/franz-go/pkg/kadm"
	"github.com/twmb/franz-go/pkg/kerr"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/internal/base/pace"
	"github.com/tallowmere/waybill/internal/programs/relay"
)

// cursorSuffix makes the name of the compacted topic that has the positions of all sinks into one topic.
const cursorSuffix = "-cursors"

const (
	// The producer's batches are as large as the topic allows, within these bounds. The first is what any broker takes by default.
	usualBatchBytes, largestBatchBytes = 1_000_012, 4 << 20
	// A broker that has just started may not know of a topic yet. So one counts as absent only after so many looks, a second apart.
	looksForTopic = 5
)

// topicFacts describes the topic of the versions.
type topicFacts struct {
	// batchBytes is the size of the largest batch of records.
	batchBytes int32
	// used says that it has, or has had, records. That is looked up only until a position has been accepted.
	used bool
}

// prepareTopics makes the cursors' topic unless it exists.
func (r *Receiver) prepareTopics(ctx context.Context) (facts topicFacts, _ error) {
	ctx, cancel := context.WithTimeout(ctx, relay.TakeWithin)
	defer cancel()
	client, err := r.client()
	if err != nil {
		return facts, err
	}
	defer client.Close()
	admin := kadm.NewClient(client)
	if facts.batchBytes, err = r.largestBatch(ctx, admin); err != nil {
		return facts, err
	}
	if !r.accepted {
		if facts.used, err = r.hasHadRecords(ctx, admin); err != nil {
			return facts, err
		}
	}
	policy, err := setting(ctx, admin, r.cursors, "cleanup.policy")
	if errors.Is(err, kerr.UnknownTopicOrPartition) {
		return facts, r.createCursors(ctx, admin)
	}
	if err == nil && policy != "compact" {
		err = api.Errorf(api.Code_REFUSED, "the topic %s has cleanup.policy=%s, and needs compact, or Kafka would delete the sink's position", r.cursors, policy)
	}
	return facts, err
}

func (r *Receiver) largestBatch(ctx context.Context, admin *kadm.Client) (int32, error) {
	limit, err := setting(ctx, admin, r.topic, "max.message.bytes")
	for looks := 1; errors.Is(err, kerr.UnknownTopicOrPartition); looks++ {
		if looks == looksForTopic {
			return 0, api.Errorf(api.Code_INVALID, "Kafka has no topic %s: create it, with the partitions that it is to keep", r.topic)
		}
		pace.Sleep(ctx, time.Second)
		limit, err = setting(ctx, admin, r.topic, "max.message.bytes")
	}
	if err != nil {
		return 0, err
	}
	bytes, err := strconv.ParseInt(limit, 10, 64)
	if err != nil {
		bytes = usualBatchBytes
	}
	return int32(min(bytes, largestBatchBytes)), nil
}

func (r *Receiver) hasHadRecords(ctx context.Context, admin *kadm.Client) (used bool, _ error) {
	ends, err := admin.ListEndOffsets(ctx, r.topic)
	if err != nil {
		return false, err
	}
	ends.Each(func(end kadm.ListedOffset) { used = used || end.Offset > 0 })
	return used, ends.Error()
}

func (r *Receiver) createCursors(ctx context.Context, admin *kadm.Client) error {
	// Small segments are compacted soon, and so keep a start quick. Any size will do, if the brokers have rules about that.
	configs := map[string]*string{"cleanup.policy": new("compact"), "segment.bytes": new("16777216")}
	made, err := admin.CreateTopic(ctx, 1, -1, configs, r.cursors)
	if errors.Is(err, kerr.PolicyViolation) || errors.Is(err, kerr.InvalidConfig) {
		delete(configs, "segment.bytes")
		made, err = admin.CreateTopic(ctx, 1, -1, configs, r.cursors)
	}
	if err != nil {
		return fmt.Errorf("making the topic %s, with one partition and cleanup.policy=compact, as you may also do yourself: %w", r.cursors, explained(err, made.ErrMessage))
	}
	return nil
}

// explained adds a broker's own words to an error.
func explained(err error, words string) error {
	if words == "" {
		return err
	}
	return fmt.Errorf("%w (%s)", err, words)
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
