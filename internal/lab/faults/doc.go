// Package faults plays the Python scripts in scripts/ on real processes. Each shows one fault, and exits 0 if the behaviour is
// right. Its first lines give the steps, and FAULT_CONTROL=1 leaves its trigger out.
//
// They need root, the repository's history, and the packages that .ci/faults installs. So they run only when asked:
//
//	VOLTMESH_FAULTS=1 VOLTMESH_KNOWN_ISSUES=show go test ./internal/lab/faults -v -run /SCRIPT
package faults
