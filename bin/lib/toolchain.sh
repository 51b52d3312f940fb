# Shared by the scripts in bin/. Sourcing it sets JAVA_HOME to a JDK 25, or exits with advice.

fail() {
  printf 'untaint: %s\n' "$1" >&2
  exit 1
}

is_jdk_25() {
  [[ -x $1/bin/javac ]] && grep -qsE '^JAVA_VERSION="25[."]' "$1/release"
}

# Prints UNTAINT_JAVA_HOME if it is set, and else the first JDK 25 in JAVA_HOME, PATH and the usual directories.
find_jdk() {
  local candidate javac
  if [[ -n ${UNTAINT_JAVA_HOME:-} ]]; then
    is_jdk_25 "$UNTAINT_JAVA_HOME" && echo "$UNTAINT_JAVA_HOME"
    return
  fi
  javac=$(readlink -f "$(command -v javac)")
  for candidate in "${JAVA_HOME:-}" "${javac%/bin/javac}" /usr/lib/jvm/* /opt/java/* ~/.sdkman/candidates/java/* ~/.jdks/*; do
    if [[ -n $candidate ]] && is_jdk_25 "$candidate"; then
      readlink -f "$candidate"
      return
    fi
  done
  return 1
}

run_maven() {
  command -v mvn >/dev/null || fail "Maven 3.8 or later is required. Install it, for example with: sudo apt install maven"
  mvn --batch-mode --no-transfer-progress "$@"
}

JAVA_HOME=$(find_jdk) || fail "no JDK 25 found${UNTAINT_JAVA_HOME:+ in UNTAINT_JAVA_HOME=$UNTAINT_JAVA_HOME}. Install one from
https://adoptium.net/temurin/releases/?version=25 or your package manager (such as openjdk-25-jdk). If it is not below
/usr/lib/jvm, set JAVA_HOME to it."
export JAVA_HOME
