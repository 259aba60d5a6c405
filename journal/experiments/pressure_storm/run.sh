#!/bin/sh
# run.sh [SEED [OPTIONS of core_storm.py]]: runs a storm, and prints its counts and violations. Needs root.
# Exits with 1 if a promise is broken, and 2 if the storm did not finish. The record stays in the folder shown.
here=$(dirname "$(realpath "$0")")
python=$here/../../../.venv/bin/python
seed=${1:-$(shuf -i 1-99999 -n 1)}
[ $# -gt 0 ] && shift
TMPDIR=$(mktemp -d) && export TMPDIR
echo "seed $seed in $TMPDIR"
"$python" "$here/pressure.py" "$TMPDIR/record" --seed "$seed" --keep --width 192 \
    --aggregator '{"memory_gb": 1.5, "memory_mb": 32, "spool_mb": 16}' "$@"
ran=$?
OMP_NUM_THREADS=1 "$python" "$here/pressure_check.py" "$TMPDIR/record" && exit $ran
