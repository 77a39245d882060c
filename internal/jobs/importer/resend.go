package importer

import (
	"context"
	"time"

	"github.com/cespare/xxhash/v2"
	"google.golang.org/protobuf/proto"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/internal/base/probe"
	"github.com/tallowmere/waybill/internal/jobs/importer/extsort"
)

// resendWithin is how long a job waits for its caller, who looks at it twice a second.
const resendWithin = 10 * time.Second

var probeResent = probe.New("import_input_sent_again")

// vacancy is a job's wait for its caller to send the input again.
type vacancy struct {
	spec   *api.ImportSpec
	filled chan *upload
	over   <-chan struct{}
}

// takeUpload returns the stream that started the job or, once that is gone, the next that the caller opens.
func (t *task) takeUpload(ctx context.Context) (*upload, error) {
	if first, ok := t.uploads.LoadAndDelete(t.job.ID()); ok {
		return first.(*upload), nil
	}
	if t.spec.Resends && t.canCompare() {
		ctx, cancel := context.WithTimeout(ctx, resendWithin)
		defer cancel()
		v := &vacancy{t.spec, make(chan *upload), ctx.Done()}
		t.vacancies.Store(t.job.ID(), v)
		defer t.vacancies.CompareAndDelete(t.job.ID(), v)
		t.job.Report(api.PhaseAwaitingInput, 0, 0, "")
		t.job.SetSoleCopy(false)
		select {
		case up := <-v.filled:
			probeResent.Hit()
			return up, nil
		case <-v.over:
		}
	}
	return nil, api.Errorf(api.Code_UNAVAILABLE, "the import's input was lost with its connection or its node, and nothing was imported; run it again")
}

// canCompare is false if the job has settled on rows of which it has no checksum, as a node of protocol 5 leaves them.
func (t *task) canCompare() bool {
	for i, sum := range t.saved.Checksums {
		if t.spec.Inputs[i].Streamed && sum != 0 {
			return true
		}
	}
	return t.saved.Checksums == nil
}

// fillVacancy reports whether a job with this spec was waiting here for a stream, and has taken it.
func (s *Service) fillVacancy(id uint64, spec *api.ImportSpec, up *upload) bool {
	found, _ := s.vacancies.Load(id)
	v, waits := found.(*vacancy)
	if !waits || !proto.Equal(v.spec, spec) {
		return false
	}
	select {
	case v.filled <- up:
		return true
	case <-v.over:
		return false
	}
}

// rowChecksum returns a hash of rows. Their sum tells whether a stream that is sent again has the same ones. Their
// order counts only if it decides between duplicates.
func rowChecksum(rule api.ImportSpec_OnDuplicate) func(extsort.Row) uint32 {
	hash := xxhash.New()
	return func(row extsort.Row) uint32 {
		if rule == api.ImportSpec_DUPLICATE_FAIL {
			row.Order &= deletionBit
		}
		hash.ResetWithSeed(xxhash.Sum64(row.Key) ^ row.Order)
		_, _ = hash.Write(row.Value) // It never fails.
		return uint32(hash.Sum64())
	}
}
