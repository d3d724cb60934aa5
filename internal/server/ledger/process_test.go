//go:build unix

package ledger

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"reflect"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"go.etcd.io/etcd/server/v3/etcdserver/cindex"
	"go.etcd.io/etcd/server/v3/storage/backend"
	"go.etcd.io/etcd/server/v3/storage/schema"

	"github.com/harborline/deaddrop/internal/host/sleep"
	nt "github.com/harborline/deaddrop/internal/protocol/netconf/netconftest"
	"github.com/harborline/deaddrop/internal/server/config"
)

// Crashes need real processes, so the test binary can run as one replica behind a small HTTP server.

const childEnv = "LEDGER_TEST_REPLICA"

type childConfig struct {
	Dir, Cluster, File string
	Self               int
	Control            []string
}

func TestMain(m *testing.M) {
	if settings := os.Getenv(childEnv); settings != "" {
		fmt.Fprintln(os.Stderr, runChild(settings))
		os.Exit(1)
	}
	// These tests mostly wait for elections, so even two cores can run several. The command line wins.
	flag.Set("test.parallel", "5")
	m.Run()
}

func runChild(settings string) error {
	var c childConfig
	if err := json.Unmarshal([]byte(settings), &c); err != nil {
		return err
	}
	node, err := config.Load(c.File)
	if err != nil {
		return err
	}
	l, err := New(Config{
		Dir: c.Dir, Self: c.Self, Node: node, Cluster: c.Cluster,
		Log: slog.New(slog.NewTextHandler(os.Stderr, nil)).With("replica", c.Self),
		Call: func(ctx context.Context, peer int, req []byte) ([]byte, error) {
			return post(ctx, c.Control[peer], "call", uint64(c.Self), req)
		},
		AwaitSuspicion: func(ctx context.Context, peer int) bool {
			for sleep.For(ctx, 200*time.Millisecond) {
				ping, cancel := context.WithTimeout(ctx, 400*time.Millisecond)
				_, err := post(ping, c.Control[peer], "leads", 0, nil)
				cancel()
				if err != nil {
					return ctx.Err() == nil
				}
			}
			return false
		},
	})
	if err != nil {
		return err
	}
	ended := make(chan error)
	go func() { ended <- l.Run(context.Background()) }()
	go func() { ended <- http.ListenAndServe(c.Control[c.Self], control(l)) }()
	go func() { _, err := io.Copy(io.Discard, os.Stdin); ended <- err }() // never outlive the test
	return <-ended
}

func control(l *Ledger) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		n, _ := strconv.ParseUint(r.URL.RawQuery, 10, 64)
		in, err := io.ReadAll(r.Body)
		if err != nil {
			panic(http.ErrAbortHandler)
		}
		var out []byte
		switch r.URL.Path {
		case "/call":
			out, err = l.Serve(r.Context(), int(n), in)
		case "/put":
			out, err = l.Put(r.Context(), n, "plan", in)
		case "/leads":
			out = strconv.AppendBool(nil, l.Leads())
		case "/needs":
			out = []byte(l.Needs())
		case "/forget":
			err = l.Forget(r.Context(), n)
		case "/zero-at-commit":
			err = zeroAtNextCommit(l)
		case "/fill-disk": // the kernel now fails every write to a file
			err = syscall.Setrlimit(syscall.RLIMIT_FSIZE, &syscall.Rlimit{})
		}
		if errors.Is(err, ErrGone) {
			out = []byte(goneAnswer)
		} else if err != nil {
			http.Error(w, err.Error(), http.StatusServiceUnavailable)
			return
		}
		w.Write(out)
	}
}

const goneAnswer = "(gone)"

func post(ctx context.Context, addr, verb string, n uint64, body []byte) ([]byte, error) {
	req, err := http.NewRequestWithContext(ctx, "POST", fmt.Sprintf("http://%s/%s?%d", addr, verb, n), bytes.NewReader(body))
	if err != nil {
		return nil, err
	}
	resp, err := http.DefaultClient.Do(req)
	if err != nil {
		return nil, err
	}
	defer resp.Body.Close()
	b, err := io.ReadAll(resp.Body)
	if err == nil && resp.StatusCode != http.StatusOK {
		err = errors.New(strings.TrimSpace(string(b)))
	}
	return b, err
}

// processes is a cluster whose replicas are child processes.
type processes struct {
	*cluster
	control  []string
	children []*child
}

type child struct {
	process *os.Process
	stderr  bytes.Buffer
	exited  chan struct{}
}

