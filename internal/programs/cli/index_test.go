package cli_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestScanByAnIndex(t *testing.T) {
	s := clusterShell(t)
	for key, value := range map[string]string{"s/1": `{"depot":"Oslo","kg":10}`, "s/2": `{"depot":"Oslo","kg":9.5}`, "s/3": `{"depot":"7","kg":1}`, "s/4": `{"depot":7,"kg":1}`, "s/5": "text"} {
		s.ok("put", key, value)
	}
	require.EqualValues(t, 4, s.jobFields(0, "index", "create", "by-depot", "--prefix", "s/", "--on", "depot,kg")["rows"])
	require.Equal(t, "whole", s.jobFields(0, "index", "list")["state"])
	for flags, want := range map[string]string{
		"": "s/4 s/3 s/2 s/1", "--equals Oslo": "s/2 s/1", "--equals Oslo --equals 1e1": "s/1", "--equals 7": "s/4", `--equals "7"`: "s/3",
		"--equals Oslo --at-least 10": "s/1", "--equals Oslo --below 10": "s/2", "--reverse --limit 1": "s/1", "--at-least P --below A": "",
	} {
		found := s.ok(append([]string{"scan", "--keys-only", "--index", "by-depot"}, strings.Fields(flags)...)...)
		require.Equal(t, want, strings.Join(strings.Fields(found), " "), flags)
	}
	require.Equal(t, map[string]any{"rows": 4.0, "missing": 0.0, "stale": 0.0}, s.jobFields(0, "index", "check", "by-depot"))

	for _, line := range []string{"scan --equals Oslo", "scan --index by-depot --prefix s/", "index create x --on depot", "index create x --prefix s/"} {
		s.run(2, strings.Fields(line)...)
	}
	for _, line := range []string{"scan --index by-depot --equals null", "scan --index by-depot --equals 1 --equals 2 --below 3", "index create x/y --prefix s/ --on a", "index create x --prefix s/ --on a..b"} {
		s.fails(1, "invalid", strings.Fields(line)...)
	}
	s.ok("index", "drop", "by-depot")
	s.fails(3, "not_found", "scan", "--index", "by-depot")
}

func TestAnIndexOfAllKeysAndAScanMeanTheSameByAField(t *testing.T) {
	s := clusterShell(t)
	s.ok("put", "a", `{"route":{"eta":2}}`)
	s.ok("put", "b", `{"route.eta":1}`)
	s.run(2, "index", "create", "by-eta", "--all-keys=false", "--on", "route.eta")
	s.ok("index", "create", "by-eta", "--all-keys", "--on", "route.eta")
	require.Equal(t, "b\t1\na\t2\n", s.ok("scan", "--index", "by-eta", "--fields", "route.eta"))
}
