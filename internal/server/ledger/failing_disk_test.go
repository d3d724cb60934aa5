//go:build cluster && unix

package ledger

import (
	"bytes"
	"context"
	"fmt"
	"os"
	"os/exec"
	"strings"
	"testing"
	"time"
)

// answersSoon reports whether a replica gives round 1's record within the limit. It starts the
// replica again whenever it exits, as systemd does.
func answersSoon(c *processes, i int, limit time.Duration) (answered bool, exits int) {
	for began := time.Now(); time.Since(began) < limit; time.Sleep(100 * time.Millisecond) {
		c.start(i)
		ctx, cancel := context.WithTimeout(context.Background(), time.Second)
		got, _ := c.put(ctx, i, 1, "a second draw")
		cancel()
		if got == "first" {
			return true, exits
		}
		select {
		case <-c.children[i].exited:
			c.children[i] = nil
			exits++
			time.Sleep(2 * time.Second)
		default:
		}
	}
	if ch := c.children[i]; ch != nil {
		ch.process.Kill()
		<-ch.exited
		c.children[i] = nil
	}
	return false, exits
}

// delaySyncs makes each sync of a replica take this long, until the returned function is called.
func delaySyncs(c *processes, i int, d time.Duration) (undo func()) {
	if _, err := exec.LookPath("strace"); err != nil {
		c.t.Skip("it needs strace")
	}
	delay := exec.Command("strace", "-f", "-qq", "-o", os.DevNull, "-p", fmt.Sprint(c.children[i].process.Pid),
		"-e", "trace=fsync,fdatasync", "-e", fmt.Sprint("inject=fsync,fdatasync:delay_enter=", d.Microseconds()))
	delay.Stderr = c.t.Output()
	check(c.t, delay.Start())
	time.Sleep(time.Second)
	return func() {
		delay.Process.Kill()
		delay.Wait()
	}
}

// One block of one replica's database reads as zeros. The other two replicas run all the time.
func TestAReplicaWithAZeroedBlockCopiesTheLedger(t *testing.T) {
	c := newProcesses(t, replicas)
	c.start(0, 1, 2)
	c.must(0, "put", 1, "first")
	for round := range uint64(100) {
		c.must(0, "put", 2+round, strings.Repeat("x", 100))
	}
	c.holds(101, strings.Repeat("x", 100))
	time.Sleep(time.Second) // etcd writes its database every 100 ms
	c.kill(2)

	b, err := os.ReadFile(databaseOf(c.cluster, 2))
	check(t, err)
	for at := 0; at < len(b); at += 4096 {
		if block := b[at : at+4096]; bytes.Contains(block, []byte("first")) { // all but one are free blocks
			clear(block)
		}
	}
	check(t, os.WriteFile(databaseOf(c.cluster, 2), b, 0o600))

	if answered, exits := answersSoon(c, 2, 20*time.Second); !answered {
		t.Errorf("the replica has not rejoined after 20 s, and has exited %d times", exits)
	}
}

// One of three replicas has a disk whose syncs take 1.5 s. Another restarts, with its disk as it left it.
// Two replicas with fast disks are then running.
func TestAReplicaRejoinsWhileAnotherHasASlowDisk(t *testing.T) {
	c := newProcesses(t, replicas)
	c.start(0, 1, 2)
	c.must(0, "put", 1, "first")
	c.holds(1, "first")
	leader := c.leaderProcess()
	slow, restarted := (leader+1)%replicas, (leader+2)%replicas

	defer delaySyncs(c, slow, 1500*time.Millisecond)()

	ctx, stop := context.WithCancel(t.Context())
	defer stop()
	go func() { // as many writes as rounds of 30 s make
		for round := uint64(2); ctx.Err() == nil; round++ {
			c.put(ctx, leader, round, "later")
			time.Sleep(4 * time.Second)
		}
	}()
	c.kill(restarted)
	if answered, _ := answersSoon(c, restarted, patience); !answered {
		t.Errorf("the replica has not rejoined after %v", patience)
	}
}

// The disk of the leader of five replicas stops answering, and the other four elect a new leader. Then
// one of the four restarts. A majority runs without it.
func TestAReplicaRejoinsWhileAFormerLeadersDiskHangs(t *testing.T) {
	c := newProcesses(t, five)
	c.start(c.all...)
	c.must(0, "put", 1, "first")
	c.holds(1, "first")
	c.eventually("replica 0 leads", func() bool {
		leader := c.leaderProcess()
		if leader != 0 {
			c.pause(leader)
			time.Sleep(time.Second)
			c.resume(leader)
			time.Sleep(time.Second)
		}
		return leader == 0
	})

	defer delaySyncs(c, 0, 10*time.Minute)()
	c.must(1, "put", 2, "second")
	c.must(1, "put", 3, "third") // by now the leader has changed
	c.kill(4)
	c.must(1, "put", 4, "without it")
	if answered, _ := answersSoon(c, 4, 45*time.Second); !answered {
		t.Error("three of five replicas log records, and the restarted one has not rejoined after 45 s")
	}
}
