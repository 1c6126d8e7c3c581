#!/bin/sh
# Sends a message exactly once, and waits for its outcome. It exits 0 only if the message is delivered.
#
#   send.sh KEY NAME TEXT
#
# KEY is your own name for this message, such as an order number. Run again with the same KEY, it sends nothing new.
set -eu
api=${VOLTMESH_API:-127.0.0.1:7118}
token=$(cat "${VOLTMESH_DIR:-$HOME/.voltmesh}/api.token")

# The token goes in by standard input, because other users can see a command's arguments.
call() {
  curl --silent --show-error --fail --noproxy '*' --retry 5 --retry-all-errors --header @- "$@" <<END
Authorization: Bearer $token
END
}

case $2 in '' | *[!A-Za-z0-9-]*) echo "$2 is not a name" >&2 && exit 1 ;; esac
key=$(printf %s "$1" | tr -d '[:space:]')
: "${key:?is blank}" # curl would leave the header out
accepted=$(call --header "Idempotency-Key: $1" --data-raw "$3" "http://$api/v1/send/$2?deadline=10m")
id=$(printf %s "$accepted" | jq -r .id)

state=pending
while [ "$state" = pending ]; do
  outcome=$(call "http://$api/v1/sent/$id?wait=30s")
  state=$(printf %s "$outcome" | jq -r .state)
done
printf '%s\n' "$outcome"
[ "$state" = delivered ]
