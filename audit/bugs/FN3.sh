#!/bin/bash
# marks: strict; needs: root
control=$([ "$1" = --control ] && echo yes)
source "$KEEL_REPO/audit/bugs/operator.sh" || exit 2; sites="a b c d"
as() { KEEL_HOME=$top/$1 keel "${@:2}"; }
found a-1 b-1 c-1 d-1; enrol una; una project create data > /dev/null || unsure project
echo 'then' | una cp - keel://data/f > /dev/null || unsure saving; sleep 3; time=$(date -u +%FT%TZ); sleep 3
echo now | una cp --yes - keel://data/f > /dev/null || unsure saving
KEEL_HOME=$top/una keel s3 --at $time --listen $ip:9000 > gateway.log 2>&1 &    # Serves the files as they were then.
for _ in $(seq 50); do grep -q AWS_ENDPOINT_URL gateway.log && break; sleep 0.2; done
value() { grep -oP "$1=\K\S+" gateway.log | head -1 | tr -d "'\""; }
pasted=(); for name in AWS_ENDPOINT_URL AWS_ACCESS_KEY_ID AWS_SECRET_ACCESS_KEY; do pasted+=("$name=$(value $name)"); done
[ "${pasted[0]}" = AWS_ENDPOINT_URL=http://$ip:9000 ] || unsure "the gateway did not start"
job() { AWS_EC2_METADATA_DISABLED=true una run -- env "${pasted[@]}" python3 -c "import s3fs; print(s3fs.S3FileSystem($1).cat('data/f').decode().strip())" 2>&1 | tail -1; }
# Only while fsspec's configuration has an endpoint. This one is the script's own gateway.
mkdir fsspec; export FSSPEC_CONFIG_DIR=$PWD/fsspec; printf '[s3]\nendpoint_url = http://%s:9000\n' $ip > fsspec/s3.ini
named="endpoint_url='http://$ip:9000'"
# The trigger: the job names that gateway only by the variables that `keel s3` prints, or in client_kwargs.
got=$(job "${control:+$named}"); echo "by the variables: $got"
[ $control ] && other='then' || other=$(job "client_kwargs=dict($named)"); echo "by client_kwargs: $other"
[ "$got $other" = "then then" ] && { echo RIGHT; exit 0; }
[[ $got = now || $other = TypeError* ]] || unsure "the job failed"
echo "BUG: the job named the gateway of the past, and did not get the past"; exit 1
