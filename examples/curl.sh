#!/bin/sh
# Commits two versions of a page over HTTP and reads both. It needs PAGESTORE_URL and PAGESTORE_TOKEN.
set -eu
call_api() { # METHOD PATH [BODY]. The token is passed on standard input, not as an argument.
    printf 'Authorization: Bearer %s' "$PAGESTORE_TOKEN" |
        curl -sS --fail-with-body -H @- -X "$1" "$PAGESTORE_URL/v1/databases/greeting$2" ${3:+-d "$3"}
}
get_number() { sed -E "s/.*\"$1\": *([0-9]+).*/\1/"; }

call_api PUT '' '{"page_size": 512}' >/dev/null
writer=$(call_api POST /writers)
epoch=$(echo "$writer" | get_number epoch)
lsn=$(echo "$writer" | get_number durable_lsn)

for text in hello world; do
    call_api POST /commits '{"epoch": '"$epoch"', "previous_lsn": '"$lsn"', "lsn": '$((lsn + 1))',
        "page_count": 1,
        "records": [{"op": "write", "page": 0, "offset": 0, "data": "'"$(printf $text | base64)"'"}]}' >/dev/null
    lsn=$((lsn + 1))
done

for version in $((lsn - 1)) "$lsn"; do
    echo "page 0 at LSN $version: $(call_api GET "/pages/0?lsn=$version" | tr -d '\0')"
done
