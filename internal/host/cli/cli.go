// Package cli holds what the three programs share: argument parsing, signal
// handling, JSON output, terminal prompts and the version command.
package cli

import (
	"bufio"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"os/signal"
	"slices"
	"syscall"
	"unicode/utf8"

	"github.com/alecthomas/kong"
	"golang.org/x/term"
)

// Run parses the process's arguments into commands, a struct with kong's tags, and
// runs the chosen command. It exits with status 1 if the command fails.
func Run(program, description string, commands any) {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	context.AfterFunc(ctx, stop) // a second Ctrl-C ends the process at once

	parser := kong.Must(commands,
		kong.Name(program),
		kong.Description(description),
		kong.ConfigureHelp(kong.HelpOptions{Compact: true}),
		kong.BindTo(ctx, (*context.Context)(nil)),
	)
	command, err := parser.Parse(os.Args[1:])
	if err == nil {
		err = cmp.Or(checkEncoding(os.Args[1:]), checkVariables(command), checkNonempty(command))
	}
	switch {
	case err == nil:
		err = command.Run()
	case asksForJSON(os.Args[1:]):
		err = JSONFlag{JSON: true}.Print(Answer{}, err)
	default:
		parser.FatalIfErrorf(err)
	}
	if err != nil {
		Notice("%s: %v", program, err)
		os.Exit(1)
	}
}

// WhereTheManualIs returns a paragraph that ends a released program's description.
func WhereTheManualIs(program string) string {
	return "\n\nThe folders docs and deploy, which its messages refer to, are in the program's archive, or in /usr/share/doc/" + program + "."
}

// checkEncoding refuses an argument that is not UTF-8, in which the parser silently replaces bytes.
func checkEncoding(args []string) error {
	if i := slices.IndexFunc(args, func(arg string) bool { return !utf8.ValidString(arg) }); i >= 0 {
		return fmt.Errorf("argument %d is not text in UTF-8; set your terminal to UTF-8, or convert the text or rename the file", i+1)
	}
	return nil
}

// checkVariables does the same for the environment variables that stand in for flags.
func checkVariables(command *kong.Context) error {
	for _, flag := range command.Flags() {
		for _, name := range flag.Envs {
			if !utf8.ValidString(os.Getenv(name)) {
				return fmt.Errorf("%s is not text in UTF-8; rename what it names, or unset it", name)
			}
		}
	}
	return nil
}

// checkNonempty refuses an empty value for a flag or argument with the tag "nonempty". That is more
// likely an unset variable in a script than a wish for the default.
func checkNonempty(command *kong.Context) error {
	given := map[*kong.Flag]bool{}
	for _, step := range command.Path {
		given[step.Flag] = true
		if arg := step.Positional; arg != nil && arg.Tag.Has("nonempty") && arg.Target.IsZero() {
			return fmt.Errorf("<%s> is empty; give it a value, or leave it out", arg.Name)
		}
	}

	for _, flag := range command.Flags() {
		if !flag.Tag.Has("nonempty") {
			continue
		}
		if given[flag] && command.FlagValue(flag) == "" {
			return fmt.Errorf("--%s is empty; give it a value, or leave it out", flag.Name)
		}
		for _, name := range flag.Envs {
			if value, set := os.LookupEnv(name); set && value == "" && !given[flag] {
				return fmt.Errorf("%s is empty; give it a value, or unset it", name)
			}
		}
	}
	return nil
}

// asksForJSON looks for --json in arguments that could not be parsed.
func asksForJSON(args []string) bool {
	if end := slices.Index(args, "--"); end >= 0 {
		args = args[:end]
	}
	return slices.Contains(args, "--json") || slices.Contains(args, "--json=true")
}

// Override replaces a setting with a flag's value, if the flag was given.
func Override[T any](setting, flag *T) {
	if flag != nil {
		*setting = *flag
	}
}

// An Answer is a command's result: Value is printed with --json, and Text without.
type Answer struct {
	Value any
	Text  string
}

// JSONFlag gives a command the --json flag.
type JSONFlag struct {
	JSON bool `help:"Print one JSON object. After a failure it is {\"error\": ...}."`
}

// Print writes the answer, or with --json the error, to standard output. It returns err.
func (f JSONFlag) Print(a Answer, err error) error {
	if err != nil {
		a = Answer{Value: map[string]string{"error": err.Error()}}
	}
	var failed error
	if f.JSON {
		failed = json.NewEncoder(os.Stdout).Encode(a.Value)
	} else if a.Text != "" {
		_, failed = fmt.Println(a.Text)
	}
	return errors.Join(err, failed)
}

// Notice prints a line to standard error, so that standard output holds only the answer.
func Notice(format string, args ...any) { fmt.Fprintf(os.Stderr, format+"\n", args...) }

// IsTerminal reports whether f is a terminal.
func IsTerminal(f *os.File) bool { return term.IsTerminal(int(f.Fd())) }

// Interruptible returns the result of a blocking read, or an error at Ctrl-C. It
// then abandons the read, since the process is about to end.
func Interruptible[T any](ctx context.Context, read func() (T, error)) (none T, _ error) {
	var value T
	done := make(chan error, 1)
	go func() {
		var err error
		value, err = read()
		done <- err
	}()
	select {
	case err := <-done:
		return value, err
	case <-ctx.Done():
		return none, errors.New("interrupted")
	}
}

// Confirm asks a question, and reports whether the user typed "yes".
func Confirm(ctx context.Context, question string) bool {
	fmt.Fprint(os.Stderr, question, " Type yes: ")
	word, _ := Interruptible(ctx, func() (string, error) { return FirstLine(os.Stdin) })
	return word == "yes"
}

// FirstLine returns the first line of r, without its line ending.
func FirstLine(r io.Reader) (string, error) {
	lines := bufio.NewScanner(r)
	lines.Scan()
	return lines.Text(), lines.Err()
}
