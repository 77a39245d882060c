package cli_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestImportingAFeedGivesATrueCopy(t *testing.T) {
	s := clusterShell(t)
	fill := []string{"import", "run", s.importFile("key,value\nk/1,old\nk/2,old\n"), "--replace-span", "--prefix", "k/"}
	since := s.jobFields(0, fill...)["timestamp"].(string)
	s.ok("put", "k/3", "first")
	night := []string{"import", "run", s.importFile("key,value,op\nk/1,,CANCEL\nk/3,second,BOOK\n"), "--delete-if", "op=CANCEL", "--on-existing", "replace"}
	require.Contains(t, s.fails(1, "conflict", append(night, "--unchanged-since", since)...), `"k/3"`)
	done := s.jobFields(0, night...)
	require.EqualValues(t, 1, done["deleted"])
	for flag, format := range map[string]string{"--json": "jsonl", "--csv": "csv"} {
		feed := s.ok("changes", "--since", since, "--until", done["timestamp"].(string), flag)
		s.jobFields(0, fill...)
		require.Equal(t, "k/1\nk/2\n", s.ok("scan", "--keys-only"))
		s.jobFields(0, "import", "run", s.importFile(feed), "--format", format, "--on-existing", "replace", "--on-duplicate", "last")
		require.Equal(t, "k/2\told\nk/3\tsecond\n", s.ok("scan"))
	}
}

func TestPurgeNeedsItsSpanNamed(t *testing.T) {
	s := clusterShell(t)
	s.ok("put", "p/1", "v")
	s.ok("put", "q", "v")
	for _, line := range []string{
		"purge", "purge --prefix=", "purge p/", "purge schedule set --older-than 1h", "purge schedule set --prefix p/ --older-than 3m",
		"import run f.csv --replace-span", "import run f.csv --prefix p/", "import run f.csv --replace-span --prefix p/ --on-existing fail",
	} {
		s.run(2, strings.Fields(line)...)
	}
	require.EqualValues(t, 0, s.jobFields(0, "purge", "--prefix", "p/", "--before", "-400d")["deleted"])
	require.Equal(t, "2\n", s.ok("count"))
	s.ok("put", "p/2", "v")
	held := s.jobFields(0, "purge", "--prefix", "p/", "--hold")["job"].(string)
	s.ok("put", "p/2", "again")
	said, _ := s.run(0, "import", "commit", held)
	require.Contains(t, said, "committed 1 deletions (keeping 1 live rows as they are)")
	require.EqualValues(t, 1, s.jobFields(0, "purge", "--prefix", "p/")["deleted"])
	require.EqualValues(t, 1, s.jobFields(0, "count")["rows"])

	s.ok("purge", "schedule", "set", "--prefix", "p/", "--older-than", "30d")
	require.Equal(t, "24h0m0s", s.jobFields(0, "purge", "schedule", "list")["every"])
	require.Equal(t, true, s.jobFields(0, "purge", "schedule", "remove", "--from", "p/", "--to", "p0")["removed"])
}

func TestRemovingTheScheduleOfAMistypedSpanFails(t *testing.T) {
	s := clusterShell(t)
	s.ok("purge", "schedule", "set", "--prefix", "session/", "--older-than", "30d")
	require.Contains(t, s.fails(3, "not_found", "purge", "schedule", "remove", "--prefix", "session"), "purge schedule list")
	s.ok("purge", "schedule", "remove", "--prefix", "session/")
}

func TestScanPrintsFieldsOfValues(t *testing.T) {
	s := clusterShell(t)
	s.ok("put", "a", `{"depot":"=Hull","kg":12345678901234567890,"legs":[1, 2]}`)
	s.ok("put", "b", `{"depot":null,"kg":-2.5}`)
	require.Equal(t, "key,kg,depot\na,'12345678901234567890,'=Hull\nb,-2.5,\n", s.ok("scan", "--csv", "--fields", "kg,depot"))
	require.Equal(t, `{"key":"a","legs":[1,2]}`+"\n"+`{"key":"b"}`+"\n", s.ok("scan", "--json", "--fields", "legs"))
	s.ok("put", "c", "text")
	_, notice := s.run(0, "scan", "--fields", "depot")
	require.Contains(t, notice, "1 values are no JSON objects")
	s.run(2, "scan", "--fields", "key")
}
