//go:build released

package e2e

import (
	"fmt"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// Each program has a follower that runs all the while, and a consumer that resumes in each mixture of nodes.
func TestFeedsGoOnThroughAnUpgradeFromReleasedProgram(t *testing.T) {
	current, old, dir := binary, buildReleased(t, fifthRelease), t.TempDir()
	addresses := lowAddresses(t, 3)
	list := strings.Join(addresses, ",")
	run := func(program string, args ...string) *process {
		return startProgram(t, program, append(args, "--endpoints", list)...)
	}
	node := func(program string, i int) *process {
		return run(program, "start", "--store", filepath.Join(dir, addresses[i]), "--listen", addresses[i], "--join", list)
	}
	nodes := []*process{node(old, 0), node(old, 1), node(old, 2)}
	run(old, "init").requireExit(0)

	type position struct{ Resolved, Cursor string }
	var ofCurrent position
	run(current, "scan", "--with-cursor", "--json").requireExit(0).decode(&ofCurrent)
	ofOld := position{Resolved: strings.TrimSpace(run(old, "now").requireExit(0).stdout.String())}
	followers := []*process{
		run(current, "changes", "--follow", "--cursor", ofCurrent.Cursor), run(old, "changes", "--follow", "--since", ofOld.Resolved),
	}
	var written []string
	keysIn := func(p *process) []string { return regexp.MustCompile(`key/\d+`).FindAllString(p.stdout.String(), -1) }
	field := func(p *process, name string) string {
		return regexp.MustCompile(`"` + name + `":"([^"]+)"`).FindStringSubmatch(p.stdout.String())[1]
	}
	goOn := func() {
		for _, address := range addresses {
			key := fmt.Sprint("key/", 100+len(written))
			written = append(written, key)
			run(old, "put", key, "v").requireExit(0)
			byCursor := startProgram(t, current, "changes", "--cursor", ofCurrent.Cursor, "--json", "--endpoints", address).requireExit(0)
			byTime := startProgram(t, old, "changes", "--since", ofOld.Resolved, "--json", "--endpoints", address).requireExit(0)
			require.Equal(t, [][]string{{key}, {key}}, [][]string{keysIn(byCursor), keysIn(byTime)})
			ofCurrent.Cursor, ofOld.Resolved = field(byCursor, "cursor"), field(byTime, "resolved")
		}
		for _, follower := range followers {
			eventually(t, "the follower has each key", func() bool { return len(keysIn(follower)) >= len(written) })
			require.Equal(t, written, keysIn(follower))
		}
	}
	goOn()
	for i := range nodes {
		nodes[i].interrupt().requireExit(0)
		nodes[i] = node(current, i)
		eventually(t, "the cluster is healthy", func() bool { return run(old, "status").Wait() == nil })
		goOn()
	}
}
