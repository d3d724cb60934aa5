package machines

import (
	"cmp"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/prometheus/procfs"
)

// A quota is spent in one piece, and its processes then wait for the period's end. So the
// period is short, but long enough for the quota to be well above the scheduler's tick.
const (
	minPeriod, maxPeriod = 50 * time.Millisecond, time.Second
	wantedQuota          = 2 * time.Millisecond
	minQuota             = time.Millisecond // the kernel's limit
)

// controlGroups is one run's control groups, of either version.
type controlGroups struct {
	prefix  string // of their folders' paths
	unified bool   // version 2

	janitor *exec.Cmd
	alive   io.Closer // the janitor's input
}

// janitorScript waits for the end of its input, which comes even if the test bed is killed. A group
// can be removed only once its processes have ended, so it keeps trying for a minute.
const janitorScript = `read _
for try in $(seq 600); do
	set -- "$0"*
	[ -e "$1" ] || exit
	rmdir "$@" || sleep 0.1
done`

func newControlGroups() (*controlGroups, error) {
	mounts, err := procfs.GetMounts()
	if err != nil {
		return nil, err
	}
	g, err := findController(mounts)
	if err != nil {
		return nil, err
	}

	g.janitor = exec.Command("sh", "-c", janitorScript, g.prefix)
	g.janitor.SysProcAttr = &syscall.SysProcAttr{Setsid: true} // or a signal to the test bed's group would end it too
	if g.alive, err = g.janitor.StdinPipe(); err != nil {
		return nil, err
	}
	return g, g.janitor.Start()
}

// findController chooses the hierarchy that can limit processor time.
func findController(mounts []*procfs.MountInfo) (*controlGroups, error) {
	for _, mount := range mounts {
		_, usable := mount.SuperOptions["cpu"]
		unified := mount.FSType == "cgroup2"
		if unified {
			enabled, _ := os.ReadFile(filepath.Join(mount.MountPoint, "cgroup.subtree_control"))
			usable = slices.Contains(strings.Fields(string(enabled)), "cpu")
		}
		if usable && (unified || mount.FSType == "cgroup") {
			name := fmt.Sprintf("deaddrop-lab.%d.%s.", os.Getpid(), rand.Text()[:6])
			return &controlGroups{prefix: filepath.Join(mount.MountPoint, name), unified: unified}, nil
		}
	}
	return nil, errors.New("no control group can limit cores; with version 2, try: echo +cpu >/sys/fs/cgroup/cgroup.subtree_control")
}

// add makes a group whose processes have so many cores together.
func (g *controlGroups) add(name string, cores float64) (*Resource, error) {
	folder := g.prefix + name
	if err := os.Mkdir(folder, 0o755); err != nil {
		return nil, fmt.Errorf("%w; limits on cores need root, and control groups that are not read-only", err)
	}
	r, err := newResource(func(factor float64) error { return g.limit(folder, cores/factor) })
	r.folder = folder
	r.cores = cores
	return r, err
}

func (g *controlGroups) limit(folder string, cores float64) error {
	period := min(max(time.Duration(float64(wantedQuota)/cores), minPeriod), maxPeriod)
	quota := max(time.Duration(cores*float64(period)), minQuota)

	write := func(file string, value any) error {
		return os.WriteFile(filepath.Join(folder, file), fmt.Append(nil, value), 0o644)
	}
	if g.unified {
		return write("cpu.max", fmt.Sprint(quota.Microseconds(), period.Microseconds()))
	}
	return cmp.Or(write("cpu.cfs_period_us", period.Microseconds()), write("cpu.cfs_quota_us", quota.Microseconds()))
}

// remove returns once the groups are gone. It may be called again, and on nil.
func (g *controlGroups) remove() {
	if g != nil {
		g.alive.Close()
		g.janitor.Wait()
	}
}
