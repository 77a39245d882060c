package access

import (
	"archive/zip"
	"bytes"
	"context"
	"fmt"
	"io/fs"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill"
	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/internal/network/auth"
)

// matching returns the events of a kind and author whose message has some text.
func matching(events []waybill.ClusterEvent, kind, author, text string) []waybill.ClusterEvent {
	return slices.DeleteFunc(slices.Clone(events), func(e waybill.ClusterEvent) bool {
		return e.Kind != kind || e.Author != author || !strings.Contains(e.Message, text)
	})
}

func (c *cluster) awaitEvent(kind, author, text string) (events []waybill.ClusterEvent) {
	c.t.Helper()
	require.EventuallyWithT(c.t, func(t *assert.CollectT) {
		var err error
		events, err = c.admin.db().Events(c.t.Context(), 0)
		require.NoError(t, err)
		require.NotEmpty(t, matching(events, kind, author, text), "%v", events)
	}, 2*time.Minute, 100*time.Millisecond)
	return events
}

func TestOrdersJobsAndRefusalsAreInTheClusterAndItsBackups(t *testing.T) {
	c, ctx := startCluster(t, 1), t.Context()
	root, limited := c.admin.db(), c.issue(team)
	c.must(root.SetSetting(ctx, "history", "1h"))
	c.must(root.Backup(ctx, c.backupURL(), waybill.BackupOptions{}))
	_, err := root.Backup(ctx, "s3://key:hunter2@backups/x?endpoint=https://"+c.blob, waybill.BackupOptions{})
	require.Error(t, err)
	for i := range 200 {
		_, err := limited.db().Get(ctx, fmt.Append(nil, "payroll/", i))
		require.ErrorIs(t, err, waybill.ErrPermissionDenied)
	}
	c.issue(auth.Subject{Name: "web", Role: auth.Read}).post("/v1/txn", "{}")
	_, err = api.NewAdminClient(c.issue(auth.Subject{Name: "grpc", Role: auth.Read}).dial(0)).SetSetting(ctx, &api.SetSettingRequest{})
	require.Error(t, err)
	c.awaitEvent("job", "root", "succeeded")
	c.awaitEvent("refusal", "web", "/v1/txn")
	live := c.awaitEvent("refusal", "grpc", "SetSetting")
	require.Len(t, matching(live, "order", "root", `SetSetting name="history" value="1h"`), 1)
	require.Len(t, matching(live, "refusal", "team", `"payroll/`), 5)
	require.NotContains(t, fmt.Sprint(live), "hunter2")

	c.must(root.Backup(ctx, c.backupURL(), waybill.BackupOptions{}))
	archive, err := waybill.OpenArchiveWithCerts(ctx, c.backupURL(), c.admin.dir)
	require.NoError(t, err)
	archived, err := archive.Events(0)
	require.NoError(t, err)
	require.Subset(t, archived, live)
	later, err := root.Events(ctx, live[0].Timestamp)
	require.NoError(t, err)
	require.Equal(t, live[1], later[0])

	c.Restart(0)
	c.awaitEvent("refusal", "team", "195 more")
}

func TestFrequentBackupsAreCounted(t *testing.T) {
	t.Parallel()
	c, ctx := startCluster(t, 1), t.Context()
	root := c.admin.db()
	c.must(root.SetBackupSchedule(ctx, waybill.BackupSchedule{URL: c.backupURL(), Every: time.Second, FullEvery: time.Hour}))
	require.EventuallyWithT(t, func(t *assert.CollectT) {
		jobs, err := root.Jobs(ctx)
		require.NoError(t, err)
		require.Greater(t, len(jobs), 7)
	}, 2*time.Minute, 100*time.Millisecond)
	c.Restart(0) // A stop stores the counts.
	events := c.awaitEvent("job", "", "more in")
	require.Len(t, matching(events, "order", "root", " every=1s"), 1)
}

