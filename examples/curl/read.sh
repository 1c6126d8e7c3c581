#!/bin/sh
# Waits up to 30 s for mail, prints each message as a line of JSON, and then frees those that it printed.
set -eu
api=${VOLTMESH_API:-127.0.0.1:7118}
token=$(cat "${VOLTMESH_DIR:-$HOME/.voltmesh}/api.token")

call() {
  curl --silent --show-error --fail --noproxy '*' --header @- "$@" <<END
Authorization: Bearer $token
END
}

page=$(call "http://$api/v1/inbox?reader=default&wait=30s")
# A body that is not UTF-8 is also given exactly, in base64.
printf %s "$page" | jq -c '.messages[] | {from, text: (.body | @base64d), body}
  + ({from_person, person, type, reply_to, urgent} | with_entries(select(.value | . and . != ""))) + if .ask then {ask, id} else {} end
  | if (.text | @base64) == .body then del(.body) else . end'
if [ -f /dev/stdout ]; then sync /dev/stdout; fi # or a power cut could lose both copies
call --data-raw "$(printf %s "$page" | jq -c '{cursor}')" "http://$api/v1/inbox/ack" >/dev/null
