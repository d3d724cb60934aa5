//go:build unix

package commands

import (
	"os/exec"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/harborline/deaddrop/internal/lab/effort"
)

// help returns the output of a command with --help, and the subcommands that it lists.
func help(t *testing.T, command string) (text string, subcommands []string) {
	words := strings.Fields(command)
	out, err := exec.Command(words[0], append(words[1:], "--help")...).Output()
	if err != nil {
		t.Fatalf("%s --help: %v", command, err)
	}
	text = string(out)
	if !strings.Contains(text, command+" <command>") {
		return text, nil
	}

	_, listing, _ := strings.Cut(text, "Flags:")
	prefix := strings.Join(append(words[1:], ""), " ")
	for _, row := range regexp.MustCompile(`(?m)^  (?:`+prefix+`)?([a-z]+) `).FindAllStringSubmatch(listing, -1) {
		subcommands = append(subcommands, row[1])
	}
	if len(subcommands) == 0 {
		t.Fatalf("%s --help lists no commands:\n%s", command, text)
	}
	slices.Sort(subcommands)
	return text, slices.Compact(subcommands)
}

func TestEachProgramHasItsCommandsAndEachCommandAnExample(t *testing.T) {
	effort.SkipUnlessFull(t)
	var checkExamples func(command string)
	checkExamples = func(command string) {
		text, subcommands := help(t, command)
		_, example, _ := strings.Cut(text, "Example")
		if !strings.Contains(example, command) {
			t.Errorf("%s --help has no example:\n%s", command, text)
		}
		if strings.Contains(command, " operator ") && !strings.Contains(example, "--json") {
			t.Errorf("%s has no --json flag", command)
		}
		for _, name := range subcommands {
			checkExamples(command + " " + name)
		}
	}

	for program, want := range map[string]string{
		"deaddrop":        "accept activity assign backup cancel card chat confirm cover decline delete disappear dismiss export inbox init invite join journalist knock lines listing lock note park passphrase post privacy reconnect refuse remove rename restore restrict resume save search send serve status unlock version wipe",
		"deaddrop-server": "doctor ledger node operator site status version",
		"deaddrop-lab":    "bench dev fleet list version",
	} {
		_, names := help(t, program)
		if got := strings.Join(names, " "); got != want {
			t.Errorf("%s has the commands %q, want %q", program, got, want)
		}
		for _, name := range names {
			checkExamples(program + " " + name)
		}
	}
}