func TestFaultsAreEventsAndABundleNeedsNoMajority(t *testing.T) {
	t.Parallel()
	c, ctx := startCluster(t, 3), t.Context()
	c.must(c.admin.db().Put(ctx, []byte("k"), []byte("a private value")))
	time.Sleep(3 * time.Second) // Only a node that has been heard can fall silent.
	nodes, err := c.admin.db().Nodes(ctx)
	require.NoError(t, err)
	number := func(i int) int {
		return nodes[slices.IndexFunc(nodes, func(n waybill.Node) bool { return n.Address == c.Endpoints()[i] })].ID
	}
	c.Crash(2)
	c.awaitEvent("node", "", fmt.Sprint("nothing is heard from node ", number(2)))
	c.awaitEvent("node", "", "lack a replica")

	c.Crash(1)
	brief, cancel := context.WithTimeout(ctx, 10*time.Second)
	defer cancel()
	var file bytes.Buffer
	missing, err := c.admin.db().DebugBundle(brief, &file)
	require.NoError(t, err)
	require.Contains(t, strings.Join(missing, "\n"), fmt.Sprintf("node%d/", number(1)))
	bundle, err := zip.NewReader(bytes.NewReader(file.Bytes()), int64(file.Len()))
	require.NoError(t, err)
	for name, has := range map[string]string{
		"log.txt": "nothing is heard", "metrics.txt": "waybill_peer_round_trip_seconds", "replicas.txt": "held=", "goroutines.txt": "goroutine profile",
	} {
		text, err := fs.ReadFile(bundle, fmt.Sprintf("node%d/%s", number(0), name))
		require.NoError(t, err)
		require.Contains(t, string(text), has)
		require.NotContains(t, string(text), "a private value")
	}
}

func TestTopNamesTheHotKeysAndTheirCallers(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3)
	ctx, stop := context.WithCancel(t.Context())
	billing := c.issue(auth.Subject{Name: "billing", Role: auth.Write}).db()
	reports := api.NewKVClient(c.issue(auth.Subject{Name: "<b>reports", Role: auth.Read}).dial(1))
	var load sync.WaitGroup
	defer load.Wait()
	defer stop()
	keepCalling := func(call func(i int)) {
		load.Go(func() {
			for i := 0; ctx.Err() == nil; i++ {
				call(i)
				time.Sleep(time.Millisecond)
			}
		})
	}
	for range 4 {
		// The transactions of one program would wait in that program.
		program := c.issue(auth.Subject{Name: "billing", Role: auth.Write}).db()
		keepCalling(func(i int) {
			_, _ = program.Update(ctx, func(tx *waybill.Tx) error {
				_, _ = tx.GetForUpdate([]byte("hot"))
				time.Sleep(2 * time.Millisecond)
				return tx.Put([]byte("hot"), fmt.Append(nil, i))
			})
		})
	}
	keepCalling(func(i int) { _, _ = billing.Get(ctx, fmt.Append(nil, "cold/", i)) })
	keepCalling(func(int) { _, _ = reports.Get(ctx, &api.GetRequest{Key: []byte("<i>read")}) })
	root := c.admin.db()
	require.EventuallyWithT(t, func(t *assert.CollectT) {
		top, err := root.Top(ctx, 2)
		require.NoError(t, err)
		callers := map[string]string{}
		for _, k := range top.Keys {
			callers[string(k.Key)] = k.Caller
		}
		require.Equal(t, map[string]string{"hot": "billing", "<i>read": "<b>reports"}, callers)
		require.Len(t, top.Callers, 2)
		require.NotEmpty(t, top.Ranges)
		require.Len(t, top.Contended, 1)
		require.Equal(t, "hot", string(top.Contended[0].Key))
	}, time.Minute, 200*time.Millisecond)
	_, page := c.admin.post("/top", "")
	require.Contains(t, page, "&lt;i&gt;read")
	require.Contains(t, page, "&lt;b&gt;reports")
}
