package dev.untaint.cli;

import static com.tngtech.archunit.core.domain.JavaClass.Predicates.resideInAnyPackage;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.classes;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;

import com.tngtech.archunit.base.DescribedPredicate;
import com.tngtech.archunit.core.domain.JavaAccess;
import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import com.tngtech.archunit.library.dependencies.SlicesRuleDefinition;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The import direction and the purity of the state machines. This module's class path has all the others. */
class ArchitectureTest {
    private static final JavaClasses CLASSES = new ClassFileImporter()
            .withImportOption(ImportOption.Predefined.DO_NOT_INCLUDE_TESTS)
            .importPackages("dev.untaint");

    private static final Pattern IMPURE_MEMBER = Pattern.compile(String.join(
            "|",
            "java\\.lang\\.System\\.(currentTimeMillis|nanoTime|getenv|getProperty|identityHashCode|in|out|err)\\b.*",
            "java\\.time\\.\\w+\\.(now\\(\\)|system).*",
            "java\\.lang\\.(Math\\.random|Thread\\.|Runtime\\.|ProcessBuilder\\.).*",
            "java\\.util\\.(UUID\\.randomUUID|\\w*Random\\.<init>\\(\\)|Timer\\.).*",
            "java\\.util\\.concurrent\\.(Executors|ForkJoinPool|ThreadLocalRandom|\\w*ThreadPoolExecutor)\\..*",
            "java\\.(security\\.SecureRandom|io\\.File|io\\.RandomAccessFile).*",
            "java\\.(net|nio\\.file|nio\\.channels)\\..*"));

    @ParameterizedTest
    @CsvSource({
        "api, ''",
        "model, ''",
        "json, api model",
        "protocol, model",
        "shard, model protocol",
        "analysis, model protocol",
        "control, model protocol analysis",
        "oracle, ''",
        "examples, api",
        "config, model",
        "client, model config",
        "transport, model protocol config",
        "rocksdb, ''",
        "storage, model protocol analysis rocksdb",
        "replication, model protocol",
        "metrics, ''",
        "runtime, api json model protocol shard config transport metrics rocksdb",
        "server, model protocol analysis control config transport metrics storage replication",
        "launcher, api model control config client runtime server",
        "backup, model control config client replication server launcher"
    })
    void importsOnlyLowerModules(String module, String lowerModules) {
        String[] allowedPackages = Stream.of((module + " " + lowerModules).split(" "))
                .map(name -> "dev.untaint." + name + "..")
                .toArray(String[]::new);

        classes()
                .that()
                .resideInAPackage("dev.untaint." + module + "..")
                .should()
                .onlyDependOnClassesThat(resideInAnyPackage(allowedPackages)
                        .or(DescribedPredicate.not(resideInAnyPackage("dev.untaint.."))))
                .check(CLASSES);
    }

    @Test
    void stateMachinesHaveNoIoThreadsClockOrRandomness() {
        noClasses()
                .that()
                .resideInAnyPackage(
                        "dev.untaint.model..",
                        "dev.untaint.protocol..",
                        "dev.untaint.shard..",
                        "dev.untaint.analysis..",
                        "dev.untaint.control..")
                .should()
                .accessTargetWhere(DescribedPredicate.<JavaAccess<?>>describe(
                        "the target does I/O, or uses threads, the clock or unseeded randomness",
                        access -> IMPURE_MEMBER
                                .matcher(access.getTarget().getFullName())
                                .matches()))
                .check(CLASSES);
    }

    @Test
    void packagesHaveNoCycle() {
        SlicesRuleDefinition.slices()
                .matching("dev.untaint.(**)")
                .should()
                .beFreeOfCycles()
                .check(CLASSES);
    }
}
