package desk

import (
	"context"
	"crypto/rand"
	"fmt"
	"slices"
	"time"

	"github.com/harborline/deaddrop/internal/device/records"
	"github.com/harborline/deaddrop/internal/device/spool"
	"github.com/harborline/deaddrop/internal/host/sleep"
)

// spoolKeysRecord holds the spool's keys, the newest first, once they have been changed. It holds
// several only while a change is unfinished.
const spoolKeysRecord = "spool keys"

func (d *Desk) loadSpoolKeys(set records.Set) {
	if !set.Decode(spoolKeysRecord, &d.savedSpoolKeys) {
		d.savedSpoolKeys = [][]byte{d.FirstSpoolKey}
	}
	d.spoolKeys = spool.NewKeys(d.savedSpoolKeys...)
	d.Storage.Reserve(spoolKeysRecord, 1) // a page, so that a full store cannot prevent a change of the passphrase
}

// ChangeSpoolKey calls changeStoreKey, and then seals the spool under a key that no earlier copy of the store has.
// After an error or a crash every file still opens, and the next call or Run finishes the work. It calls pace before each file.
func (d *Desk) ChangeSpoolKey(changeStoreKey func() error, pace func()) error {
	d.rekeying.Lock()
	defer d.rekeying.Unlock()
	if saved := d.savedSpoolKeys; len(saved) == 1 { // the new key must not be saved under the store's old one
		if err := d.useSpoolKeys(slices.Repeat(saved, 2)); err != nil {
			return err
		}
	}
	d.spoolKeyIsFresh = false
	if err := changeStoreKey(); err != nil {
		return err
	}
	if err := d.resealSpool(pace); err != nil {
		return fmt.Errorf("the passphrase is changed, but boards that wait on the disk still have the old key; check that the disk has room, and restart the desk: %w", err)
	}
	return nil
}

// keepFinishingSpoolKey completes a ChangeSpoolKey that was interrupted. The pauses grow, since each try may write the whole spool.
func (d *Desk) keepFinishingSpoolKey(ctx context.Context, pace func()) {
	for pause := d.Network.Period(); d.finishSpoolKey(pace) != nil && sleep.For(ctx, pause); {
		pause = min(2*pause, time.Hour)
	}
}

func (d *Desk) finishSpoolKey(pace func()) error {
	d.rekeying.Lock()
	defer d.rekeying.Unlock()
	if len(d.savedSpoolKeys) == 1 {
		return nil
	}
	return d.resealSpool(pace)
}

func (d *Desk) resealSpool(pace func()) (err error) {
	defer func() { d.resealFails.Store(err != nil) }()
	if !d.spoolKeyIsFresh {
		if err := d.useSpoolKeys(append([][]byte{[]byte(rand.Text())}, d.savedSpoolKeys...)); err != nil {
			return err
		}
		d.spoolKeyIsFresh = true
	}
	if err := spool.Reseal(d.Folder, d.spoolKeys, pace); err != nil {
		return err
	}
	return d.useSpoolKeys([][]byte{d.savedSpoolKeys[0]})
}

func (d *Desk) useSpoolKeys(list [][]byte) error {
	if err := d.Storage.Put(spoolKeysRecord, records.Encode(list)); err != nil {
		return err
	}
	d.savedSpoolKeys = list
	d.spoolKeys.Use(list...)
	return nil
}
