package state

// lastingTables have rows that are never deleted.
var lastingTables = [...]TableID{People, Passes}

// lastingMemory is about what such a row takes, or a tombstone that is still to come.
const lastingMemory = 384

// CanKeep reports whether what is never forgotten would still fit in half of the memory, with so many more rows or
// tombstones. Neither is ever refused for that. So whoever adds a thing asks first, for all that its removal will leave.
func (s *Store) CanKeep(more int) bool {
	for _, table := range lastingTables {
		more += s.Len(0, &Table{ID: table})
	}
	return s.config.Memory == 0 || int64(s.index.tombstones.usage.memory)+int64(more)*lastingMemory <= s.config.Memory/2
}
