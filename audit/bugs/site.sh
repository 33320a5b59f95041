# shellcheck shell=bash disable=SC2034
# Sourced after demo.sh. It signs in at the demo's web site. `web` takes curl's arguments, prints the status, and fills `answer`.
export no_proxy=127.0.0.1
projects=$(curl -sL -c jar -o /dev/null -w "%{url_effective}" "$KEEL_WEB_URL")
web() { curl -s -b jar -H "Sec-Fetch-Site: same-origin" -o answer -w "%{http_code}" "$@"; }
