package multiplex

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/harborline/deaddrop/internal/host/sleep"
	"github.com/harborline/deaddrop/internal/lab/bubble"
)

const idle = time.Minute

func callTo(path string, body []byte, limit int) Call {
	return Call{Path: path, Body: body, Limit: limit, OnHeartbeat: func() {}, OnProgress: func([]byte) {}}
}

func newCaller(t *testing.T, conn net.Conn) *Caller {
	c := NewCaller(conn, nil, idle, func() bool { return false })
	t.Cleanup(c.Close)
	return c
}

func serve(t *testing.T, conn net.Conn, h http.HandlerFunc) <-chan error {
	ended := make(chan error, 1)
	go func() { ended <- Server{Handler: h, Idle: 2 * idle, ReadAhead: true}.Serve(t.Context(), conn, nil) }()
	return ended
}

func connected(t *testing.T, h http.HandlerFunc) *Caller {
	near, far := net.Pipe()
	serve(t, far, h)
	return newCaller(t, near)
}

func echo(w http.ResponseWriter, r *http.Request) {
	if body, err := io.ReadAll(r.Body); err == nil {
		w.Write(body)
	}
}

// A scriptedEnd is one end of a connection, whose frames the test writes and reads itself.
type scriptedEnd struct {
	net.Conn
	frames Reader
}

func scriptedCaller(t *testing.T, h http.HandlerFunc) (*scriptedEnd, <-chan error) {
	near, far := net.Pipe()
	ended := serve(t, far, h)
	io.WriteString(near, Greeting)
	return &scriptedEnd{near, Reader{Reader: near}}, ended
}

// scriptedServer discards all that the Caller sends.
func scriptedServer(t *testing.T) (*Caller, net.Conn) {
	near, far := net.Pipe()
	go io.Copy(io.Discard, far)
	return newCaller(t, near), far
}

func (e *scriptedEnd) next() (Header, []byte) {
	h, _ := e.frames.Header()
	payload := make([]byte, h.Length)
	io.ReadFull(e, payload)
	return h, payload
}

func request(call uint64, flags byte, length int) []byte {
	return firstFrame(Request, call, Head{flags, uint32(length)}, "/")
}

func answer(call uint64, length int) []byte {
	return firstFrame(Answer, call, Head{Length: uint32(length)}, "\x00\xc8")
}

func data(call uint64, b []byte) []byte { return append(Header{Data, call, len(b)}.Append(nil), b...) }

// This runs over TCP, so that sockets fill up and are read ahead.
func TestEachOfManyCallsGetsItsOwnAnswerOrIsCancelled(t *testing.T) {
	l, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer l.Close()
	near, _ := net.Dial("tcp", l.Addr().String())
	far, _ := l.Accept()
	near.(*net.TCPConn).SetWriteBuffer(MaxData)
	far.(*net.TCPConn).SetWriteBuffer(MaxData)
	serve(t, far, echo)
	c := newCaller(t, near)

	var calls sync.WaitGroup
	for _, size := range slices.Repeat([]int{0, 1, ShortData, ShortData + 1, MaxData, MaxData + 1, batchSize, 1<<20 + 5}, 6) {
		calls.Go(func() {
			body := make([]byte, size)
			rand.NewChaCha8([32]byte{rand.N[byte](255)}).Read(body)

			// The race detector would find any use of these buffers after the call.
			abandoned := callTo("/", bytes.Clone(body), size)
			memory := make([]byte, size)
			abandoned.Memory = func(int) []byte { return memory }
			ctx, cancel := context.WithTimeout(t.Context(), rand.N(10*time.Millisecond))
			defer cancel()
			c.Call(ctx, abandoned)
			clear(abandoned.Body)
			clear(memory)

			if status, got, err := c.Call(t.Context(), callTo("/", body, size)); err != nil || status != http.StatusOK || !bytes.Equal(got, body) {
				t.Errorf("sent %d bytes, and got %d with status %d: %v", size, len(got), status, err)
			}
		})
	}
	calls.Wait()
}

