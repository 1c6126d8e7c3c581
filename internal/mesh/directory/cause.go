package directory

// Cause says what a packet's payload is for.
func Cause(payload []byte) string {
	switch m, _ := parseMessage(payload); m.verb {
	case verbHello, verbHeard, verbShort, verbNewTerm, verbHail:
		return "directory: hello"
	case verbNews:
		return "directory: news"
	case verbFetchLines, verbLines, verbAudit, verbWards, verbWarded:
		return "directory: pages"
	case verbFetchRecords, verbRecords:
		return "directory: records"
	case verbPoll, verbListed, verbArrivals:
		return "directory: poll"
	}
	return "directory: look-up"
}
