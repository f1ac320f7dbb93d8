# Sourced by the check scripts, which define `run_check PATCH` and call `check_patches FIELD [PATCH...]`.
set -euo pipefail
patch_directory=$(cd "$(dirname "${BASH_SOURCE[0]}")" && pwd)

# Prints the value of a line of a patch's description. Usage: read_field FIELD PATCH
read_field() {
    sed -n "s/^$1: //p" "$2"
}

run_cassowary() {
    cargo run --quiet --locked --package cassowary -- "$@" 2>&1
}

# Prints the first line of OUTPUT that contains EXPECTED. Usage: expect_violation NAME EXPECTED OUTPUT
expect_violation() {
    local violation
    if violation=$(grep -F -m1 -- "$2" <<<"$3"); then
        echo "caught $1: $violation"
    else
        echo "MISSED $1: no line contains '$2'"
        grep -E '^(violation|error)' <<<"$3" || true
        return 1
    fi
}

# Applies each patch in turn to a copy of the working tree, and calls `run_check` inside it.
# The default is every patch whose description has FIELD.
check_patches() {
    local patches patch_file exit_status=0
    if (($# > 1)); then
        mapfile -t patches < <(realpath "${@:2}")
    else
        mapfile -t patches < <(grep -l "^$1: " "$patch_directory"/*.patch)
    fi
    cd "$patch_directory/../.."

    # The copy keeps its path and its build output, so that a later run rebuilds little.
    local copy_directory=$PWD/target/planted-bugs
    mkdir -p "$copy_directory"
    find "$copy_directory" -mindepth 1 -maxdepth 1 ! -name target -exec rm -rf {} +
    git ls-files -z --cached --others --exclude-standard | xargs -0 cp --parents -t "$copy_directory"
    cd "$copy_directory"
    export CARGO_TARGET_DIR=$copy_directory/target RUST_LOG=off

    for patch_file in "${patches[@]}"; do
        patch --silent --no-backup-if-mismatch -p1 <"$patch_file"
        run_check "$patch_file" || exit_status=1
        patch --silent --no-backup-if-mismatch -p1 --reverse <"$patch_file"
    done
    return $exit_status
}
