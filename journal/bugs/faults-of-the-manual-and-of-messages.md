# Twelve faults of the manual and of messages

A tester found them by following the manual through an office's storm season, at bf5794b4.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| "5 h left" a second into six hours | Time left was cut to one unit, like an age. | It has the next smaller unit too. | `TestTimeLeftLosesNoHourOrDayToRounding` |
| `revoke`, `allow` and `role` said that a role's name "has not been given". | Only certificates were looked at. | They say that it is a role. | The authority's test in `cmd/voltmesh/role_test.go` |
| A package built after `go mod vendor` had no module's licence. | `go list` gives a vendored module no folder. | `vendor/` stands in. | `packaging/check` compares both. |
| `--replace` did not say that the old key's bulletins and rights end. | | The command and the page on stolen nodes say so. | None |
| `--exec` under the package, `init` in another folder, a tally after a power cut, a name passed on with no friend connected | The pages left out a condition. | They state it. So they do for an apk's room, and for cursors after lost disks. | None |

The reader with no name and the invitation to a role were mended with F148 and F165.

**Still open.** `outbox` does not name the guest for whom a letter waits, as the API has no such field. The status of a node that runs on replaced keys was not tried again.
