package folder

import "path/filepath"

// ReceiptPrefix begins the name of a receipt. That is an empty file in the node's folder, named after an alert, which says
// that a command has told its user of that alert.
const ReceiptPrefix = "sent-"

// SaveReceipt makes one.
func SaveReceipt(dir, id string) error { return Save(filepath.Join(dir, ReceiptPrefix+id), "") }
