package main

import (
	"errors"
	"fmt"
	"os"
	"strings"

	"github.com/spf13/cobra"

	"harborline.example/voltmesh/internal/host/folder"
	"harborline.example/voltmesh/internal/identity"
)

func enrollCommand() *cobra.Command {
	var replace bool
	var file string
	var code codeFlags
	cmd := leaf("enroll REQUEST", "Give a node its name, and print its certificate; or do so for a file of requests", 0, anyNumber, func(_ *cobra.Command, dir string, args []string) error {
		if file != "" && len(args) > 0 {
			return errors.New("give either a request or --file")
		}
		if len(args) == 1 && exists(args[0]) {
			file = args[0]
		}
		text, source, err := readRequests(file, args)
		switch {
		case err != nil:
			return err
		case replace || file == "" && len(identity.ParseAll(text, identity.ParseRequest)) < 2:
			return enrollOne(dir, text, replace, code)
		}
		return enrollAll(dir, source, text, code)
	})
	cmd.Flags().BoolVar(&replace, "replace", false, "take the name from the keys that have it, as after a theft or a lost key")
	cmd.Flags().StringVar(&file, "file", "", "enroll every request in this file, or none if one is wrong")
	return code.addTo(cmd)
}

func readRequests(path string, args []string) (text, source string, err error) {
	given := strings.Join(args, " ")
	switch {
	case path != "" && path != "-":
		file, err := os.Open(path)
		if err != nil {
			return "", path, err
		}
		defer file.Close()
		text, err = folder.ReadRequests(path, file)
		return text, path, err
	case len(args) == 0 || given == "-":
		given, err = folder.ReadRequests("the input", input("Paste it"))
	}
	return given, "input", err
}

func enrollOne(dir, text string, replace bool, code codeFlags) error {
	request, err := identity.ParseRequest(text)
	if err != nil {
		return err
	}
	enroll := folder.Enroll
	if replace {
		enroll = folder.Replace
	}
	m, err := enroll(dir, request)
	if err != nil {
		return err
	}
	note("Enrolled %s in %s. Give this certificate to that node's page, or to \"voltmesh join\".", request.Name(), m.Network)
	if replace {
		note(`The old keys are out once the new node reaches a friend, or any node is given this certificate with "voltmesh announce".`)
		note(`Their bulletins end then, and the new keys have no rights until "voltmesh network allow" gives them.`)
	}
	return code.say(m, identity.PageOf(text))
}

func enrollAll(dir, file, text string, code codeFlags) error {
	members, remarks, err := folder.EnrollAll(dir, file, text)
	for _, remark := range remarks {
		note("%s", printable(remark, " "))
	}
	if err != nil {
		return err
	}
	pages := map[identity.Name]string{}
	for word := range strings.FieldsSeq(text) {
		if code.wanted && strings.Contains(word, "#voltmesh-") {
			request, _ := identity.ParseRequest(word) // one that is wrapped gets a code with no link
			pages[request.Name()] = identity.PageOf(word)
		}
	}
	for _, m := range members {
		note("Enrolled %s in %s.", m.Certificate.Name, m.Network)
		if err := code.say(m, pages[m.Certificate.Name]); err != nil {
			return err
		}
	}
	const together = 2000 // well within what a node reads
	note("Each node can be given %s of these certificates, and takes its own.", either(len(members) > together, fmt.Sprint("up to ", together), "all"))
	return nil
}
