package mailbox

// MayLackAlerts reports whether one that was lost with a disk may yet come back.
func (b *Box) MayLackAlerts() bool { return b.alerts != nil && b.alerts.MayLackAlerts() }

// MayHaveLostAlert reports whether an id may be that of a letter of such an alert.
func (b *Box) MayHaveLostAlert(id string) bool { return b.MayLackAlerts() && b.alerts.LacksLetter(id) }
