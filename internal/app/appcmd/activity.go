package appcmd

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/harborline/deaddrop/internal/host/cli"
	"github.com/harborline/deaddrop/messenger"
)

var actionLabels = map[messenger.Action]string{
	messenger.RemovedConversation:  "conversations removed",
	messenger.DeclinedRequest:      "requests declined",
	messenger.DeletedMessage:       "messages deleted",
	messenger.DeletedNote:          "notes deleted",
	messenger.ExportedConversation: "conversations exported",
	messenger.SavedFile:            "files saved",
	messenger.MadeBackup:           "backups made",
	messenger.ChoseReaders:         "restrictions set",
	messenger.LiftedRestriction:    "restrictions lifted",
	messenger.RevokedJournalist:    "journalists revoked",
}

type activityCommand struct{ storeFlags }

func (*activityCommand) Help() string {
	return `Lists the last 30 days, in UTC, with a line for each person and day. It never says which conversation. It cannot show what someone has read, or copied in another way than by an export.

Example:

  deaddrop activity`
}

func (c *activityCommand) Run(ctx context.Context) error {
	return c.use(ctx, func(s *store) (cli.Answer, error) {
		var log []messenger.Activity
		if err := s.get("activity", &log); err != nil {
			return cli.Answer{}, err
		}

		var lines []string
		for _, a := range log {
			var counts []string
			for _, action := range slices.Sorted(maps.Keys(a.Counts)) {
				counts = append(counts, fmt.Sprintf("%s: %d", cmp.Or(actionLabels[action], string(action)), a.Counts[action]))
			}
			who := "the owner"
			if a.By != "" {
				who = fmt.Sprintf("%q", a.By)
			}
			lines = append(lines, fmt.Sprintf("%s  %s  %s", a.Day, who, strings.Join(counts, ", ")))
		}
		text := cmp.Or(strings.Join(lines, "\n"), fmt.Sprintf("Nothing in the last %d days.", messenger.ActivityDays))
		return cli.Answer{Value: map[string]any{"activity": log}, Text: text}, nil
	})
}
