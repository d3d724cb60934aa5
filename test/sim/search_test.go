package sim

import (
	"bufio"
	"context"
	"encoding/json"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"os/signal"
	"runtime/debug"
	"strings"
	"syscall"
	"testing"
	"time"
)

var search = flag.Uint64("search", 0, "how many schedules TestSearch runs, from -seed on")

// mixture is the kinds of schedule in a search. Of any 100 consecutive seeds, percent are of each
// kind. A seed gives the same schedule in the kind's own test.
var mixture = []kind{
	{"three", "TestSchedules", 40, newSchedule},
	{"zones", "TestZoneSchedules", 15, newZoneSchedule},
	{"five", "TestFiveReplicaSchedules", 25, newFiveReplicaSchedule},
	{"edition", "TestEditionSchedules", 10, newEditionSchedule},
	{"flood", "TestFloodSchedules", 7, withFlood(2)},
	{"large_flood", "TestLargeFloodSchedules", 3, withFlood(5)},
}

type kind struct {
	name, test  string
	percent     uint64
	newSchedule func(seed uint64) schedule
}

func kindOf(seed uint64) kind {
	place := seed % 100 * 37 % 100 // the kinds take turns, so a short search has all the common ones
	for _, k := range mixture {
		if place < k.percent {
			return k
		}
		place -= k.percent
	}
	panic("the mixture does not add up to 100")
}

const (
	childVariable = "DEADDROP_SIM_CHILD"
	resultPrefix  = "result: "
	// hangTimeout is real time. A schedule needs seconds, unless a goroutine spins and so stops the fake clock.
	hangTimeout = 5 * time.Minute
)

// A result is what a search's child process reports of one schedule.
type result struct {
	Passed bool
	totals
}

// TestSearch runs a range of seeds on one processor, and ends with a summary line, also after SIGINT or
// SIGTERM. The schedules run in a child process, so that the search goes on after a panic or a hang.
func TestSearch(t *testing.T) {
	if *search == 0 {
		t.Skip("needs -search")
	}
	if os.Getenv(childVariable) != "" {
		reportSchedules(t)
		return
	}

	ctx, stop := signal.NotifyContext(t.Context(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	from := chooseFirstSeed()
	s := &searchState{from: from, next: from, end: from + *search, kinds: map[string]int{}}
	for s.next < s.end && ctx.Err() == nil {
		if err := s.runChild(ctx); err != nil && ctx.Err() == nil {
			t.Fatal(err)
		}
	}

	fmt.Println(s)
	if len(s.failed) > 0 {
		t.Fail()
	}
}

// reportSchedules is the child's part.
func reportSchedules(t *testing.T) {
	signal.Ignore(os.Interrupt, syscall.SIGTERM) // the parent ends this process
	for i := range *search {
		seed := *firstSeed + i
		watchdog := time.AfterFunc(hangTimeout, func() {
			debug.SetTraceback("all")
			panic("the schedule hangs")
		})
		var r result
		r.Passed = testSchedule(t, kindOf(seed).newSchedule(seed), &r.totals)
		watchdog.Stop()

		encoded, _ := json.Marshal(r)
		fmt.Printf("%s%s\n", resultPrefix, encoded)
	}
}

type searchState struct {
	from, next, end uint64
	kinds           map[string]int
	failed          []string
	cpu             time.Duration
	totals
}

// runChild runs the remaining seeds until its child process ends. If that is early, the next seed has failed.
func (s *searchState) runChild(ctx context.Context) error {
	args := append(os.Args[1:], "-test.run=^TestSearch$", "-test.v", fmt.Sprint("-seed=", s.next), fmt.Sprint("-search=", s.end-s.next))
	child := exec.CommandContext(ctx, os.Args[0], args...)
	child.Env = append(os.Environ(), childVariable+"=1", "GOMAXPROCS=1")
	pipe, err := child.StdoutPipe()
	if err != nil {
		return err
	}
	child.Stderr = child.Stdout
	if err := child.Start(); err != nil {
		return err
	}

	var output strings.Builder // of the current schedule
	for lines := bufio.NewReader(pipe); err == nil; {
		var line string
		var r result
		line, err = lines.ReadString('\n')
		if encoded, ok := strings.CutPrefix(line, resultPrefix); ok && json.Unmarshal([]byte(encoded), &r) == nil {
			s.record(r, output.String())
			output.Reset()
		} else {
			output.WriteString(line)
		}
	}

	ending := child.Wait()
	s.cpu += child.ProcessState.UserTime() + child.ProcessState.SystemTime()
	if s.next < s.end && ctx.Err() == nil {
		s.record(result{}, fmt.Sprintln(output.String(), ending))
	}
	return nil
}

func (s *searchState) record(r result, output string) {
	k := kindOf(s.next)
	s.kinds[k.name]++
	s.add(r.totals)
	if !r.Passed {
		s.failed = append(s.failed, fmt.Sprint(k.test, "/", s.next))
		fmt.Printf("FAILED %s/%d\n%s\n", k.test, s.next, output)
	}
	s.next++
}

func (s *searchState) String() string {
	line := fmt.Sprintf("SUMMARY first_seed=%d schedules=%d", s.from, s.next-s.from)
	for _, k := range mixture {
		line += fmt.Sprintf(" %s=%d", k.name, s.kinds[k.name])
	}
	return fmt.Sprintf("%s %v cpu_seconds=%.0f failures=%d failed=%s", line, s.totals, s.cpu.Seconds(), len(s.failed), strings.Join(s.failed, ","))
}
