package node

import "testing"

func TestTheRunnableThreadsAreReadFromTheLoadAverage(t *testing.T) {
	for text, want := range map[string]int{"0.20 10.18 0.12 37/1480 11206\n": 37, "": 0} {
		if got := runnableThreads([]byte(text)); got != want {
			t.Errorf("%q has %d runnable threads, want %d", text, got, want)
		}
	}
}
