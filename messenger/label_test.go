package messenger

import (
	"strings"
	"testing"
)

// The original store may have sent any message that was queued in its backup.
func TestAHeldMessagesLabelSaysThatItMayHaveArrived(t *testing.T) {
	if label := (Message{State: Held}).label(); !strings.Contains(label, "may already have arrived") {
		t.Errorf("the label is %q", label)
	}
}