func TestAShortAnswerDoesNotWaitForALongOne(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		e, _ := scriptedCaller(t, func(w http.ResponseWriter, r *http.Request) {
			if r.Header.Get(LateHeader) == "" {
				w.Write(make([]byte, 100*MaxData))
			}
		})
		e.Write(request(1, 0, 0))
		synctest.Wait()
		e.Write(request(2, Late, 0))
		synctest.Wait()

		for range 5 {
			if h, _ := e.next(); h.Call == 2 {
				return
			}
		}
		t.Error("the short answer was not among the first five frames")
	})
}

// Its memory may hold another round's secrets by the time that the caller reads again.
func TestAnAnswerIsNotReadAfterItsDeadline(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		const length = 100 * MaxData
		e, _ := scriptedCaller(t, func(w http.ResponseWriter, _ *http.Request) {
			piece := make([]byte, length)
			deadline := time.Now().Add(time.Second)
			http.NewResponseController(w).SetWriteDeadline(deadline)
			if _, err := w.Write(piece); err == nil || !time.Now().Equal(deadline) {
				t.Errorf("the write ended %v after its deadline: %v", time.Since(deadline), err)
			}
			copy(piece, bytes.Repeat([]byte{1}, length))
		})
		e.Write(request(1, 0, 0))
		time.Sleep(2 * time.Second)

		e.next()
		h, payload := e.next()
		for ; h.Kind == Data; h, payload = e.next() {
			if bytes.Contains(payload, []byte{1}) {
				t.Fatal("the caller was sent later bytes")
			}
		}
		if h.Kind != Cancel {
			t.Errorf("the answer ended with %+v", h)
		}
	})
}

func TestAnAnswerThatBreaksOffFailsOnlyItsCall(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := connected(t, func(w http.ResponseWriter, r *http.Request) {
			w.Header().Set("Content-Length", r.URL.Path)
			w.Write([]byte("ab"))
			w.Write([]byte("cd"))
		})
		for stated, want := range map[int]error{1: errAbandoned, 3: errAbandoned, 4: nil, 5: errAbandoned} {
			_, _, err := c.Call(t.Context(), callTo(strconv.Itoa(stated), nil, 10))
			if err != want || c.Err() != nil {
				t.Errorf("four bytes, stated as %d: %v, and the connection has %v", stated, err, c.Err())
			}
		}
	})
}

func TestNoMemoryIsWrittenAfterItsCallHasEnded(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c, server := scriptedServer(t)
		frames := slices.Concat(answer(1, 4), data(1, []byte("late")))
		time.AfterFunc(time.Second, func() { server.Write(frames[:len(frames)-2]) })

		memory := make([]byte, 4)
		call := callTo("/", nil, 4)
		call.Memory = func(int) []byte { return memory }
		ctx, cancel := context.WithTimeout(t.Context(), 2*time.Second)
		defer cancel()
		c.Call(ctx, call)

		clear(memory)
		server.Write(frames[len(frames)-2:])
		synctest.Wait()
		if string(memory) != "\x00\x00\x00\x00" {
			t.Errorf("the memory holds %q", memory)
		}
	})
}

func TestARequestWhoseBodyStopsEndsItsConnection(t *testing.T) {
	for _, length := range []int{1000, 1 << 20} {
		for _, trickle := range []time.Duration{time.Hour, time.Second} {
			bubble.Test(t, func(t *testing.T) {
				e, ended := scriptedCaller(t, func(_ http.ResponseWriter, r *http.Request) {
					if body, _ := io.ReadAll(r.Body); len(body) == length {
						t.Error("the handler got a whole body")
					}
				})
				began := time.Now()
				go func() {
					for e.Write(request(1, 0, length)); sleep.For(t.Context(), trickle); {
						e.Write(data(1, []byte{0}))
					}
				}()
				if err := <-ended; time.Since(began) > BodyTimeout {
					t.Errorf("with %d bytes, %v apart, it ended after %v: %v", length, trickle, time.Since(began), err)
				}
			})
		}
	}
}

