package letter

import "harborline.example/voltmesh/internal/mail/mark"

// RenewedPlace is added to the place in the receipt for a lost entry, once that may have been taken again. No log has so many places.
const RenewedPlace = mark.MaxPlace / 2

// Renewed reports whether a receipt is of that kind. It is good only in the term that renewed it.
func Renewed(receipt mark.Ticket) bool { return receipt.Place >= RenewedPlace }
