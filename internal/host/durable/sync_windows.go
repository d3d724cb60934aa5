package durable

import "golang.org/x/sys/windows"

// SyncDir has nothing to do, because syncing a file on NTFS also syncs its name.
func SyncDir(string) error { return nil }

// Rename replaces one file with another in the same folder, atomically and durably.
func Rename(from, to string) error {
	source, err := windows.UTF16PtrFromString(from)
	if err != nil {
		return err
	}
	target, err := windows.UTF16PtrFromString(to)
	if err != nil {
		return err
	}
	return windows.MoveFileEx(source, target, windows.MOVEFILE_REPLACE_EXISTING|windows.MOVEFILE_WRITE_THROUGH)
}
