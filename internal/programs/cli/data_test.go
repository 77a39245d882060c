package cli_test

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill/internal/node/server/servertest"
	"github.com/tallowmere/waybill/internal/programs/cli"
)

// shell runs command lines against one cluster.
type shell struct {
	t         *testing.T
	endpoints string
	stdin     string
}

func clusterShell(t *testing.T) shell {
	return shell{t: t, endpoints: servertest.Start(t, 1).Endpoints()[0]}
}

// silentShell's endpoint is a listener of the test's own that never answers.
func silentShell(t *testing.T) shell {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	t.Cleanup(func() { listener.Close() })
	return shell{t: t, endpoints: listener.Addr().String()}
}

func (s shell) with(stdin string) shell {
	s.stdin = stdin
	return s
}

func (s shell) run(wantCode int, args ...string) (stdout, stderr string) {
	s.t.Helper()
	var out, errOut strings.Builder
	code := cli.Run(s.t.Context(), append([]string{"--endpoints", s.endpoints}, args...), strings.NewReader(s.stdin), &out, &errOut)
	require.Equal(s.t, wantCode, code, "%.200q: %s", args, &errOut)
	return out.String(), errOut.String()
}

func (s shell) ok(args ...string) string {
	s.t.Helper()
	stdout, stderr := s.run(0, args...)
	require.Empty(s.t, stderr)
	return stdout
}

// fields returns the one object that a command prints, all of whose fields must be strings.
func (s shell) fields(args ...string) (fields map[string]string) {
	s.t.Helper()
	require.NoError(s.t, json.Unmarshal([]byte(s.ok(append(args, "--json")...)), &fields))
	return fields
}

// fails checks a failure's exit code and JSON, and returns its message.
func (s shell) fails(wantCode int, wantName string, args ...string) string {
	s.t.Helper()
	stdout, stderr := s.run(wantCode, append(args, "--json")...)
	require.Empty(s.t, stdout)
	var printed struct {
		Error struct{ Code, Message string }
	}
	require.NoError(s.t, json.Unmarshal([]byte(stderr), &printed), stderr)
	require.Equal(s.t, wantName, printed.Error.Code, stderr)
	return printed.Error.Message
}

func jsonLines(lines ...string) string { return strings.Join(lines, "\n") + "\n" }

func TestDataCommands(t *testing.T) {
	t.Parallel()
	s := clusterShell(t)
	first := s.fields("put", "k/1", "one")["timestamp"]
	s.ok("put", "k/2", "")
	s.with("\xff\n").ok("put", "k/\xfe", "--value-file", "-")
	s.ok("put", "z", "a\tb")
	now := s.fields("now")["timestamp"]

	require.Equal(t, "one\n", s.ok("get", "k/1"))
	require.Equal(t, map[string]string{"key": "k/1", "value": "one", "timestamp": first}, s.fields("get", "k/1"))
	require.Equal(t, jsonLines(`{"key":"k/1","value":"one"}`, `{"key":"k/2","value":""}`, `{"key_base64":"ay/+","value_base64":"/wo="}`),
		s.ok("scan", "--prefix", "k/", "--json"))
	require.Equal(t, "z\t\"a\\tb\"\n", s.ok("scan", "--reverse", "--limit", "1"))
	require.Equal(t, "k/1\tone\n", s.ok("scan", "--from", "k/1", "--to", "k/2"))
	require.Empty(t, s.ok("scan", "--prefix", "none", "--json"))
	sum := s.ok("fingerprint", "--json")
	require.Regexp(t, `^\{"rows":4,"fingerprint":"[0-9a-f]+"\}\n$`, sum)

	deleted := s.fields("delete", "k/1")["timestamp"]
	s.ok("delete", "never written")
	s.fails(3, "not_found", "get", "k/1")
	require.Equal(t, "one\n", s.ok("get", "k/1", "--as-of", first))
	require.Equal(t, sum, s.ok("fingerprint", "--json", "--as-of", now))
	require.Equal(t, jsonLines(`{"timestamp":"`+deleted+`","deleted":true}`, `{"timestamp":"`+first+`","value":"one"}`),
		s.ok("history", "k/1", "--json"))

	require.JSONEq(t, `{"puts":1,"deletes":0}`, s.ok("revert", "--to", now, "--dry-run", "--json"))
	require.JSONEq(t, `{"puts":0,"deletes":0}`, s.ok("revert", "--from", "a", "--to", "k/1", "--to", now, "--json"))
	s.ok("revert", "--prefix", "k/", "--to", now)
	require.Equal(t, sum, s.ok("fingerprint", "--json"))
}

func TestTxnCommand(t *testing.T) {
	t.Parallel()
	s := clusterShell(t)
	create := s.with(`{"if":[{"key":"a","absent":true}],"then":[{"put":{"key":"a","value":"1"}},{"delete":{"key":"b"}}]}`)
	result := create.fields("txn")
	require.Len(t, result, 2)
	require.Equal(t, map[string]string{"state": "committed", "timestamp": result["timestamp"]}, s.fields("txn", "status", result["id"]))
	create.fails(3, "condition_failed", "txn", "--id", "late")
	require.Equal(t, map[string]string{"state": "aborted"}, s.fields("txn", "status", "late"))
	require.Equal(t, map[string]string{"state": "not_committed"}, s.fields("txn", "status", "mine"))

	once := s.fields("put", "a", "2", "--id", "mine")
	s.ok("put", "a", "3")
	require.Equal(t, once, s.fields("put", "a", "2", "--id", "mine"))
	s.fails(1, "id_reused", "delete", "a", "--id", "mine")
	require.Regexp(t, "^committed count at [0-9]+\nget\ta\t3\nabsent\tb\ncounter\ta\t8\n$",
		s.with(`{"get":[{"key":"a"},{"key":"b"}],"then":[{"add":{"key":"a","delta":5}}]}`).ok("txn", "--id", "count"))
}

