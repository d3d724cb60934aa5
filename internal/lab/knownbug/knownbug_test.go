package knownbug

import (
	"errors"
	"testing"
)

func TestAFailureForTheStatedReasonPasses(t *testing.T) {
	if Fails(t, "lost [0-9]+ replies") {
		return
	}
	t.Fatal("lost 3 replies")
}

func TestEveryOtherResultIsRefused(t *testing.T) {
	failure := errors.New("exit status 1")
	for name, child := range map[string]struct {
		output string
		exit   error
	}{
		"a pass":         {"lost a reply\n--- PASS: TestBugX (0.00s)\n", nil},
		"a skip":         {"lost a reply\n--- SKIP: TestBugX (0.00s)\n", nil},
		"another reason": {"no such port\n--- FAIL: TestBugX (0.00s)\n", failure},
		"another test":   {"lost a reply\n--- FAIL: TestBugXY (0.00s)\n", failure},
		"a timeout":      {"lost a reply\npanic: test timed out\n", failure},
	} {
		if judge("TestBugX", "lost a reply", []byte(child.output), child.exit) == nil {
			t.Errorf("%s counted as the expected failure", name)
		}
	}
}

// A spy notes that a test has failed, without failing it.
type spy struct {
	testing.TB
	failed bool
}

func (s *spy) Error(...any) { s.failed = true }

func TestAMarkedCheckMustFail(t *testing.T) {
	fails, passes := &spy{TB: t}, &spy{TB: t}
	FailsWith(fails, errors.New("lost 3 replies"))
	FailsWith(passes, nil)
	if fails.failed || !passes.failed {
		t.Errorf("a check that fails turned the test red: %v; one that passes: %v", fails.failed, passes.failed)
	}
}
