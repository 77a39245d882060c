package kafka

import (
	"crypto/tls"
	"errors"
	"slices"

	"github.com/twmb/franz-go/pkg/kerr"

	"github.com/tallowmere/waybill/api"
)

// mendedByOpen is the errors that Kafka calls final, since the same request would fail again, but that a new producer does not meet.
// A producer that was fenced is among them: the brokers also do that to one whose transaction has timed out, and only the cursors'
// topic tells whether another copy has taken over.
var mendedByOpen = []*kerr.Error{
	kerr.ProducerFenced, kerr.InvalidProducerEpoch, kerr.InvalidProducerIDMapping, kerr.UnknownProducerID, kerr.InvalidTxnState,
	kerr.OutOfOrderSequenceNumber, kerr.DuplicateSequenceNumber, kerr.ConcurrentTransactions, kerr.TransactionCoordinatorFenced,
	kerr.TransactionAbortable, kerr.TransactionalIDNotFound, kerr.OperationNotAttempted,
	// These come while brokers start, fail or change.
	kerr.UnknownServerError, kerr.InvalidReplicationFactor, kerr.ReassignmentInProgress, kerr.StaleControllerEpoch, kerr.StaleBrokerEpoch,
	kerr.NewLeaderElected, kerr.RebootstrapRequired, kerr.OffsetOutOfRange,
	// Another sink has just made the cursors' topic.
	kerr.TopicAlreadyExists,
}

var denials = []*kerr.Error{
	kerr.SaslAuthenticationFailed, kerr.UnsupportedSaslMechanism, kerr.TopicAuthorizationFailed, kerr.TransactionalIDAuthorizationFailed, kerr.ClusterAuthorizationFailed,
}

// isFinal reports whether a failure is a broker's answer that Kafka calls final, and that no new producer mends.
func isFinal(err error) bool {
	answer, answered := errors.AsType[*kerr.Error](err)
	return answered && !answer.Retriable && !slices.Contains(mendedByOpen, answer)
}

// classify gives a failure the code by which the relay ends, or tries again.
func (r *Receiver) classify(err error) error {
	if err == nil || errors.As(err, new(*api.Error)) {
		return err
	}
	answer, _ := errors.AsType[*kerr.Error](err)
	switch {
	case slices.Contains(denials, answer):
		return api.Errorf(api.Code_PERMISSION_DENIED, "Kafka: %v; the sink writes %s, reads and writes %s, and has the transactional ID %s", err, r.topic, r.cursors, r.name)
	case isFinal(err):
		return api.Errorf(api.Code_REFUSED, "Kafka refuses for good: %v", err)
	case !r.accepted && errors.As(err, new(*tls.CertificateVerificationError)):
		return api.Errorf(api.Code_PERMISSION_DENIED, "Kafka: %v", err)
	}
	return api.Errorf(api.Code_UNAVAILABLE, "Kafka: %v", err)
}
