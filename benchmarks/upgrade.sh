#!/usr/bin/env bash
# Runs a deployment of an earlier release, upgrades it by the steps of CHANGELOG.md, and trains on.
#
#     benchmarks/upgrade.sh OLD_FEDAUC NEW_FEDAUC [FIRST_PORT]
#
# The arguments are the absolute paths of two installed commands. `python` must have pyarrow.
# The check fails unless every job's model keeps its scores, and a revoked member stays refused.
set -euo pipefail
old=$1 new=$2 port=${3:-17400}
work_directory=$(mktemp -d)
process_ids=()
stop_services() {
    kill "${process_ids[@]}" 2>/dev/null || true
    wait
    process_ids=()
}
trap 'status=$?; stop_services; ((status)) && tail -n 3 ./*.log; rm -rf "$work_directory"' EXIT
cd "$work_directory"
export FEDAUC_OPERATOR=consortium/operator

start_services() {
    for directory in consortium/replicas/*; do
        $1 coordinator "$directory" 2>>"replica-${directory##*/}.log" &
        process_ids+=($!)
    done
    for file in data/members/*.parquet; do
        name=$(basename "$file" .parquet)
        $1 member "consortium/members/$name" --data "$file" 2>>"$name.log" &
        process_ids+=($!)
    done
}

wait_for_members() {
    until $1 status >/dev/null 2>&1; do
        kill -0 "${process_ids[0]}"
        sleep 1
    done
    sleep 15
}

get_last_version() {
    $1 history --json | python -c 'import json, re, sys
print(max(map(int, re.findall(r"\"version\": ?(\d+)", sys.stdin.read()))))'
}

compare_scores() {
    python -c 'import sys, numpy, pyarrow.parquet as pq
old, new = (pq.read_table(path)["score"].to_numpy() for path in sys.argv[1:])
print(f"{sys.argv[2]}: {len(old)} scores differ by at most {numpy.abs(old - new).max():.1e}")
numpy.testing.assert_allclose(new, old, atol=1e-5)' "$@"
}

echo "== $($old --version 2>/dev/null || echo 'fedauc 0.1.0')"
$old synth data --members 5 --rows 200000 --fraud-rate 0.03 >/dev/null
python -c 'import pathlib, pyarrow.parquet as pq
for index, path in enumerate(sorted(pathlib.Path("data").rglob("*.parquet"))):
    table = pq.read_table(path)
    ids = [f"{index}-{row_index:08}" for row_index in range(len(table))]
    pq.write_table(table.append_column("transaction_id", [ids]), path)'
$old init consortium --replica "127.0.0.1:$port" --replica "127.0.0.1:$((port + 10))" \
    --replica "127.0.0.1:$((port + 20))" >/dev/null
sed -i '1i worker_count = 1' consortium/replicas/*/replica.toml
for file in data/members/*.parquet; do
    last_name=$(basename "$file" .parquet)
    $old enroll consortium "$last_name" --max-fraud-rows 6000 --max-legitimate-rows 200000 >/dev/null
done
start_services "$old"
wait_for_members "$old"
printf 'holdout = "data/holdout.parquet"\nrounds = 6\n' >job.toml
versions=()
for _ in 1 2; do
    $old job submit job.toml 2>&1 | tail -n 2
    versions+=("$(get_last_version "$old")")
    $old export --version "${versions[-1]}" --output "old-${versions[-1]}.safetensors" >/dev/null
    $old predict "old-${versions[-1]}.safetensors" data/holdout.parquet \
        --output "old-${versions[-1]}.parquet" >/dev/null
    sed -i '/warm_start_version/d' job.toml
    echo "warm_start_version = ${versions[-1]}" >>job.toml
done
$old revoke consortium "$last_name"
stop_services

echo "== $($new --version)"
sed -i '/^min_class_rows = 8$/d' consortium/members/*/member.toml # A step from 0.1.0.
start_services "$new"
$new reconfigure consortium --archive "$PWD/archive" --timeout 300
$new job check job.toml
$new member consortium/members/member_0000 --data data/members/member_0000.parquet --check
for version in "${versions[@]}"; do
    $new export --version "$version" --output "new-$version.safetensors" >/dev/null
    for model in "old-$version" "new-$version"; do
        $new predict "$model.safetensors" data/holdout.parquet --output "$model-again.parquet" >/dev/null
        compare_scores "old-$version.parquet" "$model-again.parquet"
    done
done
wait_for_members "$new"
echo "== The unchanged job file"
$new job submit job.toml 2>&1 | tail -n 4
for directory in consortium/members/*; do
    # A member that has never joined a job has pinned nothing.
    [ ! -e "$directory/consent.toml" ] || $new allow "$directory" --column transaction_id >/dev/null
done
printf 'holdout = "data/holdout.parquet"\nid_column = "transaction_id"\nwarm_start_version = "latest"\n' >job.toml
for _ in 1 2; do
    echo "== A default job with id_column"
    $new job submit job.toml 2>&1 | tail -n 3
done
$new job list
$new members | tee members.txt
grep "$last_name" members.txt | grep -q revoked
$new export --output model.onnx
stop_services
for directory in consortium/replicas/*; do $new verify "$directory"; done
echo "== The upgrade succeeded"
