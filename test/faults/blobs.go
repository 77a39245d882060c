package main

import (
	"context"
	"errors"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"strings"
	"time"

	"github.com/tallowmere/waybill"
	"github.com/tallowmere/waybill/test/faults/proxy"
)

func (s *strike) blobSlow() error {
	delay := s.between(0, time.Second) >> s.IntN(4)
	s.logf("by %v", delay)
	defer s.blobProxy.Misbehave(func(w http.ResponseWriter, r *http.Request, forward http.Handler) {
		time.Sleep(delay)
		forward.ServeHTTP(w, r)
	})()
	s.last()
	return nil
}

// blobFailing spoils some or all requests. A proxy's 404 page is among the ways: it must not pass for absence.
func (s *strike) blobFailing() error {
	spared := s.IntN(12)
	s.logf("4 in %d requests", 4+spared)
	defer s.blobProxy.Misbehave(func(w http.ResponseWriter, r *http.Request, forward http.Handler) {
		switch rand.IntN(4 + spared) {
		case 0:
			http.Error(w, "try later", http.StatusServiceUnavailable)
		case 1:
			http.NotFound(w, r)
		case 2:
			proxy.LoseReply(w, r, forward)
		case 3:
			proxy.CutReply(w, r, forward)
		default:
			forward.ServeHTTP(w, r)
		}
	})()
	s.last()
	return nil
}

func (s *strike) blobRestart() error {
	if err := s.blob.Crashed(); err != nil {
		return err
	}
	s.logf("killed")
	s.blob.Kill()
	s.last()
	return s.blob.Start()
}

// manifest holds the next manifest just before or just after it is stored, and meanwhile kills or pauses
// the node that sent it, or kills the blob server. A held one arrives late, when others may have moved on.
func (s *strike) manifest() error {
	caught, release, stored := make(chan struct{}), make(chan struct{}), s.oneIn(2)
	defer close(release)
	stop := s.blobProxy.Misbehave(holdManifest(stored, caught, release))
	select {
	case <-caught:
		stop()
	case <-time.After(5 * time.Second):
		stop()
		s.logf("none came")
		return nil
	}
	m := s.backupNode()
	s.logf("from %v; stored: %t", m, stored)
	switch s.IntN(3) {
	case 0:
		return s.down(m)
	case 1:
		err := m.Pause()
		s.last()
		return errors.Join(err, m.Resume())
	default:
		return s.blobRestart()
	}
}

func holdManifest(stored bool, caught chan<- struct{}, release <-chan struct{}) proxy.Mischief {
	return func(w http.ResponseWriter, r *http.Request, forward http.Handler) {
		if r.Method != http.MethodPut || !strings.Contains(r.URL.Path, "manifest") {
			forward.ServeHTTP(w, r)
			return
		}
		// The write goes on even if its sender dies.
		r = r.WithContext(context.WithoutCancel(r.Context()))
		if stored {
			forward.ServeHTTP(httptest.NewRecorder(), r)
		}
		select {
		case caught <- struct{}{}:
		case <-release:
		}
		<-release
		if stored {
			panic(http.ErrAbortHandler)
		}
		forward.ServeHTTP(w, r)
	}
}

// backupNode returns a node that is running a backup, or else any.
func (s *strike) backupNode() *member {
	ctx, cancel := context.WithTimeout(s.ctx, time.Second)
	defer cancel()
	jobs, _ := s.operator.Jobs(ctx) // without them, any node will do
	for _, job := range jobs {
		if m := s.byID(job.Node); m != nil && job.Kind == "backup" && job.State == waybill.JobRunning {
			return m
		}
	}
	return s.anyMember()
}