func TestBadDataChangesNothing(t *testing.T) {
	t.Parallel()
	s := clusterShell(t)
	require.Contains(t, s.fails(1, "invalid", "put", strings.Repeat("k", 4097), "v"), "4096")
	require.Contains(t, s.fails(1, "invalid", "put", "", "v"), "4096")
	require.Contains(t, s.with(strings.Repeat("v", 1<<20+1)).fails(1, "invalid", "put", "k", "--value-file", "-"), "1 MiB")
	var puts []string
	for i := range 16 {
		puts = append(puts, fmt.Sprintf(`{"put":{"key":"%d","value":"%s"}}`, i, strings.Repeat("v", 1<<20)))
	}
	require.Contains(t, s.with(`{"then":[`+strings.Join(puts, ",")+`]}`).fails(1, "invalid", "txn"), "16 MiB")
	s.with(`{"then":[{"put":{"key":"a","value":"1"}},{"put":{"key":"b"}}]}`).fails(1, "invalid", "txn")
	s.fails(1, "invalid", "txn", "status", "wbtx1.cut")
	for _, at := range []string{"0", "-1h", "2001-01-01T00:00:00Z", "2200-01-01T00:00:00Z"} {
		s.fails(1, "not_covered", "scan", "--as-of", at)
	}
	_, stderr := s.run(1, "get", "k", "--as-of", "-1h")
	require.Contains(t, stderr, "covered: ")
	require.Empty(t, s.ok("scan"))
}

func TestWrongUsage(t *testing.T) {
	t.Parallel()
	s := silentShell(t)
	for _, line := range []string{
		"nonsense", "get", "get a b", "get a --nonsense", "get a --as-of yesterday", "get a --as-of 5m", "get a --as-of=",
		"get a --timeout 0", "get a --endpoints nowhere", "put a", "put a b --id=", "scan extra", "scan --limit -1",
		"scan --prefix a --to b", "scan --from b --to a", "txn nonsense", "txn status", "revert", "revert --to soon",
	} {
		s.fails(2, "invalid", strings.Fields(line)...)
	}
	_, stderr := s.run(2, "get")
	require.Contains(t, stderr, "waybill get --help")
}

func TestTimeoutBoundsTheWait(t *testing.T) {
	t.Parallel()
	s := silentShell(t)
	s.fails(1, "unavailable", "put", "a", "b", "--timeout", "50ms")
	s.fails(1, "unavailable", "scan", "--timeout", "50ms")
	require.NotEmpty(t, s.fields("version")["version"])
}

func TestAChangeWithNoAnswerIsNotReportedAsAFailure(t *testing.T) {
	t.Parallel()
	cluster := servertest.Start(t, 3)
	s := shell{t: t, endpoints: cluster.Endpoints()[0]}
	s.ok("put", "a", "1")
	cluster.Stop(1)
	cluster.Stop(2)
	try := func(line string) (code int, stderr string) {
		var printed strings.Builder
		return cli.Run(t.Context(), strings.Fields(line+" --timeout 3s --endpoints "+s.endpoints), nil, io.Discard, &printed), printed.String()
	}
	var orders sync.WaitGroup
	for _, line := range []string{"range split m", "settings set history 30h"} {
		orders.Go(func() {
			code, stderr := try(line)
			assert.True(t, code == 4 || code == 1 && strings.Contains(stderr, "no node answered at"), "%s: %s", line, stderr)
		})
	}
	// A write exits 1 only if no holder can have taken it, and it must then never show.
	code, stderr := try("put a 2 --id mine")
	require.Contains(t, []int{1, 4}, code, stderr)
	orders.Wait()
	cluster.Launch(2)
	cluster.Restart(1)
	if code == 1 {
		require.Equal(t, "1\n", s.ok("get", "a"))
	}
	s.ok("put", "a", "2", "--id", "mine")
	require.Equal(t, 2, strings.Count(s.ok("history", "a"), "\n"))
}

func TestAnInterruptBlamesNoNode(t *testing.T) {
	t.Parallel()
	ctx, interrupt := context.WithCancel(t.Context())
	interrupt()
	var stderr strings.Builder
	require.Equal(t, 1, cli.Run(ctx, []string{"scan", "--endpoints", silentShell(t).endpoints}, nil, io.Discard, &stderr))
	require.Contains(t, stderr.String(), "interrupted")
}

func TestEndpointsFromTheEnvironment(t *testing.T) {
	s := clusterShell(t)
	t.Setenv("WAYBILL_ENDPOINTS", s.endpoints)
	require.Zero(t, cli.Run(t.Context(), []string{"put", "a", "b"}, nil, io.Discard, io.Discard))
	require.Equal(t, "b\n", s.ok("get", "a"))
}