func TestACallerThatReadsNothingLosesItsConnection(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		var handled atomic.Int64
		e, ended := scriptedCaller(t, func(http.ResponseWriter, *http.Request) { handled.Add(1) })
		began := time.Now()
		for call := uint64(1); len(ended) == 0; call++ {
			e.Write(request(call, 0, 0))
			synctest.Wait()
		}
		if handled.Load() > maxHandlers+1 || time.Since(began) > writeTimeout {
			t.Errorf("%d calls were handled in %v", handled.Load(), time.Since(began))
		}
	})
}

func TestCallsShareTheirHeartbeats(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		const calls, beats = 50, 10
		e, _ := scriptedCaller(t, func(w http.ResponseWriter, r *http.Request) {
			for range beats {
				time.Sleep(3 * heartbeatSpacing / 2)
				w.WriteHeader(http.StatusProcessing)
			}
			<-r.Context().Done()
		})
		for call := range uint64(calls) {
			e.Write(request(call+1, 0, 0))
		}

		e.SetReadDeadline(time.Now().Add(idle))
		got, _ := io.ReadAll(e)
		if want := bytes.Repeat(bareFrame(Heartbeat, calls).frames, 1+beats); !bytes.Equal(got, want) {
			t.Errorf("got %d frames: %x", len(got)/HeaderSize, got)
		}
	})
}

// Behind a one-way partition a server goes on sending heartbeats for its old calls.
func TestAHeartbeatCoversOnlyCallsThatTheServerHasAndHasNotBegunToAnswer(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c, server := scriptedServer(t)
		var covered [3]atomic.Bool
		for k := range covered {
			call := callTo("/", nil, 1)
			call.OnHeartbeat = func() { covered[k].Store(true) }
			go c.Call(t.Context(), call)
			synctest.Wait()
		}

		server.Write(slices.Concat(answer(1, 1), bareFrame(Heartbeat, 2).frames))
		synctest.Wait()
		if got := fmt.Sprint(covered[0].Load(), covered[1].Load(), covered[2].Load()); got != "false true false" {
			t.Error(got)
		}
	})
}

func TestAFloodOfHeartbeatsFailsTheCall(t *testing.T) {
	for _, interval := range []time.Duration{time.Microsecond, 100 * time.Millisecond} {
		bubble.Test(t, func(t *testing.T) {
			c, server := scriptedServer(t)
			var sent atomic.Int64
			go func() {
				for sent.Add(1) < 1000 && sleep.For(t.Context(), interval) {
					server.Write(bareFrame(Heartbeat, 1).frames)
				}
			}()
			if _, _, err := c.Call(t.Context(), callTo("/", nil, 0)); !errors.Is(err, errChatty) || sent.Load() > 30 {
				t.Errorf("after %d heartbeats, %v apart: %v", sent.Load(), interval, err)
			}
		})
	}
}

func TestLossProbesFollowOnlyAnAnswerThatAskedForThem(t *testing.T) {
	for flags, probes := range map[byte]int{WantsProbes: lossProbes, 0: 0} {
		bubble.Test(t, func(t *testing.T) {
			e, _ := scriptedCaller(t, func(w http.ResponseWriter, _ *http.Request) { w.Write([]byte("a piece")) })
			began := time.Now()
			e.Write(request(1, flags, 0))
			e.next()
			if _, piece := e.next(); string(piece) != "a piece" || time.Since(began) != 0 {
				t.Errorf("got %q after %v", piece, time.Since(began))
			}

			for k := 1; k <= probes; k++ {
				if h, _ := e.next(); h.Kind != Padding || time.Since(began) != time.Duration(k)*lossProbeInterval {
					t.Fatalf("probe %d was %+v, after %v", k, h, time.Since(began))
				}
			}
			e.SetReadDeadline(time.Now().Add(idle))
			if rest, _ := io.ReadAll(e); len(rest) > 0 {
				t.Errorf("%x followed", rest)
			}
		})
	}
}

