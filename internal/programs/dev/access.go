package dev

import (
	"context"
	"crypto/tls"
	"fmt"
	"net/http"
	"path/filepath"

	"github.com/tallowmere/waybill"
)

// access is how a cluster's processes are reached. Its zero value has no TLS.
type access struct {
	// flags go to each process.
	flags    []string
	tls      *tls.Config
	certsDir string
}

func newAccess(certsDir string) (a access, err error) {
	if certsDir == "" {
		return a, nil
	}
	if certsDir, err = filepath.Abs(certsDir); err != nil {
		return a, err
	}
	a.flags, a.certsDir = []string{"--certs-dir", certsDir}, certsDir
	a.tls, err = waybill.LoadCerts(certsDir)
	return a, err
}

func (a access) url(target string) string {
	if a.tls == nil {
		return "http://" + target
	}
	return "https://" + target
}

func (a access) checkAnswers(ctx context.Context, target string) error {
	request, err := http.NewRequestWithContext(ctx, http.MethodHead, a.url(target), nil)
	if err != nil {
		return err
	}
	reply, err := (&http.Transport{TLSClientConfig: a.tls, DisableKeepAlives: true}).RoundTrip(request)
	if err != nil {
		return err
	}
	defer reply.Body.Close()
	// A cluster must open again in the midst of a restore, which may take longer than a start may.
	if reply.StatusCode != http.StatusOK && reply.Header.Get("Waybill-Restoring") == "" {
		return fmt.Errorf("%s answers %s", request.URL, reply.Status)
	}
	return nil
}
