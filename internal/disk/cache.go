package disk

// MaxCache is the length of the longest file in a Cache.
const MaxCache = 32 << 20

// A Cache keeps a few named files that save a node time after a restart. Any of them may come back old, damaged or not
// at all, so whoever reads one checks it. Names are short lower-case words.
type Cache interface {
	// Load returns a file, or nil. It is called seldom: at boot, and when the node becomes a landmark. The caller does not change the bytes.
	Load(name string) []byte
	// Save replaces a file, or removes it if data is empty. It returns at once, owns the slice, and reports nothing.
	Save(name string, data []byte)
}

// MemoryCache is a Cache for simulations and tests. A shallow copy is a snapshot.
type MemoryCache map[string][]byte

// Load implements Cache.
func (c MemoryCache) Load(name string) []byte { return c[name] }

// Save implements Cache.
func (c MemoryCache) Save(name string, data []byte) { c[name] = data }
