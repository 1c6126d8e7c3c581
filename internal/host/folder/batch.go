package folder

import (
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"

	"golang.org/x/sync/errgroup"

	"harborline.example/voltmesh/internal/identity"
)

// mostFaults is how many of a file's mistakes are named at once.
const mostFaults = 50

// ReadRequests is DecodeText with room for a whole coast: 40,000 requests take 10 MB.
func ReadRequests(path string, file io.Reader) (string, error) { return decodeText(path, file, 32<<20) }

// EnrollAll is Enroll for each request in a file's text. A name is given for good, so one mistake refuses them all.
// A request that is there twice is no mistake, and gets one certificate and a remark.
func EnrollAll(dir, file, text string) (members []identity.Membership, remarks []string, _ error) {
	a, err := openIssuer(dir)
	if err != nil {
		return nil, nil, err
	}
	requests := identity.ParseAll(text, identity.ParseRequest)
	if len(requests) == 0 {
		return nil, nil, fmt.Errorf(`%s has no request: one begins with "voltmesh-request-v1-"`, file)
	}
	err = editing(dir, func() error {
		decrees, err := a.decrees()
		if err != nil {
			return err
		}
		var faults []error
		seen, unsaved := map[string]identity.Found[identity.Request]{}, map[string]string{}
		for _, r := range requests {
			name, err := r.Value.Name(), r.Err
			place := issuedPath(dir, name, "")
			switch first, doubled := seen[place]; {
			case err != nil:
			case !doubled:
				m := a.certify(r.Value)
				err = a.record(decrees, &m, func(path, text string) error { unsaved[path] = text; return nil })
				seen[place], members = r, append(members, m)
			case first.Value == r.Value:
				remarks = append(remarks, fmt.Sprintf("%s:%d: the request of %s is on line %d too, and counts once", file, r.Line, name, first.Line))
			case first.Value.Name() == name:
				err = fmt.Errorf("another node asks for the name %s on line %d", name, first.Line)
			default:
				err = fmt.Errorf("the name %s has the same short ID as %s on line %d: choose another name", name, first.Value.Name(), first.Line)
			}
			if err != nil {
				faults = append(faults, fmt.Errorf("%s:%d: %w", file, r.Line, err))
			}
		}
		if len(faults) > 0 {
			return refuseAll("nobody was enrolled", faults)
		}
		if err := saveTogether(filepath.Join(dir, issuedDir), unsaved); err != nil {
			return fmt.Errorf("%w; it is safe to give the whole file again", err)
		}
		return nil
	})
	if err != nil {
		return nil, remarks, err
	}
	return members, remarks, nil
}

func refuseAll(outcome string, faults []error) error {
	if len(faults) > mostFaults {
		faults = append(faults[:mostFaults], fmt.Errorf("and %d more", len(faults)-mostFaults))
	}
	return fmt.Errorf("%s; mend or remove these lines:\n%w", outcome, errors.Join(faults...))
}

// saveTogether is Save for new files of one folder. Syncs that overlap share the disk's flushes, and the folder needs one.
func saveTogether(dir string, texts map[string]string) error {
	const atOnce = 32
	var saving errgroup.Group
	saving.SetLimit(atOnce)
	for path, text := range texts {
		saving.Go(func() error { return replaceFile(path, text, os.Geteuid() == 0) })
	}
	return errors.Join(saving.Wait(), SyncDir(dir))
}
