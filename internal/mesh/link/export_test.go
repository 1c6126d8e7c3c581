package link

// Paced reports whether the link goes by its nominal rate.
func (l *Link) Paced() bool { return l.pacer.kbitPerS > 0 }