func TestAConnectionStaysOpenOnlyWhileItIsWanted(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := connected(t, func(http.ResponseWriter, *http.Request) { time.Sleep(10 * idle) })
		if _, _, err := c.Call(t.Context(), callTo("/", nil, 0)); err != nil {
			t.Errorf("a long call failed: %v", err)
		}
		if time.Sleep(2*idle + time.Second); c.Err() == nil {
			t.Error("the caller kept an idle connection")
		}

		_, ended := scriptedCaller(t, echo)
		if time.Sleep(2*idle + time.Second); len(ended) == 0 {
			t.Error("the server kept the connection of a silent caller")
		}
	})
}

func TestAfterTheLastAnswerOpenCallsFinishAndNoneBegins(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		near, far := net.Pipe()
		ended := serve(t, far, func(w http.ResponseWriter, r *http.Request) {
			w.Header().Set("Connection", "close")
			wait, _ := time.ParseDuration(r.URL.Path)
			time.Sleep(wait)
		})
		c := newCaller(t, near)
		go func() {
			c.Call(t.Context(), callTo("1s", nil, 0))
			if _, _, err := c.Call(t.Context(), callTo("0s", nil, 0)); err == nil {
				t.Error("a new call was made")
			}
		}()

		if _, _, err := c.Call(t.Context(), callTo("2s", nil, 0)); err != nil {
			t.Error(err)
		}
		if synctest.Wait(); len(ended) == 0 {
			t.Error("the connection is still open")
		}
	})
}

// Whatever a server says before it falls silent, the call ends, within its limit.
func FuzzAnswers(f *testing.F) {
	f.Add(slices.Concat(bareFrame(Heartbeat, 1).frames, answer(1, 3), data(1, []byte("abc"))))
	f.Add(slices.Concat(answer(1, 9), data(1, []byte("123456789"))))
	f.Add(slices.Concat(answer(1, 1), answer(1, 2), data(1, []byte("ab"))))
	f.Add(slices.Concat(data(1, []byte("a")), answer(2, 0), bareFrame(Cancel, 1).frames))
	f.Fuzz(func(t *testing.T, raw []byte) {
		bubble.Test(t, func(t *testing.T) {
			c, server := scriptedServer(t)
			time.AfterFunc(time.Second, func() { server.Write(raw) })
			ctx, cancel := context.WithTimeout(t.Context(), 2*time.Second)
			defer cancel()
			if _, body, err := c.Call(ctx, callTo("/", nil, 8)); len(body) > 8 || (err != nil && body != nil) {
				t.Fatalf("got %q and %v", body, err)
			}
		})
	})
}

// Whatever a caller says before it falls silent, the connection and its handlers end.
func FuzzRequests(f *testing.F) {
	f.Add(slices.Concat(request(1, Late, 3), data(1, []byte("abc")), request(2, WantsProbes, 0)))
	f.Add(slices.Concat(request(1, 0, 1<<20), data(1, []byte("abc")), bareFrame(Cancel, 1).frames, request(1, 0, 0)))
	f.Add(slices.Concat(request(1, 0, 2), data(1, []byte("abc"))))
	f.Fuzz(func(t *testing.T, raw []byte) {
		bubble.Test(t, func(t *testing.T) {
			e, ended := scriptedCaller(t, func(w http.ResponseWriter, r *http.Request) {
				if n, _ := io.Copy(io.Discard, r.Body); n > r.ContentLength {
					t.Errorf("a body of %d bytes gave %d", r.ContentLength, n)
				}
			})
			go io.Copy(io.Discard, e)
			e.Write(raw)
			<-ended
			time.Sleep(time.Second)
		})
	})
}
