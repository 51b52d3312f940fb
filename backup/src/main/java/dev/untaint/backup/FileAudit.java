package dev.untaint.backup;

import dev.untaint.backup.format.Repository;
import java.io.IOException;
import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Checks that a store still has the files that the next backup depends on. A history can have 200,000, so each call
 * checks all new files, and the older ones in rotation. One thread may use it.
 */
final class FileAudit {
    /** Each call checks at least one batch of older files. */
    static final int BATCH_FILE_COUNT = 128;

    private static final Duration MAX_ROTATION_TIME = Duration.ofMillis(200);

    private final Repository repository;

    /** The least recently checked file is first. */
    private final LinkedHashSet<String> checkedNames = new LinkedHashSet<>();

    FileAudit(Repository repository) {
        this.repository = repository;
    }

    /** Returns a name that the store lacks, or null if all checked ones are present. Throws for a wrong size. */
    @Nullable String findMissingFile(Map<String, Long> sizesByName) throws IOException, InterruptedException {
        Set<String> names = sizesByName.keySet();
        checkedNames.retainAll(names);
        int remainingCount = checkedNames.size();
        String missingName = checkFiles(
                names.stream().filter(name -> !checkedNames.contains(name)).toList(), sizesByName);
        long deadlineNanos = System.nanoTime() + MAX_ROTATION_TIME.toNanos();
        while (missingName == null && remainingCount > 0) {
            missingName = checkFiles(
                    checkedNames.stream()
                            .limit(Math.min(remainingCount, BATCH_FILE_COUNT))
                            .toList(),
                    sizesByName);
            remainingCount = System.nanoTime() - deadlineNanos < 0 ? remainingCount - BATCH_FILE_COUNT : 0;
        }
        return missingName;
    }

    private @Nullable String checkFiles(List<String> names, Map<String, Long> sizesByName)
            throws IOException, InterruptedException {
        names.forEach(checkedNames::remove); // After an exception, each call checks them first.
        int index = Tasks.runAll(
                        names,
                        Tasks.MAX_TRANSFERS,
                        name -> repository.hasFile(name, Objects.requireNonNull(sizesByName.get(name))))
                .indexOf(false);
        if (index >= 0) {
            checkedNames.clear(); // A store seldom loses only one file.
            return names.get(index);
        }
        names.forEach(checkedNames::addLast);
        return null;
    }
}
