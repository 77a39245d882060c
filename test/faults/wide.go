package main

import (
	"bytes"
	"context"
	"fmt"
	"net/http"
	"net/url"
	"strings"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/backoff"
	"google.golang.org/grpc/credentials/insecure"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/internal/network/auth"
	"github.com/tallowmere/waybill/test/faults/proxy"
	"github.com/tallowmere/waybill/test/load"
)

// dialStubs makes a plain gRPC client for each endpoint, and a JSON one for each HTTP address.
func (s *suite) dialStubs(endpoints []string) (hangUp func(), _ error) {
	opts := []grpc.DialOption{
		grpc.WithTransportCredentials(insecure.NewCredentials()),
		grpc.WithConnectParams(grpc.ConnectParams{Backoff: backoff.Config{BaseDelay: 200 * time.Millisecond, MaxDelay: time.Second, Multiplier: 2}, MinConnectTimeout: time.Second}),
	}
	if s.nemesis != nil {
		opts = append(opts, grpc.WithContextDialer(proxy.Dialer(proxy.Client)))
	}
	var conns []*grpc.ClientConn
	hangUp = func() {
		for _, conn := range conns {
			conn.Close()
		}
	}
	for _, endpoint := range endpoints {
		conn, err := grpc.NewClient("passthrough:///"+endpoint, opts...)
		if err != nil {
			return hangUp, err
		}
		conns, s.stubs = append(conns, conn), append(s.stubs, load.Stub{KVClient: api.NewKVClient(conn), Name: "stub"})
	}
	for _, address := range strings.FieldsFunc(s.http, func(r rune) bool { return r == ',' }) {
		s.stubs = append(s.stubs, load.Stub{KVClient: httpStub{address: address}, Name: "http"})
	}
	return hangUp, nil
}

// wideLoad puts the files to import beside the backups, if the URL names a server.
func (s *suite) wideLoad(round int) *load.Wide {
	wide := &load.Wide{Stubs: s.stubs, Flood: s.flood}
	if backups, err := url.Parse(s.backupURL); err == nil && backups.Query().Has("endpoint") {
		server := backups.Query().Get("endpoint")
		wide.Upload = func(ctx context.Context, name string, content []byte) (string, error) {
			path := fmt.Sprintf("%s%s/%d-%d-input/%s", backups.Host, backups.Path, s.seed, round, name)
			return "s3://" + path + "?endpoint=" + server, upload(ctx, server+"/"+path, content)
		}
	}
	return wide
}

// checkUpload fails if files cannot be uploaded before any fault. A run would otherwise pass without importing one.
func (s *suite) checkUpload(ctx context.Context) (err error) {
	if put := s.wideLoad(0).Upload; put != nil {
		_, err = put(ctx, "probe", nil)
	}
	return err
}

func upload(ctx context.Context, to string, content []byte) error {
	request, err := http.NewRequestWithContext(ctx, http.MethodPut, to, bytes.NewReader(content))
	if err != nil {
		return err
	}
	request.Header.Set(auth.ProgramHeader, "1") // or a blob server without TLS answers only to its IP address
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return fmt.Errorf("PUT %s: %s", to, response.Status)
	}
	return nil
}
