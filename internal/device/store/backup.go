package store

import (
	"bytes"
	"crypto/rand"
	"crypto/sha256"
	"encoding/base64"
	"encoding/json"
	"errors"

	"golang.org/x/crypto/chacha20poly1305"
)

// A backup is one file:
//
//	magic | salt | the records as JSON, padded with spaces and sealed under the passphrase | checksum
//
// As in the key file, the checksum tells damage from a wrong passphrase. The padding makes the
// sealed part a power of two, or else largestBackup, so a series of backups does not show how much was said each day.
const (
	backupName     = "deaddrop backup "
	backupMagic    = backupName + "2"
	smallestBackup = 256 << 10
	largestBackup  = maxPages * pageSize / 2 * 3 // a full store, which base64 makes a third larger, with its records' names

	// MaxBackup is the most bytes that a backup file of any store has.
	MaxBackup = largestBackup + 1<<10
)

// paddedSize is the size of the sealed part for records of a given length.
func paddedSize(length int) int {
	size := smallestBackup
	for size < length && size <= largestBackup/2 {
		size *= 2
	}
	if size < length {
		return max(length, largestBackup)
	}
	return size
}

// backupForms has the form of the passphrase for each magic string that can be opened.
var backupForms = map[string]Form{backupName + "1": Exact, backupMagic: Normalised}

// Errors from OpenBackup.
var (
	ErrNotBackup        = errors.New("this file is not a deaddrop backup")
	ErrBackupVersion    = errors.New("this backup is from another version of deaddrop; restore it with the version that made it")
	ErrBackupDamaged    = errors.New("this backup is damaged or incomplete; try another copy of it")
	ErrBackupPassphrase = errors.New("that passphrase is wrong for this backup; use the one that the store had when the backup was made")
)

// SealBackup encrypts records as a backup file.
func SealBackup(secret Secret, records map[string][]byte) []byte {
	salt := make([]byte, saltSize)
	rand.Read(salt)
	key := make(chan []byte, 1)
	go func() { key <- secret(salt, Normalised) }()

	// A desk's backup can be hundreds of megabytes, so it is encoded and encrypted in one buffer.
	keys := map[string][]byte{}
	length := len("{}")
	for name, data := range records {
		keys[name], _ = json.Marshal(name) // a string always encodes
		length += len(keys[name]) + len(`:"",`) + base64.StdEncoding.EncodedLen(len(data))
	}
	size := paddedSize(length)
	header := len(backupMagic) + saltSize
	file := make([]byte, 0, header+size+chacha20poly1305.Overhead+sha256.Size)
	file = append(append(file, backupMagic...), salt...)

	file = append(file, '{')
	for name, data := range records {
		file = append(append(file, keys[name]...), `:"`...)
		file = append(base64.StdEncoding.AppendEncode(file, data), `",`...)
	}
	file = append(bytes.TrimSuffix(file, []byte(",")), '}')
	for spaces := bytes.Repeat([]byte{' '}, pageSize); len(file) < header+size; {
		file = append(file, spaces[:min(len(spaces), header+size-len(file))]...)
	}

	file = newCipher(<-key).Seal(file[:header], zeroNonce, file[header:], []byte(backupMagic))
	sum := sha256.Sum256(file)
	return append(file, sum[:]...)
}

// OpenBackup returns the records in a backup file.
func OpenBackup(secret Secret, file []byte) (map[string][]byte, error) {
	if !bytes.HasPrefix(file, []byte(backupName)) {
		return nil, ErrNotBackup
	}
	end := len(file) - sha256.Size
	if end < len(backupMagic)+saltSize || sha256.Sum256(file[:end]) != [sha256.Size]byte(file[end:]) {
		return nil, ErrBackupDamaged
	}
	header := file[:len(backupMagic)]
	form, known := backupForms[string(header)]
	if !known {
		return nil, ErrBackupVersion
	}

	rest := file[len(header):end]
	padded, err := newCipher(secret(rest[:saltSize], form)).Open(nil, zeroNonce, rest[saltSize:], header)
	if err != nil {
		return nil, ErrBackupPassphrase
	}
	defer clear(padded)

	var records map[string][]byte
	if json.Unmarshal(padded, &records) != nil {
		return nil, ErrBackupDamaged
	}
	for name, data := range records {
		if name == "" || name == sizeRecord || len(name) > MaxName || len(data) == 0 {
			return nil, ErrBackupDamaged
		}
	}
	return records, nil
}
