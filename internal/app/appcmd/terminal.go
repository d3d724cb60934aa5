package appcmd

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"image"
	"io"
	"os"
	"path/filepath"
	"strings"

	"github.com/boombuler/barcode/qr"
	"golang.org/x/term"

	"github.com/harborline/deaddrop/internal/host/cli"
	"github.com/harborline/deaddrop/internal/protocol/convo"
	"github.com/harborline/deaddrop/internal/protocol/plaintext"
	"github.com/harborline/deaddrop/messenger"
)

// maxInput is the longest message, invitation or card that a command reads.
const maxInput = messenger.MaxCardFile

var errEmptyPassphrase = errors.New("the passphrase is empty")

// givenPassphrase is the one in the file or the environment, or nil. No flag takes
// one, since every user of a machine can see arguments.
func (f *storeFlags) givenPassphrase() ([]byte, error) {
	if f.PassphraseFile != "" {
		return readPassphraseFile(f.PassphraseFile)
	}
	text, given := os.LookupEnv("DEADDROP_PASSPHRASE")
	switch {
	case !given:
		return nil, nil
	case text == "":
		return nil, errEmptyPassphrase
	}
	return []byte(text), nil
}

func readPassphraseFile(path string) ([]byte, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, fmt.Errorf("read the passphrase: %w", err)
	}
	defer file.Close()
	// An older store may have any bytes as its passphrase, so package messenger decides what is text.
	text, err := cli.FirstLine(plaintext.NewReader(file))
	switch {
	case err != nil:
		return nil, fmt.Errorf("read the passphrase: %w", err)
	case text == "":
		return nil, errEmptyPassphrase
	}
	return []byte(text), nil
}

// passphrase asks on the terminal if none was given. It reads or asks only once in a command.
func (f *storeFlags) passphrase(ctx context.Context, fresh bool) (_ []byte, err error) {
	if f.known == nil {
		f.known, err = f.givenPassphrase()
	}
	if f.known == nil && err == nil {
		f.known, err = askPassphrase(ctx, fresh, "use --passphrase-file, or set DEADDROP_PASSPHRASE")
	}
	return f.known, err
}

// askPassphrase asks twice for a new passphrase, and offers one. The advice is for a user who has
// no terminal.
func askPassphrase(ctx context.Context, fresh bool, advice string) ([]byte, error) {
	tty := os.Stdin
	if own, err := os.Open("/dev/tty"); err == nil { // standard input may be a message
		defer own.Close()
		tty = own
	}
	if !cli.IsTerminal(tty) {
		return nil, errors.New("there is no terminal to ask for the passphrase; " + advice)
	}
	if !fresh {
		return readHidden(ctx, tty, "Passphrase: ")
	}

	cli.Notice("Nobody can reset a passphrase. These random words would make a strong one: %s", messenger.SuggestPassphrase())
	passphrase, err := readHidden(ctx, tty, "New passphrase: ")
	if err == nil {
		err = messenger.CheckNewPassphrase(passphrase)
	}
	if err != nil {
		return nil, err
	}
	again, err := readHidden(ctx, tty, "The same again: ")
	if err == nil && !bytes.Equal(passphrase, again) {
		err = errors.New("the two passphrases differ")
	}
	return passphrase, err
}

func readHidden(ctx context.Context, tty *os.File, prompt string) ([]byte, error) {
	fd := int(tty.Fd())
	if before, err := term.GetState(fd); err == nil {
		defer term.Restore(fd, before) // Ctrl-C must not leave the echo off
	}
	fmt.Fprint(os.Stderr, prompt)
	defer cli.Notice("")
	return cli.Interruptible(ctx, func() ([]byte, error) { return term.ReadPassword(fd) })
}

// readText reads a file, or standard input if path is empty or "-".
func readText(ctx context.Context, path, what string) (string, error) {
	file := os.Stdin
	if path != "" && path != "-" {
		var err error
		if file, err = os.Open(path); err != nil {
			return "", fmt.Errorf("read the %s: %w", what, err)
		}
		defer file.Close()
	} else if cli.IsTerminal(file) {
		cli.Notice("Type or paste the %s. Then press Enter, and Ctrl-D.", what)
	}
	raw, err := cli.Interruptible(ctx, func() ([]byte, error) { return io.ReadAll(io.LimitReader(file, maxInput+1)) })
	if err != nil {
		return "", err
	}
	if len(raw) > maxInput {
		return "", fmt.Errorf("the %s is far too long", what)
	}

	text, err := plaintext.Decode(raw)
	if err != nil {
		return "", fmt.Errorf("read the %s: %w", what, err)
	}
	if strings.TrimSpace(text) == "" {
		return "", fmt.Errorf("the %s is empty", what)
	}
	return strings.TrimRight(text, "\r\n"), nil
}

// readToken takes an argument as the thing itself, unless it names a file or
// standard input.
func readToken(ctx context.Context, arg, what string) (string, error) {
	namedLikeFile := filepath.Ext(arg) != "" && !convo.HoldsCardOrInvitation(arg)
	if _, err := os.Stat(arg); err != nil && arg != "" && arg != "-" && !namedLikeFile {
		return arg, nil
	}
	return readText(ctx, arg, what)
}

// drawQR puts two rows of modules in each row of characters. With colour it is
// black on white whatever the terminal's theme, as some cameras need.
func drawQR(text string, colour bool) (string, error) {
	code, err := qr.Encode(text, qr.L, qr.Auto)
	if err != nil {
		return "", err
	}
	dark := func(x, y int) int {
		if r := code.Bounds(); image.Pt(x, y).In(r) {
			if light, _, _, _ := code.At(x, y).RGBA(); light == 0 {
				return 1
			}
		}
		return 0
	}
	var b strings.Builder
	area := code.Bounds().Inset(-4) // the quiet margin
	for y := area.Min.Y; y < area.Max.Y; y += 2 {
		row := ""
		for x := area.Min.X; x < area.Max.X; x++ {
			row += [...]string{" ", "▀", "▄", "█"}[dark(x, y)+2*dark(x, y+1)]
		}
		if colour {
			row = "\x1b[38;5;16;48;5;231m" + row + "\x1b[0m"
		}
		b.WriteString(row + "\n")
	}
	return b.String(), nil
}
