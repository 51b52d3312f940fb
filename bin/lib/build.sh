# Builds the runtime in $runtime from the checkout or release in $root: jars, native libraries and JVM options.

if [[ -f $root/pom.xml ]]; then
  runtime=$root/build/runtime
  common_options=$root/launcher/src/main/resources/dev/untaint/launcher/jvm.options
  inputs=("$root"/{pom.xml,bin,{.,tools,examples}/*/{pom.xml,src/main},profiles})
else
  # A release runs from its own files, which may be read-only. Only `untaint prepare` builds its runtime.
  runtime=$root/runtime
  common_options=$root/bin/lib/jvm.options
  inputs=("$root/lib")
fi

# The build records where it was made, because the AOT cache is valid for one JDK and one class path.
build_identity="$JAVA_HOME $root"

is_build_current() {
  [[ -f $runtime/stamp && -f $runtime/jar-seconds && $(<"$runtime/stamp") == "$build_identity" ]] &&
    [[ -z $(find "${inputs[@]}" -newer "$runtime/stamp" -print -quit) ]]
}

build_if_stale() {
  if is_build_current; then
    reset_jar_times
  elif [[ -f $root/pom.xml ]]; then
    prepare_runtime
  else
    runtime=$root
  fi
}

prepare_runtime() {
  mkdir -p "$runtime"
  (
    flock 9
    is_build_current || build_runtime >&2
  ) 9>"$runtime.lock"
}

# The JVM ignores the AOT cache if a jar's modification time differs from the training run's, as it does after a copy
# to another host. So all jars keep the second in which they were built.
reset_jar_times() {
  local seconds
  seconds=$(<"$runtime/jar-seconds")
  find "$runtime/lib" -name '*.jar' \( -newermt "@$seconds" -or -not -newermt "@$((seconds - 1))" \) -writable \
    -exec touch --date "@$seconds" {} +
}

# Prints the jar of the built module $1, and those that it needs at run time.
list_jars() {
  printf '%s\n' "$(tr ':' '\n' <"$root/$1/target/runtime.classpath")" "$root/$1"/target/untaint-*[0-9].jar
}

list_plugin_jars() {
  list_jars tools/commands | grep --invert-match --line-regexp --fixed-strings --file <(list_jars cli)
}

build_runtime() {
  echo "Building Untaint..."
  # Written first and moved last: a source file that changes during the build is then newer than the stamp.
  echo "$build_identity" >"$runtime.stamp"
  local jars plugin_jars
  if [[ -f $root/pom.xml ]]; then
    # The jar of an earlier version would match the pattern of list_jars too.
    rm -f "$root"/{cli,tools/commands}/target/untaint-*.jar
    (cd "$root" && run_maven --quiet --threads 1C --projects tools/commands --also-make -Dmaven.test.skip package) ||
      fail "the build failed"
    mapfile -t jars < <(list_jars cli)
    mapfile -t plugin_jars < <(list_plugin_jars)
  else
    jars=("$root"/lib/*.jar)
    mapfile -t plugin_jars < <(compgen -G "$root/plugins/*.jar")
  fi
  # Running nodes keep the old files open, so they are unlinked and never overwritten.
  rm -rf "$runtime"
  mkdir -p "$runtime"/{lib,plugins,native}
  cp -t "$runtime/lib" "${jars[@]}"
  ((${#plugin_jars[@]} == 0)) || cp -t "$runtime/plugins" "${plugin_jars[@]}"
  date +%s >"$runtime/jar-seconds"
  reset_jar_times
  extract_native_libraries "$(uname -m)" "$runtime/lib" "$runtime/native"
  list_native_options "$runtime/native" | sed 's/.*/"&"/' >"$runtime/jvm.options"
  create_aot_cache
  mv "$runtime.stamp" "$runtime/stamp"
}

# Runs a main class of the build. The arguments are JVM options, the class and its arguments.
# With $load_plugins set, the class path ends with the plug-ins.
exec_java() {
  local jars=("$runtime"/lib/*.jar) IFS=: runtime_options
  if [[ $runtime == "$root" ]]; then
    mapfile -t runtime_options < <(list_native_options "$root/native/$(uname -m)")
  else
    runtime_options=("@$runtime/jvm.options" "-Duntaint.jvmOptionsFile=$runtime/jvm.options")
  fi
  local class_path="${jars[*]}${UNTAINT_CLASSPATH:+:$UNTAINT_CLASSPATH}"
  exec "$JAVA_HOME/bin/java" "@$common_options" "${runtime_options[@]}" \
    ${load_plugins:+"-Duntaint.nodeClassPath=$class_path"} -cp "$class_path${load_plugins:+:$runtime/plugins/*}" "$@"
}

# The cache only shortens start-up (journal/start-up.md), so a build without one is still usable.
# It holds no method profiles: with them, every process compiles the hot methods of all roles as it starts.
# It holds no call adapters either: in some builds JDK 25 confuses two of them, and warns about it at every start.
create_aot_cache() {
  local cache=$runtime/untaint.aot log=$runtime/training.log
  if (UNTAINT_CLASSPATH='' exec_java -XX:+UseSerialGC -Xmx1g -XX:+UnlockDiagnosticVMOptions -XX:-AOTRecordTraining \
    -XX:-AOTAdapterCaching "-XX:AOTCacheOutput=$cache" dev.untaint.cli.AotTraining "$runtime/training") \
    >"$log" 2>&1 9>&-; then
    # Relocation would write to the cache's pages, and so give each process its own copy of them.
    printf '"%s"\n' "-XX:AOTCache=$cache" -XX:+UnlockDiagnosticVMOptions -XX:ArchiveRelocationMode=0 \
      -XX:-AOTAdapterCaching >>"$runtime/jvm.options"
  else
    echo "untaint: the training run failed, so nodes will start more slowly; see $log"
  fi
  rm -rf "$runtime/training"
}

# Otherwise each process unpacks its own copy into /tmp, shares no pages with the others, and leaks it when killed.
# The arguments are the architecture, the directory of the jars, and the output directory.
extract_native_libraries() {
  local pattern jar library
  case $1 in
    x86_64) pattern='librocksdbjni-linux64\.so|^linux/amd64/libzstd|epoll_x86_64\.so' ;;
    aarch64) pattern='librocksdbjni-linux-aarch64\.so|^linux/aarch64/libzstd|epoll_aarch_64\.so' ;;
    *) fail "the architecture $1 is not supported" ;;
  esac
  for jar in "$2"/{rocksdbjni,zstd-jni,netty-transport-native-epoll}*.jar; do
    for library in $([[ -f $jar ]] && "$JAVA_HOME/bin/jar" --list --file "$jar" | grep -E "$pattern"); do
      "$JAVA_HOME/bin/jar" --extract --file "$jar" --dir "$3/unpacked" "$library"
      mv "$3/unpacked/$library" "$3"
    done
  done
  rm -rf "$3/unpacked"
}

list_native_options() {
  printf '%s\n' "-Djava.library.path=$1" "-DZstdNativePath=$(echo "$1"/libzstd*)"
}
