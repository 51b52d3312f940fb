package dev.untaint.server.replica;

import dev.untaint.control.group.GroupSnapshot;
import dev.untaint.control.group.PreparedRepair;
import dev.untaint.model.codec.Since;
import dev.untaint.model.repair.MemberBatch;
import dev.untaint.model.repair.Policy;
import dev.untaint.model.spill.MemoryBudget;
import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Stores a {@link GroupSnapshot} in a checkpoint. The members of a committed closure never change, so they have
 * a file of their own. It is written once into the working directory and then linked into every checkpoint.
 */
final class GroupSnapshotFiles {
    private static final String STATE_FILE = "group.state";
    private static final String PREPARED_FILE = "prepared.members";
    private static final String SAVED_FILE = "saved.members";

    /** The snapshot without its committed repairs. The members of the {@code memberFiles} are left out everywhere. */
    private record Manifest(
            GroupSnapshot snapshot,
            List<Integer> closureEpochs,
            @Since(4) List<String> memberFiles) {}

    private final Path workingDirectory;

    GroupSnapshotFiles(Path workingDirectory) {
        this.workingDirectory = workingDirectory;
    }

    static Policy readPolicy(Path checkpointDirectory) throws IOException {
        return SnapshotFiles.read(checkpointDirectory.resolve(STATE_FILE), Manifest.class)
                .snapshot
                .policy();
    }

    GroupSnapshot read(Path checkpointDirectory, MemoryBudget budget) throws IOException {
        Manifest manifest = SnapshotFiles.read(checkpointDirectory.resolve(STATE_FILE), Manifest.class);
        MemberFiles reader = new MemberFiles(budget);
        Map<String, List<MemberBatch>> members = new HashMap<>();
        for (String name : manifest.memberFiles) {
            members.put(name, reader.read(checkpointDirectory.resolve(name)));
        }
        List<PreparedRepair> committed = new ArrayList<>();
        for (int epoch : manifest.closureEpochs) {
            PreparedRepair repair =
                    SnapshotFiles.read(checkpointDirectory.resolve(getClosureName(epoch)), PreparedRepair.class);
            List<MemberBatch> batches = members.get(getMembersName(epoch));
            if (batches != null) {
                linkFile(checkpointDirectory, workingDirectory, getMembersName(epoch));
            }
            committed.add(batches == null ? repair : repair.withMembers(batches));
        }
        GroupSnapshot snapshot = manifest.snapshot;
        PreparedRepair prepared = snapshot.prepared();
        return snapshot.withClosures(
                committed,
                prepared == null
                        ? null
                        : prepared.withMembers(members.getOrDefault(
                                PREPARED_FILE, prepared.closure().batches())),
                members.getOrDefault(SAVED_FILE, snapshot.savedMembers()));
    }

    void write(Path checkpointDirectory, GroupSnapshot snapshot) throws IOException {
        List<Integer> epochs = new ArrayList<>();
        List<String> memberFiles = new ArrayList<>();
        for (PreparedRepair repair : snapshot.committed()) {
            int epoch = repair.closure().epoch();
            writeMembersIfMissing(repair);
            SnapshotFiles.write(
                    checkpointDirectory.resolve(getClosureName(epoch)),
                    PreparedRepair.class,
                    repair.withMembers(List.of()));
            linkFile(workingDirectory, checkpointDirectory, getMembersName(epoch));
            epochs.add(epoch);
            memberFiles.add(getMembersName(epoch));
        }
        PreparedRepair prepared = snapshot.prepared();
        if (prepared != null) {
            MemberFiles.write(
                    checkpointDirectory.resolve(PREPARED_FILE),
                    prepared.closure().batches());
            memberFiles.add(PREPARED_FILE);
        }
        if (!snapshot.savedMembers().isEmpty()) {
            MemberFiles.write(checkpointDirectory.resolve(SAVED_FILE), snapshot.savedMembers());
            memberFiles.add(SAVED_FILE);
        }
        GroupSnapshot remainder =
                snapshot.withClosures(List.of(), prepared == null ? null : prepared.withMembers(List.of()), List.of());
        SnapshotFiles.write(
                checkpointDirectory.resolve(STATE_FILE), Manifest.class, new Manifest(remainder, epochs, memberFiles));
        try (DirectoryStream<Path> files = Files.newDirectoryStream(workingDirectory, "*.{closure,members}")) {
            for (Path file : files) {
                if (!Files.exists(checkpointDirectory.resolve(file.getFileName()))) {
                    Files.delete(file);
                }
            }
        }
    }

    private void writeMembersIfMissing(PreparedRepair repair) throws IOException {
        Path temporaryFile = workingDirectory.resolve("closure.tmp");
        Path membersFile =
                workingDirectory.resolve(getMembersName(repair.closure().epoch()));
        if (!Files.exists(membersFile)) {
            MemberFiles.write(temporaryFile, repair.closure().batches());
            Files.move(temporaryFile, membersFile, StandardCopyOption.ATOMIC_MOVE);
        }
    }

    private static void linkFile(Path sourceDirectory, Path targetDirectory, String name) throws IOException {
        Files.createLink(targetDirectory.resolve(name), sourceDirectory.resolve(name));
    }

    private static String getClosureName(int epoch) {
        return "epoch-" + epoch + ".closure";
    }

    private static String getMembersName(int epoch) {
        return "epoch-" + epoch + ".members";
    }
}
