// Package knownbug marks a test as an expected failure, for as long as the bug that it shows is open.
//
// The test really runs, in a child process. It counts as passed only if it fails there for the stated
// reason. If it passes, is skipped, or fails for another reason, then it fails. Other failures beside the
// stated one go unnoticed, so a test that also checks what must hold marks single checks, with FailsWith.
package knownbug

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"regexp"
	"testing"
	"time"
)

// childVariable names the test that a child process must run without the mark.
const childVariable = "DEADDROP_KNOWN_BUG"

// Fails runs the calling test in a child process, and checks that it fails with output that matches the
// regular expression reason. It returns true in the parent, which must then return, and false in the child:
//
//	func TestBugSomething(t *testing.T) {
//		if knownbug.Fails(t, "told expired, want replied") {
//			return
//		}
//
// To see the failure itself, set DEADDROP_KNOWN_BUG to the test's name. Whoever fixes the bug
// removes the mark, and the word Bug from the test's name.
func Fails(t *testing.T, reason string) bool {
	t.Helper()
	if os.Getenv(childVariable) == t.Name() {
		return false
	}

	args := []string{"-test.v", "-test.run", "^" + regexp.QuoteMeta(t.Name()) + "$"}
	if deadline, ok := t.Deadline(); ok {
		args = append(args, "-test.timeout", time.Until(deadline).String())
	}
	child := exec.CommandContext(t.Context(), os.Args[0], args...)
	child.Env = append(os.Environ(), childVariable+"="+t.Name())
	child.WaitDelay = 10 * time.Second // a process that the test leaves behind may hold the pipe
	output, err := child.CombinedOutput()

	if err := judge(t.Name(), reason, output, err); err != nil {
		t.Errorf("%v; its output was:\n%s", err, output)
	} else {
		t.Logf("failed as expected, with %q", reason)
	}
	return true
}

// FailsWith marks one check as an expected failure, and leaves the rest of the test as it is. The check's result
// is failure. If that is nil the test fails, as it does for any other error that it reports.
//
// To see the failure itself, set DEADDROP_KNOWN_BUG to the name of the test or subtest.
func FailsWith(t testing.TB, failure error) {
	t.Helper()
	switch {
	case failure == nil:
		t.Error("the check of an open bug passed: if the bug is fixed, remove the mark")
	case os.Getenv(childVariable) == t.Name():
		t.Error(failure)
	default:
		t.Logf("failed as expected, with %q", failure)
	}
}

// judge returns nil if a child's output and exit show that the test failed for the reason.
func judge(name, reason string, output []byte, exit error) error {
	failed := regexp.MustCompile(`(?m)^--- FAIL: ` + regexp.QuoteMeta(name) + ` `)
	switch {
	case exit == nil:
		return errors.New("the test of an open bug passed or was skipped: if the bug is fixed, remove the mark and rename the test")
	case !failed.Match(output):
		return fmt.Errorf("the test of an open bug did not run to its failure: %w", exit)
	case !regexp.MustCompile(reason).Match(output):
		return fmt.Errorf("the test of an open bug failed, but not with %q", reason)
	}
	return nil
}
