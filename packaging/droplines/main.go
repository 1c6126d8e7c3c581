// Command droplines blanks the tables of line numbers in a Go program, which take 0.44 MB of a router's flash.
// No address moves, so a crash still names each function and the offset in it, and a build of the same commit gives the line.
package main

import (
	"bytes"
	"debug/elf"
	"errors"
	"log"
	"maps"
	"os"
	"slices"
)

// These follow runtime.pcHeader and runtime._func. Go changes the magic number when it changes their layout.
const (
	magic = 0xfffffff1

	wordSizeAt, wordsAt                  = 7, 8
	countWord, tablesWord, functionsWord = 0, 6, 7

	stackAt, fileAt, lineAt, otherCountAt, firstLineAt, othersAt = 16, 20, 24, 28, 36, 44
)

func main() {
	if len(os.Args) != 2 {
		log.Fatal("usage: droplines PROGRAM")
	}
	program, err := os.ReadFile(os.Args[1])
	if err == nil {
		err = dropLines(program)
	}
	if err == nil {
		err = os.WriteFile(os.Args[1], program, 0o755)
	}
	if err != nil {
		log.Fatal(err)
	}
}

func dropLines(program []byte) error {
	file, err := elf.NewFile(bytes.NewReader(program))
	if err != nil {
		return err
	}
	section, number := file.Section(".gopclntab"), file.ByteOrder.Uint32
	if section == nil || number(program[section.Offset:]) != magic {
		return errors.New("the program's table of functions is missing or has a new layout; compare droplines with runtime._func")
	}
	all := program[section.Offset:][:section.Size]
	word := func(i int) uint64 {
		if all[wordSizeAt] == 4 {
			return uint64(number(all[wordsAt+4*i:]))
		}
		return file.ByteOrder.Uint64(all[wordsAt+8*i:])
	}
	tables, functions := all[word(tablesWord):], all[word(functionsWord):]

	// The linker stores equal tables once, so a table of lines can also be one that the runtime needs.
	needed := map[uint32]bool{0: true}
	for i := range word(countWord) {
		f := functions[number(functions[8*i+4:]):]
		needed[number(f[stackAt:])] = true
		for other := range number(f[otherCountAt:]) {
			needed[number(f[othersAt+4*other:])] = true
		}
		for _, at := range []int{fileAt, lineAt} {
			if table := number(f[at:]); !needed[table] {
				needed[table] = false
			}
			clear(f[at:][:4]) // the runtime reads 0 as no table
		}
		clear(f[firstLineAt:][:4])
	}
	starts := slices.Sorted(maps.Keys(needed))
	for i, end := range starts[1:] {
		if !needed[starts[i]] {
			clear(tables[starts[i]:end])
		}
	}
	return nil
}
