#!/usr/bin/env bash
# secrets.sh FOLDER [KUBECTL OPTIONS]
# Makes or renews the chart's Secrets from the folder of `layerfold certs`, or from one holder's.
# Keys never pass through Helm, which would keep them in every revision. The authority's stays where it is.
set -euo pipefail
folder=${1:?usage: secrets.sh FOLDER [KUBECTL OPTIONS]}
kubectl=(kubectl "${@:2}")

put() {
  # Given the folder, kubectl would pass over links and subfolders in silence.
  local file files=()
  for file in "$2"/*; do
    if [ ! -f "$file" ]; then
      echo "$file is neither a file nor a link to one, so a Secret cannot hold it. Keep only files in $2." >&2
      exit 1
    fi
    files+=(--from-file "$file")
  done
  # Without --server-side, an annotation would get a copy of the keys.
  "${kubectl[@]}" create secret generic "layerfold-$1" "${files[@]}" --dry-run=client --output json |
    "${kubectl[@]}" apply --server-side --force-conflicts --filename -
}

if [ -f "$folder/holder.toml" ]; then
  put holder "$folder"
elif [ -f "$folder/hosts.toml" ]; then
  for place in "$folder"/hosts/*; do
    host=${place##*/}
    # A forgotten host keeps its folder.
    if grep -Eq "^\"?$host\"? *=" "$folder/hosts.toml"; then put "${host%%.*}" "$place"; fi
  done
  put operator "$folder/operator"
else
  echo "$folder has neither hosts.toml nor holder.toml: give a folder that \`layerfold certs\` wrote." >&2
  exit 1
fi
