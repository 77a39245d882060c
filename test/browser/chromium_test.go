//go:build browser

package browser

import (
	"bufio"
	"cmp"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

const patience = time.Minute

type object = map[string]any

// tab drives one page of a headless Chromium over its debugging pipe.
type tab struct {
	t        *testing.T
	in, out  *os.File
	messages *bufio.Reader
	session  string
	calls    int
	// complaints holds what the browser has logged, such as a load that failed or broke the policy.
	complaints []string
}

func openTab(t *testing.T) *tab {
	profile, err := os.MkdirTemp("", "waybill-browser-")
	require.NoError(t, err)
	args := []string{
		"--headless", "--disable-gpu", "--disable-quic", "--no-first-run", "--disable-background-networking",
		"--disable-component-update", "--disable-sync", "--remote-debugging-pipe", "--window-size=1280,900", "--user-data-dir=" + profile,
	}
	if os.Geteuid() == 0 {
		args = append(args, "--no-sandbox") // Chromium does not start as root otherwise.
	}
	theirIn, out, err := os.Pipe()
	require.NoError(t, err)
	in, theirOut, err := os.Pipe()
	require.NoError(t, err)
	cmd := exec.Command(cmp.Or(os.Getenv("CHROMIUM"), "chromium"), args...)
	cmd.ExtraFiles = []*os.File{theirIn, theirOut}
	require.NoError(t, cmd.Start())
	theirIn.Close()
	theirOut.Close()
	t.Cleanup(func() {
		out.Close() // Chromium exits when its pipe ends.
		defer time.AfterFunc(patience, func() { _ = cmd.Process.Kill() }).Stop()
		_ = cmd.Wait()
		in.Close()
		os.RemoveAll(profile)
	})
	b := &tab{t: t, in: in, out: out, messages: bufio.NewReader(in)}
	target := b.must("Target.createTarget", object{"url": "about:blank"})["targetId"]
	b.session = b.must("Target.attachToTarget", object{"targetId": target, "flatten": true})["sessionId"].(string)
	b.must("Log.enable", nil)
	return b
}

func (b *tab) call(method string, params object) (result, failure object) {
	b.t.Helper()
	b.calls++
	request := object{"id": b.calls, "method": method, "params": params}
	if b.session != "" {
		request["sessionId"] = b.session
	}
	text, err := json.Marshal(request)
	require.NoError(b.t, err)
	_, err = b.out.Write(append(text, 0))
	require.NoError(b.t, err)
	require.NoError(b.t, b.in.SetReadDeadline(time.Now().Add(patience)))
	for {
		text, err := b.messages.ReadBytes(0)
		require.NoError(b.t, err, method)
		var m struct {
			ID                    int
			Method                string
			Params, Result, Error object
		}
		require.NoError(b.t, json.Unmarshal(text[:len(text)-1], &m))
		if m.Method == "Log.entryAdded" {
			b.complaints = append(b.complaints, fmt.Sprint(m.Params))
		} else if m.ID == b.calls {
			return m.Result, m.Error
		}
	}
}

func (b *tab) must(method string, params object) object {
	b.t.Helper()
	result, failure := b.call(method, params)
	require.Nil(b.t, failure, method)
	return result
}

// await returns an expression's value once that is neither false nor missing.
func (b *tab) await(expression string) any {
	b.t.Helper()
	params := object{"expression": `document.readyState == "complete" && (` + expression + `)`, "returnByValue": true}
	for began := time.Now(); ; time.Sleep(20 * time.Millisecond) {
		// The call fails while one page gives way to the next.
		result, _ := b.call("Runtime.evaluate", params)
		if got, _ := result["result"].(object); result["exceptionDetails"] == nil && got["value"] != nil && got["value"] != false {
			return got["value"]
		}
		require.Less(b.t, time.Since(began), patience, "%s: %v", expression, result)
	}
}

func (b *tab) awaitText(text string) {
	b.t.Helper()
	b.await(fmt.Sprintf(`document.body.innerText.includes(%q)`, text))
}

// click presses the mouse on the middle of an element, so it misses one that is hidden or covered.
func (b *tab) click(selector string) {
	b.t.Helper()
	box := b.await(fmt.Sprintf(`(e => (e.scrollIntoView({block: "nearest"}), e.getBoundingClientRect().toJSON()))(document.querySelector(%q))`, selector)).(object)
	x, y := box["x"].(float64)+box["width"].(float64)/2, box["y"].(float64)+box["height"].(float64)/2
	for _, event := range []string{"mousePressed", "mouseReleased"} {
		b.must("Input.dispatchMouseEvent", object{"type": event, "x": x, "y": y, "button": "left", "clickCount": 1})
	}
}
