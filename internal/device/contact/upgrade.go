package contact

import (
	"encoding/json"

	"github.com/harborline/deaddrop/internal/device/history"
	"github.com/harborline/deaddrop/internal/device/records"
)

// Upgrade converts the contacts' records of a store in format 3, and returns the names of those that it
// changed. Their new values are valid in both formats, and converting them again changes nothing.
func Upgrade(set records.Set) (changed []string) {
	for name, data := range set {
		var upgraded []byte
		switch prefix, _, _, _ := splitName(name); prefix {
		case contactPrefix:
			upgraded = upgradeRecord(data)
		case historyPrefix:
			upgraded = upgradePart(data)
		}
		if upgraded != nil {
			set[name] = upgraded
			changed = append(changed, name)
		}
	}
	return changed
}

// upgradeRecord returns nil if the record needs no change, or is damaged.
func upgradeRecord(data []byte) []byte {
	var s Snapshot
	var old struct {
		Talk   json.RawMessage
		Recent json.RawMessage
	}
	if json.Unmarshal(data, &s) != nil || json.Unmarshal(data, &old) != nil {
		return nil
	}

	changed := upgradeEntries(s.Recent, old.Recent)
	if s.Talk != nil && s.Talk.Upgrade(old.Talk) {
		changed = true
	}
	if !changed {
		return nil
	}
	return pad(records.Encode(s), len(data))
}

func upgradePart(data []byte) []byte {
	var entries []history.Entry
	if json.Unmarshal(data, &entries) != nil || !upgradeEntries(entries, data) {
		return nil
	}
	return records.Encode(entries)
}

// upgradeEntries replaces the field Resent, which said that another copy of the store may have sent a message.
func upgradeEntries(entries []history.Entry, encoded []byte) (changed bool) {
	var old []struct{ Resent bool }
	json.Unmarshal(encoded, &old) // the entries came from these bytes
	for i := range old {
		if old[i].Resent {
			entries[i].CopyHadTime = true
			changed = true
		}
	}
	return changed
}
