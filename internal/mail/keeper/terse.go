package keeper

// On a thin link a copy's framing and its reply would be a third of a short batch. So a session there has terse forms:
//
//   - A batch is named by its distance from the one before it in the owner's stream. See [Message.EncodeAfter].
//   - A TersePut may be answered by a Synced, which has only the token and one offset.
//
// An owner uses them only in a session whose answer has said Terse.

const (
	// terseMark stands in place of stagesMark, for an owner of format terseFrom or later.
	terseMark, terseFrom = 4, 6

	// AmpleRoom is so much that an owner need not know the figure closely.
	AmpleRoom = 16 << 20
)

// shorten turns a reply into a Synced, if it says no more than that and the owner's figure for the room is still good.
func (c *session) shorten(f *Frame) {
	roomAsTold := min(f.Room, c.toldRoom) >= AmpleRoom && max(f.Room-c.toldRoom, c.toldRoom-f.Room) <= c.toldRoom/16
	if c.terse && f.Kind == Reply && f.Ack == f.Stored && len(f.Data) == 0 && roomAsTold {
		f.Kind = Synced
	} else {
		c.toldRoom = f.Room
	}
}

func (m *Message) answerMark() uint32 {
	switch {
	case m.Terse:
		return terseMark
	case m.Stages:
		return stagesMark
	}
	return 0
}
