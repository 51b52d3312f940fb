package dev.untaint.server.replica;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.untaint.model.repair.MemberBatch;
import dev.untaint.model.spill.MemoryBudget;
import dev.untaint.replication.CorruptStateException;
import dev.untaint.transport.MappedSpillFile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class MemberFilesTest {
    @Test
    void batchesBeyondTheHeapAreReadIntoAnUnlinkedFile(@TempDir Path directory) throws IOException {
        long[] ids = LongStream.rangeClosed(1, 1_000).toArray();
        Path file = directory.resolve("saved.members");
        MemberFiles.write(file, Collections.nCopies(3, new MemberBatch(ids, ids)));

        List<MemberBatch> batches =
                new MemberFiles(new MemoryBudget(160_000, () -> new MappedSpillFile(directory))).read(file);

        assertThat(batches).extracting(MemberBatch::getHeapBytes).containsExactly(16_000L, 0L, 0L);
        assertThat(batches.getLast().ids()).isEqualTo(ids);
        assertThat(batches.getLast().causes()).isEqualTo(ids);
        assertThat(batches.getLast().indexOf(700)).isEqualTo(699);
        assertThat(directory.toFile().list()).containsExactly("saved.members");
    }

    @Test
    void detectsEveryChangedByteAndTruncation(@TempDir Path directory) throws IOException {
        Path file = directory.resolve("saved.members");
        MemberFiles.write(file, List.of(new MemberBatch(new long[] {1, 2}, new long[] {0, 1})));
        byte[] bytes = Files.readAllBytes(file);
        for (int index = 0; index < bytes.length; index++) {
            byte[] changed = bytes.clone();
            changed[index] ^= 1;
            for (byte[] content : List.of(changed, Arrays.copyOf(bytes, index))) {
                Files.write(file, content);
                assertThatThrownBy(() -> new MemberFiles(new MemoryBudget(0)).read(file))
                        .isInstanceOf(CorruptStateException.class);
            }
        }
    }
}
