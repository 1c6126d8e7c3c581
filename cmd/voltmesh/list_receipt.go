package main

import (
	"context"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"harborline.example/voltmesh/client"
	"harborline.example/voltmesh/internal/host/folder"
)

// oldReceiptPrefix is what 891f273 wrote when it told of an alert by a refusal.
const oldReceiptPrefix = "refused-"

// checkReceipt lets an alert start only if the node's last one with that text and those names has a receipt. So a lost
// file causes a refusal, and never a double. If that alert is over, the refusal is its receipt.
func checkReceipt(ctx context.Context, c *client.Client, dir, list string, body []byte) error {
	alerts, err := sameAlerts(ctx, c, list, body)
	if len(alerts) == 0 {
		return err
	}
	a := alerts[len(alerts)-1]
	if exists(filepath.Join(dir, folder.ReceiptPrefix+a.ID)) || exists(filepath.Join(dir, oldReceiptPrefix+a.ID)) {
		return nil
	}
	const began = "the node began this alert for another program, or before it was restored"
	if !isOver(a) && a.Unsent+a.Pending > 0 {
		return fmt.Errorf("%s, and goes on with it as %s: %d have it, and %d are waiting. Nothing was sent now. To send it to everyone again, give a --key",
			began, a.ID, a.Delivered, a.Unsent+a.Pending)
	}
	again := "repeat this command"
	if folder.SaveReceipt(dir, a.ID) != nil {
		again = "give a --key"
	}
	return fmt.Errorf("%s, as %s, which is over: %d have it. Nothing was sent now. To send it to everyone again, %s", began, a.ID, a.Delivered, again)
}

// pruneReceipts removes those of alerts that the node has forgotten. What it fails to remove waits for the next run.
func pruneReceipts(ctx context.Context, c *client.Client, dir string) {
	// The files are listed first, or one that another run has just written would seem old.
	receipts, _ := fs.Glob(os.DirFS(dir), folder.ReceiptPrefix+client.AlertPrefix+"*")
	old, _ := fs.Glob(os.DirFS(dir), oldReceiptPrefix+client.AlertPrefix+"*")
	alerts, err := c.Alerts(ctx)
	if err != nil {
		return
	}
	for _, name := range append(receipts, old...) {
		if !slices.ContainsFunc(alerts, func(a client.Alert) bool { return strings.HasSuffix(name, a.ID) }) {
			os.Remove(filepath.Join(dir, name))
		}
	}
}
