package store

import (
	"bytes"
	"crypto/rand"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"slices"
)

// A backup is one file:
//
//	magic | salt | the records as JSON, padded with spaces and sealed under the passphrase | checksum
//
// As in the key file, the checksum tells damage from a wrong passphrase. The padding makes the
// sealed part a power of two, so a series of backups does not show how much was said each day.
const (
	backupName     = "deaddrop backup "
	backupMagic    = backupName + "2"
	smallestBackup = 256 << 10
)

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
	encoded, _ := json.Marshal(records) // strings and bytes always encode
	defer clear(encoded)
	size := smallestBackup
	for size < len(encoded) {
		size *= 2
	}
	padded := bytes.Repeat([]byte{' '}, size)
	defer clear(padded)
	copy(padded, encoded)

	salt := make([]byte, saltSize)
	rand.Read(salt)
	file := newCipher(secret(salt, Normalised)).Seal(slices.Concat([]byte(backupMagic), salt), zeroNonce, padded, []byte(backupMagic))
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
