package store

import (
	"encoding/binary"
	"hash/crc32"

	"harborline.example/voltmesh/internal/wire"
)

// A record is a checksum of the key and value, and then the value.
const checksumSize = 4

// checksum counts the key's length too, so that the border between key and value cannot move unseen.
func checksum(key, value []byte) uint32 {
	return crc32.Update(crc32.ChecksumIEEE(key), crc32.IEEETable, value) + uint32(len(key))
}

func seal(key, value []byte) []byte {
	record := make([]byte, 0, checksumSize+len(value))
	return append(binary.BigEndian.AppendUint32(record, checksum(key, value)), value...)
}

// unseal returns the part of the record that is its value, or nil if the record is damaged.
func unseal(key, record []byte) []byte {
	if len(record) < checksumSize || binary.BigEndian.Uint32(record) != checksum(key, record[checksumSize:]) {
		return nil
	}
	return record[checksumSize:]
}

// A tally is a sum over all records, so it shows a record that is missing or old, which no checksum can.
// It is kept as the bucket's sequence number, on a page that every commit writes anyway.
type tally uint64

// salvagedMark is the one bit that no record touches. It stays set until a commit follows the salvage, so that a
// crash in between does not hide the damage from the node.
const salvagedMark tally = 1

func tallyOf(record []byte) tally {
	return tally(wire.Mix(uint64(binary.BigEndian.Uint32(record))+1)) &^ salvagedMark
}