func newProcesses(t *testing.T, size int, zones ...string) *processes {
	c := &processes{cluster: newClusterOf(t, size, zones...), children: make([]*child, size)}
	for range size {
		c.control = append(c.control, freeAddress(t))
	}
	c.init(0, c.all...)
	t.Cleanup(func() { c.kill(c.all...) })
	return c
}

// start starts those of the replicas that are down.
func (c *processes) start(which ...int) {
	for _, i := range which {
		if c.children[i] != nil {
			continue
		}
		cfg := c.cfg[i]
		settings, err := json.Marshal(childConfig{cfg.Dir, cfg.Cluster, filepath.Join(cfg.Node.Data, "node.toml"), i, c.control})
		check(c.t, err)
		ch := &child{exited: make(chan struct{})}
		cmd := exec.Command(os.Args[0])
		cmd.Env = append(os.Environ(), childEnv+"="+string(settings))
		cmd.Stderr = io.MultiWriter(&ch.stderr, c.t.Output())
		_, err = cmd.StdinPipe()
		check(c.t, errors.Join(err, cmd.Start()))
		ch.process, c.children[i] = cmd.Process, ch
		go func() {
			cmd.Wait()
			close(ch.exited)
		}()
	}
}

func (c *processes) kill(which ...int) {
	for _, i := range which {
		ch := c.children[i]
		if ch == nil {
			continue
		}
		if ch.process.Kill() != nil {
			c.t.Errorf("replica %d had exited by itself", i)
		}
		<-ch.exited
		if strings.Contains(ch.stderr.String(), "DATA RACE") {
			c.t.Errorf("replica %d had a data race", i)
		}
		c.children[i] = nil
	}
}

func (c *processes) signal(i int, sig syscall.Signal) {
	if ch := c.children[i]; ch != nil {
		check(c.t, ch.process.Signal(sig))
	}
}

func (c *processes) pause(i int)  { c.signal(i, syscall.SIGSTOP) }
func (c *processes) resume(i int) { c.signal(i, syscall.SIGCONT) }

// exits waits for a replica to end by itself, with an error that has want in it.
func (c *processes) exits(i int, want string) {
	ch := c.children[i]
	select {
	case <-ch.exited:
	case <-time.After(patience):
		c.t.Fatalf("replica %d runs on", i)
	}
	c.children[i] = nil
	if out := ch.stderr.String(); !strings.Contains(out, "ledger in ") || !strings.Contains(out, want) {
		c.t.Fatalf("Run did not return an error with %q", want)
	}
}

func (c *processes) put(ctx context.Context, i int, round uint64, value string) (string, error) {
	b, err := post(ctx, c.control[i], "put", round, []byte(value))
	return string(b), err
}

// must repeats a request until the replica answers it.
func (c *processes) must(i int, verb string, n uint64, body string) string {
	c.t.Helper()
	var b []byte
	var err error
	c.eventually(fmt.Sprintf("replica %d answers %s %d", i, verb, n), func() bool {
		ctx, cancel := context.WithTimeout(context.Background(), patience)
		defer cancel()
		b, err = post(ctx, c.control[i], verb, n, []byte(body))
		return err == nil
	})
	return string(b)
}

func (c *processes) holds(round uint64, want string) {
	c.t.Helper()
	for i := range c.all {
		if got := c.must(i, "put", round, "a second draw"); got != want {
			c.t.Fatalf("replica %d, round %d: got %q, want %q", i, round, got, want)
		}
	}
}

// A zeroingHook overwrites the database after the tally has read it, just before etcd commits.
type zeroingHook struct {
	cindex.ConsistentIndexer
	path string
}

func (h zeroingHook) UnsafeSave(tx backend.UnsafeReadWriter) {
	h.ConsistentIndexer.UnsafeSave(tx)
	file := nt.Must(os.OpenFile(h.path, os.O_WRONLY, 0))
	defer file.Close()
	nt.Must(file.Write(make([]byte, nt.Must(file.Stat()).Size())))
}

// zeroAtNextCommit installs a zeroingHook, and gives etcd's periodic commit something to write.
func zeroAtNextCommit(l *Ledger) error {
	m := l.runningMember()
	if m == nil {
		return errors.New("etcd does not run yet")
	}
	tx := m.server.Backend().BatchTx()
	tx.LockOutsideApply()
	defer tx.Unlock()

	field := reflect.ValueOf(m.server).Elem().FieldByName("beHooks").Elem().FieldByName("indexer")
	indexer := (*cindex.ConsistentIndexer)(field.Addr().UnsafePointer())
	*indexer = zeroingHook{*indexer, m.server.Cfg.BackendPath()}
	tx.UnsafePut(schema.Meta, []byte("pending"), []byte("write"))
	return nil
}
