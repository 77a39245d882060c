//go:build clients

package clients

import (
	"bufio"
	"context"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// language is one way to use a client.
type language struct {
	name, variable, argument string
	http                     bool
}

var (
	typescript = language{name: "typescript", variable: "TYPESCRIPT_DRIVER", http: true}
	python     = language{name: "python", variable: "PYTHON_DRIVER", argument: "blocking"}
	asyncio    = language{name: "asyncio", variable: "PYTHON_DRIVER", argument: "asyncio"}
	java       = language{name: "java", variable: "JAVA_DRIVER"}
	golang     = language{name: "go"}

	// languages are those of the thin clients.
	languages    = []language{typescript, python, asyncio, java}
	allLanguages = append([]language{golang}, languages...)
)

type driver struct {
	language
	pid int

	writing sync.Mutex
	in      io.Writer

	mu    sync.Mutex
	last  int
	talks map[string]*talk
}

// eachLanguage runs a test for all of them at once.
func eachLanguage(t *testing.T, languages []language, test func(*testing.T, *driver)) {
	for _, l := range languages {
		t.Run(l.name, func(t *testing.T) {
			t.Parallel()
			test(t, startDriver(t, l))
		})
	}
}

func startDriver(t *testing.T, l language) *driver {
	if l == golang {
		in, out := startGoDriver(t)
		return newDriver(l, os.Getpid(), in, out)
	}
	require.NotEmpty(t, os.Getenv(l.variable), "set %s, as .ci/clients does", l.variable)
	cmd := exec.CommandContext(context.WithoutCancel(t.Context()), "sh", "-c", "exec "+os.Getenv(l.variable)+" "+l.argument)
	cmd.Stderr = os.Stderr
	in, err := cmd.StdinPipe()
	require.NoError(t, err)
	out, err := cmd.StdoutPipe()
	require.NoError(t, err)
	require.NoError(t, cmd.Start())
	t.Cleanup(func() {
		_ = cmd.Process.Kill()
		_ = cmd.Wait()
	})
	return newDriver(l, cmd.Process.Pid, in, out)
}

func newDriver(l language, pid int, in io.Writer, out io.Reader) *driver {
	d := &driver{language: l, pid: pid, in: in, talks: map[string]*talk{}}
	go d.listen(out)
	return d
}

func (d *driver) listen(out io.Reader) {
	lines := bufio.NewScanner(out)
	for lines.Buffer(nil, 64<<20); lines.Scan(); {
		words := strings.Fields(lines.Text())
		d.mu.Lock()
		c := d.talks[words[0]]
		if words[1] == "ok" || words[1] == "err" {
			delete(d.talks, words[0])
		}
		d.mu.Unlock()
		c.heard <- words[1:]
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	for _, c := range d.talks {
		close(c.heard)
	}
}

// talk is one conversation.
type talk struct {
	*driver
	id    string
	heard chan []string
}

func (d *driver) start(words ...any) *talk {
	d.mu.Lock()
	d.last++
	c := &talk{d, strconv.Itoa(d.last), make(chan []string, 16)}
	d.talks[c.id] = c
	d.mu.Unlock()
	c.say(append([]any{"new"}, words...)...)
	return c
}

func lineOf(talk string, words []any) []byte {
	line := []byte(talk)
	for _, word := range words {
		if data, ok := word.([]byte); ok {
			line = hex.AppendEncode(append(line, " x"...), data)
		} else {
			line = fmt.Append(append(line, ' '), word)
		}
	}
	return append(line, '\n')
}

func (c *talk) say(words ...any) {
	c.writing.Lock()
	defer c.writing.Unlock()
	_, _ = c.in.Write(lineOf(c.id, words)) // If the driver has died, next says so.
}

// cancellation is the message of a failure in which the driver has found its language's own sign of one.
const cancellation = "cancelled"

// failure is how a client's call has failed.
type failure struct{ code, txnID, message string }

func (f *failure) Error() string { return f.code + ": " + f.message }

func codeOf(err error) string {
	if f, ok := errors.AsType[*failure](err); ok {
		return f.code
	}
	return fmt.Sprint(err)
}

// longestWait is beyond the longest that any scene lets a client be silent.
const longestWait = 90 * time.Second

func (c *talk) next() (mark string, words []string, _ error) {
	select {
	case line, open := <-c.heard:
		switch {
		case !open:
			return "", nil, errors.New("the driver has ended")
		case line[0] == "err":
			return "", nil, &failure{line[1], line[2], string(unhex(line[3]))}
		}
		return line[0], line[1:], nil
	case <-time.After(longestWait):
		return "", nil, errors.New("the call hangs")
	}
}

// end passes on the items, and returns the result.
func (c *talk) end(visit func(item []string)) ([]string, error) {
	for {
		mark, words, err := c.next()
		if mark != "item" {
			return words, err
		}
		visit(words)
	}
}

// unhex returns nil for a dash.
func unhex(word string) []byte {
	if word == "-" {
		return nil
	}
	data, _ := hex.DecodeString(word[1:])
	return data
}

func number(word string) uint64 {
	n, _ := strconv.ParseUint(word, 10, 64)
	return n
}

// client is one of a driver's.
type client struct {
	driver *driver
	id     string
}

func (d *driver) open(t *testing.T, endpoints []string, timeout, nodeTimeout time.Duration, certsDir string) client {
	c := d.start("open", strings.Join(endpoints, ","), timeout.Milliseconds(), nodeTimeout.Milliseconds(), "="+certsDir)
	_, err := c.end(nil)
	require.NoError(t, err)
	db := client{d, c.id}
	t.Cleanup(func() { _, _ = db.call("close") })
	return db
}

func (db client) start(op string, args ...any) *talk {
	return db.driver.start(append([]any{op, db.id}, args...)...)
}

func (db client) call(op string, args ...any) ([]string, error) {
	return db.start(op, args...).end(nil)
}

// run is one run of a transaction's function. After a failed read, it is over.
type run struct {
	*talk
	// after is what the driver said in place of that read's answer.
	over  bool
	mark  string
	words []string
	err   error
}

var (
	errRunOver = errors.New("the run is over")
	// errThrow has the function throw an error of its own.
	errThrow = errors.New("thrown")
)

func (r *run) ask(words ...any) ([]string, error) {
	r.say(words...)
	r.mark, r.words, r.err = r.next()
	if r.mark != "got" {
		r.over = true
		return nil, errRunOver
	}
	return r.words, nil
}

func (r *run) read(op string, key []byte) ([]byte, error) {
	got, err := r.ask(op, key)
	if err != nil {
		return nil, err
	}
	return unhex(got[0]), nil
}

func (r *run) GetForUpdate(key []byte) ([]byte, error) { return r.read("lock", key) }

func (r *run) Put(key, value []byte) error {
	r.say("put", key, value)
	return nil
}

func (r *run) Delete(key []byte) error {
	r.say("delete", key)
	return nil
}

// transact has the client run update or view, with a function that does as body says.
func (db client) transact(op string, body func(*run) error) (uint64, error) {
	c := db.start(op)
	mark, words, err := c.next()
	for mark == "run" {
		r := &run{talk: c}
		switch failed := body(r); {
		case r.over:
			mark, words, err = r.mark, r.words, r.err
			continue
		case failed != nil:
			c.say("throw")
		default:
			c.say("return")
		}
		mark, words, err = c.next()
	}
	if err != nil {
		return 0, err
	}
	return number(words[0]), nil
}
