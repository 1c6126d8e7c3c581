package maillog

// Boot is that of the marks which are [Log.Fresh].
func (l *Log) Boot() uint32 { return l.boot }
