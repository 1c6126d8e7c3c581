package store

// DiskSize is the size in bytes of the disk on which dir is, or will be made.
func DiskSize(dir string) int64 {
	_, total, _ := statDisk(dir)
	return total
}
