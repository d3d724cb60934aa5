package conformance

import (
	"bufio"
	"encoding/hex"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/harborline/deaddrop/internal/lab/effort"
	"github.com/harborline/deaddrop/internal/protocol/netconf"
	nt "github.com/harborline/deaddrop/internal/protocol/netconf/netconftest"
)

var mutations = flag.Int("mutations", 1000, "how many edited files the two parsers compare")

// A parser returns, in hex, the hash that a configuration's roots must sign.
type parser func(t *testing.T, text string) (hash string, err error)

// startReference runs `audit parse` until the test ends.
func startReference(t testing.TB) parser {
	// With no import to go by, the test cache sees a change only in files that the test reads.
	for _, file := range nt.Must(filepath.Glob("../../audit/*.go")) {
		nt.Must(os.Stat(file))
	}

	cmd := exec.Command("go", "-C", "../../audit", "run", ".", "parse")
	cmd.Stderr = os.Stderr
	in := nt.Must(cmd.StdinPipe())
	out := bufio.NewReader(nt.Must(cmd.StdoutPipe()))
	nt.Must(0, cmd.Start())
	t.Cleanup(func() {
		in.Close()
		cmd.Wait()
	})

	ask := func(t testing.TB, text string) string {
		fmt.Fprintf(in, "%x\n", text)
		line, err := out.ReadString('\n')
		if err != nil {
			t.Fatalf("the audit's parser ended (%v) on:\n%q", err, text)
		}
		return strings.TrimSpace(line)
	}
	ask(t, "") // waits for the build, which the fuzzer would take for a hang

	return func(t *testing.T, text string) (string, error) {
		line := ask(t, text)
		if strings.HasPrefix(line, "refused") {
			return "", errors.New(line)
		}
		return line, nil
	}
}

// compare requires both parsers to refuse a text, or to read the same values from it.
// It leaves out only the verification of signatures, which would refuse most edits.
func compare(t *testing.T, reference parser, text string) (accepted bool) {
	d, ours := netconf.Decode([]byte(text))
	if ours == nil {
		ours = d.Check()
	}
	if ours == nil && len(d.Signatures) != 3 {
		ours = errors.New("not three signatures")
	}

	want, theirs := reference(t, text)
	if (ours == nil) != (theirs == nil) {
		t.Fatalf("our parser says %v, and the reference says %v, of:\n%q", ours, theirs, text)
	}
	if ours != nil {
		return false
	}

	again, err := reference(t, string(nt.Must(d.Marshal())))
	if got := d.Hash(); hex.EncodeToString(got[:]) != want || again != want {
		t.Fatalf("we read %x, the reference %s, and from our own text %s (%v), in:\n%q", got, want, again, err, text)
	}
	return true
}

func vectorFiles() (all, valid []string) {
	var vectors []struct {
		TOML  string
		Valid bool
	}
	nt.Must(0, json.Unmarshal(nt.Must(os.ReadFile("../../docs/vectors/descriptions.json")), &vectors))
	for _, v := range vectors {
		all = append(all, v.TOML)
		if v.Valid {
			valid = append(valid, v.TOML)
		}
	}
	return all, valid
}

func FuzzParsersAgree(f *testing.F) {
	effort.SkipUnlessFull(f)
	all, _ := vectorFiles()
	for _, text := range all {
		f.Add(text)
	}
	reference := startReference(f)
	f.Fuzz(func(t *testing.T, text string) { compare(t, reference, text) })
}

// A byte fuzzer spends most of its edits on base64. These edits are of whole lines and
// tokens, and draw on the tokens of every vector, valid or not.
func TestParsersAgreeOnEditedFiles(t *testing.T) {
	effort.SkipUnlessFull(t)
	all, valid := vectorFiles()
	token := regexp.MustCompile(`[0-9A-Za-z+/]{30,}=*|\d+|[A-Za-z_]+|(?s:.)`)
	tokens := token.FindAllString(strings.Join(all, ""), -1)
	tokens = append(tokens, "00", "23", "24", "59", "60", "2199", "2200", "2201", "2147483648", "9223372036854775807", "\xff")
	slices.Sort(tokens)
	tokens = slices.Compact(tokens)
	lines := slices.Compact(slices.Sorted(strings.Lines(strings.Join(all, ""))))

	random := rand.New(rand.NewPCG(1, 2))
	edit := func(list, choices []string) []string {
		at := random.IntN(len(list) + 1)
		end := min(len(list), at+random.IntN(2))
		if random.IntN(4) == 0 {
			return slices.Delete(list, at, end)
		}
		return slices.Replace(list, at, end, choices[random.IntN(len(choices))])
	}

	reference := startReference(t)
	accepted := 0
	for range *mutations {
		file := slices.Collect(strings.Lines(valid[random.IntN(len(valid))]))
		for range 1 + random.IntN(2) {
			at := random.IntN([]int{8, len(file)}[random.IntN(2)]) // the first lines have the richest syntax
			if random.IntN(3) == 0 {
				file = edit(file, lines)
			} else {
				file[at] = strings.Join(edit(token.FindAllString(file[at], -1), tokens), "")
			}
		}
		if compare(t, reference, strings.Join(file, "")) {
			accepted++
		}
	}

	t.Logf("%d of %d edited files were valid", accepted, *mutations)
	if accepted == 0 || accepted == *mutations {
		t.Error("the edits do not reach both sides of the rules")
	}
}
